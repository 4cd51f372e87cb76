package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/**
 * The training run for the class archive that makes short commands start quickly. It runs the
 * commonest ones against canned replies, so that their classes are loaded.
 */
final class Rehearsal {
  private static final String SUBMITTED =
      """
      {"tasks": [{"id": "1", "key": "k", "status": "accepted"}]}
      """;
  private static final String FINISHED =
      """
      {"id": "1", "lane": "a", "state": "succeeded", "result": {"exit_code": 0, "output": "ok"}}
      """;
  private static final String STATUS =
      """
      {"peer": "p", "peers": 3, "lanes": [{"lane": "a", "running": 1}], "shards": [{"shard": 0}],
       "waiting_for": []}
      """;
  private static final Map<String, String> REPLIES =
      Map.of("/v1/tasks", SUBMITTED, "/v1/tasks/1", FINISHED, "/v1/status", STATUS);
  private static final List<String> COMMANDS =
      List.of(
          "submit --lane a --wait -- true",
          "submit --lane a --sleep 1s",
          "task 1",
          "task 1 --json",
          "status");

  private Rehearsal() {}

  public static void main(String[] arguments) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", Rehearsal::answer);
    server.start();
    var environment =
        Map.of(
            "ALLOT_URL",
            "http://localhost:" + server.getAddress().getPort(),
            "ALLOT_TOKEN",
            "none");
    var main =
        new Main(environment, InputStream.nullInputStream(), OutputStream.nullOutputStream());
    var err = new PrintWriter(System.err, true, UTF_8);
    int failures = 0;
    for (String command : COMMANDS) {
      failures += main.run(err, command.split(" ", -1));
    }
    System.exit(failures);
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] reply = REPLIES.getOrDefault(exchange.getRequestURI().getPath(), "").getBytes(UTF_8);
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(200, reply.length);
      exchange.getResponseBody().write(reply);
    }
  }
}
