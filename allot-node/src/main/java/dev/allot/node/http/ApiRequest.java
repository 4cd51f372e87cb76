package dev.allot.node.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import dev.allot.api.ApiException;
import dev.allot.api.Times;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request that has been routed and authorised. */
public final class ApiRequest {
  private static final Set<String> NEVER_EMPTY =
      Set.of("job", "key", "host", "revision", "since", "until");

  private final PoolCalls pool;
  private final Map<String, String> parameters;
  private final byte[] body;
  private final long cameAtNanos;
  private final @Nullable String upgrade;

  ApiRequest(
      PoolCalls pool,
      Map<String, String> parameters,
      byte[] body,
      @Nullable String upgrade,
      long cameAtNanos) {
    this.cameAtNanos = cameAtNanos;
    this.upgrade = upgrade;
    this.pool = pool;
    this.parameters = parameters;
    this.body = body;
  }

  /** The pool, as far as the request's token may use it. */
  public PoolCalls pool() {
    return pool;
  }

  /** Since its head was read. */
  public long ageMicros() {
    return (System.nanoTime() - cameAtNanos) / 1000;
  }

  public boolean asksToUpgradeTo(String protocol) {
    return protocol.equalsIgnoreCase(upgrade);
  }

  /** The segment of the path that matched {@code {name}}. */
  public String path(String name) {
    return requireNonNull(parameters.get(name));
  }

  /** Null if the parameter is missing or empty. An empty value must not lift a limit. */
  public @Nullable String query(String name) {
    if (NEVER_EMPTY.contains(name) && "".equals(parameters.get(name))) {
      throw ApiException.invalid(name + ": must not be empty");
    }
    return Strings.emptyToNull(parameters.get(name));
  }

  /** A parameter such as {@code 30s}; a bare number is seconds. */
  public long durationMs(String name, long ifMissing) {
    String text = query(name);
    if (text == null) {
      return ifMissing;
    }
    Duration time =
        Times.parse(Character.isDigit(text.charAt(text.length() - 1)) ? text + "s" : text);
    if (time == null) {
      throw ApiException.invalid(name + ": must be a time such as 500ms, 30s or 2m, not " + text);
    }
    return time.toMillis();
  }

  /** False if the parameter is missing. */
  public boolean flag(String name) {
    return switch (parameters.getOrDefault(name, "false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw ApiException.invalid(name + ": must be true or false");
    };
  }

  /** Null if the parameter is missing. */
  public @Nullable Long number(String name, long min, long max) {
    String text = query(name);
    if (text == null) {
      return null;
    }
    Long value = Longs.tryParse(text);
    if (value == null || value < min || value > max) {
      throw ApiException.invalid(
          "%s: must be a whole number from %d to %d, not %s".formatted(name, min, max, text));
    }
    return value;
  }

  /** JSON leaves a missing field null, whatever its record declares. */
  public static <T> T required(@Nullable T value, String field) {
    if (value == null) {
      throw ApiException.invalid(field + ": missing");
    }
    return value;
  }

  /** Not a copy. */
  public byte[] body() {
    return body;
  }

  public int bodyBytes() {
    return body.length;
  }

  /** The text at a JSON pointer, which is cheap near the start. Null if the body has none there. */
  public @Nullable String peek(String pointer) {
    return StrictJson.peek(body, pointer);
  }

  public <T> T json(Class<T> type) {
    return StrictJson.read(body, type);
  }
}
