package dev.allot.filestore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerFilesTest extends StoreCase {
  @Test
  void aRunThatEndsWhileTheWorkerHasNoViewWaitsForTheStore(@TempDir Path folder) throws Exception {
    hasTakenStore = false;
    Path scratch = Files.createDirectory(folder.resolve("scratch"));
    Files.writeString(scratch.resolve("out"), "made");
    var waits = new CompletableFuture<Boolean>();

    try (var files = new WorkerFiles(null, folder.resolve("cache"), null, pool, log)) {
      var stored =
          files.collect(
              launchOf(task -> task.collect(List.of("out"))),
              scratch,
              scratch,
              () -> waits.complete(true));

      assertThat(stored).isNotDone();
      assertThat(waits.get()).isTrue();
      assertThat(files.mayVanish()).isTrue();
    }
  }
}
