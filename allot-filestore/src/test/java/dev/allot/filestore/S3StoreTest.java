package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.exception.SdkException;

/** A bucket behind a gateway that misbehaves. */
@Tag("sweep")
@Timeout(120)
class S3StoreTest {
  private static final byte[] TEXT = "text".getBytes(UTF_8);

  @TempDir Path folder;
  private final Queue<HttpHandler> first = new ConcurrentLinkedQueue<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile HttpHandler later = S3StoreTest::asBucket;
  private HttpServer server;
  private S3Store store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", call -> requireNonNullElse(first.poll(), later).handle(call));
    server.setExecutor(threads);
    server.start();
    Path keys =
        Files.writeString(
            folder.resolve("keys"),
            "AWS_ACCESS_KEY_ID=a # ours\nAWS_SECRET_ACCESS_KEY=b\nAWS_SESSION_TOKEN=\"\"\n");
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/bucket";
    store = new S3Store(url, keys, Duration.ofSeconds(8));
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
    server.stop(0);
  }

  @Test
  void anUploadCarriesASumOfItsBody() {
    var sum = new AtomicReference<String>();
    later =
        call -> {
          sum.set(call.getRequestHeaders().getFirst("Content-MD5"));
          asBucket(call);
        };
    store.put("key", TEXT);
    assertThat(sum).hasValue("HLJR7A1WjeapKbUgxK7Y0Q==");
  }

  @Test
  void anUploadThatIsNotReadIsTriedAgain() {
    first.add(_ -> {});
    store.put("key", new byte[64 << 20]);
    assertThat(first).isEmpty();
  }

  @Test
  void anEmptySessionTokenIsNone() {
    var token = new AtomicReference<>("unseen");
    later =
        call -> {
          token.set(call.getRequestHeaders().getFirst("X-Amz-Security-Token"));
          asBucket(call);
        };
    store.put("key", TEXT);
    assertThat(token).hasNullValue();
  }

  @Test
  void anObjectMayComeInChunks() {
    assertThat(store.get("key")).isEqualTo(TEXT);
  }

  @Test
  void anAnswerThatBreaksOffIsAskedForAgain() {
    first.add(
        call -> {
          call.sendResponseHeaders(200, 4);
          call.getResponseBody().write('t');
          call.getResponseBody().flush();
          throw new IOException("closes the connection");
        });
    assertThat(store.get("key")).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 404})
  void aGatewaysOwnPageIsNoAnswer(int status) {
    later =
        call -> {
          call.getResponseHeaders().add("Content-Type", "text/html");
          answer(call, status, "<html></html>".getBytes(UTF_8));
        };
    assertThatThrownBy(() -> store.get("key")).isInstanceOf(SdkException.class);
    assertThatThrownBy(() -> store.has("key")).isInstanceOf(SdkException.class);
    assertThatThrownBy(() -> store.put("key", TEXT)).isInstanceOf(SdkException.class);
    assertThatThrownBy(() -> store.list("lanes/")).isInstanceOf(SdkException.class);
  }

  @Test
  void aDeletionThatWasRepeatedIsInDoubt() {
    first.add(call -> answer(call, 504, TEXT));
    assertThat(store.delete("key")).isFalse();
    assertThat(store.delete("key")).isTrue();
  }

  private static void asBucket(HttpExchange call) throws IOException {
    call.getResponseHeaders().add("ETag", "\"tag\"");
    answer(call, 200, call.getRequestMethod().equals("GET") ? TEXT : new byte[0]);
  }

  private static void answer(HttpExchange call, int status, byte[] body) throws IOException {
    try (call) {
      call.getRequestBody().transferTo(OutputStream.nullOutputStream());
      boolean bare = body.length == 0 || call.getRequestMethod().equals("HEAD");
      call.sendResponseHeaders(status, bare ? -1 : 0);
      if (!bare) {
        call.getResponseBody().write(body);
      }
    }
  }
}
