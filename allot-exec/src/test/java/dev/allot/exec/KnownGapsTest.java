package dev.allot.exec;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.linux.Architecture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promises that the kernel gives the peer no way to keep in full. */
class KnownGapsTest extends RunnerCase {
  @Test
  @ExpectedToFail("K5: under cgroup v1, nothing holds a ceiling within one system call")
  void aTaskThatTakesItsMemoryInOneCallWaitsAtItsCeiling()
      throws IOException, InterruptedException {
    assumeCgroup("memory");
    assumeFalse(Cgroup.ofPeer("memory").unified());
    int mmap = Architecture.HOST == Architecture.X86_64 ? 9 : 222;
    String populate = "perl -e 'syscall(%d, 0, 900 << 20, 3, 0x8022, -1, 0)'".formatted(mmap);
    try (TestRunner small = open(new TaskLimits(24, null, null))) {
      String script = "until [ -e $1/go ]; do sleep 0.01; done; " + populate;
      TestRunner.Started task = small.start(shell("a", script, folder));
      task.run().setMemoryCeilingMb(24);
      task.measure();
      Files.createFile(folder.resolve("go"));
      await(() -> task.run().atCeiling() || task.exit().isDone());

      assertThat(task.exit()).failsWithin(Duration.ofSeconds(10));
    }
  }

  @Test
  @ExpectedToFail("tasks-18: the peer kills the rest of a task only once it hears of the breach")
  void aTaskTakesNoFurtherStepOnceItIsOverALimit() throws IOException {
    assumeCgroup("pids");
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    String perl = "while (defined($pid = fork)) { $pid or sleep } mkdir shift";
    try (TestRunner tight = open(new TaskLimits(null, null, 4))) {
      for (int run = 0; run < 5; run++) {
        tight.sh("exec perl -e \"$1\" $2/done", perl, shared);
      }
    }

    assertThat(shared).isEmptyDirectory();
  }

  private TestRunner open(TaskLimits limits) throws IOException {
    return new TestRunner(folder.resolve("limited"), means(), TaskUsers.DEFAULT, limits);
  }
}
