package dev.allot.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.allot.api.ApiError;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupObject;
import dev.allot.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A pool of one shard, whose other answers a test gives. */
final class StandInPeer implements AutoCloseable {
  private static final ObjectMapper JSON = Json.builder().build();
  static final byte[] SOUND = BackupChecksum.prependedTo(new byte[1]);
  static final ApiError ABSENT = new ApiError(ApiError.Code.NOT_FOUND, "there is none");

  private final HttpServer server;
  volatile Supplier<String> auditMark = () -> "";

  StandInPeer() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    answer("/", _ -> ABSENT);
    answer("/v1/revision", _ -> Map.of());
    answer("/v1/backup", _ -> new BackupHead("p", 1, 1, SOUND, auditMark.get(), null, null));
    server.start();
  }

  static List<BackupObject> outputs(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(n -> "lanes/1/output/0-1-" + n + ".1800000000000_1.stdout")
        .map(key -> new BackupObject(key, BackupObject.Need.WANTED))
        .toList();
  }

  void answer(String path, Function<JsonNode, Object> toBody) {
    server.createContext(
        path,
        call -> {
          try (call) {
            Object body = toBody.apply(JSON.readTree(call.getRequestBody().readAllBytes()));
            boolean absent = body.equals(ABSENT);
            byte[] json = JSON.writeValueAsBytes(absent ? Map.of("error", body) : body);
            call.sendResponseHeaders(absent ? 404 : 200, json.length);
            call.getResponseBody().write(json);
          }
        });
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
