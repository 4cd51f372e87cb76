package dev.allot.slurm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.slurm.common.SlurmCaller;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No option of Slurm's manual is dropped in silence, but for those that are named here. */
@Tag("sweep")
class SubmitOptionsTest {
  /** They ask for what a pool does anyway, or for what only a real Slurm has to be told. */
  private static final String HARMLESS =
      """
      accel-bind bcast-exclude bell compress contiguous cpu-bind delay-boot disable-status exact
      ignore-pbs msg-timeout no-bell no-kill oversubscribe quit-on-interrupt send-libs slurmd-debug
      spread-job switches threads unbuffered use-min-nodes verbose wait-all-nodes wckey whole
      """;

  /** A value for each option that takes one, and whose value cannot be 2. */
  private static final String SAMPLES =
      """
      account=other begin=2999-01-01 constraint=fast dependency=afterok:7 exclude=a export=NONE
      gres=gpu:2 kill-on-invalid-dep=no mail-type=BEGIN nodelist=a open-mode=append partition=fast
      signal=USR1 propagate=NONE error=e input=i output=o mpi=none mincpus=4 ntasks-per-node=1 ntasks=3
      """;

  private static final String PEER =
      "{'id': '%s', 'address': 'a:1', 'state': 'up', 'slots': 8, 'host': '%1$s', 'url': '', 'zone': '', 'labels': ['fast'], 'devices': {'gpu': 8}}";

  private final Map<String, String> answers =
      Map.of(
          "/v1/lanes", "{'lanes': {'batch': {'weight': 1}, 'other': {'weight': 1}}}",
          "/v1/peers", "{'peers': [%s, %s]}".formatted(PEER.formatted("a"), PEER.formatted("b")),
          "/v1/status", "{'shards': []}",
          "/v1/jobs/7", "{'id': 7, 'lane': 'batch', 'job': 'j', 'state': 'unfinished'}");

  private HttpServer server;
  private volatile String request = "";

  /** The pool notes the first task that it is sent, and refuses it. */
  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            if (request.isEmpty() && path.equals("/v1/tasks")) {
              request = body.replaceAll("\"(job|key)\":\"[^\"]*\"", "");
            }
            String code = path.equals("/v1/tasks") ? "invalid" : "not_found";
            String answer =
                answers.getOrDefault(path, "{'error': {'code': '" + code + "', 'message': 'no'}}");
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(
                answers.containsKey(path) ? 200 : code.equals("invalid") ? 400 : 404, 0);
            exchange.getResponseBody().write(answer.replace('\'', '"').getBytes(UTF_8));
          }
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  /** The second column has those that act later or are the default, which other tests show. */
  @ParameterizedTest
  @CsvSource({"SBATCH, parsable quiet requeue wait", "SRUN, overlap quiet", "SALLOC, quiet wait"})
  void eachChangesTheRequestOrIsAnsweredAloud(SlurmTool tool, String actLater) throws IOException {
    Outcome plain = run(tool, List.of());
    assertThat(plain.request()).isNotEmpty();
    assertThat(run(tool, List.of())).isEqualTo(plain);
    String help = run(tool, List.of("--help")).printed();
    Set<String> silent = new TreeSet<>();

    for (String name : optionsInManual(tool)) {
      Matcher sample = Pattern.compile("(?<!\\S)" + name + "=\\S+").matcher(SAMPLES);
      String word = "--" + (sample.find() ? sample.group() : name + "=2");
      Outcome outcome = run(tool, List.of(word));
      if (outcome.printed().contains("doesn't allow an argument")) {
        outcome = run(tool, List.of("--" + name));
      }
      if (outcome.equals(plain)) {
        silent.add(name);
      } else if (help.matches("(?s).*--" + name + "\\b(?!-).*")) {
        assertThat(outcome.printed())
            .as(word)
            .doesNotContain("Invalid --", "Invalid numeric", "not supported");
      }
    }

    silent.removeAll(List.of(HARMLESS.strip().split("\\s+", -1)));
    assertThat(silent).isSubsetOf(actLater.split(" ", -1));
  }

  private static List<String> optionsInManual(SlurmTool tool) throws IOException {
    Path manual = Path.of("src/test/resources/dev/allot/slurm/manual-names.txt");
    return Files.readAllLines(manual).stream()
        .filter(
            line -> line.startsWith((tool == SlurmTool.SALLOC ? "sbatch" : tool.command()) + " "))
        .flatMap(line -> Pattern.compile("--(\\S+)").matcher(line).results())
        .map(found -> found.group(1))
        .toList();
  }

  private record Outcome(String request, String printed) {}

  private Outcome run(SlurmTool tool, List<String> options) throws IOException {
    var urls = ClientConfig.parseUrls("127.0.0.1:" + server.getAddress().getPort());
    var client = new AllotClient(new ClientConfig(urls, "token", null, Duration.ofSeconds(5)));
    var printed = new ByteArrayOutputStream();
    var stream = new PrintStream(printed, true, UTF_8);
    var script = new ByteArrayInputStream("#!/bin/sh\n".getBytes(UTF_8));
    var caller =
        new SlurmCaller(
            Map.of("A", "1", "ALLOT_SLURM_LIMITS", "(-n) 99"),
            Path.of("/"),
            script,
            true,
            false,
            stream,
            stream,
            () -> client);
    List<String> words =
        new ArrayList<>(List.of("-Abatch", "-n2", "--gres=gpu:1", "--mail-type=END"));
    words.addAll(options);
    if (tool != SlurmTool.SBATCH) {
      words.add("true");
    }
    request = "";
    var _ = tool.run(words, caller);
    if (tool == SlurmTool.SBATCH) {
      // It keeps its warnings for the line that tells of its job.
      script.reset();
      words.add("--test-only");
      var _ = tool.run(words, caller);
    }
    return new Outcome(request, printed.toString(UTF_8));
  }
}
