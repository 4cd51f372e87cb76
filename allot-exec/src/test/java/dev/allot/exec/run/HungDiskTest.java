package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.onHost;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The peer's folder lies on a disk of its own, on which every write blocks for a while. */
@Tag("sweep")
class HungDiskTest extends RunnerCase {
  private static final String AWAIT_GO = "echo up; until [ -e $1/go ]; do sleep 0.02; done; ";

  private Path disk;
  private Path marks;
  private Process hang;

  @BeforeEach
  void mount() throws IOException {
    disk = Folders.create(folder.resolve("disk"), "rwxr-xr-x");
    marks = Folders.create(folder.resolve("marks"), "rwxrwxrwx");
    String mount = "truncate -s 8G $1.img && mkfs.ext4 -q $1.img && mount -o loop $1.img $1";
    assumeTrue(onHost(mount + " && echo yes", disk).endsWith("yes"), "it cannot mount");
    peer.close();
    peer = new TestRunner(disk.resolve("peer"), means());
    TestRunner.assertEnded(peer.sh("touch used"), 0, "");
  }

  @AfterEach
  void unmount() throws Exception {
    answer();
    peer.close();
    onHost("umount --lazy $1", disk);
  }

  /** The disk also answers again if this process dies. */
  private void hang() throws IOException {
    String script = "mountpoint -q $1 && fsfreeze -f $1 && echo && { cat; fsfreeze -u $1; }";
    hang = new ProcessBuilder(shell("", script, disk).command()).start();
    assertThat(hang.getInputStream().read()).isEqualTo('\n');
  }

  private void answer() throws Exception {
    if (hang != null) {
      hang.getOutputStream().close();
      hang.waitFor();
    }
  }

  private TestRunner.Started startAndHang(String script, Object argument) throws Exception {
    TestRunner.Started task = peer.start(shell("a", AWAIT_GO + script, marks, argument));
    await(() -> peer.printed(task).contains("up"));
    hang();
    Files.createFile(marks.resolve("go"));
    return task;
  }

  private TestRunner.Started hangAndStart() throws Exception {
    hang();
    var request = shell("a", "true").toBuilder().stdout(marks + "/emptied").build();
    TestRunner.Started task = peer.start(request);
    Thread.sleep(300);
    return task;
  }

  @Test
  void aTaskThatPrintsIsStillFrozenSignalledAndKilled() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    String script =
        "trap '' TERM; sleep $2 & trap 'echo >$1/told' TERM; seq 2000; while :; do echo >>$1/steps; sleep 0.01; done";
    TestRunner.Started task = startAndHang(script, seconds);
    var steps = marks.resolve("steps").toFile();
    await(() -> steps.length() > 10);

    task.run().freeze();
    task.measure();
    long taken = steps.length();
    Thread.sleep(300);
    assertThat(steps.length()).isLessThanOrEqualTo(taken + 1);
    task.run().thaw();
    task.run().terminate();
    await(() -> Files.exists(marks.resolve("told")));
    task.run().kill();
    await(() -> TestRunner.sleepers(seconds).isEmpty());

    answer();
    assertThat(task.exit().join().killed()).isTrue();
    assertThat(peer.printed(task)).startsWith("up\n1\n2\n").contains("1999\n2000\n");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aWaitToPrintIsNotTheTasksOwnTime(int stream) throws Exception {
    TestRunner.Started task = startAndHang("seq 100000 >&$2", stream);
    await(() -> task.run().heldUpAgoMicros() > 0);
    long wantedMicros = task.run().heldUpMicros() + 1_000_000;
    await(() -> task.run().heldUpMicros() >= wantedMicros);

    answer();
    var exit = task.exit().join();
    assertThat(exit.heldUpMicros()).isGreaterThan(900_000);
    assertThat(exit.output() + exit.errors()).endsWith("99999\n100000\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTaskThatIsStoppedInItsLaunchNeverBegins(boolean killed) throws Exception {
    TestRunner.Started task = hangAndStart();
    if (killed) {
      task.run().kill();
    } else {
      task.run().terminate();
    }

    answer();
    assertThat(task.exit().join().killed()).isTrue();
    assertThat(((CommandRun) task.run()).mayHaveRun()).isFalse();
    assertThat(marks).isEmptyDirectory();
  }

  @Test
  void aTaskThatIsFrozenInItsLaunchWaitsAndIsNotHeldUpMeanwhile() throws Exception {
    long startedAtNanos = System.nanoTime();
    TestRunner.Started task = hangAndStart();
    task.run().freeze();
    long frozenAtNanos = System.nanoTime();
    Thread.sleep(1000);
    answer();
    Thread.sleep(300);
    assertThat(marks).isEmptyDirectory();
    long frozenNanos = System.nanoTime() - frozenAtNanos;
    task.run().thaw();

    TestRunner.assertEnded(task.exit().join(), 0, "");
    assertThat(TimeUnit.MICROSECONDS.toNanos(task.exit().join().heldUpMicros()))
        .isLessThan(System.nanoTime() - startedAtNanos - frozenNanos);
  }
}
