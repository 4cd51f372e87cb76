package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Holds the alert rules to the metrics, and checks how the web page's files are served. */
class MonitoringTest {
  /** A recorded series has colons around its name, and is left out. */
  private static final Pattern METRIC = Pattern.compile("(?<![\\w:])allot_\\w+");

  private static TestServer server;

  @BeforeAll
  static void start() throws IOException {
    server = new TestServer("127.0.0.1");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  private static Set<String> metricsIn(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  @Test
  void everyMetricThatTheRulesNameIsExported() throws IOException {
    String rules = Files.readString(Path.of("../packaging/prometheus/rules.yml"));
    String samples = server.get("/metrics").body().replaceAll("(?m)^#.*", "");

    assertThat(metricsIn(rules)).isNotEmpty().isSubsetOf(metricsIn(samples));
  }

  @Test
  void suspensionsAndTroublesAreExported() {
    assertThat(server.get("/metrics").body().lines())
        .contains(
            "allot_lane_slowed_slots{lane=\"a/b\",shard=\"0\"} 1.5",
            "allot_lane_suspended_slots{lane=\"a/b\",shard=\"0\"} 1.0",
            "allot_lane_borrowed_slots{lane=\"a/b\",shard=\"0\"} 1.5",
            "allot_slots_in_use 4.0",
            "allot_peer_troubles{host=\"h\",peer=\"p\"} 1.0");
  }

  @Test
  void discoveryGivesEachPeersHttpAddress() {
    assertThat(server.get("/v1/targets").body())
        .contains("\"targets\":[\"h:2\"]", "\"__scheme__\":\"https\"");
  }

  @Test
  void waitsKeepEverySecondBound() {
    String bucket = "allot_lane_start_wait_seconds_bucket{lane=\"a/b\",shard=\"0\",le=\"%s\"} %d";

    assertThat(server.get("/metrics").body().lines())
        .contains(
            bucket.formatted("0.001", 1),
            bucket.formatted("0.004", 3),
            bucket.formatted("4194.304", 23),
            bucket.formatted("+Inf", 32));
  }

  @Test
  void thePageNeedsNoTokenAndComesWithItsPolicy() {
    for (String path : List.of("/", "/page/main.js", "/page/theme.css", "/page/icon.svg")) {
      var reply = server.send("GET", path, null, "");

      assertThat(reply.statusCode()).as(path).isEqualTo(200);
      assertThat(reply.headers().firstValue("Content-Security-Policy").orElseThrow())
          .startsWith("default-src 'none';")
          .doesNotContain("unsafe");
    }
  }

  @Test
  void onlyThePagesOwnFilesAreServed() {
    for (String name : List.of("Page.class", "..%2Fexec%2Fcell.sh", "types.d.ts", "absent.js")) {
      assertThat(server.get("/page/" + name).statusCode()).as(name).isEqualTo(404);
    }
  }
}
