package dev.allot.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortedSpoolTest {
  @Test
  void itGivesWhatASortedSetWouldAndLeavesNoFile(@TempDir Path folder) throws IOException {
    var random = new SplittableRandom(1);
    try (var spool = new SortedSpool(folder)) {
      for (int lines : List.of(0, 170_000, 3, 0)) {
        var twin = new TreeSet<String>();
        for (int i = 0; i < lines; i++) {
          String line = "key" + random.nextInt(200_000);
          twin.add(line);
          spool.add(line);
        }
        assertThat(spool.drain().next(Integer.MAX_VALUE))
            .isEqualTo(lines == 0 ? null : List.copyOf(twin));
      }
      assertThat(folder).isEmptyDirectory();
    }
  }
}
