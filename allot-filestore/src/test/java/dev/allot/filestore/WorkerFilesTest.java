package dev.allot.filestore;

import static dev.allot.api.Output.Stream.STDOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.allot.exec.config.EndedStream;
import dev.allot.view.View;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
      assertThat(files.copies().mayVanish()).isTrue();
    }
  }

  @Test
  @Timeout(60)
  void outputThatEndedBeforeTheFirstViewHoldsNoExitInAPoolWithoutAStore(@TempDir Path folder)
      throws Exception {
    hasTakenStore = false;
    var view = new AtomicReference<View>();
    PoolFacts joining =
        Reflection.newProxy(
            PoolFacts.class,
            (_, method, arguments) ->
                method.getName().equals("view") ? view.get() : method.invoke(pool, arguments));

    try (var files = new WorkerFiles(null, folder.resolve("cache"), null, joining, log)) {
      files.copies().takeFrom((_, _, _) -> null);
      files
          .copies()
          .keep(
              List.of(
                  new EndedStream(1, "a", "1", 0, 1, STDOUT, "1", 4, digest("text"), false, null)));
      assertThat(files.copies().holdsExit()).isTrue();

      view.set(Reflection.newProxy(View.class, (_, _, _) -> null));

      while (files.copies().holdsExit()) {
        Thread.sleep(20);
      }
    }
  }
}
