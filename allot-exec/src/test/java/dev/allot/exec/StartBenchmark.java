package dev.allot.exec;

import static dev.allot.exec.TestRunner.shell;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Times a start, until Bash's first statement, on idle cores and beside a computing task on each.
 * The peer has a slot for each core. The argument is the number of starts of each kind.
 */
final class StartBenchmark {
  private static final TaskRequest STAMP =
      TaskRequest.command("b", "key", List.of("bash", "-c", "echo $EPOCHREALTIME"));

  private StartBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int cores = Runtime.getRuntime().availableProcessors();
    int count = Integer.parseInt(arguments[0]);
    Path folder = Files.createTempDirectory("allot-start-");
    var means = new TestRunner.Means(Isolation.NAMESPACES, true);
    try (var peer = new TestRunner(folder, means, TaskUsers.DEFAULT, TaskLimits.DEFAULT, cores)) {
      Stream.generate(() -> STAMP).limit(500).forEach(peer::run);
      for (int busy : List.of(0, cores)) {
        List<TestRunner.Started> others =
            Stream.generate(() -> peer.start(shell("a", "while :; do :; done")))
                .limit(busy)
                .toList();
        for (boolean prepared : List.of(false, true)) {
          double[] ms = new double[count];
          for (int index = 0; index < count; index++) {
            ms[index] = waitMs(peer, others, prepared);
          }
          Arrays.sort(ms);
          System.out.printf(
              "%d busy, %s: median %.2f, p90 %.2f, p99 %.2f ms%n",
              busy,
              prepared ? "prepared" : "at once",
              ms[count / 2],
              ms[count * 9 / 10],
              ms[count * 99 / 100]);
        }
      }
    } finally {
      Folders.wipe(folder);
    }
  }

  private static double waitMs(TestRunner peer, List<TestRunner.Started> others, boolean early)
      throws InterruptedException {
    Runner.Launch launch = TestRunner.launch(STAMP, null);
    Thread.sleep(10);
    Runner.Prepared prepared = early ? peer.runner.prepare(launch) : peer.runner::start;
    // About as long as a commit takes between machines.
    Thread.sleep(6);
    CompletableFuture<Runner.Exit> exit = new CompletableFuture<>();
    Instant asked = Instant.now();
    others.forEach(other -> other.run().setSpeed(1 - 1.0 / others.size()));
    var _ = prepared.go(launch, exit::complete);
    double startedSeconds = Double.parseDouble(exit.join().output());
    others.forEach(other -> other.run().setSpeed(1));
    others.forEach(TestRunner.Started::measure);
    return (startedSeconds - asked.getEpochSecond()) * 1e3 - asked.getNano() / 1e6;
  }
}
