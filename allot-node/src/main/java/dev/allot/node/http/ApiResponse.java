package dev.allot.node.http;

import com.google.common.base.Suppliers;
import dev.allot.api.ApiError;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A reply. Making one is cheap, as its body is encoded later, off the protocol loop.
 *
 * @param items about how many records the body holds; a long one is encoded off the HTTP thread too
 */
public record ApiResponse(
    int status, String contentType, Supplier<byte[]> body, int items, Map<String, String> headers) {

  private static final String JSON = HttpHeaderValues.APPLICATION_JSON.toString();

  private record Failure(Cause error) {}

  private record Cause(String code, String message) {}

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
    return new ApiResponse(status, contentType, body, items, more);
  }
}
