package dev.allot.filestore;

import dev.allot.exec.config.FileSupply;
import dev.allot.files.FileSets;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads an object whose key ends with its digest. */
final class CheckedRead {
  private static final int READS_OF_DAMAGE = 3;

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

  private CheckedRead() {}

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
