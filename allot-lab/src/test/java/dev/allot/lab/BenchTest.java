package dev.allot.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.Json;
import dev.allot.api.Lanes;
import dev.allot.cli.Shell;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.PeerSpec;
import dev.allot.cli.local.PoolOptions;
import dev.allot.workload.format.LanePaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Both ways of running the bench, on real processes. */
@Timeout(300)
class BenchTest {
  private static final String QUICK_TO_START = "-XX:TieredStopAtLevel=1";

  @TempDir Path home;

  private String workload(String faults) throws IOException {
    return new Shell(home)
        .write(
            "workload.json",
            """
            {"seed": 1, "run_s": 3, "pool": [{"peers": 3, "slots": 4}], "lanes": {"a": 1, "b": 1},
             "streams": [
              {"lane": "a", "arrival": {"outstanding": 20}, "duration_ms": {"fixed": 100}, "resubmit": 0.2},
              {"lane": "b", "arrival": {"per_s": 20}, "duration_ms": {"fixed": 50}, "watch_wait": true}],
             "faults": [%s]}
            """
                .formatted(faults));
  }

  @Test
  @Tag("sweep")
  void runsAPoolOfItsOwnThroughFaults() throws IOException {
    String faults =
        """
        {"at_s": 0, "do": "gossip_lag", "ms": 200},
        {"at_s": 0, "do": "clock", "count": 3, "ms": 3600000},
        {"at_s": 0, "do": "slow_disk", "count": 3, "ms": 20},
        {"at_s": 0, "do": "slow_network", "count": 3, "ms": 5},
        {"at_s": 2, "do": "kill", "count": 1, "for_s": 0.1}
        """;
    JsonNode report =
        parse(
            new Shell(home).ok("bench --json --peer-jvm-flag=" + QUICK_TO_START, workload(faults)));

    assertThat(report.get("results").asLong())
        .isEqualTo(report.get("accepted").asLong())
        .isPositive();
    assertThat(report.get("removed_peers").asInt()).isPositive();
    assertThat(report.get("peer_rss_mb").get("median").asDouble()).isPositive();
  }

  @Test
  @Tag("sweep")
  void loadsAPoolThatOthersStartedAndJudgesItFromGatheredRecords() throws IOException {
    List<Path> records = Stream.of("0", "1", "2").map(home::resolve).toList();
    List<PeerSpec> specs =
        records.stream()
            .map(file -> new PeerSpec(4, List.of(), null, List.of("--record-runs=" + file)))
            .toList();
    var options = new PoolOptions(List.of(QUICK_TO_START), List.of(), false);
    Lanes lanes = LanePaths.toTree(Map.of("other", 1.0));
    String history = home.resolve("history.gz").toString();
    Shell shell = new Shell(home);
    try (LocalPool pool = LocalPool.start(home.resolve("pool"), lanes, specs, options)) {
      shell = shell.with("ALLOT_TOKEN", pool.token());
      String urls = pool.urls().stream().map(url -> url + "\r\n").collect(Collectors.joining());
      String bench = "bench --history " + history + " --url-file " + shell.write("urls", urls);

      assertThat(shell.fails(bench, workload(""))).contains("--set-lanes");
      assertThat(shell.fails(bench, workload("{\"at_s\": 1, \"do\": \"kill\", \"count\": 1}")))
          .contains("cannot make a kill");
      shell.ok(bench + " --set-lanes", workload(""));
    }
    Path gathered = home.resolve("gathered.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(gathered))) {
      for (Path file : records) {
        Files.copy(file, out);
      }
    }

    JsonNode report = parse(shell.ok("bench-judge --json", history, gathered.toString()));
    assertThat(report.get("results").asLong())
        .isEqualTo(report.get("accepted").asLong())
        .isPositive();
    assertThat(report.get("utilisation").asDouble()).isPositive();
    assertThat(report.get("clock_uncertainty_ms").asDouble()).isPositive();

    Shell.Outcome withoutRecords = shell.run("bench-judge", history, shell.write("empty", ""));
    assertThat(withoutRecords.exitCode()).isEqualTo(1);
    assertThat(withoutRecords.out()).contains("a result names a run that no peer recorded");
  }

  private static JsonNode parse(String json) throws IOException {
    return Json.builder().build().readTree(json);
  }
}
