package dev.allot.api;

import java.util.function.Consumer;
import java.util.function.Function;

/** Takes the outcome of a call. At most one of its methods is called, once. */
public interface Reply<T> {
  void ok(T value);

  void fail(ApiError error);

  /** Takes a value of another type, and passes it on converted. A failure passes on as it is. */
  default <S> Reply<S> mapping(Function<S, T> convert) {
    return of(value -> ok(convert.apply(value)), this::fail);
  }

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
