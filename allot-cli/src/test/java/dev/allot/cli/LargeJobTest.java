package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterators;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.allot.api.ApiError;
import dev.allot.api.Json;
import dev.allot.api.Submission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a peer sees of a job whose next batch is prepared while one is on its way. */
class LargeJobTest {
  private static final ObjectMapper JSON = Json.builder().build();
  private static final String TAKEN_KEY = "taken:7000";

  private final List<String> keys = Collections.synchronizedList(new ArrayList<>());
  private final List<Boolean> closings = Collections.synchronizedList(new ArrayList<>());
  private final List<Integer> sizes = Collections.synchronizedList(new ArrayList<>());
  private HttpServer peer;
  private Shell shell;

  @BeforeEach
  void startPeer(@TempDir Path home) throws IOException {
    peer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    peer.createContext(
        "/", call -> answer(call, Map.of("jobs", List.of(), "conflicts", List.of())));
    peer.createContext("/v1/tasks", this::admit);
    peer.start();
    shell =
        new Shell(home)
            .with("ALLOT_URL", "http://127.0.0.1:" + peer.getAddress().getPort())
            .with("ALLOT_TOKEN", "any");
  }

  @AfterEach
  void stopPeer() {
    peer.stop(0);
  }

  @Test
  void tasksArriveInOrderAndThenTheJobCloses() {
    shell.ok("submit --lane a --job free --array 1-12000 --sleep 0");

    assertThat(keys)
        .isEqualTo(IntStream.rangeClosed(1, 12_000).mapToObj(n -> "free:" + n).toList());
    assertThat(closings).containsExactly(false, false, false, true);
  }

  @Test
  void nothingFollowsABatchThatHadAConflict() {
    String said = shell.run("submit --lane a --job taken --array 1-22000 --sleep 0").err();

    assertThat(said).contains("index 7000: it is taken", "9,999 of 22,000 tasks");
    assertThat(closings).containsExactly(false, false);
  }

  @Test
  void aConflictInTheLastBatchLeavesTheJobOpen() {
    shell.fails("submit --lane a --job taken --array 1-7000 --sleep 0");

    assertThat(closings).containsExactly(false, false);
  }

  @Test
  void linesFullOfEscapesStayWithinARequestsLimit() {
    String lines = "x".repeat(2_000) + "\n" + ("\1".repeat(1_999) + "\n").repeat(800);

    shell.typing(lines).ok("submit --lane a --job escapes --each-line - -- echo");

    assertThat(keys).hasSize(801);
    assertThat(Collections.max(sizes)).isLessThan(8 << 20);
  }

  @Test
  void soDoThoseBehindALineThatOnlySeemsLarger() {
    String lines = "é" + "x".repeat(9_999) + "\n" + ("\1".repeat(29_000) + "\n").repeat(60);

    shell.typing(lines).ok("submit --lane a --job escapes --each-line - -- echo");

    assertThat(keys).hasSize(61);
    assertThat(Collections.max(sizes)).isLessThan(8 << 20);
  }

  @Test
  void aFailedLaneThatExpiresDuringAWaitStillFailsIt() {
    Map<String, Object> failed = part(1, "failed", "failed");
    Iterator<List<Map<String, Object>>> listings =
        List.of(List.of(failed, part(2, "running", "unfinished"))).iterator();
    peer.createContext(
        "/v1/jobs",
        call ->
            answer(
                call,
                Map.of(
                    "jobs",
                    Iterators.getNext(listings, List.of(part(2, "succeeded", "succeeded"))))));
    peer.removeContext("/v1/tasks");
    peer.createContext("/v1/tasks", call -> answer(call, Map.of("tasks", List.of())));

    Shell.Outcome waited = shell.run("job wait j");

    assertThat(waited.exitCode()).isEqualTo(1);
    assertThat(waited.err()).contains("1 succeeded", "1 failed");
  }

  private static Map<String, Object> part(int id, String count, String state) {
    return Map.of(
        "lane", "l" + id, "job", "j", "id", id, count, 1, "state", state, "open_parts", List.of());
  }

  private void admit(HttpExchange call) throws IOException {
    byte[] body = call.getRequestBody().readAllBytes();
    JsonNode request = JSON.readTree(body);
    sizes.add(body.length);
    closings.add(request.at("/parts/0/last").asBoolean());
    List<Submission> outcomes = new ArrayList<>();
    for (JsonNode task : request.path("tasks")) {
      String key = task.path("key").asText();
      keys.add(key);
      outcomes.add(
          key.equals(TAKEN_KEY)
              ? new Submission(
                  "0-0-0",
                  key,
                  Submission.Status.CONFLICT,
                  new ApiError(ApiError.Code.CONFLICT, "it is taken"))
              : new Submission("0-0-0", key, Submission.Status.ACCEPTED, null));
    }
    answer(call, Map.of("tasks", outcomes));
  }

  private static void answer(HttpExchange call, Object body) throws IOException {
    try (call) {
      byte[] json = JSON.writeValueAsBytes(body);
      call.sendResponseHeaders(200, json.length);
      call.getResponseBody().write(json);
    }
  }
}
