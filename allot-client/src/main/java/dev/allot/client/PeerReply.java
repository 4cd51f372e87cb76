package dev.allot.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Json;
import dev.allot.api.Output;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A peer's reply.
 *
 * @param slow the peer says that another would serve the next call sooner
 * @param owner the header {@code Allot-Owner}; see {@link Owners}
 * @param output the body, if it is a task's output and not JSON
 * @param bytes the body, if it is part of a file
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record PeerReply(
    URI peer,
    int status,
    JsonNode body,
    Duration retryAfter,
    boolean slow,
    @Nullable String owner,
    @Nullable Output output,
    byte @Nullable [] bytes) {

  /** Ignores unknown fields, so that an old client works with newer peers. */
  static final ObjectMapper JSON =
      Json.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  boolean isOk() {
    return status / 100 == 2;
  }

  /** Whether another peer, or the same one later, may do better. */
  boolean isTransient() {
    return status >= HttpURLConnection.HTTP_INTERNAL_ERROR
        || status == HttpURLConnection.HTTP_CLIENT_TIMEOUT
        || status == ApiError.Code.LANE_FULL.httpStatus();
  }

  boolean isOvertaken() {
    return status == ApiError.Code.OVERTAKEN.httpStatus();
  }

  <T> T as(Class<T> type) {
    try {
      return JSON.treeToValue(body, type);
    } catch (IOException e) {
      throw new UncheckedIOException(peer + " sent a reply that this client cannot read", e);
    }
  }

  ApiException failure() {
    // Callers take the pool's own 404 to mean that a task or a job surely does not exist.
    if (status == ApiError.Code.NOT_FOUND.httpStatus()
        && !body.path("error").path("code").asText().equals("not_found")) {
      return new ApiException(
          ApiError.Code.UNAVAILABLE,
          peer + " does not lead to a pool now: something else answered HTTP 404");
    }
    ApiError.Code code =
        ApiError.Code.ofHttpStatus(status)
            .orElse(isTransient() ? ApiError.Code.UNAVAILABLE : ApiError.Code.INVALID);
    String unexplained =
        switch (code) {
          case UNAUTHORIZED -> "the token is missing or wrong";
          case TOO_LARGE ->
              "a proxy at " + peer + " answered HTTP 413; it must allow requests of 16 MiB";
          default -> peer + " answered HTTP " + status;
        };
    return new ApiException(code, body.path("error").path("message").asText(unexplained));
  }
}
