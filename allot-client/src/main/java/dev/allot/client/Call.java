package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, fit to send to any peer any number of times.
 *
 * @param hold how long the peer may hold its reply on purpose
 */
record Call(String method, String target, @Nullable Object body, Duration hold) {

  static Call get(String path) {
    return new Call("GET", path, null, Duration.ZERO);
  }

  static Call post(String path, Object body) {
    return new Call("POST", path, body, Duration.ZERO);
  }

  static Call put(String path, Object body) {
    return new Call("PUT", path, body, Duration.ZERO);
  }

  static Call delete(String path) {
    return new Call("DELETE", path, null, Duration.ZERO);
  }

  /** Adds a query parameter, unless its value is null. */
  Call with(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String separator = target.contains("?") ? "&" : "?";
    return new Call(method, target + separator + name + "=" + escape(value.toString()), body, hold);
  }

  Call holding(Duration wait) {
    return wait.isZero()
        ? this
        : new Call(method, target, body, wait).with("wait", wait.toMillis() + "ms");
  }

  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
