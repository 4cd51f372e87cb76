package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
          status                                     | allot up
          submit -- true                             | --lane is missing
          submit --lane a                            | either a command
          submit --lane a --sleep 1s -- true         | either a command
          submit --lane a --sleep 200                | not a duration
          submit --lane a --array 0-9 --key k true   | --job in place of --key
          up --peers 2                               | --peers must be from 3
          drain                                      | one peer
          peer --listen 7400                         | not HOST:PORT
          init --key k --lanes missing.yaml          | missing.yaml: no such file
          """)
  void aMistakeGetsItsCause(String command, String cause) {
    assertThat(new Shell(home).fails(command)).contains(cause);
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
