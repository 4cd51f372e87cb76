package dev.allot.api;

import java.util.Arrays;
import java.util.Optional;

/** Why a call failed. The message names the cause and the field. */
public record ApiError(Code code, String message) {

  /** The kinds of failure, each with its HTTP status. */
  public enum Code {
    INVALID(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    CURSOR_EXPIRED(410),
    OVERTAKEN(412),
    TOO_LARGE(413),
    LANE_FULL(429),
    UNAVAILABLE(503);

    private final int httpStatus;

    Code(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public static Optional<Code> ofHttpStatus(int status) {
      return Arrays.stream(values()).filter(code -> code.httpStatus == status).findFirst();
    }

    public int httpStatus() {
      return httpStatus;
    }
  }
}
