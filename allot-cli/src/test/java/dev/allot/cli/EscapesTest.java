package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job's name cannot steer the terminal of whoever looks at it. */
class EscapesTest {
  @Test
  @Tag("sweep")
  void controlCharactersAreSpeltOut(@TempDir Path home) throws IOException {
    Shell shell = new Shell(home);
    shell.ok(
        "up --peers 3 --slots 1 --lanes", shell.write("lanes.yaml", "lanes: {a: {weight: 1}}"));
    try {
      String job = "a\u001b[2J\u009b\u202e";
      shell.run("submit --lane a --array 1 --wait --job", job, "--", "false");

      assertThat(shell.ok("job list --json")).containsIgnoringCase("a\\u001b[2J\\u009b\\u202e");
      assertThat(shell.ok("job rerun", job)).isEqualTo("a\\u001b[2J\\u009b\\u202e.rerun-1");
    } finally {
      shell.ok("down");
    }
  }
}
