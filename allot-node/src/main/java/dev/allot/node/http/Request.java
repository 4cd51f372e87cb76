package dev.allot.node.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import java.math.BigDecimal;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request that has been routed and authorised. */
public final class Request {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?)(ms|s|m|h)?");
  private static final Map<String, Long> UNIT_MS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L);

  private final Map<String, String> parameters;
  private final byte[] body;

  Request(Map<String, String> parameters, byte[] body) {
    this.parameters = parameters;
    this.body = body;
  }

  /** The segment of the path that matched {@code {name}}. */
  public String path(String name) {
    return requireNonNull(parameters.get(name));
  }

  /** Null if the parameter is missing or empty. */
  public @Nullable String query(String name) {
    return com.google.common.base.Strings.emptyToNull(parameters.get(name));
  }

  /** A parameter such as {@code 30s}; a bare number is seconds. Zero if it is missing. */
  public long durationMs(String name) {
    String text = query(name);
    if (text == null) {
      return 0;
    }
    var parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw ApiException.invalid(name + ": must be a time such as 500ms, 30s or 2m, not " + text);
    }
    long unitMs = requireNonNull(UNIT_MS.get(requireNonNullElse(parts.group(2), "s")));
    return new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unitMs)).longValue();
  }

  public <T> T json(Class<T> type) {
    return StrictJson.read(body, type);
  }
}
