package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.limit.Cgroup;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CpuWatchTest extends RunnerCase {
  @Test
  void aSlowedTaskComesFirstOnceItIsToldToEnd() throws Exception {
    assumeCgroup("cpu");
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started task = peer.start(shell("a", "trap '' TERM; exec sleep $1", seconds), 0.5);
    await(() -> !TestRunner.sleepers(seconds).isEmpty());
    Path memberships = Path.of("/proc/" + TestRunner.sleepers(seconds).getFirst().pid(), "cgroup");
    Cgroup group = Cgroup.of("cpu", Files.readAllLines(memberships), Path.of("/sys/fs/cgroup"));
    assumeTrue(group.has("cpu.idle"), "no idle groups before Linux 5.15");
    task.measure();
    assertThat(group.read("cpu.idle")).isEqualTo("1\n");

    task.run().terminate();

    // It must first have fallen behind its due.
    do {
      Thread.sleep(10);
      task.measure();
    } while (group.read("cpu.idle").equals("1\n"));
    assertThat(task.exit()).isNotDone();
  }
}
