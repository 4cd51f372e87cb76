package dev.allot.api;

import java.util.function.Consumer;

/** Takes the outcome of a call. At most one of its methods is called, once. */
public interface Reply<T> {
  void ok(T value);

  void fail(ApiError error);

  static <T> Reply<T> of(Consumer<T> onValue, Consumer<ApiError> onError) {
    return new Reply<>() {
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
