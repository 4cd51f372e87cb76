package dev.allot.filestore;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.FileSets;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads an object whose key ends with its digest. */
final class CheckedRead {
  private static final int READS_OF_DAMAGE = 3;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

  /**
   * The same wrong bytes came again and again. Even those may come from something on the way, so
   * the object must stay.
   */
  static final class Damaged extends IOException {
    private static final long serialVersionUID = 1;

    Damaged(String key) {
      super(key + " is damaged");
    }
  }

  /** The store fails for this object alone, as over a bad sector. That may yet pass. */
  static final class Unreadable extends IOException {
    private static final long serialVersionUID = 1;

    Unreadable(String key, Exception cause) {
      super("the file store cannot read " + key + ": " + cause.getMessage(), cause);
    }
  }

  private CheckedRead() {}

  /** A plain read, which tells an {@link Unreadable} object from an outage by the store's mark. */
  static byte @Nullable [] apartFromOutage(ObjectStore store, String key) throws IOException {
    return apartFromOutage(store, key, () -> store.get(key));
  }

  /** The same for any call that only reads that object. */
  static <T extends @Nullable Object> T apartFromOutage(
      ObjectStore store, String key, WatchedStore.Call<T> read) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return read.make();
      } catch (IOException | RuntimeException e) {
        if (Thread.currentThread().isInterrupted() || store.get(ObjectStore.MARK) == null) {
          throw e;
        }
        if (tries == 2) {
          throw new Unreadable(key, e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE_AFTER_FAILURE);
    }
  }

  /** Null if it is absent. */
  static byte @Nullable [] of(ObjectStore store, String key) throws IOException {
    Set<String> wrong = new HashSet<>();
    for (int tries = 0; tries < READS_OF_DAMAGE; tries++) {
      byte[] bytes = store.get(key);
      if (bytes == null || key.endsWith(FileSets.digest(bytes))) {
        return bytes;
      }
      wrong.add(FileSets.digest(bytes));
      store.confirm();
    }
    throw wrong.size() > 1
        ? new FileSupply.Away("its answers are garbled on their way")
        : new Damaged(key);
  }

  /** For a key that a listing has shown. */
  static byte[] ofListed(ObjectStore store, String key) throws IOException {
    byte[] bytes = of(store, key);
    if (bytes == null) {
      throw new FileSupply.Away(key + " cannot be read");
    }
    return bytes;
  }
}
