package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What holds where Linux gives no help, and what does not. */
class KernelLimitsTest extends RunnerCase {
  @Test
  void aWriteThatASuspensionCutsShortSaysHowFarItGotAndLosesNothing() throws Exception {
    Path go = Folders.create(folder.resolve("open"), "rwxrwxrwx").resolve("go");
    String script =
        """
        perl -e '$n += syswrite(STDOUT, "x" x (9000000 - $n)) while $n < 9000000' |
          { head -c 1; until [ -e $1 ]; do sleep 0.02; done; wc -c; }
        """;
    TestRunner.Started task = peer.start(shell("a", script, go));
    TestRunner.await(() -> peer.printed(task).equals("x"));
    task.run().freeze();
    task.measure();
    Thread.sleep(1000);
    task.run().thaw();
    Files.createFile(go);

    assertThat(task.exit().join().output()).isEqualTo("x8999999\n");
  }

  @Test
  void aTaskIsTimedUntilItsCellsFirstProcessSeesItsEndAndNoLonger() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started task = peer.start(shell("a", "exec sleep $1", seconds));
    TestRunner.await(() -> !TestRunner.sleepers(seconds).isEmpty());
    ProcessHandle main = TestRunner.sleepers(seconds).getFirst();
    long first = main.parent().orElseThrow().pid();
    TestRunner.onHost("kill -STOP $1; kill $2", first, main.pid());
    TestRunner.await(() -> TestRunner.sleepers(seconds).isEmpty());
    TestRunner.onHost("kill -CONT $1", first);
    Runner.Exit exit = task.exit().join();

    assertThat(exit.code()).isEqualTo(143);
    assertThat(exit.endedAgoMicros())
        .as("the wait for a witness")
        .isGreaterThanOrEqualTo(1_000_000);
  }

  @Test
  @ExpectedToFail(
      value = "N26: Linux does not date a process's end, so a starved parent sees it late",
      withExceptions = AssertionError.class)
  void aTaskIsTimedToItsEndThoughItsCellsFirstProcessGetsNoCpu() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started task = peer.start(shell("a", "exec sleep $1", seconds));
    TestRunner.await(() -> !TestRunner.sleepers(seconds).isEmpty());
    ProcessHandle main = TestRunner.sleepers(seconds).getFirst();
    long first = main.parent().orElseThrow().pid();
    TestRunner.onHost("kill -STOP $1; kill $2", first, main.pid());
    TestRunner.await(() -> TestRunner.sleepers(seconds).isEmpty());
    long livedMicros = task.run().spanMicros();
    TestRunner.onHost("sleep 1; kill -CONT $1", first);
    task.exit().join();

    assertThat(task.run().spanMicros()).isLessThan(livedMicros + 500_000);
  }

  @Test
  void aTaskFailsWhateverItDoesAfterARefusedFork() throws IOException {
    assumeCgroup("pids");
    String perl = "while (defined($pid = fork)) { $pid or sleep } exit 0";
    var limits = new TaskLimits(null, null, 4);
    try (var tight =
        new TestRunner(folder.resolve("pool/tight"), means(), TaskUsers.DEFAULT, limits)) {
      for (int run = 0; run < 20; run++) {
        Runner.Exit exit = tight.sh("exec perl -e \"$1\"", perl);
        assertThat(exit.code()).isEqualTo(137);
        assertThat(exit.reason()).isEqualTo("over its limit of 4 processes and threads");
      }
    }
  }
}
