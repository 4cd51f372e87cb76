package dev.allot.node.exec;

import static dev.allot.node.exec.TestRunner.await;
import static dev.allot.node.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.env.Runner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;

class IsolationTest extends RunnerCase {
  @Test
  void aTaskHasNoPrivilege() {
    assertThat(peer.sh("id -u; id -G").output().split("\\s")).doesNotContain("0");
    assertThat(peer.sh("cat /proc/self/status").output())
        .contains("CapPrm:\t0000000000000000", "CapAmb:\t0000000000000000", "NoNewPrivs:\t1");
  }

  @Test
  void secretsAreHiddenAndOrdinaryFilesAreNot() throws IOException {
    Path ordinary = Folders.replace(peer.key.resolveSibling("notes"), "ordinary", "rw-r--r--");
    String script = "umount \"$1\" \"$2\"; cat \"$1\" \"$2/store\" \"/proc/1/root$1\" \"$3\"";

    assertThat(peer.sh(script, peer.key, peer.data, ordinary).output())
        .doesNotContain("SECRET")
        .endsWith("ordinary");
  }

  @Test
  void namespacesOfItsOwnUncoverNothing() {
    String inner = "umount -l \"$1\" \"$2\"; cat \"$1\" \"$2/store\"";
    String script = "unshare --map-root-user --mount sh -c \"$1\" sh \"$2\" \"$3\"";
    Runner.Exit exit = peer.sh(script, inner, peer.key, peer.data);

    assertThat(exit.code()).isNotZero();
    assertThat(exit.output()).doesNotContain("SECRET");
  }

  @Test
  void aNeighbourThatStartsLaterIsHiddenToo() throws IOException {
    peer.sh("true");
    try (TestRunner neighbour = new TestRunner(folder.resolve("neighbour"), isolation())) {
      assertThat(peer.sh("cat \"$1\" \"$2/store\"", neighbour.key, neighbour.data).output())
          .doesNotContain("SECRET")
          .contains("Permission denied");
    }
  }

  @Test
  void aWipedFolderStaysHiddenThoughItsInodeIsReused() throws IOException {
    try (TestRunner neighbour = new TestRunner(folder.resolve("neighbour"), isolation())) {
      peer.sh("true");
      Folders.wipe(neighbour.data);
      Folders.create(neighbour.data, "rwxr-xr-x");
      Folders.replace(neighbour.data.resolve("store"), "SECRET", "rw-r--r--");

      assertThat(peer.sh("cat \"$1/store\"", neighbour.data).output())
          .contains("Permission denied");
    }
  }

  @Test
  void aReplacedKeyStaysHidden() throws IOException {
    peer.sh("true");
    Path next = Folders.replace(folder.resolve("next"), "SECRET", "rw-r--r--");
    Files.move(next, peer.key, StandardCopyOption.ATOMIC_MOVE);
    assertThat(peer.sh("cat \"$1\"", peer.key).output()).contains("Permission denied");
  }

  @Test
  void aTaskCannotMoveSecretsOutOfHiding() {
    assertThat(peer.sh("mv \"$1\" \"$1.moved\"", folder.resolve("pool")).code()).isNotZero();
    assertThat(peer.key).exists();
  }

  @Test
  void aTaskReachesNeitherThePeerNorAnotherTeam() throws IOException, InterruptedException {
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started other = peer.start(shell("b", "echo SECRET | tee file; sleep $1", seconds));
    await(() -> !TestRunner.sleepers(seconds).isEmpty());
    long otherPid = TestRunner.sleepers(seconds).getFirst().pid();

    assertThat(peer.sh("kill -0 $1", ProcessHandle.current().pid()).code()).isNotZero();
    assertThat(peer.sh("kill -0 $1", otherPid).code()).isNotZero();
    assertThat(peer.sh("prlimit --pid $1 --core=0", otherPid).code()).isNotZero();
    Path scratch = Files.readSymbolicLink(Path.of("/proc/" + otherPid + "/cwd"));
    String everyWay = "cat \"$2/file\" /proc/$1/cwd/file /proc/$1/environ \"$3\"/tasks/output/*";
    assertThat(peer.sh(everyWay, otherPid, scratch, peer.data).output())
        .doesNotContain("SECRET", "ALLOT_LANE=b");
    if (isolation() == Isolation.NAMESPACES) {
      assertThat(
              peer.sh("kill -0 $1 || kill -0 $2", ProcessHandle.current().pid(), otherPid).output())
          .containsSubsequence("No such process", "No such process");
      assertThat(peer.sh("cat /proc/[0-9]*/cmdline").output()).doesNotContain(seconds);
    }
    assertThat(other.exit()).isNotDone();
  }

  @Test
  void aTeamWithItsOwnAccountKeepsItsFilesOnSharedStorage() throws IOException {
    assumeTrue(TaskUser.peerUid() == TaskUser.ROOT_UID);
    Path file = Folders.create(folder.resolve("shared"), "rwxrwxrwx").resolve("results");
    try (TestRunner teams =
        new TestRunner(folder.resolve("pool/teams"), 4, isolation(), "b=daemon")) {
      teams.run(shell("b/one", "umask 077; echo SECRET >\"$1\"", file));

      assertThat(teams.run(shell("b/two", "cat \"$1\"", file)).output()).contains("SECRET");
      assertThat(teams.run(shell("bb", "cat \"$1\"", file)).output()).contains("Permission denied");
    }
  }

  @Test
  void aTaskIsHeldToItsShareOfMemory() throws IOException {
    try (TestRunner crowded = new TestRunner(folder.resolve("crowded"), 1_000_000, isolation())) {
      assumeTrue(crowded.sh("cat /proc/self/cgroup").output().contains("allot-"), "no cgroups");
      Runner.Exit exit = crowded.sh("dd if=/dev/zero of=/dev/null bs=200M count=1");

      assertThat(exit.code()).isEqualTo(137);
      assertThat(exit.output()).contains("limit is 64 MiB");
      assertThat(crowded.sh("dd if=/dev/zero of=/dev/null bs=20M count=1").code()).isZero();
    }
  }

  @Test
  void aPeerThatCannotIsolateRefusesAndSaysWhy() throws IOException {
    assumeTrue(TaskUser.peerUid() == TaskUser.ROOT_UID);
    try (TestRunner careless = new TestRunner(folder.resolve("careless"), 1, isolation(), "root")) {
      assertThat(careless.sh("true").peerFault()).contains("never run as root");
    }
  }
}
