package dev.allot.node;

import static dev.allot.node.TestLoop.eventually;
import static dev.allot.node.TestLoop.freeAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.allot.api.KeyPlaces;
import dev.allot.env.Address;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.image.PeerImages;
import dev.allot.log.Log;
import dev.allot.node.disk.DataFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole peers in this JVM, over real sockets and disks. */
class NodeTest {
  @TempDir Path folder;
  private final Queue<Throwable> crashes = new ConcurrentLinkedQueue<>();
  private final List<Node> nodes = new ArrayList<>();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private PoolKey key;

  @BeforeEach
  void makeKey() throws IOException {
    key = PoolKey.generate(folder.resolve("key"));
  }

  @AfterEach
  void stop() {
    client.shutdownNow();
    nodes.forEach(Node::close);
    assertThat(crashes).isEmpty();
  }

  private NodeConfig config(Address listen, Address http, List<Address> join) {
    return new NodeConfig(
        folder.resolve("key"),
        folder.resolve("data-" + listen.port()),
        null,
        folder.resolve("node-id"),
        listen,
        null,
        http,
        List.of(),
        join,
        2,
        List.of(),
        Map.of(),
        "",
        false,
        Duration.ofSeconds(1),
        List.of(),
        false,
        TaskUsers.DEFAULT,
        TaskLimits.DEFAULT,
        null,
        null,
        null,
        PeerImages.Config.DEFAULT,
        null,
        null);
  }

  private Node start(NodeConfig config) throws IOException {
    nodes.add(new Node(config, UnaryOperator.identity(), new Log(_ -> {}), crashes::add));
    return nodes.getLast();
  }

