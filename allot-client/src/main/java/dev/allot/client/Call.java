package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, fit to send to any peer any number of times.
 *
 * @param hold how long the peer may hold its reply on purpose
 * @param harmlessIfLate a paused peer may still serve it when it wakes, after the caller's next
 *     calls
 */
record Call(
    String method, String target, @Nullable Object body, Duration hold, boolean harmlessIfLate) {

  /** A body that is JSON already. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Encoded(byte[] json) {}

  /** A body whose call turns the connection over to another protocol, and gives it to the taker. */
  record Upgrade(
      Object json, String protocol, Duration longestSilence, Consumer<UpgradedConnection> taker) {}

  static Call get(String path) {
    return new Call("GET", path, null, Duration.ZERO, true);
  }

  static Call post(String path, Object body) {
    return new Call("POST", path, body, Duration.ZERO, false);
  }

  /** A post that names its tasks by key or id, so that a late copy changes nothing. */
  static Call idempotentPost(String path, Object body) {
    return new Call("POST", path, body, Duration.ZERO, true);
  }

  static Call put(String path, Object body) {
    return new Call("PUT", path, body, Duration.ZERO, false);
  }

  static Call delete(String path) {
    return new Call("DELETE", path, null, Duration.ZERO, false);
  }

  /** Adds a query parameter, unless its value is null. */
  Call with(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String separator = target.contains("?") ? "&" : "?";
    return new Call(
        method,
        target + separator + name + "=" + escape(value.toString()),
        body,
        hold,
        harmlessIfLate);
  }

  Call holding(Duration wait) {
    return wait.isZero() ? this : taking(wait).with("wait", wait.toMillis() + "ms");
  }

  Call taking(Duration longest) {
    return new Call(method, target, body, longest, harmlessIfLate);
  }

  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
