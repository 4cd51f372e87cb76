package dev.allot.filestore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;

/** Waits for work that several threads share, and throws what that work threw. */
final class Loading {
  private Loading() {}

  static <K, V> V get(Cache<K, V> cache, K key, Callable<V> load) throws IOException {
    try {
      return cache.get(key, load);
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw causeOf(e);
    }
  }

  private static IOException causeOf(Exception wrapper) {
    Throwable cause = requireNonNull(wrapper.getCause());
    Throwables.throwIfUnchecked(cause);
    return cause instanceof IOException failure ? failure : new IOException(cause);
  }
}
