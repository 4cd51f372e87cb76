package dev.allot.exec.cell;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.onHost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.spec.TaskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No attempt destroys what an earlier one wrote to the task's files. */
class OutputFilesTest extends RunnerCase {
  private Path shared;
  private TaskRequest.Builder task;

  @BeforeEach
  void makeTask() throws IOException {
    shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    String script = "echo out$ALLOT_ATTEMPT; echo err$ALLOT_ATTEMPT >&2";
    task = TestRunner.shell("a", script).toBuilder().cwd(shared.toString()).stdout("out");
  }

  @Test
  void eachAttemptHasTheFileToItselfAndKeepsTheLastOnesBesideIt() throws IOException {
    Folders.replace(shared.resolve("out"), "of another task", "rw-rw-rw-");
    task.stderr(shared + "/err");
    for (int attempt = 1; attempt <= 3; attempt++) {
      assertEnded(run(attempt), 0, "");
    }

    assertThat(shared.resolve("out")).hasContent("out3");
    assertThat(Files.getPosixFilePermissions(shared.resolve("out")))
        .isEqualTo(PosixFilePermissions.fromString("rw-rw-rw-"));
    assertThat(kept(1, "stdout")).hasContent("out1");
    assertThat(kept(2, "stdout")).hasContent("out2");
    assertThat(kept(1, "stderr")).hasContent("err1");
    assertThat(shared.toFile().list()).hasSize(6);
  }

