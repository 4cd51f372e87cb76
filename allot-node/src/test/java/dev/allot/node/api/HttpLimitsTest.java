package dev.allot.node.api;

import static dev.allot.node.api.TestServer.ADMIN;
import static dev.allot.node.api.TestServer.OPERATOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.node.TestLoop;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that is slow or greedy holds a bounded part of the server, and stops only itself. */
@Timeout(60)
class HttpLimitsTest {
  private static final String LONG_SUBMISSION =
      "{\"tasks\": [{\"lane\": \"a\", \"key\": \"k\", \"sleep_ms\": 1}]}" + " ".repeat(200_000);

  private final List<Socket> sockets = new ArrayList<>();
  private TestServer server;

  @BeforeEach
  void start() throws IOException {
    server = new TestServer("127.0.0.1");
  }

  @AfterEach
  void stop() throws IOException {
    hangUp();
    server.close();
  }

  @Test
  void unreadRepliesStopOnlyTheirOwnTokensLongReplies() throws Exception {
    for (int i = 0; i < 30; i++) {
      open(head("GET /v1/results?lane=large", ADMIN, 0).repeat(4));
    }
    // Replies are refused by their estimates, which may leave room once the real sizes are known.
    for (int more = 0; server.get("/v1/results?lane=large").statusCode() != 503; more++) {
      assertThat(more).as("further connections").isLessThan(10);
      open(head("GET /v1/results?lane=large", ADMIN, 0).repeat(4));
      Thread.sleep(500);
    }

    assertThat(server.send("GET", "/v1/results?lane=large", OPERATOR, "").statusCode())
        .isEqualTo(200);
    assertThat(server.send("POST", "/v1/tasks/t/cancel", ADMIN, "").statusCode()).isEqualTo(200);
    hangUp();
    await(200, () -> server.get("/v1/results?lane=large").statusCode());
  }

  @Test
  void stalledBodiesStopOnlyTheirOwnTokensLongBodies() throws Exception {
    stallBodies("POST /v1/tasks", ADMIN, 8);
    // The peer drops a body that takes its token past the limit, so smaller ones fill the rest.
    while (submitLong(ADMIN) == 200) {
      open(head("POST /v1/tasks", ADMIN, 16 << 20) + " ".repeat(150_000));
    }

    assertThat(submitLong(OPERATOR)).isEqualTo(200);
    hangUp();
    await(200, () -> submitLong(ADMIN));
  }

  @Test
  void aBodyCountsWhatItTakesOnceParsed() throws Exception {
    String words = "\"a\",".repeat(900_000);
    String body =
        "{\"tasks\": [{\"lane\": \"a\", \"key\": \"slow\", \"command\": [" + words + "\"a\"]}]}";
    for (int i = 0; i < 2; i++) {
      open(head("POST /v1/tasks", ADMIN, body.length()) + body);
      assertThat(TestLoop.next(server.pool.asked)).isNotNull();
    }

    assertThat(submitLong(ADMIN)).isEqualTo(503);
    assertThat(submitLong(OPERATOR)).isEqualTo(200);
  }

  @Test
  void bodiesWithNoTokenHoldNothing() throws IOException {
    stallBodies("GET /healthz", "", 17);

    assertThat(submitLong(ADMIN)).isEqualTo(200);
  }

  @Test
  void aTokensCallsPastTheFirst64WaitTheirTurn() throws Exception {
    for (int i = 0; i < 65; i++) {
      open(head("GET /v1/tasks/slow" + i, ADMIN, 0));
    }
    List<Reply<Task>> held = new ArrayList<>();
    while (held.size() < 64) {
      held.add(TestLoop.next(server.pool.held));
    }
    assertThat(server.send("GET", "/v1/tasks/t", OPERATOR, "").statusCode()).isEqualTo(200);
    assertThat(server.pool.held).isEmpty();

    server.test.run(() -> held.getFirst().ok(CannedPool.TASK));
    assertThat(TestLoop.next(server.pool.held)).isNotNull();
  }

  @Test
  void aTokensPreviewsGoOneAtATime() throws Exception {
    String tree = "{\"lanes\": {\"slow\": {\"weight\": 1}}}";
    for (int i = 0; i < 20; i++) {
      open(head("POST /v1/lanes/preview", ADMIN, tree.length()) + tree);
    }
    Reply<Task> first = TestLoop.next(server.pool.held);
    assertThat(
            server
                .send("POST", "/v1/lanes/preview", OPERATOR, tree.replace("slow", "a"))
                .statusCode())
        .isEqualTo(200);
    assertThat(server.send("GET", "/v1/tasks/t", ADMIN, "").statusCode()).isEqualTo(200);
    assertThat(server.pool.held).isEmpty();

    server.test.run(() -> first.ok(CannedPool.TASK));
    assertThat(TestLoop.next(server.pool.held)).isNotNull();
  }

  @Test
  void afterAnOverloadOnlyThatLanesLongSubmissionsAreRefusedUnread() throws Exception {
    String task = "{\"key\": \"overloaded\", \"lane\": \"a\", \"sleep_ms\": 1}";
    String flood = "{\"tasks\": [" + (task + ",").repeat(9_999) + task + "]}";
    do {
      server.send("POST", "/v1/tasks", ADMIN, flood);
    } while (submitLong(ADMIN) != 503);

    String otherLane = LONG_SUBMISSION.replace("\"a\"", "\"b\"");
    assertThat(server.send("POST", "/v1/tasks", ADMIN, otherLane).statusCode()).isEqualTo(200);
    await(200, () -> submitLong(ADMIN));
  }

  @ParameterizedTest
  @CsvSource({
    "GET http://peer:80/healthz HTTP/1.1|Host: peer, 200",
    "GET /healthz HTTP/1.0, 200",
    "GET /healthz HTTP/1.1, 400",
    "GET /healthz HTTP/1.1|Host: a|Host: b, 400"
  })
  void targetsAndHostsAreReadAsTheStandardSays(String lines, String status) throws IOException {
    Socket socket = open((lines + "|Connection: close||").replace("|", "\r\n"));

    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .startsWith("HTTP/1.1 " + status);
  }

  private int submitLong(String token) {
    return server.send("POST", "/v1/tasks", token, LONG_SUBMISSION).statusCode();
  }

  private void stallBodies(String call, String token, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      open(head(call, token, 16 << 20) + " ".repeat(8 << 20));
    }
  }

  private static String head(String call, String token, int bodyBytes) {
    return "%s HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
        .formatted(call, token, bodyBytes);
  }

  private Socket open(String text) throws IOException {
    Socket socket = server.connect();
    sockets.add(socket);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static void await(int status, IntSupplier call) throws InterruptedException {
    while (call.getAsInt() != status) {
      Thread.sleep(Duration.ofMillis(20));
    }
  }
}
