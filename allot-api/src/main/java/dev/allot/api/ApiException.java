package dev.allot.api;

/** An {@link ApiError}, thrown. */
public final class ApiException extends RuntimeException {
  private final ApiError error;

  public ApiException(ApiError error) {
    super(error.message());
    this.error = error;
  }

  public ApiException(ApiError.Code code, String message) {
    this(new ApiError(code, message));
  }

  public static ApiException invalid(String message) {
    return new ApiException(ApiError.Code.INVALID, message);
  }

  public ApiError error() {
    return error;
  }
}
