package dev.allot.node;

import static dev.allot.node.TestLoop.eventually;
import static dev.allot.node.TestLoop.freeAddress;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.Reflection;
import dev.allot.env.Address;
import dev.allot.env.Environment;
import dev.allot.env.Loop;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.image.PeerImages;
import dev.allot.filestore.FolderStore;
import dev.allot.filestore.PeerFiles;
import dev.allot.log.Log;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three stable peers and a worker that joins by token, in this JVM and over real sockets. */
abstract class JoinedPool {
  static final String LONG = "\"command\": [\"sleep\", \"600\"]";

  @TempDir Path folder;
  final Queue<Throwable> crashes = new ConcurrentLinkedQueue<>();
  final Queue<String> logged = new ConcurrentLinkedQueue<>();
  final Log log = new Log(logged::add);
  final Deque<AutoCloseable> opened = new ArrayDeque<>();
  final List<Node> stable = new ArrayList<>();
  final List<NodeConfig> configs = new ArrayList<>();
  final AtomicLong daysAhead = new AtomicLong();
  final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  List<Address> join;
  String admin;
  NodeConfig worker;

  @BeforeEach
  void start() throws Exception {
    PoolKey key = PoolKey.generate(folder.resolve("key"));
    Files.writeString(folder.resolve("ca"), key.certificatePem());
    join = List.of(freeAddress(), freeAddress(), freeAddress());
    var files =
        new PeerFiles.Config(new FolderStore(Files.createDirectory(folder.resolve("store"))), null);
    for (Address listen : join) {
      configs.add(config("key", listen, 0, files, null));
      stable.add(start(configs.getLast()));
    }
    admin = key.operatorToken();
    admin =
        call(
                "POST",
                "/v1/init?shards=2",
                "{\"lanes\": {\"a\": {\"weight\": 1}, \"b\": {\"weight\": 1}}}")
            .get("token")
            .asText();
    Files.createFile(
        folder.resolve("token"),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(
        folder.resolve("token"),
        call(
                "POST",
                "/v1/tokens",
                "{\"name\": \"fleet\", \"lane\": \"a\", \"expires_in\": \"1h\", \"worker\": {\"slots\": 4}}")
            .get("token")
            .asText());
    worker = worker(4);
    start(worker);
  }

  @AfterEach
  void stop() throws Exception {
    client.shutdownNow();
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
    assertThat(crashes).isEmpty();
  }

  String submit(String fields) throws Exception {
    return call(
            "POST",
            "/v1/tasks",
            "{\"tasks\": [{\"lane\": \"a\", \"key\": \"%s\", %s}]}"
                .formatted(UUID.randomUUID(), fields))
        .at("/tasks/0/id")
        .asText();
  }

  /** Only a command that has started shows what it uses. */
  String running(String id) throws InterruptedException {
    eventually(
        () ->
            send(configs.getFirst(), "GET", "/v1/tasks/" + id, admin, "")
                .body()
                .contains("memory_limit_mb"));
    return id;
  }

  NodeConfig worker(int slots) throws IOException {
    return config(
        "token", freeAddress(), slots, null, new NodeConfig.Joining(folder.resolve("ca"), null));
  }

  NodeConfig config(
      String secret,
      Address listen,
      int slots,
      PeerFiles.@Nullable Config files,
      NodeConfig.@Nullable Joining joining)
      throws IOException {
    return new NodeConfig(
        folder.resolve(secret),
        folder.resolve("data-" + listen.port()),
        null,
        folder.resolve("node-id"),
        listen,
        null,
        freeAddress(),
        List.of(),
        join,
        slots,
        List.of(),
        Map.of(),
        "",
        files == null,
        Duration.ofSeconds(1),
        List.of(),
        false,
        TaskUsers.DEFAULT,
        TaskLimits.DEFAULT,
        null,
        null,
        files,
        PeerImages.Config.DEFAULT,
        null,
        joining);
  }

  Node start(NodeConfig config) throws IOException {
    var node =
        new Node(
            config,
            config.workerOnly() ? UnaryOperator.identity() : this::withClockAhead,
            log,
            crashes::add);
    opened.push(node);
    return node;
  }

  private Environment withClockAhead(Environment real) {
    Loop loop =
        Reflection.newProxy(
            Loop.class,
            (_, method, arguments) -> {
              Object value = method.invoke(real.loop(), arguments);
              return switch (method.getName()) {
                case "wallMicros" -> (long) value + TimeUnit.DAYS.toMicros(daysAhead.get());
                case "wallMs" -> (long) value + TimeUnit.DAYS.toMillis(daysAhead.get());
                default -> value;
              };
            });
    return new Environment(
        loop,
        real.network(),
        real.store(),
        real.stateFile(),
        real.runner(),
        real.random(),
        real.trace(),
        real.sealer(),
        real.notifier());
  }

  HttpResponse<String> send(
      NodeConfig peer, String method, String path, String token, String body) {
    var request =
        HttpRequest.newBuilder(URI.create("http://" + peer.http() + path))
            .timeout(Duration.ofMinutes(1))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  JsonNode call(String method, String path, String body) throws Exception {
    return call(admin, method, path, body);
  }

  JsonNode call(String token, String method, String path, String body) throws Exception {
    var last = new AtomicReference<HttpResponse<String>>();
    eventually(
        () ->
            last.updateAndGet(_ -> send(configs.getFirst(), method, path, token, body)).statusCode()
                != 503);
    assertThat(last.get().statusCode()).as("%s%n%s", last.get().body(), logged).isEqualTo(200);
    return new ObjectMapper().readTree(last.get().body());
  }
}
