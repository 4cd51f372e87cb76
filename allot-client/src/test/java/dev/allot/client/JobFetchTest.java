package dev.allot.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.FileSet;
import dev.allot.files.Depot;
import dev.allot.files.FileSets;
import dev.allot.files.Packer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobFetchTest {
  @Test
  @Tag("sweep")
  void aJobOfManyFilesComesAGroupAtATime(@TempDir Path folder) throws IOException {
    byte[] list =
        FileSets.write(
            new FileSet(
                IntStream.range(0, 10_000)
                    .mapToObj(i -> FileSet.Entry.file("f" + i, 0, false, List.of()))
                    .toList()));
    var depot =
        (Depot)
            Proxy.newProxyInstance(
                Depot.class.getClassLoader(), new Class<?>[] {Depot.class}, (_, _, _) -> list);
    List<Integer> groups = new ArrayList<>();

    new JobFetch(depot, IntStream.range(0, 11).mapToObj(i -> Map.entry("" + i, "set")).toList())
        .into(folder, "", Packer.Progress.NONE, set -> groups.add(set.entries().size()));

    assertThat(groups).containsExactly(100_000, 10_000);
    assertThat(folder.resolve("0/f0")).exists();
    assertThat(folder.resolve("10/f9999")).exists();
  }
}
