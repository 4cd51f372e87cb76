package dev.allot.exec.config;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.allot.api.ApiException;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Waits for a {@link FileSupply} in short steps, so that a run can be stopped meanwhile. */
public final class FileWaits {
  private static final long LOOK_MS = 20;

  private FileWaits() {}

  /** Returns {@link FileSupply.Fetch#bytes}, or null if a stop is wanted first. */
  public static @Nullable Long inputs(
      FileSupply.Fetch fetch, FileSupply supply, BooleanSupplier stopWanted)
      throws IOException, InterruptedException {
    while (!stopWanted.getAsBoolean()) {
      Long ready = look(fetch.bytes());
      if (ready != null) {
        return ready;
      }
      if (!supply.reachable()) {
        throw new FileSupply.Away("");
      }
    }
    return null;
  }

  /**
   * Null if it is not done yet. A defect that one task's files bring out fails only that task, as
   * it would do the same on every peer.
   */
  public static <T> @Nullable T look(Future<T> work) throws IOException, InterruptedException {
    try {
      return work.get(LOOK_MS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfInstanceOf(cause, ApiException.class);
      throw ApiException.invalid("its peer could not handle them: " + cause);
    }
  }
}
