package dev.allot.node.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One call of the API.
 *
 * @param path a segment in braces matches any one segment
 * @param query the query parameters that it takes; any other is an error
 * @param takesBytes its body is never parsed as JSON
 * @param costly it changes nothing and can take long on the protocol loop, so a token gets one such
 *     call at a time
 * @param accessIfCutOff what a peer asks for while it cannot know which tokens were revoked
 */
public record Route(
    HttpMethod method,
    String path,
    Access access,
    List<String> query,
    Handler handler,
    boolean takesBytes,
    boolean costly,
    Access accessIfCutOff,
    int maxBodyBytes) {
  private static final int MAX_BODY_BYTES = 16 << 20;

  /** Runs off the protocol loop and must not block. It may throw {@link ApiException}. */
  public interface Handler {
    CompletableFuture<ApiResponse> handle(ApiRequest request);
  }

  public static Route get(String path, Access access, Handler handler) {
    return of(HttpMethod.GET, path, access, handler);
  }

  public static Route post(String path, Access access, Handler handler) {
    return of(HttpMethod.POST, path, access, handler);
  }

  public static Route put(String path, Access access, Handler handler) {
    return of(HttpMethod.PUT, path, access, handler);
  }

  public static Route delete(String path, Access access, Handler handler) {
    return of(HttpMethod.DELETE, path, access, handler);
  }

  private static Route of(HttpMethod method, String path, Access access, Handler handler) {
    return new Route(
        method, path, access, List.of(), handler, false, false, Access.OPERATOR, MAX_BODY_BYTES);
  }

  public Route withQuery(String... names) {
    return new Route(
        method,
        path,
        access,
        List.of(names),
        handler,
        takesBytes,
        costly,
        accessIfCutOff,
        maxBodyBytes);
  }

  public Route takingBytes() {
    return new Route(
        method, path, access, query, handler, true, costly, accessIfCutOff, maxBodyBytes);
  }

  public Route withBodiesUpTo(int bytes) {
    return new Route(
        method, path, access, query, handler, takesBytes, costly, accessIfCutOff, bytes);
  }

  public Route asCostly() {
    return new Route(
        method, path, access, query, handler, takesBytes, true, accessIfCutOff, maxBodyBytes);
  }

  /** For a call that its users need in order to see or mend an outage. */
  public Route evenIfCutOff() {
    return ifCutOffFor(access);
  }

  public Route ifCutOffFor(Access who) {
    return new Route(method, path, access, query, handler, takesBytes, costly, who, maxBodyBytes);
  }
}
