package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsageTest {
  @TempDir Path home;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          statsu                                     | Did you mean: allot status
          top                                        | use `allot queue`
          status                                     | allot up
          submit --lane a --notify ann -- true       | --notify needs --job
          submit --lane a                            | either a command
          submit --lane a --sleep 1s -- true         | either a command
          submit --lane a --sleep 200                | not a duration
          submit --lane a --array 0-9 --key k true   | --job in place of --key
          submit --lane a --dependency=afterok:x a   | For Slurm's --dependency, use --after
          submit --lane a --gres gpu:1 a             | For Slurm's --gres, use --device
          token create t --read-only --lane=         | --lane must not be empty
          results --lane=                            | --lane must not be empty
          submit --lane a --cwd= -- ls               | --cwd must not be empty
          down --dir=                                | --dir must not be empty
          up --peers 2                               | --peers must be from 3
          drain                                      | one peer
          peer --listen 7400                         | not HOST:PORT
          init --key k --lanes missing.yaml          | missing.yaml: no such file
          """)
  void aMistakeGetsItsCause(String command, String cause) {
    assertThat(new Shell(home).fails(command)).contains(cause);
  }

  @Test
  void aBadConnectionGetsItsCauseBeforeAnyCall() {
    Shell shell = new Shell(home).with("ALLOT_TOKEN", "token");

    assertThat(shell.fails("status --url 127.0.0.1:99999")).contains("port over 65535");
    assertThat(shell.fails("status --url https://my_host:99999")).contains("port over 65535");
  }

  @Test
  void aPeerWhoseHealthCheckIsNotMountedYetMayBeStartedAgain() {
    Shell shell = new Shell(home);
    String key = home.resolve("key").toString();
    shell.ok("keygen " + key);

    Shell.Outcome end =
        shell.run(
            "peer --listen 127.0.0.1:1 --join 127.0.0.1:2 --http 127.0.0.1:3 --health-check /no/check --key "
                + key
                + " --data "
                + home.resolve("data"));

    assertThat(end.err()).contains("/no/check is not the path of a program");
    assertThat(end.exitCode()).isOne();
  }

  @Test
  void anEmptyTokenIsNotAMissingOne() {
    assertThat(new Shell(home).with("ALLOT_TOKEN", "").fails("status --url 127.0.0.1:1"))
        .contains("ALLOT_TOKEN is empty");
  }

  @Test
  void aPeerThatIsDownAsTheCommandStartsIsWaitedFor() throws IOException {
    // A socket that is bound but does not listen refuses connections, and keeps its port.
    try (var down = new Socket()) {
      down.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Shell shell = new Shell(home).with("ALLOT_TOKEN", "token");
      long startNs = System.nanoTime();

      String said = shell.fails("peers --patience 2s --url 127.0.0.1:" + down.getLocalPort());

      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThan(Duration.ofMillis(1_900));
      assertThat(said).containsOnlyOnce("trying again for up to 2s");
    }
  }

  @Test
  void thePeerHasNoSwitchThatTampersWithIt() {
    assertThat(
            new Shell(home)
                .fails("peer --key k --data d --listen h:1 --http h:2 --join h:1 --tampering t"))
        .contains("--tampering");
  }

  /** The systemd unit starts a peer again after any other status. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --listen 0.0.0.0:1                                | --advertise
          --listen 127.0.0.1:1 --record-runs missing/runs   | no folder
          --listen 127.0.0.1:2                              | different ports
          --listen 127.0.0.1:1 --task-user batch/=games     | batch/
          --listen 127.0.0.1:1 --http-name https://a        | not a name or an address
          --listen 127.0.0.1:1 --advertise a/b:1            | not HOST:PORT
          --listen 127.0.0.1:1                              | cannot read the pool key
          """)
  void aMistakeInAPeersOptionsEndsWithStatus2(String options, String cause) {
    String common = "peer --http 127.0.0.1:2 --join 127.0.0.1:1 ";
    Shell.Outcome outcome =
        new Shell(home).run(common + options, "--key=" + home.resolve("key"), "--data=" + home);

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.err()).contains(cause);
  }

  @Test
  void helpOnHelpIsTheHelp() {
    assertThat(new Shell(home).ok("help help")).startsWith("Usage: allot");
  }

  @Test
  void completionKnowsEveryCommandsOptions() {
    assertThat(new Shell(home).ok("completion"))
        .contains("--each-line", "--dry-run", "--advertise");
  }

  @Test
  void aKeyIsNeverOverwrittenAndItsCertificateHoldsNoSecret() {
    var shell = new Shell(home);
    String key = home.resolve("pool.key").toString();
    shell.ok("keygen", key);

    assertThat(shell.fails("keygen", key)).contains("exists already");
    assertThat(shell.ok("cert --key", key)).contains("BEGIN CERTIFICATE").doesNotContain("PRIVATE");
  }
}
