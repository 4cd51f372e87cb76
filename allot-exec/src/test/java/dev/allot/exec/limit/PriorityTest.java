package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static dev.allot.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.log.Log;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

public class PriorityTest extends RunnerCase {
  @BeforeEach
  void requireAHostWhereNiceWorks() throws IOException {
    assumeTrue(CpuPriority.find(new Log(_ -> {})).niceWorks(), "no CPU cgroup");
  }

  @Test
  void aTaskRunsAtTheLowestPriorityAndCannotRaiseIt() {
    String attempts =
        "renice -n 0 -p $$; chrt --fifo --pid 1 $$; ulimit -r 1; prlimit --pid $$ --nice=20";
    String script = "{ %s; } >/dev/null 2>&1; nice; chrt --pid $$".formatted(attempts);

    assertThat(peer.sh(script).output()).startsWith("19\n").contains("SCHED_OTHER");
  }

  @Test
  void aTaskHasALongerSliceThanTheKernelsThreads() {
    Runtime.Version kernel =
        Runtime.Version.parse(
            System.getProperty("os.version").replaceAll("^(\\d+\\.\\d+).*", "$1.1"));
    assumeTrue(kernel.compareTo(Runtime.Version.parse("6.12")) > 0, "no slices before Linux 6.12");
    assumeTrue(Files.exists(Path.of("/proc/self/sched")), "the kernel does not show slices");

    assertThat(peer.sh("grep se.slice /proc/self/sched").output()).endsWith(" 4000000\n");
  }

  @Test
  void aCellStartsAndEndsTasksAtThePeersPriority() throws IOException {
    assertThat(peer.sh("cut -d ' ' -f 19 /proc/$PPID/stat").output().strip())
        .isEqualTo(TestRunner.onHost("nice"));
  }

  @Test
  void aTaskInASessionOfItsOwnWeighsLessThanAThreadOfThePeer() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    peer.start(shell("a", "setsid sleep $1 & wait", seconds));
    await(() -> !sleepers(seconds).isEmpty());
    Path tasksGroup = cpuGroup(sleepers(seconds).getFirst());
    if (!peer.runner.canSlow()) {
      await(() -> cpuGroup(ProcessHandle.current()).equals(tasksGroup));
      return;
    }
    Path allTasks = (tasksGroup.endsWith("task") ? tasksGroup.getParent() : tasksGroup).getParent();
    boolean unified = Cgroup.ofPeer("cpu").unified();

    await(() -> cpuGroup(ProcessHandle.current()).startsWith(allTasks.getParent()));
    String weight = Files.readString(allTasks.resolve(unified ? "cpu.weight" : "cpu.shares"));
    int cores = Math.min(slots(), Runtime.getRuntime().availableProcessors());
    assertThat(Double.parseDouble(weight) / cores / (unified ? 100 : 1024)).isBetween(0.12, 0.13);
  }

  /** In version 2, that is the nearest group with a weight. */
  private static Path cpuGroup(ProcessHandle process) {
    try {
      List<String> memberships = Files.readAllLines(Path.of("/proc/" + process.pid() + "/cgroup"));
      Cgroup group = Cgroup.of("cpu", memberships, Path.of("/sys/fs/cgroup"));
      Path folder = group.folder();
      while (group.unified() && folder != null && !Files.exists(folder.resolve("cpu.weight"))) {
        folder = folder.getParent();
      }
      return folder == null ? Path.of("/") : folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
