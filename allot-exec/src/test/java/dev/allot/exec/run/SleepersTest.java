package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Counters;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SleepersTest extends RunnerCase {
  @Test
  @Tag("sweep")
  void aSleepingTasksThreadSleepsTooAndItsGrowthIsSeenUnasked() throws Exception {
    assumeCgroup("memory");
    assumeCgroup("pids");
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started task =
        peer.start(
            shell(
                "a", "sleep $1; x=$(head -c 40000000 /dev/zero | tr '\\0' x); sleep $1", seconds));
    await(() -> !TestRunner.sleepers(seconds).isEmpty());
    Thread.sleep(3_000);

    long sinceNanos = System.nanoTime();
    long before = wakingsOfTaskThreads();
    Thread.sleep(2_000);
    long wakings = wakingsOfTaskThreads() - before;

    // Its own looks would be over ten a second.
    long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
    assertThat(wakings).isBetween(0L, tookMs / 200);
    TestRunner.sleepers(seconds).getFirst().destroy();
    await(() -> task.run().memoryMb() >= 38);
  }

  private static long wakingsOfTaskThreads() throws IOException {
    long sum = 0;
    for (Path thread : Folders.list(Path.of("/proc/self/task"))) {
      try {
        String status = Files.readString(thread.resolve("status"));
        sum +=
            status.contains("allot-task")
                ? new Counters(status).sum("voluntary_ctxt_switches:")
                : 0;
      } catch (NoSuchFileException _) {
        // That thread has ended.
      }
    }
    return sum;
  }
}
