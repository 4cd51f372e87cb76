package dev.allot.exec.image;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Holds an image on this peer until it is closed. */
public final class ImageLease implements AutoCloseable {
  private static final long LOOK_MS = 20;

  /** The pull that the task waits for. Another may take its place. */
  interface Pull {
    Future<UnpackedImage> present();
  }

  private final Pull pull;
  private final Runnable release;
  private final LongSupplier bytes;

  ImageLease(Pull pull, LongSupplier bytes, Runnable release) {
    this.bytes = bytes;
    this.pull = pull;
    this.release = release;
  }

  /** Null if the task was told to stop first. */
  public @Nullable UnpackedImage await(BooleanSupplier stopWanted)
      throws IOException, ImageFailure, InterruptedException {
    while (!stopWanted.getAsBoolean()) {
      try {
        return pull.present().get(LOOK_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        // It is still on its way.
      } catch (ExecutionException e) {
        Throwable cause = requireNonNull(e.getCause());
        Throwables.throwIfInstanceOf(cause, ImageFailure.class);
        if (!(cause instanceof ImageCache.Refused)) {
          Throwables.throwIfInstanceOf(cause, IOException.class);
          throw new IOException(e);
        }
      }
    }
    return null;
  }

  /** What it takes of the cache. */
  public long bytes() {
    return bytes.getAsLong();
  }

  @Override
  public void close() {
    release.run();
  }
}
