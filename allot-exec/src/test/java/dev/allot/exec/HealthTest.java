package dev.allot.exec;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Runner;
import dev.allot.exec.health.Check;
import dev.allot.exec.health.HealthProgram;
import dev.allot.exec.host.Folders;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthTest extends RunnerCase {
  @TempDir Path checks;

  private Path program(String script) throws IOException {
    return Folders.replace(checks.resolve("check"), "#!/bin/sh\n" + script + "\n", "rwx------");
  }

  private String verdict(String script) throws Exception {
    return new HealthProgram(program(script), Duration.ofSeconds(30)).run();
  }

  @Test
  void theFirstLineOfAFailingCheckIsItsReason() throws Exception {
    assertThat(verdict("echo fine")).isNull();
    assertThat(verdict("echo; echo no mount >&2; seq 50000; exit 1"))
        .isEqualTo("fails its health check: no mount");
    assertThat(verdict("exit 3")).endsWith("it exited with 3");
    assertThat(verdict("printf '\\033[2J%0999d' 0; false"))
        .doesNotContain("\033")
        .hasSizeLessThan(250);
  }

  @Test
  void aCheckLeadsAProcessGroupOfItsOwn() throws Exception {
    assertThat(verdict("read -r pid _ _ _ group _ </proc/$$/stat; test $group = $pid")).isNull();
  }

  @Test
  void aCheckThatHangsFailsAndIsKilledWithItsChildren() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    String withAnOrphan = "(sleep %1$s &); sleep %1$s; true".formatted(seconds);
    var check = new HealthProgram(program(withAnOrphan), Duration.ofSeconds(1));

    assertThat(check.run()).endsWith("it did not end within 1 s");
    await(() -> TestRunner.sleepers(seconds).isEmpty());
  }

  @Test
  void aStoppingPeerWaitsForItsProbeToCleanUp() {
    var began = new CompletableFuture<Void>();
    var cleaned = new CompletableFuture<Void>();
    Check.Probe hanging =
        () -> {
          try {
            began.complete(null);
            Thread.sleep(60_000);
            return null;
          } finally {
            Thread.sleep(20);
            cleaned.complete(null);
          }
        };

    try (var _ = new Check(hanging, new Log(_ -> {}))) {
      began.join();
    }

    assertThat(cleaned).isDone();
  }

  @Test
  @Tag("sweep")
  void aFailureIsThePeersOnlyIfTheCheckFailsAfterIt() throws Exception {
    Path mount = Files.createFile(checks.resolve("mount"));
    peer.runner.useHealthCheck(program("test -e '" + mount + "' || { echo no mount; false; }"));
    await(peer.runner::fit);
    assertThat(peer.sh("exit 4")).extracting("code", "peerFault").containsExactly(4, null);

    Files.delete(mount);
    assertThat(peer.sh("exit 4").peerFault())
        .isEqualTo("this peer fails its health check: no mount");
    assertThat(peer.runner.fit()).isFalse();
    Runner.Exit once = peer.run(shell("a", "exit 4").toBuilder().atMostOnce(true).build());
    assertThat(once).extracting("code", "peerFault").containsExactly(4, null);

    Files.createFile(mount);
    await(peer.runner::fit);
  }

  @Test
  void aDeviceThatNoTaskCanOpenIsNamed() throws Exception {
    peer.runner.checkGpus(List.of("0"), List.of(Path.of("/dev/null"), Path.of("/dev")));
    await(peer.runner::fit);

    assertThat(peer.runner.gpuFault()).contains("a task cannot open /dev.");
  }

  @Test
  void aDeviceThatTasksCanOpenIsNoFault() throws Exception {
    peer.runner.checkGpus(List.of("0"), List.of(Path.of("/dev/null")));
    await(peer.runner::fit);

    assertThat(peer.runner.gpuFault()).isNull();
  }
}
