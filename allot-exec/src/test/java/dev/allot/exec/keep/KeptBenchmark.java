package dev.allot.exec.keep;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.allot.env.RunHandle;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Prints the peer's CPU time for each task, when tasks are kept and when they are not. */
final class KeptBenchmark {
  private KeptBenchmark() {}

  static void main() throws IOException {
    Path folder = Files.createTempDirectory("allot-kept-");
    try (TestRunner peer = new TestRunner(folder, Isolation.NAMESPACES)) {
      peer.runner.keepRuns();
      for (int round = 0; round < 4; round++) {
        for (boolean keeps : List.of(false, true)) {
          double quietMs = cpuMsEach(peer, keeps, 25, "sleep 0.25; echo");
          double loudMs = cpuMsEach(peer, keeps, 1, "sleep 0.25; head -c 1G /dev/zero");
          System.out.printf("kept %s: %.2f ms a task, %.0f ms a GiB%n", keeps, quietMs, loudMs);
        }
      }
    } finally {
      Folders.wipe(folder);
    }
  }

  private static double cpuMsEach(TestRunner peer, boolean keeps, int waves, String script) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int width = waves == 1 ? 1 : 4;
    long beforeNanos = system.getProcessCpuTime();
    for (int wave = 0; wave < waves; wave++) {
      Stream.generate(() -> start(peer, keeps, script))
          .limit(width)
          .toList()
          .forEach(Runnable::run);
    }
    return (system.getProcessCpuTime() - beforeNanos) / 1e6 / waves / width;
  }

  /** Returns what waits for its end. */
  private static Runnable start(TestRunner peer, boolean keeps, String script) {
    TestRunner.Started task = peer.start(TestRunner.shell("a", script));
    if (!keeps) {
      return task.exit()::join;
    }
    RunHandle handle = requireNonNull(task.run().keep(new byte[500]));
    handle.save(new byte[50]);
    return () -> {
      task.exit().join();
      handle.release();
    };
  }
}
