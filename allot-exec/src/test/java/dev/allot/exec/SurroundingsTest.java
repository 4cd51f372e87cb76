package dev.allot.exec;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.isolation.PidRange;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.mount.HiddenPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a task shares with its host and with other tasks, and what it must not. */
public class SurroundingsTest extends RunnerCase {
  private static final String SESSION = "-3";
  private static final String USER = "-4";

  @Test
  void tasksOfTwoPeersReadTheirOwnFilesByTheirPidsAndTheirChildrens()
      throws IOException, InterruptedException {
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    String keep = "echo $2 >$1/x.$$; until [ -e $1/go ]; do sleep 0.05; done; cat $1/x.$$";
    String both = "sh -c '" + keep + "' sh $1 $2 & " + keep + "; wait";
    try (TestRunner second = new TestRunner(folder.resolve("pool/second"), isolation())) {
      List<TestRunner.Started> tasks =
          IntStream.range(0, 8)
              .mapToObj(n -> (n % 2 == 0 ? peer : second).start(shell("a", both, shared, n)))
              .toList();
      await(() -> shared.toFile().list().length == 16);
      Files.createFile(shared.resolve("go"));

      for (int n = 0; n < tasks.size(); n++) {
        assertEnded(tasks.get(n).exit().join(), 0, (n + "\n").repeat(2));
      }
    }
  }

  @Test
  void aSocketOfPythonsMultiprocessingFitsUnderTheScratchFolder() {
    assertThat(peer.said("printf $TMPDIR/pymp-12345678/listener-12345678"))
        .startsWith("/")
        .hasSizeLessThanOrEqualTo(107);
  }

  @Test
  void aTaskDoesNotMeetTheFilesOfEarlierPids() {
    assertThat(IntStream.range(0, 100).mapToObj(n -> peer.run(shell("l" + n % 5, "echo $$"))))
        .map(exit -> exit.output())
        .doesNotHaveDuplicates();
  }

  @Test
  void rangesOfPidsStayApartWhereThereAreFew() throws IOException {
    List<PidRange> ranges = new ArrayList<>();
    try {
      List<Long> firsts = new ArrayList<>();
      for (int task = 0; task < 64; task++) {
        ranges.add(new PidRange(32_768));
        firsts.add(ranges.getLast().take());
      }
      firsts.sort(null);
      assertThat(IntStream.range(1, firsts.size()).mapToObj(i -> firsts.get(i) - firsts.get(i - 1)))
          .allMatch(gap -> gap >= 4);
      assertThat(firsts).allMatch(pid -> pid >= 300 && pid < 32_768);
    } finally {
      ranges.forEach(PidRange::close);
    }
  }

  /** A command that adds a key to a keyring if it is given a text, and prints what it finds. */
  private static String key(String keyring, String name, String text) {
    String perl =
        """
        my ($ring, $name, $text, $type, $found) = (shift() + 0, shift, shift, "user", "\\0" x 6);
        syscall(%2$d, $type, $name, $text, 6, $ring) if $text;
        my $key = syscall(%1$d, 10, $ring, $type, $name, 0);
        print syscall(%1$d, 11, $key, $found, 6) == 6 && $key > 0 ? $found : "none";
        syscall(%1$d, 15, $key, 60) if $text;
        """
            .formatted(Syscall.KEYCTL.number(), Syscall.KEYCTL.number() - 2);
    return "perl -e '%s' -- %s %s %s".formatted(perl, keyring, name, text);
  }

