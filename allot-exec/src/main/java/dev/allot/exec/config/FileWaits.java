package dev.allot.exec.config;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.List;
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

  /** Null if a stop is wanted first. */
  public static @Nullable List<FileSupply.Layer> layers(
      FileSupply.Fetch fetch, FileSupply supply, BooleanSupplier stopWanted)
      throws IOException, InterruptedException {
    while (!stopWanted.getAsBoolean()) {
      List<FileSupply.Layer> ready = look(fetch.layers());
      if (ready != null) {
        return ready;
      }
      if (!supply.reachable()) {
        throw new FileSupply.Away("");
      }
    }
    return null;
  }

  /** Null if it is not done yet. */
  public static <T> @Nullable T look(Future<T> work) throws IOException, InterruptedException {
    try {
      return work.get(LOOK_MS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(e);
    }
  }
}
