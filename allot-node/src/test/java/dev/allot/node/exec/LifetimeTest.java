package dev.allot.node.exec;

import static dev.allot.node.exec.TestRunner.await;
import static dev.allot.node.exec.TestRunner.shell;
import static dev.allot.node.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Runner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LifetimeTest extends RunnerCase {
  private final String seconds = TestRunner.uniqueSeconds();

  @Test
  void nothingOutlivesAKill() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", STUBBORN + "wait", seconds));
    await(() -> sleepers(seconds).size() == 3);
    task.run().kill();

    assertThat(task.exit().join().code()).isEqualTo(137);
    assertThat(sleepers(seconds)).isEmpty();
  }

  @Test
  void nothingOutlivesTheMainProcess() {
    assertThat(peer.sh(STUBBORN + "sleep 0.2; exit 5", seconds).code()).isEqualTo(5);
    assertThat(sleepers(seconds)).isEmpty();
  }

  @Test
  void aKillAtAnyMomentEndsOnlyItsOwnRun() throws InterruptedException {
    for (int micros = 0; micros < 6000; micros += 300) {
      assertThat(peer.sh("true").code()).isZero();
      TestRunner.Started task = peer.start(shell("a", "sleep $1", seconds));
      TimeUnit.MICROSECONDS.sleep(micros);
      task.run().kill();
      assertThat(task.exit().join()).isEqualTo(Runner.Exit.of(137, ""));
    }
  }

  @Test
  void freezeStopsTheWholeTreeUntilThaw() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", STUBBORN + "wait", seconds));
    await(() -> sleepers(seconds).size() == 3);

    task.run().freeze();
    await(() -> stoppedSleepers() == 3);
    task.run().thaw();
    await(() -> stoppedSleepers() == 0);
    assertThat(sleepers(seconds)).hasSize(3);

    task.run().freeze();
    await(() -> stoppedSleepers() == 3);
    task.run().kill();
    assertThat(task.exit().join().code()).isEqualTo(137);
  }

  private long stoppedSleepers() {
    return sleepers(seconds).stream().filter(LifetimeTest::isStopped).count();
  }

  private static boolean isStopped(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("State:\tT");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void nothingOutlivesAKilledPeer() throws Exception {
    Path data = folder.resolve("doomed");
    Process doomed =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                DoomedPeer.class.getName(),
                data.toString(),
                seconds,
                isolation().name())
            .start();
    try {
      await(() -> sleepers(seconds).size() == 3);
    } finally {
      doomed.destroyForcibly();
    }
    await(() -> sleepers(seconds).isEmpty());
    await(
        () ->
            Arrays.stream(data.resolve("data/tasks").toFile().list())
                .noneMatch(name -> name.contains("cells")));
  }

  static final class DoomedPeer {
    private DoomedPeer() {}

    public static void main(String[] arguments) throws IOException {
      new TestRunner(Path.of(arguments[0]), Isolation.valueOf(arguments[2]))
          .sh(STUBBORN + "wait", arguments[1]);
    }
  }

  @Test
  void withoutIsolationATaskIsStillUnprivilegedAndKillable() throws Exception {
    try (TestRunner open = new TestRunner(folder.resolve("open"), Isolation.NONE)) {
      assertThat(open.sh("touch file && [ $(id -u) != 0 ] && printf ok"))
          .isEqualTo(Runner.Exit.of(0, "ok"));
      TestRunner.Started task = open.start(shell("a", STUBBORN + "wait", seconds));
      await(() -> sleepers(seconds).size() == 3);
      task.run().kill();

      assertThat(task.exit().join().code()).isEqualTo(137);
      await(() -> sleepers(seconds).isEmpty());
    }
  }
}
