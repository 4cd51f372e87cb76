package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static dev.allot.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.limit.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Commands run only while their lease is renewed. */
class LeaseTest extends RunnerCase {
  private static final long LONG_MICROS = 600_000_000;

  private Path signs;

  @BeforeEach
  void makeSigns() throws IOException {
    signs = Folders.create(folder.resolve("signs"), "rwxrwxrwx");
  }

  @Test
  void aTaskStandsStillInEachLapseAndGoesOnAtEachRenewal() throws Exception {
    assumeCgroup(Cgroup.UNIFIED);
    String script = "for n in 1 2; do echo; until [ -e $1/go$n ]; do :; done; mkdir $1/did$n; done";
    TestRunner.Started task = peer.start(shell("a", script, signs));
    for (int turn = 1; turn <= 2; turn++) {
      int lines = turn;
      await(() -> peer.printed(task).length() == lines);
      peer.lapse();
      Files.createFile(signs.resolve("go" + turn));
      peer.runner.renewLease(0);
      Thread.sleep(200);
      assertThat(signs.resolve("did" + turn)).doesNotExist();
      peer.runner.renewLease(LONG_MICROS);
    }

    TestRunner.assertEnded(task.exit().join(), 0, "\n\n");
  }

  @Test
  void aRenewalThawsNoTaskThatItsWorkerHasFrozen() throws Exception {
    assumeCgroup(Cgroup.UNIFIED);
    TestRunner.Started task =
        peer.start(shell("a", "echo; until [ -e $1/go ]; do :; done; mkdir $1/did", signs));
    await(() -> !peer.printed(task).isEmpty());
    peer.lapse();
    task.run().freeze();
    task.measure();
    Files.createFile(signs.resolve("go"));
    peer.runner.renewLease(LONG_MICROS);

    assertThat(peer.sh("sleep 0.2").code()).isZero();
    assertThat(signs.resolve("did")).doesNotExist();
  }

  @Test
  void aTaskCanBeKilledInALapse() throws Exception {
    assumeCgroup(Cgroup.UNIFIED);
    TestRunner.Started task = peer.start(shell("a", "echo; sleep 300"));
    await(() -> !peer.printed(task).isEmpty());
    peer.lapse();
    task.run().kill();

    assertThat(task.exit().join().killed()).isTrue();
  }

  @Test
  void aLapseTakesNothingFromTheGraceOfLeftovers() throws Exception {
    assumeCgroup(Cgroup.UNIFIED);
    String script = "(sleep 0.1; echo; until [ -e $1/go ]; do :; done) &";
    TestRunner.Started task =
        peer.start(shell("a", script, signs).toBuilder().graceMs(1000L).build());
    await(() -> !peer.printed(task).isEmpty());
    peer.lapse();
    Thread.sleep(1500);
    Files.createFile(signs.resolve("go"));
    peer.runner.renewLease(LONG_MICROS);

    TestRunner.assertEnded(task.exit().join(), 0, "\n");
  }

  @Test
  @Tag("sweep")
  void withNoFreezerATaskIsKilledUnlessItsWorkerStillCalls() throws Exception {
    var means = new TestRunner.Means(isolation(), false);
    try (var bare = new TestRunner(folder.resolve("pool/bare"), means)) {
      String seconds = TestRunner.uniqueSeconds();
      TestRunner.Started task = bare.start(shell("a", "setsid sleep $1 & wait", seconds));
      await(() -> !sleepers(seconds).isEmpty());
      for (int call = 0; call < 40; call++) {
        bare.runner.renewLease(0);
        Thread.sleep(100);
      }
      assertThat(sleepers(seconds)).hasSize(1);

      assertThat(task.exit().join().code()).isEqualTo(137);
      assertThat(task.run().interrupted()).isTrue();
      assertThat(sleepers(seconds)).isEmpty();
      bare.runner.renewLease(LONG_MICROS);
      assertThat(bare.said("echo again")).isEqualTo("again\n");
    }
  }

  @Test
  void noTaskOutlivesTheHolderOfItsLease() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started task = peer.start(shell("a", "exec sleep $1", seconds));
    await(() -> !sleepers(seconds).isEmpty());
    TestRunner.janitors().forEach(ProcessHandle::destroyForcibly);

    assertThat(task.exit().join().code()).isEqualTo(137);
    assertThat(sleepers(seconds)).isEmpty();
  }
}
