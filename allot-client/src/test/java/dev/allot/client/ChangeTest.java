package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.allot.api.JobRerun;
import dev.allot.api.TaskSignal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The pool here moves on by one revision with each try of a change. */
class ChangeTest {
  private static final int HANG_UP = 0;

  private final List<String> tries = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void eachTryNamesTheRevisionThatItRead() throws IOException {
    adminOfPoolThatAnswers(412, 200).revokeToken("ci");

    assertThat(tries).containsExactly("revision=0", "revision=1");
  }

  @Test
  void soDoesEachTryOfAHold() throws IOException {
    assertThat(clientOfPoolThatAnswers(412, 200).holdJob("a", "j")).isEmpty();

    assertThat(tries).containsExactly("revision=0", "revision=1");
  }

  @Test
  void aResendAboutAJobOrASignalNamesWhatTheFirstTryDid() throws IOException {
    AllotClient client = clientOfPoolThatAnswers(503, 200, 503, 200, 503, 200, 503, 200, 503, 200);

    client.cancelJob("a", "j");
    client.closeJob("a", "j");
    client.releaseJob("a", "j");
    client.rerunJob(new JobRerun("a", "j", null, null, null, null));
    client.signal("t", new TaskSignal("HUP", null));

    assertThat(tries)
        .isEqualTo(IntStream.range(0, 10).mapToObj(n -> "revision=" + n / 2 * 2).toList());
  }

  @Test
  void aRefusalAfterATryInDoubtDoesNotDenyTheChange() throws IOException {
    PoolAdmin admin = adminOfPoolThatAnswers(503, 404, 404);

    assertThatThrownBy(() -> admin.revokeToken("ci")).hasMessageContaining("outcome is unknown");
    assertThatThrownBy(() -> admin.revokeToken("ci"))
        .hasMessageEndingWith("HTTP 404")
        .hasMessageNotContaining("unknown");
  }

  @Test
  void aLostReplyIsNotHiddenByASilentResend() throws IOException {
    PoolAdmin admin = adminOfPoolThatAnswers(HANG_UP, 404);

    assertThatThrownBy(() -> admin.revokeToken("ci")).hasMessageContaining("outcome is unknown");
  }

  private PoolAdmin adminOfPoolThatAnswers(int... statuses) throws IOException {
    return clientOfPoolThatAnswers(statuses).admin();
  }

  private AllotClient clientOfPoolThatAnswers(int... statuses) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/revision", exchange -> answer(exchange, 200));
    server.createContext("/v1/jobs/revision", exchange -> answer(exchange, 200));
    HttpHandler change =
        exchange -> {
          tries.add(exchange.getRequestURI().getQuery());
          answer(exchange, statuses[tries.size() - 1]);
        };
    server.createContext("/v1/tokens", change);
    server.createContext("/v1/jobs", change);
    server.createContext("/v1/tasks/t/revision", exchange -> answer(exchange, 200));
    server.createContext("/v1/tasks/t/signal", change);
    server.start();
    URI url = URI.create("http://localhost:" + server.getAddress().getPort());
    return new AllotClient(new ClientConfig(List.of(url), "token", null, Duration.ofMinutes(1)));
  }

  private void answer(HttpExchange exchange, int status) throws IOException {
    answer(exchange, status, "{'jobs': [], 'revision': " + tries.size() + "}");
  }

  private static void answer(HttpExchange exchange, int status, String json) throws IOException {
    try (exchange) {
      if (status == HANG_UP) {
        return;
      }
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
