package dev.allot.workload.driver;

import dev.allot.api.ApiError;
import java.util.function.Consumer;

/** Takes the outcome of a call. At most one of its methods is called, once. */
public interface Answer<T> {
  void ok(T value);

  /** A refused or broken connection is {@code UNAVAILABLE}. */
  void fail(ApiError error);

  static <T> Answer<T> of(Consumer<T> onValue, Consumer<ApiError> onError) {
    return new Answer<>() {
      @Override
      public void ok(T value) {
        onValue.accept(value);
      }

      @Override
      public void fail(ApiError error) {
        onError.accept(error);
      }
    };
  }
}