  private HttpResponse<String> send(NodeConfig peer, String path, String token, String body) {
    var request =
        HttpRequest.newBuilder(URI.create("http://" + peer.http() + path))
            .timeout(Duration.ofMinutes(1))
            .header("Authorization", "Bearer " + token)
            .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body));
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  private JsonNode untilServed(NodeConfig peer, String path, String token, String body)
      throws Exception {
    var last = new AtomicReference<HttpResponse<String>>();
    eventually(() -> last.updateAndGet(_ -> send(peer, path, token, body)).statusCode() != 503);
    assertThat(last.get().statusCode()).as(last.get().body()).isEqualTo(200);
    return new ObjectMapper().readTree(last.get().body());
  }

  @Test
  void aPeerStopsOnceItsFolderIsAnothers() throws Exception {
    Address listen = freeAddress();
    NodeConfig config = config(listen, freeAddress(), List.of(listen));
    start(config);

    Files.move(config.data(), folder.resolve("moved"));
    try (var _ = DataFolder.open(config.data(), new Log(_ -> {}))) {
      eventually(() -> !crashes.isEmpty());
    }

    assertThat(crashes.remove()).hasMessageContaining("deleted, moved or replaced");
  }

  @Test
  void everyPeerButTheOwnerNamesTheOwnerOfASingleTask() throws Exception {
    List<NodeConfig> peers = startThreePeers();
    String admin = found(peers.getFirst());
    String task = "{\"tasks\": [{\"lane\": \"a\", \"key\": \"k\", \"sleep_ms\": 1}]}";

    Map<String, String> hints = new HashMap<>();
    for (NodeConfig peer : peers) {
      untilServed(peer, "/v1/tasks", admin, task);
      var headers = send(peer, "/v1/tasks", admin, task).headers();
      hints.put("http://" + peer.http(), headers.firstValue("Allot-Owner").orElse(""));
    }

    String owner = Iterables.getOnlyElement(Maps.filterValues(hints, String::isEmpty).keySet());
    hints.remove(owner);
    assertThat(hints.values()).containsOnly(KeyPlaces.of("k", 4) + "/4 " + owner);
  }

  @Test
  void aSubmissionSaysWhereItsTimeWent() throws Exception {
    NodeConfig peer = startThreePeers().getFirst();
    String admin = found(peer);
    String task = "{\"tasks\": [{\"lane\": \"a\", \"sleep_ms\": 1}]}";
    untilServed(peer, "/v1/tasks", admin, task);

    var headers = send(peer, "/v1/tasks", admin, task).headers();

    Map<String, Double> ms =
        Maps.transformValues(
            Splitter.on(", ")
                .withKeyValueSeparator(";dur=")
                .split(headers.firstValue("Server-Timing").orElseThrow()),
            Double::valueOf);
    assertThat(ms).containsOnlyKeys("http", "turn", "gateway", "link", "owner", "total");
    assertThat(ms.get("owner")).isPositive();
    double all = ms.values().stream().mapToDouble(each -> each).sum();
    assertThat(ms.get("total")).as("the whole is no less than its parts").isGreaterThan(all / 2);
  }

  private List<NodeConfig> startThreePeers() throws IOException {
    List<Address> join = List.of(freeAddress(), freeAddress(), freeAddress());
    List<NodeConfig> peers = new ArrayList<>();
    for (Address listen : join) {
      peers.add(config(listen, freeAddress(), join));
      start(peers.getLast());
    }
    return peers;
  }

  /** Answers with the admin token. */
  private String found(NodeConfig peer) throws Exception {
    String lanes = "{\"lanes\": {\"a\": {\"weight\": 1}}}";
    return untilServed(peer, "/v1/init?shards=4", key.operatorToken(), lanes).get("token").asText();
  }

  @Test
  void aPoolKeepsItsResultAndItsAdminThroughARestartOfEveryPeer() throws Exception {
    List<NodeConfig> peers = startThreePeers();
    NodeConfig first = peers.getFirst();
    String admin = found(first);
    String task = "{\"tasks\": [{\"lane\": \"a\", \"key\": \"k\", \"sleep_ms\": 1}]}";
    String id = untilServed(peers.get(1), "/v1/tasks", admin, task).at("/tasks/0/id").asText();
    JsonNode finished = untilServed(first, "/v1/tasks/" + id + "?wait=30s", admin, "");
    assertThat(finished.get("state").asText()).isEqualTo("succeeded");

    nodes.forEach(Node::close);
    start(first);
    JsonNode alone = untilServed(first, "/v1/status", admin, "");
    assertThat(alone.get("ready").asBoolean()).isFalse();
    assertThat(alone.get("waiting_for")).isNotEmpty();

    start(peers.get(1));
    start(peers.get(2));
    assertThat(untilServed(peers.get(2), "/v1/tasks/" + id, admin, "")).isEqualTo(finished);
  }

  @Test
  @Tag("sweep")
  void sigtermDuringItsStartStopsItInOrder() throws Exception {
    Process peer =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Terminated.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(peer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(peer.waitFor()).as(said).isZero();
    assertThat(said).contains("stopped; exiting");
  }

  static final class Terminated {
    private Terminated() {}

    static void main(String[] arguments) throws IOException {
      var test = new NodeTest();
      test.folder = Path.of(arguments[0]);
      var signalled = new CompletableFuture<Void>();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> signalled.complete(null)));
      Address listen = freeAddress();
      Node.run(
          test.config(listen, freeAddress(), List.of(listen)),
          world -> {
            var kill = new ProcessBuilder("sh", "-c", "kill " + ProcessHandle.current().pid());
            try {
              kill.start();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            signalled.join();
            return world;
          });
    }
  }

  @Test
  void aTakenPortIsNamedAndLeavesNothingOpen() throws IOException {
    Address listen = freeAddress();
    NodeConfig config;
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var http = new Address("127.0.0.1", taken.getLocalPort());
      config = config(listen, http, List.of(listen));
      assertThatThrownBy(() -> start(config))
          .hasMessageContainingAll("cannot listen on " + http, "in use");
    }
    start(config);
    assertThat(send(config, "/healthz", "none", "").statusCode()).isEqualTo(200);
  }

  @Test
  void anAddressThatNoPeerCanDialIsRefused() throws IOException {
    NodeConfig config = config(new Address("0.0.0.0", 1), freeAddress(), List.of());

    assertThatThrownBy(() -> start(config)).hasMessageContaining("--advertise");
  }

  @Test
  void aDrainEndsAPeerThatHasNoPool() throws Exception {
    Address listen = freeAddress();
    NodeConfig config = config(listen, freeAddress(), List.of(listen));
    Node node = start(config);

    assertThat(send(config, "/v1/drain", key.operatorToken(), "{}").statusCode()).isEqualTo(200);
    CompletableFuture.runAsync(node.departure()::await).get(1, TimeUnit.MINUTES);
  }
}
