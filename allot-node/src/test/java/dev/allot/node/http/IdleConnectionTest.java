package dev.allot.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.allot.env.Address;
import dev.allot.gateway.PoolApi;
import dev.allot.log.Log;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class IdleConnectionTest {
  private static final Duration IDLE = Duration.ofSeconds(2);
  private static final int MIB = 1 << 20;
  private static final int REPLY_BYTES = 48 * MIB;

  private final Socket client = new Socket();
  private HttpServer server;

  @BeforeEach
  void askForALargeReply() throws IOException {
    var reply = new ApiResponse(200, "text/plain", () -> new byte[REPLY_BYTES], 1, Map.of());
    Route large = Route.get("/large", Access.ANYONE, _ -> CompletableFuture.completedFuture(reply));
    var pool = new PoolCalls(Runnable::run, Reflection.newProxy(PoolApi.class, (_, _, _) -> null));
    var tokens = new Tokens(pool, List::of, () -> "admin", _ -> false, () -> false);
    server =
        new HttpServer(
            List.of(large), tokens, () -> false, (_, _, _) -> {}, new Log(_ -> {}), IDLE);
    URI url = URI.create(server.listen(new Address("127.0.0.1", 0), null));
    client.setReceiveBufferSize(64 << 10);
    client.setSoTimeout(60_000);
    client.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    client
        .getOutputStream()
        .write("GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
  }

  @AfterEach
  void close() throws IOException {
    client.close();
    server.close();
  }

  @Test
  @Tag("sweep")
  void aSlowDownloadIsFinishedAndOnlyThenCountsAsIdle() throws Exception {
    long read = 0;
    for (int part; (part = client.getInputStream().readNBytes(MIB).length) > 0; read += part) {
      Thread.sleep(IDLE.dividedBy(25));
    }
    assertThat(read).isGreaterThan(REPLY_BYTES);
  }

  @Test
  @Tag("sweep")
  void aClientThatStopsReadingIsCutOff() throws Exception {
    assertThat(client.getInputStream().read()).isPositive();
    Thread.sleep(IDLE.multipliedBy(2));

    assertThat(client.getInputStream().readAllBytes().length).isLessThan(REPLY_BYTES);
  }
}
