package dev.allot.node.api;

import static dev.allot.node.api.TestServer.ADMIN;
import static dev.allot.node.api.TestServer.OPERATOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.env.Release;
import dev.allot.gateway.lane.Precondition;
import dev.allot.node.TestLoop;
import dev.allot.node.http.Tokens;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A token that ends in the middle of a call gets nothing more from it. */
@Timeout(60)
class EndedTokenTest {
  private TestServer server;

  @BeforeEach
  void start() throws IOException {
    server = new TestServer("127.0.0.1");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({ADMIN + ", /v1/admin-token", OPERATOR + ", /v1/admin-token", ADMIN + ", /v1/drain"})
  void aRequestThatWasBegunBeforeDoesNothing(String token, String path) throws IOException {
    try (Socket socket = server.connect()) {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String head =
          "POST %s HTTP/1.1|Host: peer|Authorization: Bearer %s|Content-Length: 2|Expect: 100-continue||"
              .formatted(path, token);
      socket.getOutputStream().write(head.replace("|", "\r\n").getBytes(UTF_8));
      assertThat(in.readLine()).contains("100");
      assertThat(in.readLine()).isEmpty();

      replaceBoth();
      socket.getOutputStream().write("{}".getBytes(UTF_8));

      assertThat(in.readLine()).contains("401");
    }
    assertThat(server.pool.asked).isEmpty();
    assertThat(server.draining).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {ADMIN, OPERATOR})
  void aHeldReplyIsWithheld(String token) throws Exception {
    assertThat(statusOfHeldCall(token, this::replaceBoth)).isEqualTo(401);
  }

  @Test
  void aTeamsHeldReplyIsWithheld() throws Exception {
    server.test.run(() -> server.pool.teamHash = Tokens.hash("team"));
    Runnable revoke = () -> server.send("DELETE", "/v1/tokens/ci", ADMIN, "");

    assertThat(statusOfHeldCall("team", revoke)).isEqualTo(401);
  }

  @Test
  void aPendingChangeLapsesWithItsTokenItsRevisionOrItsCaller() throws Exception {
    PoolConfig poolConfig =
        PoolConfig.founding(
            new Lanes(Map.of("a", Lanes.Node.of(1))),
            Tokens.hash(ADMIN),
            1,
            1,
            Release.FIRST_LEVEL,
            new SplittableRandom(1));
    List<Precondition> conditions = new ArrayList<>();
    Consumer<PoolConfig> check = each -> conditions.forEach(condition -> condition.check(each));
    try (Socket socket = server.connect()) {
      String request =
          "DELETE /v1/tokens/ci?revision=0 HTTP/1.1|Host: peer|Authorization: Bearer "
              + ADMIN
              + "||";
      socket.getOutputStream().write(request.replace("|", "\r\n").getBytes(UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      server.pool.conditions.drainTo(conditions);

      check.accept(poolConfig);
      assertThatThrownBy(() -> check.accept(poolConfig.revise(1, Revision.ofAdminToken("new"))))
          .hasMessageContaining("was replaced");
      assertThatThrownBy(() -> check.accept(poolConfig.revise(1, Revision.ofTokens(List.of()))))
          .hasMessageContaining("the pool is at 1, not 0");
    }
    Throwable lapse;
    while ((lapse = catchThrowable(() -> check.accept(poolConfig))) == null) {
      Thread.sleep(10);
    }
    assertThat(lapse).hasMessageContaining("hung up");
  }

  private int statusOfHeldCall(String token, Runnable meanwhile) throws Exception {
    var response =
        CompletableFuture.supplyAsync(() -> server.send("GET", "/v1/tasks/slow", token, ""));
    Reply<Task> held = TestLoop.next(server.pool.held);
    meanwhile.run();
    server.test.run(() -> held.ok(new Task("t", "k", "b", Task.State.WAITING, 0, 0, null, null)));
    return response.get().statusCode();
  }

  private void replaceBoth() {
    server.adminHash.set(Tokens.hash("new admin"));
    server.operatorTokens.set(List.of("new operator"));
  }
}
