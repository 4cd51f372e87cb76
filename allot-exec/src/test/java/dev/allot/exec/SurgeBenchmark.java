package dev.allot.exec;

import dev.allot.env.Runner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.isolation.Isolation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints how long urgent launches take while backlogs fill a machine that has no cells for them.
 */
class SurgeBenchmark {
  private static final int SLOTS = Integer.getInteger("slots", 64);
  private static final int URGENT = 8;
  private static final long URGENT_GAP_MS = 10;

  private final List<CompletableFuture<Runner.Exit>> exits = new ArrayList<>();

  @RepeatedTest(5)
  void print(@TempDir Path folder) throws Exception {
    var means = new TestRunner.Means(Isolation.best(), true);
    try (var test =
        new TestRunner(folder.resolve("a"), means, TaskUsers.DEFAULT, TaskLimits.DEFAULT, SLOTS)) {
      test.runner.renewLease(Integer.MAX_VALUE);
      start(test, "first", Runner.Rank.SURE);
      exits.getFirst().join();
      List<Runner.Run> backlog = new ArrayList<>();
      List<Runner.Run> urgent = new ArrayList<>();
      for (int task = 0; task < SLOTS; task++) {
        backlog.add(start(test, "backlog" + task, Runner.Rank.BACKLOG));
      }
      for (int task = 0; task < URGENT; task++) {
        Thread.sleep(URGENT_GAP_MS);
        urgent.add(start(test, "urgent" + task, Runner.Rank.SURE));
      }
      exits.forEach(CompletableFuture::join);
      System.out.println("ms to launch: urgent " + spread(urgent) + ", backlog " + spread(backlog));
    }
  }

  private Runner.Run start(TestRunner test, String lane, Runner.Rank rank) {
    var exit = new CompletableFuture<Runner.Exit>();
    exits.add(exit);
    Runner.Launch launch = TestRunner.launch(TestRunner.shell(lane, "exec sleep 1"), null);
    return test.runner.start(launch.ranked(rank), exit::complete);
  }

  private static String spread(List<Runner.Run> runs) {
    long[] ms =
        runs.stream()
            .map(Runner.Run::launching)
            .mapToLong(each -> (each.inLineMicros() + each.ownMicros()) / 1000)
            .sorted()
            .toArray();
    return "median " + ms[ms.length / 2] + ", longest " + ms[ms.length - 1];
  }
}
