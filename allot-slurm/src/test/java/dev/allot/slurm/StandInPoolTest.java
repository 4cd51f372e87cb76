package dev.allot.slurm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.slurm.common.SlurmCaller;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Answers that a real pool gives only at moments which are hard to arrange. */
@Timeout(120)
class StandInPoolTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    answer("/v1/lanes", _ -> "{'lanes': {'batch': {'weight': 1}}}");
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  @Tag("sweep")
  void sbatchOutlastsAnOutageThatSwallowsItsAnswers() throws IOException {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    answer(
        "/v1/tasks",
        body -> {
          keys.add(body.replaceFirst("(?s).*?\"key\":(\"[^\"]*).*", "$1"));
          // It says something only once its usual patience has ended.
          return err.size() == 0
              ? null
              : "{'tasks': [{'id': '1-0-0', 'key': 'k', 'status': 'duplicate', 'job_id': 7}]}";
        });

    assertThat(run(SlurmTool.SBATCH, Duration.ofSeconds(5), "--parsable", "--wrap", "true"))
        .isEqualTo("7\n");
    assertThat(keys).hasSize(1);
  }

  @Test
  @Tag("sweep")
  void sbatchWaitsForItsJobThroughAnOutageThatOutlastsItsPatience() throws IOException {
    answer(
        "/v1/tasks",
        _ -> "{'tasks': [{'id': '1-0-0', 'key': 'k', 'status': 'accepted', 'job_id': 7}]}");
    var over = new CompletableFuture<Boolean>();
    answer(
        "/v1/results",
        _ ->
            !over.completeOnTimeout(true, 7, TimeUnit.SECONDS).isDone()
                ? null
                : """
                {'next': 'n', 'tasks': [{'id': '1-0-0', 'key': 'k', 'lane': 'batch', 'state': 'succeeded',
                  'attempts': 1, 'peers': [], 'accepted_at_ms': 1}]}
                """);

    assertThat(run(SlurmTool.SBATCH, Duration.ofSeconds(5), "-W", "--parsable", "--wrap", "true"))
        .isEqualTo("7\n");
  }

  @Test
  void sbatchFindsItsJobThoughAProxyLosesTheAnswerAndThenItsRoute() throws IOException {
    server.createContext(
        "/v1/tasks",
        exchange -> {
          server.removeContext("/v1/tasks");
          exchange.close();
        });
    server.createContext(
        "/",
        exchange -> {
          answer(
              "/v1/tasks",
              _ -> "{'tasks': [{'id': '1-0-0', 'key': 'k', 'status': 'duplicate', 'job_id': 7}]}");
          try (exchange) {
            exchange.sendResponseHeaders(404, -1);
          }
        });

    assertThat(run(SlurmTool.SBATCH, Duration.ofSeconds(5), "--parsable", "--wrap", "true"))
        .isEqualTo("7\n");
  }

  @Test
  void scancelWaitsForAJobThatOutlastsThePoolsAnswer() throws IOException {
    String job = "{'id': 7, 'lane': 'batch', 'job': 'j', 'state': 'unfinished', 'running': %d}";
    var readsLeft = new AtomicInteger(4);
    answer("/v1/jobs/7", _ -> job.formatted(readsLeft.decrementAndGet()));
    answer("/v1/spare-ids", _ -> "{'error': {'code': 'not_found', 'message': 'no job'}}");
    answer("/v1/jobs/revision", _ -> "{'revision': '1'}");
    answer("/v1/jobs/cancel", _ -> "{'jobs': [" + job.formatted(1) + "]}");

    run(SlurmTool.SCANCEL, ClientConfig.DEFAULT_PATIENCE, "7");

    assertThat(readsLeft).hasValue(0);
  }

  @Test
  void aJobThatThePoolHasSuspendedStillRuns() throws IOException {
    answer(
        "/v1/tasks",
        _ ->
            """
            {'tasks': [{'id': '1-0-0', 'key': 'k', 'lane': 'batch', 'job': 'j', 'job_id': 7, 'state': 'running',
              'suspended': true, 'attempts': 1, 'peers': [], 'accepted_at_ms': 1}]}
            """);

    assertThat(run(SlurmTool.SACCT, ClientConfig.DEFAULT_PATIENCE, "-aXnP", "-o", "state"))
        .isEqualTo("RUNNING\n");
  }

  @Test
  void aMachineIsNamedWithOrWithoutItsDomainAndEveryExclusionIsSent() throws IOException {
    answerPeers(4, "w0.site.test", "w1", "twin.a", "twin.b");
    List<String> sent = new CopyOnWriteArrayList<>();
    answer(
        "/v1/tasks",
        body -> {
          sent.add(body);
          return "{'tasks': [{'id': '1-0-0', 'key': 'k', 'status': 'accepted', 'job_id': 7}]}";
        });
    Duration patience = Duration.ofSeconds(5);

    run(SlurmTool.SBATCH, patience, "-ww1.site.test", "-xw0,later", "--wrap=:");

    assertThat(sent.getFirst())
        .contains("\"hosts\":[\"w1\"]", "\"exclude_hosts\":[\"later\",\"w0.site.test\"]");
    for (String option : List.of("-xtwin", "-wtwin")) {
      err.reset();
      assertThatThrownBy(() -> run(SlurmTool.SBATCH, patience, option, "--wrap=:"))
          .hasMessageContaining("may be twin.a or twin.b");
    }
  }

  @Test
  void aPeerWithNoSlotsIsNoNode() throws IOException {
    answerPeers(0, "stable");
    answer("/v1/status", _ -> "{}");

    assertThat(run(SlurmTool.SINFO, Duration.ofSeconds(5), "-hN")).isEmpty();
  }

  @Test
  void aSingletonWhoseSenderDiesIsNotLeftHeld() throws IOException {
    assertThat(sendSingleton(false)).first().asString().doesNotContain("\"hold\":true");
  }

  @Test
  void aSingletonThatMeetsARivalIsStoredOnce() throws IOException {
    assertThat(sendSingleton(true)).hasSize(1);
  }

  @Test
  void aSingletonWaitsOnlyForItsNamesakesWhereThePoolKnowsNoLines() throws IOException {
    answer("/v1/rights", _ -> "{'may_change': true}");
    answer(
        "/v1/tasks",
        body ->
            body.isEmpty()
                ? "{'tasks': []}"
                : body.contains("\"singleton\":\"") || body.contains("in_line")
                    ? "{'error': {'code': 'invalid', 'message': 'tasks[0].singleton: unknown field; the fields here are notify_to'}}"
                    : "{'tasks': [{'id': '1-0-0', 'key': 'k', 'status': 'accepted', 'job_id': 7}]}");

    assertThat(run(SlurmTool.SBATCH, Duration.ofSeconds(5), "-d", "singleton", "--wrap=:"))
        .contains("Submitted batch job 7");
  }

  /** Gives the requests that stored it. A rival is listed from the first of those on. */
  private List<String> sendSingleton(boolean rival) throws IOException {
    List<String> sent = new CopyOnWriteArrayList<>();
    answer("/v1/rights", _ -> "{'may_change': true, 'lane': 'batch'}");
    answer(
        "/v1/tasks",
        body -> {
          if (body.isEmpty()) {
            return !rival || sent.isEmpty()
                ? "{'tasks': []}"
                : "{'tasks': [{'id': '2-0-0', 'lane': 'batch', 'job': 'r', 'job_id': 6, 'state': 'waiting', %s}]}"
                    .formatted(sent.getFirst().replaceFirst("(?s).*(\"tags\":[^}]*}).*", "$1"));
          }
          sent.add(body);
          return "{'tasks': [{'id': '1-0-0', 'key': 'k', 'status': 'accepted', 'job_id': 7}]}";
        });
    answer("/v1/jobs/revision", _ -> "{'revision': '1'}");
    answer("/v1/jobs", _ -> "{'jobs': []}");
    run(SlurmTool.SBATCH, Duration.ofSeconds(5), "-d", "singleton", "--wrap=:");
    return sent;
  }

  private void answerPeers(int slots, String... hosts) {
    String peer =
        "{'id': 'HOST', 'address': 'a:1', 'state': 'up', 'slots': %d, 'host': 'HOST', 'url': '', 'zone': '', 'labels': [], 'devices': {}}"
            .formatted(slots);
    String peers = Stream.of(hosts).map(host -> peer.replace("HOST", host)).collect(joining(","));
    answer("/v1/peers", _ -> "{'epoch': 1, 'peers': [" + peers + "]}");
  }

  /** A null answer drops the connection. */
  private void answer(String path, Function<String, @Nullable String> json) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            String text = json.apply(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            if (text != null) {
              byte[] bytes = text.replace('\'', '"').getBytes(UTF_8);
              exchange.getResponseHeaders().set("Content-Type", "application/json");
              exchange.sendResponseHeaders(
                  text.contains("not_found") ? 404 : text.contains("invalid") ? 400 : 200,
                  bytes.length);
              exchange.getResponseBody().write(bytes);
            }
          }
        });
  }

  private String run(SlurmTool tool, Duration patience, String... words) throws IOException {
    var client =
        new AllotClient(
            new ClientConfig(
                ClientConfig.parseUrls("127.0.0.1:" + server.getAddress().getPort()),
                "token",
                null,
                patience));
    var caller =
        new SlurmCaller(
            Map.of(),
            Path.of("/"),
            InputStream.nullInputStream(),
            true,
            false,
            new PrintStream(out, true, UTF_8),
            new PrintStream(err, true, UTF_8),
            () -> client);
    int exitCode = tool.run(List.of(words), caller);
    assertThat(exitCode).as(err.toString(UTF_8)).isZero();
    return out.toString(UTF_8);
  }
}
