package dev.allot.node.http;

import com.google.common.base.Suppliers;
import dev.allot.api.ApiError;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A reply. Making one is cheap, as its body is encoded later, off the protocol loop.
 *
 * @param items about how many records the body holds; a long one is encoded off the HTTP thread too
 * @param successor takes the connection after this reply, on its thread
 */
public record ApiResponse(
    int status,
    String contentType,
    Supplier<byte[]> body,
    int items,
    Map<String, String> headers,
    @Nullable Consumer<Channel> successor) {

  private static final String JSON = HttpHeaderValues.APPLICATION_JSON.toString();

  private record Failure(Cause error) {}

  private record Cause(String code, String message) {}

  public ApiResponse(
      int status,
      String contentType,
      Supplier<byte[]> body,
      int items,
      Map<String, String> headers) {
    this(status, contentType, body, items, headers, null);
  }

  public static ApiResponse upgrade(String protocol, Consumer<Channel> successor) {
    int status = HttpResponseStatus.SWITCHING_PROTOCOLS.code();
    Map<String, String> headers = Map.of("Connection", "Upgrade", "Upgrade", protocol);
    return new ApiResponse(status, "", () -> new byte[0], 1, headers, successor);
  }

  public static ApiResponse json(Object value) {
    return json(HttpResponseStatus.OK.code(), value, 1);
  }

  public static ApiResponse json(int status, Object value, int items) {
    return new ApiResponse(status, JSON, () -> StrictJson.write(value), items, Map.of());
  }

  public static ApiResponse error(ApiError error) {
    String code = error.code().name().toLowerCase(Locale.ROOT);
    return error(error.code().httpStatus(), code, error.message());
  }

  static ApiResponse error(int status, String code, String message) {
    return json(status, new Failure(new Cause(code, message)), 1);
  }

  /** For a reply that goes to many. */
  ApiResponse encodedOnce() {
    return new ApiResponse(status, contentType, Suppliers.memoize(body::get), items, headers);
  }

  public ApiResponse withHeader(String name, String value) {
    var more = new HashMap<>(headers);
    more.put(name, value);
    return new ApiResponse(status, contentType, body, items, more, successor);
  }
}
