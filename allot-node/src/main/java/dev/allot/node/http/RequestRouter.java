package dev.allot.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.node.log.Failures;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a request's head alone whether to serve it, so that a stranger's body costs nothing.
 */
final class RequestRouter {
  /** What a request that went by way of a proxy may have before its path (RFC 9112, 3.2.2). */
  private static final Pattern ORIGIN = Pattern.compile("^(?i)https?://[^/?]*");

  private static final Splitter SEGMENTS = Splitter.on('/').omitEmptyStrings();

  /** What became of a request's head. */
  sealed interface Outcome {
    /** The route's path, or a stand-in, so that metrics have few labels. */
    String label();
  }

  /** The token's hash is empty if the route needs none, and may be that of a wrong one. */
  record Match(
      Route route,
      Map<String, String> parameters,
      String tokenHash,
      CompletableFuture<PoolCalls> admitted)
      implements Outcome {
    @Override
    public String label() {
      return route.path();
    }
  }

  record Refusal(String label, ApiResponse response) implements Outcome {
    Refusal(String label, ApiError.Code code, String message) {
      this(label, ApiResponse.error(new ApiError(code, message)));
    }
  }

  private record Entry(Route route, List<String> pattern) {}

  private static final String NO_ROUTE = "other";

  private final List<Entry> entries;
  private final Tokens tokens;

  private final @Nullable ApiError otherwise;

  /** {@code otherwise} answers any other path, in place of "no such call". */
  RequestRouter(List<Route> routes, Tokens tokens, @Nullable ApiError otherwise) {
    this.otherwise = otherwise;
    this.entries =
        routes.stream().map(route -> new Entry(route, SEGMENTS.splitToList(route.path()))).toList();
    this.tokens = tokens;
  }

  Outcome route(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      String reason = Failures.reason(head.decoderResult().cause());
      return new Refusal(NO_ROUTE, ApiError.Code.INVALID, "not an HTTP request: " + reason);
    }
    int hosts = head.headers().getAll(HttpHeaderNames.HOST).size();
    if (hosts > 1 || (hosts == 0 && head.protocolVersion().equals(HttpVersion.HTTP_1_1))) {
      return new Refusal(NO_ROUTE, ApiError.Code.INVALID, "Host: send this header exactly once");
    }
    // Netty reads a byte as a character, and curl sends UTF-8 unescaped.
    String uri = new String(head.uri().getBytes(ISO_8859_1), UTF_8);
    try {
      return find(head, new QueryStringDecoder(ORIGIN.matcher(uri).replaceFirst("")));
    } catch (IllegalArgumentException e) {
      return new Refusal(
          NO_ROUTE, ApiError.Code.INVALID, "the URL is malformed: " + e.getMessage());
    }
  }

  private Outcome find(HttpRequest head, QueryStringDecoder uri) {
    List<String> segments =
        SEGMENTS.splitToStream(uri.rawPath()).map(s -> new QueryStringDecoder(s).path()).toList();
    HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    List<String> allowed = new ArrayList<>();
    for (Entry entry : entries) {
      Map<String, String> parameters = match(entry.pattern(), segments);
      if (parameters != null && entry.route().method().equals(method)) {
        return admit(head, entry.route(), parameters, uri);
      } else if (parameters != null) {
        allowed.add(entry.route().method().name());
      }
    }
    if (allowed.isEmpty() && otherwise != null) {
      return new Refusal(NO_ROUTE, ApiResponse.error(otherwise));
    } else if (allowed.isEmpty()) {
      return new Refusal(NO_ROUTE, ApiError.Code.NOT_FOUND, "no such call: " + uri.path());
    }
    String methods = String.join(", ", allowed);
    String message = uri.path() + " takes " + methods + ", not " + method;
    int status = HttpResponseStatus.METHOD_NOT_ALLOWED.code();
    return new Refusal(
        NO_ROUTE,
        ApiResponse.error(status, "method_not_allowed", message).withHeader("Allow", methods));
  }

  private static @Nullable Map<String, String> match(List<String> pattern, List<String> segments) {
    if (pattern.size() != segments.size()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int i = 0; i < pattern.size(); i++) {
      String part = pattern.get(i);
      if (part.startsWith("{")) {
        parameters.put(part.substring(1, part.length() - 1), segments.get(i));
      } else if (!part.equals(segments.get(i))) {
        return null;
      }
    }
    return parameters;
  }

  private Outcome admit(
      HttpRequest head, Route route, Map<String, String> parameters, QueryStringDecoder uri) {
    try {
      uri.parameters().forEach((name, values) -> parameters.put(name, only(route, name, values)));
      String token = head.headers().get(HttpHeaderNames.AUTHORIZATION);
      return new Match(
          route,
          parameters,
          hashOf(route.access() == Access.ANYONE ? null : token),
          tokens.admit(route, token));
    } catch (ApiException e) {
      return new Refusal(route.path(), ApiResponse.error(e.error()));
    }
  }

  private static String hashOf(@Nullable String authorization) {
    return authorization == null
        ? ""
        : Tokens.hash(authorization.substring(authorization.indexOf(' ') + 1).strip());
  }

  private static String only(Route route, String name, List<String> values) {
    if (!route.query().contains(name)) {
      String known = route.query().isEmpty() ? "none" : String.join(", ", route.query());
      throw ApiException.invalid(name + ": unknown query parameter; this call takes " + known);
    }
    if (values.size() > 1) {
      throw ApiException.invalid(name + ": given more than once");
    }
    return values.getFirst();
  }
}
