package dev.allot.client;

import static dev.allot.api.ApiError.Code.NOT_FOUND;
import static dev.allot.api.ApiError.Code.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Task;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reading a finished task through its attempts, from a peer that has lost some of them. */
@Timeout(60)
class FollowingTest {
  private static final Pattern ATTEMPT = Pattern.compile("attempt=(\\d+)");

  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();
  private final CountDownLatch released = new CountDownLatch(2);
  private HttpServer server;
  private AllotClient client;
  private volatile String state = "succeeded";

  /** What each attempt printed on both streams, or the error that reading it gives. */
  private volatile List<Object> attempts = List.of();

  @BeforeEach
  void serve() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/tasks/1", exchange -> reply(exchange, 200, task()));
    server.createContext("/v1/tasks/1/output", this::giveOutput);
    server.createContext(
        "/v1/results",
        exchange ->
            reply(exchange, 200, Map.of("tasks", List.of(task()), "next", "c", "more", false)));
    server.start();
    URI url = URI.create("http://localhost:" + server.getAddress().getPort());
    client = new AllotClient(new ClientConfig(List.of(url), "token", null, Duration.ZERO));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void errorsComeFromEveryAttemptAndDataFromTheLast() throws IOException {
    follow("1\n", "", "3\n");

    assertThat(out.toString(UTF_8)).isEqualTo("3\n");
    assertThat(err.toString(UTF_8)).isEqualTo("1\n3\n");
  }

  @Test
  void anEarlierAttemptThatIsGoneLeavesAMark() throws IOException {
    follow(NOT_FOUND, "2\n");

    assertThat(err.toString(UTF_8))
        .isEqualTo("\nallot: output of attempt 1 is missing here: no\n2\n");
  }

  @Test
  void lostOutputOfACancelledTaskIsNotEmpty() throws IOException {
    state = "cancelled";

    assertThat(follow().state()).isEqualTo(Task.State.CANCELLED);
    assertThatThrownBy(() -> follow(NOT_FOUND)).isInstanceOf(OutputLostException.class);
  }

  @Test
  void anOutageIsNotALossAndTheTaskNeedNotWaitForTheReader() throws InterruptedException {
    assertThatThrownBy(() -> follow(UNAVAILABLE)).isInstanceOf(ApiException.class);
    released.await();
  }

  @Test
  void theFinishedTasksOfABusyLaneHaveAnEnd() {
    assertThat(client.finished("batch", null).limit(5).toList()).hasSize(1);
  }

  @Test
  void theFinishedTasksWaitForAShardThatIsBrieflyAway() {
    var pages =
        List.of(
                Map.of("tasks", List.of(), "next", "c", "unreachable_shards", List.of(1)),
                Map.of("tasks", List.of(task()), "next", "c", "more", false))
            .iterator();
    server.removeContext("/v1/results");
    server.createContext("/v1/results", exchange -> reply(exchange, 200, pages.next()));
    var patient = new AllotClient(new ClientConfig(client.config().urls(), "token"));

    assertThat(patient.finished("batch", null)).hasSize(1);
  }

  private Task follow(Object... printed) throws IOException {
    attempts = List.of(printed);
    return client.await("1", OutputSink.oneCopy(out), OutputSink.everyAttempt(err));
  }

  private Map<String, Object> task() {
    Map<String, Object> result =
        new HashMap<>(Map.of("attempt", attempts.size(), "finished_at_ms", 0, "charged_ms", 0));
    // These tails are not the exact bytes, so the peer is asked.
    result.putAll(Map.of("output", "\uFFFD", "stderr", "\uFFFD"));
    if (state.equals("succeeded")) {
      result.put("exit_code", 0);
    }
    Map<String, Object> task = new HashMap<>(Map.of("id", "1", "lane", "batch", "state", state));
    task.putAll(Map.of("accepted_at_ms", 0, "attempts", attempts.size(), "result", result));
    return task;
  }

  private void giveOutput(HttpExchange exchange) throws IOException {
    String query = exchange.getRequestURI().getQuery();
    var asked = ATTEMPT.matcher(query);
    int attempt = asked.find() ? Integer.parseInt(asked.group(1)) : attempts.size();
    if (query.contains("offset=9007199254740991")) {
      released.countDown();
    }
    Object printed = attempts.get(attempt - 1);
    if (printed instanceof ApiError.Code code) {
      reply(exchange, code.httpStatus(), Map.of("error", new ApiError(code, "no")));
    } else {
      byte[] bytes = printed.toString().getBytes(UTF_8);
      try (exchange) {
        exchange.getResponseHeaders().add("Allot-Attempt", "" + attempt);
        exchange.getResponseHeaders().add("Allot-Offset", "0");
        exchange.getResponseHeaders().add("Allot-Ended", "true");
        exchange.sendResponseHeaders(200, bytes.length == 0 ? -1 : bytes.length);
        exchange.getResponseBody().write(bytes);
      }
    }
  }

  private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      PeerReply.JSON.writeValue(exchange.getResponseBody(), body);
    }
  }
}
