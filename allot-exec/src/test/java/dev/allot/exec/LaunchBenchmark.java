package dev.allot.exec;

import static com.google.common.base.Preconditions.checkState;

import dev.allot.api.TaskRequest;
import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Times the launcher alone, with no pool around it. The arguments are the isolation, how many
 * commands run at once, and how many in each of three rounds.
 */
final class LaunchBenchmark {
  private static final TaskRequest TRUE = TaskRequest.command("a", "key", List.of("/bin/true"));
  private static final int SINGLES = 500;

  private LaunchBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path folder = Files.createTempDirectory("allot-launch-");
    try (TestRunner peer = new TestRunner(folder, Isolation.valueOf(arguments[0]))) {
      for (int round = 0; round < 3; round++) {
        burst(peer, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
      }
      singles(peer);
    } finally {
      Folders.wipe(folder);
    }
  }

  private static void burst(TestRunner peer, int width, int count) {
    Semaphore slots = new Semaphore(width);
    AtomicLong succeeded = new AtomicLong();
    long cpuBefore = ownCpuNanos();
    long start = System.nanoTime();
    for (int task = 0; task < count; task++) {
      slots.acquireUninterruptibly();
      var _ =
          peer.start(TestRunner.launch("t" + task, 1, TRUE, 1, null, 1024))
              .exit()
              .thenAccept(
                  exit -> {
                    succeeded.addAndGet(exit.code() == 0 ? 1 : 0);
                    slots.release();
                  });
    }
    slots.acquireUninterruptibly(width);
    checkState(succeeded.get() == count, "only %s succeeded", succeeded);
    System.out.printf(
        "%.0f a second, %.2f ms of the peer's CPU each%n",
        count * 1e9 / (System.nanoTime() - start), (ownCpuNanos() - cpuBefore) / 1e6 / count);
  }

  private static void singles(TestRunner peer) {
    double[] ms = new double[SINGLES];
    for (int task = 0; task < SINGLES; task++) {
      long start = System.nanoTime();
      checkState(
          peer.start(TestRunner.launch("s", task, TRUE, 1, null, 1024)).exit().join().code() == 0);
      ms[task] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(ms);
    System.out.printf(
        "one at a time, start to end: median %.2f ms, p99 %.2f ms%n",
        ms[SINGLES / 2], ms[SINGLES * 99 / 100]);
  }

  private static long ownCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
