package dev.allot.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.cli.Shell;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShareSweepTest {
  private static final String WORKLOAD =
      """
      {"run_s": 610, "pool": [{"peers": 3, "slots": 2}], "lanes": {"a": 1, "web": 1},
       "streams": [
         {"lane": "a", "arrival": {"outstanding": 20}, "duration_ms": {"fixed": 30000}},
         {"lane": "web", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 200}}]}
      """;

  @TempDir Path home;

  @Test
  void aFileRunsWithEachSeedAndIsTalliedByBothJudges() throws IOException {
    Shell shell = new Shell(home);
    String file = shell.write("workload.json", WORKLOAD);

    assertThat(shell.ok("swarm --shares --twin --seeds 1..2", file))
        .contains("old judge, 2 runs: 0 fail", "mended judge, 2 runs: 0 fail");
  }

  @Test
  void whatCannotRunIsRefusedAtOnce() {
    Shell shell = new Shell(home);

    assertThat(shell.fails("swarm --shares --shards 999")).contains("shards must be between");
    assertThat(shell.fails("swarm --shares --without lag")).contains("goes with --twin");
  }
}
