package dev.allot.node.api;

import dev.allot.env.Address;
import dev.allot.env.Sealer;
import dev.allot.exec.image.Registries;
import dev.allot.filestore.PeerFiles;
import dev.allot.node.TestLoop;
import dev.allot.node.http.HttpServer;
import dev.allot.node.http.PoolCalls;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import dev.allot.node.page.Page;
import dev.allot.node.tls.Certificates;
import dev.allot.node.tls.HttpsCertificates;
import dev.allot.node.tls.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** The real server and routes over a {@link CannedPool}. */
final class TestServer implements AutoCloseable {
  static final Identity KEY = Certificates.newAuthority();
  static final String ADMIN = "admin-token";
  static final String OPERATOR = "operator-token";

  final TestLoop test = new TestLoop();
  final CannedPool pool = new CannedPool();
  final AtomicBoolean ready = new AtomicBoolean(true);
  final AtomicBoolean draining = new AtomicBoolean();
  volatile boolean cutOff;
  final AtomicReference<String> adminHash = new AtomicReference<>(Tokens.hash(ADMIN));
  final AtomicReference<List<String>> operatorTokens = new AtomicReference<>(List.of(OPERATOR));
  final Set<String> knownTeamHashes = ConcurrentHashMap.newKeySet();
  final List<Route> routes;
  final URI url;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** It always listens on loopback, with the TLS that this host would get. */
  TestServer(String host) throws IOException {
    this(host, null);
  }

  TestServer(String host, PeerFiles files) throws IOException {
    var metrics = new Metrics();
    metrics.addCounter("allot_things", "Things.", () -> 3);
    var calls = new PoolCalls(test.loop, pool);
    routes =
        Routes.all(
            metrics,
            ready::get,
            (_, _) -> null,
            _ -> draining.set(true),
            () -> List.of("k1"),
            () -> List.of("secret"),
            Sealer.NONE,
            new FileRoutes(files),
            new ImageTags(Registries.ANONYMOUS),
            new ExecRoutes(_ -> new CompletableFuture<>()));
    var served = Stream.concat(routes.stream(), Page.routes().stream()).toList();
    server =
        new HttpServer(
            served,
            new Tokens(
                calls,
                operatorTokens::get,
                adminHash::get,
                knownTeamHashes::contains,
                () -> cutOff),
            () -> false,
            metrics,
            test.log);
    var tls =
        host.equals("127.0.0.1")
            ? null
            : HttpsCertificates.serving(() -> KEY, List.of(host, "127.0.0.1"));
    url = URI.create(server.listen(new Address("127.0.0.1", 0), tls));
  }

  HttpResponse<String> send(String method, String path, String token, String body) {
    var request =
        HttpRequest.newBuilder(url.resolve(path))
            .timeout(Duration.ofMinutes(1))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  HttpResponse<String> get(String path) {
    return send("GET", path, ADMIN, "");
  }

  Socket connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort());
    socket.setSoTimeout(60_000);
    return socket;
  }

  @Override
  public void close() {
    client.shutdownNow();
    server.close();
    test.close();
  }
}