  @Test
  void keysReachNeitherAnotherLaneNorTheNextTask() throws IOException, InterruptedException {
    String name = UUID.randomUUID().toString();
    assumeTrue(TestRunner.onHost(key(SESSION, name + "-host", "PUBLIC")).equals("PUBLIC"));
    String add = key(SESSION, name, "SECRET");
    String pry = key(SESSION, name, "");
    TestRunner.Started holder = peer.start(shell("a", add + "; " + pry + "; sleep 300"));
    await(() -> peer.printed(holder).equals("SECRETSECRET"));

    assertEnded(peer.run(shell("b", pry)), 0, "none");
    assertEnded(peer.sh(add), 0, "SECRET");
    assertEnded(peer.sh(pry), 0, "none");
    if (TaskUser.PEER_IS_ROOT) {
      assertEnded(peer.sh(key(USER, name, "SECRET")), 0, "SECRET");
      assertEnded(peer.sh(key(USER, name, "")), 0, "SECRET");
      assertEnded(peer.run(shell("b", key(USER, name, ""))), 0, "none");
    }
  }

  @Test
  void sharedMemoryIsTheTasksOwnButTheHostsFoldersThereAreNot()
      throws IOException, InterruptedException {
    assumeTrue(isolation() == Isolation.NAMESPACES);
    Path object = Path.of("/dev/shm", UUID.randomUUID().toString());
    TestRunner.Started holder = peer.start(shell("a", "echo 1 | tee $1; sleep 300", object));
    await(() -> !peer.printed(holder).isEmpty());
    assertThat(object).doesNotExist();
    assertEnded(peer.sh("test ! -e $1 && touch $1", object), 0, "");
    assertEnded(peer.sh("test ! -e $1", object), 0, "");

    Path staged = Folders.create(object, "rwxrwxrwx");
    try {
      assertEnded(peer.sh("echo kept >$1/file", staged), 0, "");
      assertThat(staged.resolve("file")).hasContent("kept");
    } finally {
      Folders.wipe(staged);
    }
  }

  @Test
  void aSecretInSharedMemoryStaysHidden() throws IOException {
    Path pool = Path.of("/dev/shm", UUID.randomUUID().toString());
    try (TestRunner neighbour = new TestRunner(pool, isolation())) {
      assertThat(peer.said("cat \"$1\" \"$2/store\"", neighbour.key, neighbour.data))
          .doesNotContain("SECRET")
          .contains("Permission denied");
    } finally {
      Folders.wipe(pool);
    }
  }

  @Test
  void aCellWhoseFolderWasRemovedIsNotUsedAgain() throws IOException {
    String name = UUID.randomUUID().toString();
    String scratch = peer.sh("pwd -P").output().strip();
    Path cells =
        isolation() == Isolation.NAMESPACES
            ? Folders.list(peer.data.resolve("tasks")).stream()
                .filter(entry -> entry.toString().contains("allot-cells-"))
                .findFirst()
                .orElseThrow()
            : Path.of(scratch, "../..").normalize();
    for (Path cell : Folders.list(cells)) {
      if (Files.exists(cell.resolve("scratch"))) {
        Folders.wipe(cell);
      }
    }

    assertEnded(peer.sh("echo $1 >file; cat file", name), 0, name + "\n");
  }

  @Test
  void theFoldersInVarTmpAreLockedAgainstRoutineCleaning() throws IOException {
    Path scratch = Path.of(peer.sh("pwd -P").output().strip());
    String asTmpfiles = "flock --nonblock --exclusive \"$1\" echo removable";

    assertThat(TestRunner.onHost(asTmpfiles, HiddenPaths.REGISTRY)).isEmpty();
    if (isolation() == Isolation.LANDLOCK) {
      assertThat(TestRunner.onHost(asTmpfiles, scratch.resolve("../.."))).isEmpty();
    }
  }

  @Test
  void textAndLimitsAreAsInALogin() {
    assertEnded(peer.sh("printf é | wc -m; [ $LOGNAME = $USER ]"), 0, "1\n");
    assertEnded(peer.sh("prlimit --pid $$ --nofile >/dev/null; [ $(ulimit -n) -le 65536 ]"), 0, "");
    if (TaskUser.PEER_IS_ROOT) {
      assertEnded(peer.sh("prlimit --pid $$ --nofile=99:; ulimit -n"), 0, "99\n");
    }
  }
}
