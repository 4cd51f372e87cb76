package dev.allot.node.exec;

import static dev.allot.node.exec.TestRunner.assertEnded;
import static dev.allot.node.exec.TestRunner.await;
import static dev.allot.node.exec.TestRunner.onHost;
import static dev.allot.node.exec.TestRunner.shell;
import static dev.allot.node.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.env.Runner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LimitsTest extends RunnerCase {
  private final String seconds = TestRunner.uniqueSeconds();

  private Runner.Exit within(int memoryMb, String script, Object... arguments) {
    return peer.run(shell("a", script, arguments).toBuilder().memoryMb(memoryMb).build());
  }

  private static String taking(int megabytes) {
    return "dd if=/dev/zero of=/dev/null count=1 status=none bs=" + megabytes + "M";
  }

  @Test
  void aTaskFailsIfAnyOfItsProcessesIsKilledForMemory() throws IOException {
    assumeCgroup("memory");
    for (String rest : new String[] {"", " | wc -c", "; sleep 300"}) {
      Runner.Exit exit = within(64, taking(200) + rest);

      assertThat(exit.code()).isEqualTo(137);
      assertThat(exit.reason()).isEqualTo("killed for lack of memory; its limit is 64 MiB");
    }
  }

  @Test
  void eachTaskOfACellHasItsOwnMemoryLimit() throws IOException {
    assumeCgroup("memory");
    assertEnded(within(64, taking(20)), 0, "");
    assertEnded(within(300, taking(200)), 0, "");
    assertThat(within(64, taking(200)).code()).isEqualTo(137);
  }

  @Test
  void sharedMemoryThatATaskLeavesDoesNotCountAgainstTheNext() throws IOException {
    assumeCgroup("memory");
    Path left = Path.of("/dev/shm/allot-test-" + seconds);
    try {
      assertEnded(within(64, "head -c 45M /dev/zero >$1", left), 0, "");
      assertEnded(within(64, taking(40)), 0, "");
    } finally {
      Files.deleteIfExists(left);
    }
  }

  @Test
  void aTaskFailsAloneAtItsLimitOfProcesses() throws IOException, InterruptedException {
    try (TestRunner tight = open(folder, new TaskLimits(null, null, 20))) {
      TestRunner.Started neighbour = tight.start(shell("a", "sleep $1", seconds));
      await(() -> sleepers(seconds).size() == 1);
      Runner.Exit exit = tight.sh("for i in $(seq 40); do sleep $1 & done; wait", seconds);

      assertThat(exit.code()).isEqualTo(137);
      assertThat(exit.reason()).isEqualTo("over its limit of 20 processes and threads");
      assertThat(sleepers(seconds)).hasSize(1);
      assertThat(neighbour.exit()).isNotDone();
      assertEnded(tight.sh("for i in $(seq 100); do (true &); sleep 0.001; done"), 0, "");
    }
  }

  @Test
  void aTaskFailsAtItsLimitOfScratchSpace() throws IOException {
    try (TestRunner tight = open(folder, new TaskLimits(null, 4, null))) {
      TestRunner.Started sparse = tight.start(shell("a", "truncate -s 1G holes; sleep 300"));
      Runner.Exit exit = tight.sh("head -c 8M /dev/zero >a; sleep 300");

      assertThat(exit.reason()).isEqualTo("over its scratch space limit of 4 MiB");
      assertThat(sparse.exit()).isNotDone();
    }
  }

  @Test
  void aDeletedFileThatIsStillOpenCountsAsScratch() throws IOException, InterruptedException {
    peer.start(shell("a", "sleep $1", seconds));
    await(() -> sleepers(seconds).size() == 1);
    assumeTrue(sleepers(seconds).getFirst().info().command().isPresent(), "it may not trace tasks");
    try (TestRunner tight = open(folder, new TaskLimits(null, 4, null))) {
      assertThat(tight.sh("exec >a; rm a; head -c 8M /dev/zero; sleep 300").reason())
          .isEqualTo("over its scratch space limit of 4 MiB");
    }
  }

  @Test
  void theTaskThatFillsTheDiskFailsAlone() throws IOException, InterruptedException {
    assumeTrue(isolation() == Isolation.NAMESPACES, "scratch folders are on another disk");
    Path disk = Folders.create(folder.resolve("disk"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs -o size=200m small $1", disk).isEmpty(), "it cannot mount");
    try (TestRunner small = open(disk, TaskLimits.DEFAULT)) {
      TestRunner.Started modest =
          small.start(shell("b", "head -c 5M /dev/zero >a; sleep $1", seconds));
      await(() -> sleepers(seconds).size() == 1);
      for (String rest : new String[] {"", "; sleep 300"}) {
        assertThat(small.sh("head -c 300M /dev/zero >a" + rest).reason())
            .startsWith("out of scratch space");
      }
      assertThat(small.sh("head -c 130M /dev/zero >a; sleep 300").reason())
          .as("it leaves the store only its margin")
          .startsWith("out of scratch space");
      assertEnded(small.sh("head -c 80M /dev/zero >a; sleep 0.6"), 0, "");
      assertThat(modest.exit()).isNotDone();

      Path filler = Folders.create(disk.resolve("open"), "rwxrwxrwx").resolve("filler");
      assertThat(small.sh("cat /dev/zero >$1; exit 3", filler))
          .extracting(Runner.Exit::code, Runner.Exit::reason, Runner.Exit::peerFault)
          .containsExactly(3, "its peer's disk was full, which may be the cause", null);
      assertThat(small.sh("true"))
          .matches(exit -> !exit.mayHaveRun() && exit.peerFault().endsWith("is full"));
    } finally {
      onHost("umount --lazy $1", disk);
    }
  }

  private TestRunner open(Path parent, TaskLimits limits) throws IOException {
    return new TestRunner(parent.resolve("limited"), means(), TaskUsers.DEFAULT, limits);
  }
}
