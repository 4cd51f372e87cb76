package dev.allot.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.node.PoolKey;
import dev.allot.node.tls.Certificates;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LimitedCertificateTest {
  private final PoolKey key = new PoolKey(List.of(Certificates.newAuthority()));

  @Test
  void aClientSendsNothingToAHostOutsideItsCertificatesDomains() throws Exception {
    var calls = new AtomicInteger();
    var peer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    peer.createContext(
        "/",
        call -> {
          calls.incrementAndGet();
          byte[] body = "{\"lanes\": {}}".getBytes(UTF_8);
          call.getResponseHeaders().add("Content-Type", "application/json");
          call.sendResponseHeaders(200, body.length);
          call.getResponseBody().write(body);
          call.close();
        });
    peer.start();
    try (var relay =
        new HttpsRelay(key, URI.create("http://localhost:" + peer.getAddress().getPort()))) {
      assertThatThrownBy(() -> client(relay, "pool.example", Duration.ofSeconds(1)).lanes())
          .hasMessageContaining("localhost");
      assertThat(calls).hasValue(0);

      assertThat(client(relay, "localhost", ClientConfig.DEFAULT_PATIENCE).lanes().lanes())
          .isEmpty();
    } finally {
      peer.stop(0);
    }
  }

  private AllotClient client(HttpsRelay relay, String domain, Duration patience) {
    String certificate = key.certificatePem(List.of(domain));
    return new AllotClient(
        new ClientConfig(List.of(URI.create(relay.url())), "token", certificate, patience));
  }
}
