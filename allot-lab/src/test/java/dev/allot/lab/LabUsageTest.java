package dev.allot.lab;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.cli.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabUsageTest {
  @TempDir Path home;

  @ParameterizedTest
  @ValueSource(strings = {"bench-judge", "bench-commands", "bench-workers", "sim", "swarm"})
  void theLabsCommandsHaveHelpAndAreListedApart(String command) {
    assertThat(new Shell(home).ok(command + " --help")).startsWith("Usage: allot " + command);
    String[] lists = new Shell(home).ok("--help").split("Commands for testing allot:", -1);
    assertThat(lists[0]).contains("  submit ").doesNotContain("  " + command + " ");
    assertThat(lists[1]).contains("  " + command + " ").doesNotContain("  submit ");
  }

  @Test
  void aBadConnectionGetsItsCauseBeforeAnyCall() throws IOException {
    Shell shell = new Shell(home).with("ALLOT_TOKEN", "token");
    String workload = workloadWithLane("a");
    String bench = "bench --history " + home.resolve("history") + " " + workload;
    String urlsInUtf16 = Files.writeString(home.resolve("urls"), "peer", UTF_16).toString();

    assertThat(shell.fails(bench, "--url=ftp://peer")).contains("not a URL");
    assertThat(shell.fails(bench, "--url-file", urlsInUtf16)).contains("not a URL");
    assertThat(shell.fails(bench, "--url-file", home.toString())).contains(home + " is a folder");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sim", "bench"})
  void aWorkloadWithALaneThatNoPoolTakesIsRefused(String command) throws IOException {
    assertThat(new Shell(home).fails(command, workloadWithLane("a b")))
        .contains("workload.json: lanes: a b: a name is");
  }

  private String workloadWithLane(String lane) throws IOException {
    String json =
        """
        {"run_s": 1, "pool": [{"peers": 3, "slots": 1}], "lanes": {"LANE": 1},
         "streams": [{"lane": "LANE", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1}}]}
        """;
    return new Shell(home).write("workload.json", json.replace("LANE", lane));
  }
}
