package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.env.Release;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StampTest {
  private static final Log LOG = new Log(_ -> {});
  private static final int LEVEL = Release.OWN.highestLevel();

  @Test
  void aStampClosesTheFolderToEarlierReleasesAndNeverFalls(@TempDir Path root) throws IOException {
    List<Integer> durable = new ArrayList<>();
    try (var folder = DataFolder.open(root, LOG);
        var files = new StateFiles(folder.state(), Runnable::run, LOG)) {
      List.of(LEVEL + 1, LEVEL).forEach(level -> files.stamp(level, () -> durable.add(level)));
    }

    assertThat(durable).containsExactly(LEVEL + 1, LEVEL);
    assertThatThrownBy(() -> DataFolder.open(root, LOG))
        .hasMessageContaining("its pool is at level " + (LEVEL + 1));
  }
}
