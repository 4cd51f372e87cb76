package dev.allot.exec.isolation;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    assertThat(peer.said(script, peer.key, peer.data, ordinary))
        .doesNotContain("SECRET")
        .endsWith("ordinary");
  }

  @Test
  void namespacesOfItsOwnUncoverNothing() {
    String inner = "umount -l \"$1\" \"$2\"; cat \"$1\" \"$2/store\"";
    String script = "unshare --map-root-user --mount sh -c \"$1\" sh \"$2\" \"$3\"";
    Runner.Exit exit = peer.sh(script, inner, peer.key, peer.data);

    assertThat(exit.code()).isNotZero();
    assertThat(exit.output() + exit.errors()).doesNotContain("SECRET");
  }

  @Test
  void aNeighbourThatStartsLaterIsHiddenToo() throws IOException {
    peer.sh("true");
    try (TestRunner neighbour = new TestRunner(folder.resolve("neighbour"), isolation())) {
      assertThat(peer.said("cat \"$1\" \"$2/store\"", neighbour.key, neighbour.data))
          .doesNotContain("SECRET")
          .contains("Permission denied");
    }
  }

  @Test
  void aSecretThatIsFirstMadeWhileATaskRunsIsHidden() throws IOException, InterruptedException {
    Folders.create(peer.secret.getParent(), "rwxr-xr-x");
    String pry = "echo; until [ -e $2 ]; do sleep 0.01; done; while cat $1; do sleep 0.1; done";
    TestRunner.Started task = peer.start(shell("a", pry, peer.secret, folder.resolve("made")));
    await(() -> !peer.printed(task).isEmpty());

    Folders.replace(peer.secret, "SECRET", "rw-r--r--");
    Files.createFile(folder.resolve("made"));

    assertThat(task.exit()).succeedsWithin(Duration.ofSeconds(20));
    assertThat(task.exit().join().errors()).contains("Permission denied");
  }

  @Test
  void aStoppedPeersOwnerCanCopyItsFolder() throws IOException {
    Path old = Folders.replace(peer.data.resolve("tasks/blank"), "", "---------");
    peer.sh("true");
    peer.close();

    assertThat(old).doesNotExist();
    assertThat(TestRunner.onHost("find $1 ! -perm -u+r", peer.data)).isEmpty();
  }

  @Test
  void aWipedFolderStaysHiddenThoughItsInodeIsReused() throws IOException {
    try (TestRunner neighbour = new TestRunner(folder.resolve("neighbour"), isolation())) {
      peer.sh("true");
      Folders.wipe(neighbour.data);
      Folders.create(neighbour.data, "rwxr-xr-x");
      Folders.replace(neighbour.data.resolve("store"), "SECRET", "rw-r--r--");

      assertThat(peer.said("cat \"$1/store\"", neighbour.data)).contains("Permission denied");
    }
  }

  @Test
  void aNeighboursKeyStaysHiddenThoughItWasGoneForAMoment() throws IOException {
    try (TestRunner neighbour = new TestRunner(folder.resolve("neighbour"), isolation())) {
      Files.delete(neighbour.key);
      peer.sh("true");
      Folders.replace(neighbour.key, "SECRET", "rw-r--r--");

      assertThat(peer.said("cat \"$1\"", neighbour.key)).contains("Permission denied");
    }
  }

  @Test
  void aReplacedKeyStaysHidden() throws IOException {
    peer.sh("true");
    Path next = Folders.replace(folder.resolve("next"), "SECRET", "rw-r--r--");
    Files.move(next, peer.key, StandardCopyOption.ATOMIC_MOVE);
    assertThat(peer.said("cat \"$1\"", peer.key)).contains("Permission denied");
  }

  @Test
  void aLinkStaysHiddenWhereverItLeadsAndSoDoesWhatItLedTo() throws IOException {
    Path first = newSecret("first");
    Files.createSymbolicLink(peer.secret, first);
    try (TestRunner restarted = restart()) {
      assertThat(restarted.said("cat $1", peer.secret)).contains("Permission denied");
      Path second = newSecret("second");
      pointAt(second);
      assertThat(restarted.said("cat $1", peer.secret)).contains("Permission denied");
      pointAt(newSecret("third"));

      assertThat(restarted.said("cat $1 $2 $3", peer.secret, first, second))
          .doesNotContain("SECRET");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskThatPriesWithoutPauseMissesEveryRotation(boolean link)
      throws IOException, InterruptedException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Path first = newSecret(link ? "first" : "current");
    if (link) {
      Files.createSymbolicLink(peer.secret, first);
    }
    Folders.replace(peer.secret.resolveSibling("notes"), "ordinary\n", "rw-r--r--");
    TestRunner.Started task = pry("cat ${1%/*}/notes", "read line <$1 && echo $line", "");

    for (int rotation = 0; rotation < 20; rotation++) {
      Path next = newSecret("next" + rotation);
      if (link) {
        pointAt(next);
      } else {
        Files.move(next, peer.secret, StandardCopyOption.ATOMIC_MOVE);
      }
      Thread.sleep(5);
    }
    Files.createFile(folder.resolve("done"));

    assertThat(task.exit().join().output()).isEqualTo("ordinary\n");
  }

  /** Its folder has mode 1777 and is mounted read-only, and each version has a new folder. */
  @Test
  void aTaskThatPriesWithoutPauseMissesEveryRotationOfAKubernetesSecret()
      throws IOException, InterruptedException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Path volume = Folders.create(peer.data.resolve("volume"), "rwxrwxrwx");
    Path mounted = Folders.create(peer.secret.getParent(), "rwxr-xr-x");
    String rotate =
        "cd $1; mkdir -m 755 ..$2; echo SECRET >..$2/current; chmod 644 ..$2/current;"
            + " ln -s ..$2 ..next; mv -T ..next ..data; rm -rf ..$(($2 - 1))";
    TestRunner.onHost(rotate + "; ln -s ..data/current; chmod +t .", volume, 0);
    assertThat(TestRunner.onHost("mount --bind -o ro $1 $2", volume, mounted)).isEmpty();
    try {
      TestRunner.Started task = pry("echo begun", "read line <$1 && echo $line && break", "");
      for (int version = 1; version < 10; version++) {
        TestRunner.onHost(rotate, volume, version);
      }
      Files.createFile(folder.resolve("done"));

      assertThat(task.exit().join().output()).isEqualTo("begun\n");
    } finally {
      TestRunner.onHost("umount --lazy $1", mounted);
    }
  }

  @Test
  void aSecretThatIsReplacedInAFolderThatTasksMayWriteIsHiddenAgain()
      throws IOException, InterruptedException {
    newSecret("current");
    Folders.create(peer.secret.getParent(), "rwxrwxrwx");
    TestRunner.Started task = pry("echo begun", "sleep 0.01", "while cat $1; do sleep 0.01; done");

    Files.move(newSecret("next"), peer.secret, StandardCopyOption.ATOMIC_MOVE);
    Files.createFile(folder.resolve("done"));

    assertThat(task.exit()).succeedsWithin(Duration.ofSeconds(20));
    assertThat(task.exit().join().errors()).contains("Permission denied");
  }

  @Test
  void aTasksLinkAtAHiddenPathHidesNothingOfAnotherLanes() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT && isolation() == Isolation.NAMESPACES);
    Folders.create(peer.secret.getParent(), "rwxrwxrwx");
    Path theirs = Folders.create(folder.resolve("shared"), "rwxrwxrwx").resolve("theirs");
    peer.run(shell("b", "mkdir $1; echo kept >$1/file", theirs));

    assertThat(peer.said("ln -s $1 $2", theirs, peer.secret)).isEmpty();

    assertThat(peer.run(shell("b", "cat $1/file", theirs)).output()).isEqualTo("kept\n");
  }

  @Test
  void aFileCanBeRenamedBetweenFoldersBesideASecret() throws IOException {
    Path secret = newSecret("current");
    Path work = Folders.create(secret.resolveSibling("work"), "rwxrwxrwx");
    Path out = Folders.create(secret.resolveSibling("out"), "rwxrwxrwx");

    String rename = "touch $1/x; perl -e 'rename shift, shift or die $!' $1/x $2/x";
    assertThat(peer.said(rename, work, out)).isEmpty();
  }

  private TestRunner restart() throws IOException {
    peer.close();
    return new TestRunner(peer.key.getParent(), isolation());
  }

  /** Returns once the first script has printed. The second repeats until there is a file "done". */
  private TestRunner.Started pry(String first, String repeated, String last)
      throws InterruptedException {
    String script = first + "; until [ -e $2 ]; do " + repeated + "; done 2>/dev/null; " + last;
    TestRunner.Started task = peer.start(shell("a", script, peer.secret, folder.resolve("done")));
    await(() -> !peer.printed(task).isEmpty());
    return task;
  }

  private Path newSecret(String name) throws IOException {
    if (Files.notExists(peer.secret.getParent())) {
      Folders.create(peer.secret.getParent(), "rwxr-xr-x");
    }
    return Folders.replace(peer.secret.resolveSibling(name), "SECRET\n", "rw-r--r--");
  }

  private void pointAt(Path target) throws IOException {
    Path link = Files.createSymbolicLink(peer.secret.resolveSibling("link"), target.getFileName());
    Files.move(link, peer.secret, StandardCopyOption.ATOMIC_MOVE);
  }

  @Test
  void aTaskCannotMoveSecretsOutOfHiding() {
    assertThat(peer.sh("mv \"$1\" \"$1.moved\"", folder.resolve("pool")).code()).isNotZero();
    assertThat(peer.key).exists();
  }

  @Test
  void aTaskReachesNeitherThePeerNorAnotherTeam() throws IOException, InterruptedException {
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started other =
        peer.start(shell("b", "pwd; echo SECRET | tee file; sleep $1", seconds));
    await(() -> !TestRunner.sleepers(seconds).isEmpty() && peer.printed(other).contains("SECRET"));
    long otherPid = TestRunner.sleepers(seconds).getFirst().pid();

    assertThat(peer.sh("kill -0 $1", ProcessHandle.current().pid()).code()).isNotZero();
    assertThat(peer.sh("kill -0 $1", otherPid).code()).isNotZero();
    assertThat(peer.sh("prlimit --pid $1 --core=0", otherPid).code()).isNotZero();
    String scratch = peer.printed(other).lines().findFirst().orElseThrow();
    String everyWay = "cat \"$2/file\" /proc/$1/cwd/file /proc/$1/environ \"$3\"/tasks/output/*";
    assertThat(peer.said(everyWay, otherPid, scratch, peer.data))
        .doesNotContain("SECRET", "ALLOT_LANE=b");
    if (isolation() == Isolation.NAMESPACES) {
      assertThat(peer.said("kill -0 $1 || kill -0 $2", ProcessHandle.current().pid(), otherPid))
          .containsSubsequence("No such process", "No such process");
      assertThat(peer.sh("cat /proc/[0-9]*/cmdline").output()).doesNotContain(seconds);
    }
    assertThat(other.exit()).isNotDone();
  }

  @Test
  void aSocketInAHiddenFolderCannotBeReached() throws IOException {
    assumeTrue(
        isolation() == Isolation.NAMESPACES || Landlock.version() >= Landlock.SOCKETS_VERSION);
    String connect =
        "perl -MSocket -e 'socket(S, AF_UNIX, SOCK_STREAM, 0); exit !connect(S, sockaddr_un(shift))' $1";
    Path open = Folders.create(folder.resolve("open"), "rwxr-xr-x").resolve("s");
    Path hidden = peer.data.resolve("s");
    try (var _ = listen(open);
        var _ = listen(hidden)) {
      assertThat(peer.sh(connect, open).code()).isZero();
      assertThat(peer.sh(connect, hidden).code()).isOne();
    }
  }

  private static ServerSocketChannel listen(Path path) throws IOException {
    var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(path));
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwxrwx"));
    return server;
  }

  @Test
  void aFileThatAppearsBesideASecretCanBeRead() throws IOException {
    peer.sh("true");
    Path late = Folders.replace(peer.key.resolveSibling("läte"), "ordinary", "rw-r--r--");
    assertThat(peer.said("cat \"$1\"", late)).isEqualTo("ordinary");
  }

  @Test
  void theRunningBuildIsReadOnly() throws IOException {
    Path build = Path.of(System.getProperty("java.class.path").split(":", 2)[0]);
    assertThat(peer.sh("touch \"$1\"/written", build).code()).isOne();
    assertThat(Files.deleteIfExists(build.resolve("written"))).isFalse();
  }

  @Test
  void lanesKeepTheirFilesFromEachOtherWithNoSetUp() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Path file = Folders.create(folder.resolve("shared"), "rwxrwxrwx").resolve("results");
    peer.sh("echo SECRET >\"$1\"", file);

    Runner.Exit other = peer.run(shell("b", "cat \"$1\" || echo more >>\"$1\"", file));
    assertThat(other.errors().lines()).hasSize(2).allMatch(line -> line.endsWith("denied"));
    try (TestRunner second = new TestRunner(folder.resolve("pool/second"), isolation())) {
      assertThat(second.said("cat \"$1\"", file)).isEqualTo("SECRET\n");
    }
    var successor = TestRunner.launch("id", 1, shell("a", "cat \"$1\"", file), 5000, null, 100);
    assertThat(peer.start(successor).exit().join().errors()).contains("Permission denied");
  }

  @Test
  void aLanesOwnIdentityHasAName() {
    assumeTrue(TaskUser.PEER_IS_ROOT && isolation() == Isolation.NAMESPACES);
    assertThat(peer.said("id -un; id -gn; echo $USER")).isEqualTo("allot-97\n".repeat(3));
  }
}
