package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;

/** Keeps the outcome of a call. */
final class Answer<T> implements Reply<T> {
  T value;
  ApiError error;

  @Override
  public void ok(T value) {
    assertThat(arrived()).isFalse();
    this.value = value;
  }

  @Override
  public void fail(ApiError error) {
    assertThat(arrived()).isFalse();
    this.error = error;
  }

  boolean arrived() {
    return value != null || error != null;
  }
}
