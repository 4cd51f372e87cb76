package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.function.ToIntFunction;

/** A proxy that refuses or repeats some requests. */
final class PeerRelay {
  private PeerRelay() {}

  /** Passes each request on as often as its path is given, and returns the last answer. */
  static HttpServer start(String peer, ToIntFunction<String> copies) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          try (call;
              var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            int status = 403;
            String body = "{\"error\": {\"code\": \"forbidden\", \"message\": \"stopped\"}}";
            byte[] sent = call.getRequestBody().readAllBytes();
            for (int left = copies.applyAsInt(call.getRequestURI().getPath()); left > 0; left--) {
              HttpResponse<String> reply =
                  http.send(
                      HttpRequest.newBuilder(URI.create(peer + call.getRequestURI()))
                          .header(
                              "Authorization", call.getRequestHeaders().getFirst("Authorization"))
                          .header("Content-Type", "application/json")
                          .method(
                              call.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(sent))
                          .build(),
                      HttpResponse.BodyHandlers.ofString());
              status = reply.statusCode();
              body = reply.body();
            }
            call.sendResponseHeaders(status, 0);
            call.getResponseBody().write(body.getBytes(UTF_8));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
    server.start();
    return server;
  }
}