  @Test
  void anEarlierAttemptThatStillRunsCannotWriteIntoTheNewFile() throws InterruptedException {
    String script =
        "touch begun; [ $ALLOT_ATTEMPT = 2 ] || until [ -e go ]; do sleep 0.01; done; echo $ALLOT_ATTEMPT; touch go";
    task.command(TestRunner.shell("a", script).command());
    TestRunner.Started stale = start(1);
    await(() -> Files.exists(shared.resolve("begun")));

    assertEnded(run(2), 0, "");
    assertEnded(stale.exit().join(), 0, "");
    assertThat(shared.resolve("out")).hasContent("2");
    assertThat(kept(1, "stdout")).hasContent("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "link", "err"})
  void aStreamThatIsOpenedAgainByNameErasesNothing(String stderr) throws IOException {
    Files.createSymbolicLink(shared.resolve("link"), Path.of("out"));
    String script =
        "echo 1; echo 2 >&2; echo 3 >/dev/stdout; echo 4 >/dev/stderr; echo 5 >/proc/self/fd/1;"
            + " echo 6 | tee /dev/fd/2 >/dev/null; echo 7";
    task.command(TestRunner.shell("a", script).command()).stderr(stderr);

    assertEnded(run(1), 0, "");

    if (stderr.equals("err")) {
      assertThat(shared.resolve("out")).hasContent("1\n3\n5\n7");
      assertThat(shared.resolve("err")).hasContent("2\n4\n6");
    } else {
      assertThat(shared.resolve("out")).hasContent("1\n2\n3\n4\n5\n6\n7");
    }
  }

  @Test
  void withAppendALongLineIsNotPartedByAnotherWriters() throws IOException {
    String script =
        """
        if (my $other = fork) { syswrite STDOUT, "x" x 50000 . "\\n" for 1 .. 400; kill 9, $other; wait; exit }
        open my $file, ">>", "out";
        while (1) { syswrite $file, "y\\n"; select undef, undef, undef, 0.0001 }
        """;
    task.append(true).command(List.of("perl", "-e", script));

    assertEnded(run(1), 0, "");

    assertThat(Files.readAllLines(shared.resolve("out")))
        .filteredOn(line -> !line.equals("y"))
        .map(String::length)
        .containsOnly(50_000)
        .hasSize(400);
  }

  @Test
  void withAppendWholePagesReachTheFileWhileTheTaskRunsAndAtItsEnd() {
    String page = "head -c 4096 /dev/zero";
    String script =
        page + "; until [ -s out ]; do sleep 0.1; done; head -c 1048576 /dev/zero; " + page;
    task.append(true).command(TestRunner.shell("a", script).command());

    assertEnded(run(1), 0, "");
    assertThat(shared.resolve("out")).hasSize(1_048_576 + 2 * 4_096);
  }

  /** As Node.js does. All of a task's processes share the flag, which a file would ignore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProgramThatUnblocksItsOutputCutsNoOthers(boolean append) {
    String script =
        "perl -MFcntl -e 'fcntl(STDOUT, F_SETFL, O_NONBLOCK); print 1';"
            + " until [ -s out ]; do sleep 0.01; done; dd if=/dev/zero bs=1M count=8 status=none";
    task.append(append).command(TestRunner.shell("a", script).command());

    assertEnded(run(1), 0, "");
    assertThat(shared.resolve("out")).hasSize(1 + (8 << 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFlagOfOneThatPrintsNothingIsUndoneToo(boolean append) {
    String script =
        "select undef, undef, undef, 0.2;"
            + " fcntl STDOUT, F_SETFL, O_NONBLOCK;"
            + " select undef, undef, undef, 0.01 while O_NONBLOCK & fcntl STDOUT, F_GETFL, 0";
    task.append(append).command(List.of("perl", "-MFcntl", "-e", script));

    assertEnded(run(1), 0, "");
  }

  @Test
  @ExpectedToFail("nothing tells the relay of the flag, so it may be too late")
  void aBurstThatFollowsTheFlagAtOnceIsWhole() {
    String script =
        "perl -MFcntl -e 'fcntl(STDOUT, F_SETFL, O_NONBLOCK)'; dd if=/dev/zero bs=1M count=1";

    assertThat(runBesideALateRelay(script).code()).isZero();
  }

  @Test
  @ExpectedToFail("a write returns when it is in the pipe, and the relay copies it later")
  void aTaskFindsItsOwnLastLineInItsFile() {
    assertThat(runBesideALateRelay("echo last; grep -q last out").code()).isZero();
  }

  @Test
  @ExpectedToFail("Q6: a pipe keeps no bounds of a write that is larger than itself")
  void withAppendALineOfOver64KibIsNotPartedEither() throws IOException {
    task.append(true);
    runBesideALateRelay(
        """
        perl -e '$_ = "x" x 200000 . "\\n"; substr($_, 0, syswrite STDOUT, $_) = "" while length' &
        while grep -qv '(perl) [SZ]' /proc/$!/stat; do sleep 0.01; done; kill -STOP $!
        while grep -qv '(perl) [TZ]' /proc/$!/stat; do sleep 0.01; done
        kill -CONT $(cat /proc/$PPID/task/$PPID/children)
        until [ -s out ]; do sleep 0.01; done; echo y >>out; kill -CONT $!; wait
        """);

    assertThat(Files.readAllLines(shared.resolve("out")))
        .map(String::length)
        .containsExactly(200_000, 1);
  }

  /** As on a busy machine, the relay gets no CPU for a moment. */
  private Runner.Exit runBesideALateRelay(String script) {
    String late =
        "for p in $(cat /proc/$PPID/task/$PPID/children); do [ $p = $$ ] || {"
            + " kill -STOP $p; until grep -q '^State:.T' /proc/$p/status; do :; done; }; done; ";
    task.command(TestRunner.shell("a", late + script).command()).killLeftovers(true);
    return run(1);
  }

  /** The pipe never fills, so the writes are whole, and the first must not wait for the second. */
  @Test
  void withAppendAWriteOfAWholePageDoesNotWaitForMore() {
    String writerIsIdle =
        "for p in $(cat /proc/$PPID/task/$PPID/children); do"
            + " [ $p = $$ ] || until grep -q '^State:.S' /proc/$p/status; do :; done; done";
    String script = "head -c 4096 /dev/zero; " + writerIsIdle + "; test -s out";
    task.append(true).command(TestRunner.shell("a", script).command());

    assertEnded(run(1), 0, "");
  }

  @Test
  void aCommandThatWaitsForAllItsChildrenEnds() {
    task.command(List.of("perl", "-e", "1 while wait > 0; print 'done'"));

    assertEnded(run(1), 0, "");
    assertThat(shared.resolve("out")).hasContent("done");
  }

  @Test
  void outputThatIsStillOnItsWayOutlastsTheKillOfLeftovers() {
    String stopWriter =
        "for p in $(cat /proc/$PPID/task/$PPID/children); do [ $p = $$ ] || kill -STOP $p; done";
    String script = stopWriter + "; sleep 300 & echo last";
    task.command(TestRunner.shell("a", script).command()).killLeftovers(true);

    assertEnded(run(1), 0, "");
    assertThat(shared.resolve("out")).hasContent("last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskWhoseOutputDoesNotFitOnItsDiskFailsThoughItSawNoError(boolean append)
      throws IOException {
    task.append(append);
    assumeTrue(onHost("mount -t tmpfs -o size=4k,mode=777 tiny $1", shared).isEmpty(), "no mounts");
    try {
      task.command(TestRunner.shell("a", "head -c 8000 /dev/zero; true").command());

      Runner.Exit exit = run(1);

      assertThat(exit.code()).isNotZero();
      assertThat(exit.reason()).contains("could not write all of its output to " + shared + "/out");
    } finally {
      onHost("umount --lazy $1", shared);
    }
  }

  @Test
  void aLinkStaysALinkAndWhatIsNoFileIsLeftAlone() throws IOException {
    Files.createSymbolicLink(shared.resolve("out"), Path.of("real"));
    Files.createSymbolicLink(shared.resolve("null"), Path.of("/dev/null"));
    task.stderr("null");
    assertEnded(run(1), 0, "");
    assertEnded(run(2), 0, "");

    assertThat(shared.resolve("out")).isSymbolicLink().hasContent("out2");
    assertThat(kept(1, "stdout")).hasContent("out1");
    assertThat(kept(1, "stderr")).doesNotExist();
  }

  @Test
  void anAttemptThatCannotKeepItFailsAndSaysWhy() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Folders.replace(shared.resolve("out"), "", "rw-rw-rw-");
    Folders.create(shared, "rwxr-xr-x");
    assertThat(run(2).code()).as("with nothing to keep").isZero();

    Runner.Exit exit = run(3);
    assertThat(exit.code()).isEqualTo(126);
    assertThat(exit.reason()).contains("earlier attempt", "--append");
    assertThat(shared.resolve("out")).hasContent("out2");
  }

  @Test
  void withAppendAllAttemptsShareTheFile() throws IOException {
    Files.createSymbolicLink(shared.resolve("link"), Path.of("out"));
    Folders.replace(shared.resolve("out"), "before\n", "rw-rw-rw-");
    task.append(true).stderr("link");
    assertEnded(run(1), 0, "");
    assertEnded(run(2), 0, "");

    assertThat(shared.resolve("out")).hasContent("before\nout1\nerr1\nout2\nerr2\n");
    List<String> marks =
        List.of(".allot-7-1.0.attempt-1.stdout.over", ".allot-7-1.0.attempt-1.stderr.over");
    assertThat(shared.toFile().list()).hasSize(2 + marks.size());
    marks.forEach(mark -> assertThat(shared.resolve(mark)).isEmptyFile());
  }

  /** As the cat of coreutils 9.11 does. What it splices into a pipe is in no packet. */
  @Test
  void anEnlargedPipeThatMixesPacketsWithOtherBytesLosesNone() {
    String program =
        """
        fcntl(STDOUT, 1031, 512 << 10);
        open(my $plain, ">", "/dev/stdout");
        for my $n (1 .. 100) { syswrite($plain, "a" x (60000 + 700 * $n)); syswrite(STDOUT, "b" x 7000) }
        """;
    task.append(true).command(List.of("perl", "-e", program));
    assertEnded(run(1), 0, "");

    assertThat(shared.resolve("out")).hasSize(100 * (60_000 + 7000) + 700 * 5050);
  }

  @Test
  void anAttemptThatBeginsAfterALaterOneLeavesItsFilesAlone() {
    task.stderr("err");
    assertEnded(run(3), 0, "");

    for (int stale : List.of(2, 1)) {
      Runner.Exit exit = run(stale);
      assertThat(shared.resolve("out")).hasContent("out3");
      assertThat(shared.resolve("err")).hasContent("err3");
      assertThat(exit.code()).isEqualTo(126);
      // After a restore it is the present attempt, and the task must get another.
      assertThat(exit.peerFault()).contains("later attempt");
      assertThat(exit.mayHaveRun()).isFalse();
    }
  }

  @Test
  void alsoIfTheFileIsALink() throws IOException {
    Files.createSymbolicLink(shared.resolve("out"), Path.of("real"));
    assertThat(run(2).code()).isZero();

    assertThat(run(1).code()).isEqualTo(126);
    assertThat(shared.resolve("real")).hasContent("out2");
  }

  @Test
  void outputKeepsItsNumberThoughTheNextAttemptNeverBegan() {
    for (int attempt : List.of(1, 2, 5)) {
      assertThat(run(attempt).code()).isZero();
    }

    assertThat(kept(1, "stdout")).hasContent("out1");
    assertThat(kept(2, "stdout")).hasContent("out2");
    assertThat(kept(4, "stdout")).isEmptyFile();
    assertThat(shared.resolve("out")).hasContent("out5");
  }

  @Test
  void aTaskOfAnotherPoolWithTheSameIdIsAnotherTask() {
    for (long acceptedAtMs : List.of(5L, 0L)) {
      for (int attempt : List.of(1, 2)) {
        assertThat(start(acceptedAtMs, attempt).exit().join().code()).isZero();
      }
    }

    assertThat(shared.toFile().list()).hasSize(3);
    assertThat(kept(1, "stdout")).hasContent("out1");
  }

  private Path kept(int attempt, String stream) {
    return shared.resolve(".allot-7-1.0.attempt-" + attempt + "." + stream);
  }

  private Runner.Exit run(int attempt) {
    return start(attempt).exit().join();
  }

  private TestRunner.Started start(int attempt) {
    return start(0, attempt);
  }

  private TestRunner.Started start(long acceptedAtMs, int attempt) {
    TaskSpec spec = TaskSpec.of(task.build());
    return peer.start(
        Runner.Launch.of("7-1", acceptedAtMs, attempt, spec, 1, Map.of(), 1, null, 256));
  }
}
