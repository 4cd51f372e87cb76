package dev.allot.filestore;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Space that a sweep gives up when the store is full. It must write before it may delete, so such a
 * store could otherwise never empty.
 */
final class Ballast {
  private static final String KEY = "ballast";

  /** More than a {@link DoomedList} takes. */
  private static final int BYTES = 600 << 10;

  private Ballast() {}

  static void keep(ObjectStore store) throws IOException {
    if (!store.has(KEY)) {
      store.put(KEY, noise(BYTES));
    }
  }

  /** A store that compresses cannot make it smaller. */
  static byte[] noise(int bytes) {
    byte[] noise = new byte[bytes];
    ThreadLocalRandom.current().nextBytes(noise);
    return noise;
  }

  static void putEvenIfFull(ObjectStore store, String key, byte[] bytes) throws IOException {
    try {
      store.put(key, bytes);
    } catch (IOException | RuntimeException _) {
      store.delete(KEY);
      store.put(key, bytes);
    }
  }
}
