package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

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

/** What a task should be spared, and is not, for want of help from Linux. */
class KernelLimitsTest extends RunnerCase {
  @Test
  @ExpectedToFail("N19, K7: the freezer interrupts a system call, as a signal does")
  void aSuspensionCutsNoWriteShort() throws Exception {
    Path go = Folders.create(folder.resolve("open"), "rwxrwxrwx").resolve("go");
    String script =
        """
        perl -e 'print STDERR syswrite(STDOUT, "x" x 9000000)' |
          { head -c 1; until [ -e $1 ]; do sleep 0.02; done; cat >/dev/null; }
        """;
    TestRunner.Started task = peer.start(shell("a", script, go));
    TestRunner.await(() -> peer.printed(task).equals("x"));
    task.run().freeze();
    task.measure();
    Thread.sleep(1000);
    task.run().thaw();
    Files.createFile(go);

    assertThat(task.exit().join().errors()).isEqualTo("9000000");
  }

  @Test
  @ExpectedToFail("N26: Linux does not date a process's end, so a starved parent sees it late")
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
  @ExpectedToFail("N20: a refused fork returns before the peer hears of it")
  void aTaskTakesNoStepAfterARefusedFork() throws IOException {
    assumeCgroup("pids");
    Path marks = Folders.create(folder.resolve("marks"), "rwxrwxrwx");
    String perl = "while (defined($pid = fork)) { $pid or sleep } mkdir shift";
    var limits = new TaskLimits(null, null, 4);
    try (var tight =
        new TestRunner(folder.resolve("pool/tight"), means(), TaskUsers.DEFAULT, limits)) {
      for (int run = 0; run < 20; run++) {
        var _ = tight.sh("exec perl -e \"$1\" $2/done", perl, marks);
        assertThat(marks).isEmptyDirectory();
      }
    }
  }
}
