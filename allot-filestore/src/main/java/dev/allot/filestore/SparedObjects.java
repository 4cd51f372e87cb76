package dev.allot.filestore;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import java.io.IOException;
import java.util.List;

/** The bytes that only {@link OldBackupHold} kept at a lane's last sweep. No quota counts them. */
final class SparedObjects {
  /** Only peers of 0.8.0 use its id and its hashes. */
  @Since(6)
  record Stored(long id, long bytes, long outputBytes, List<Long> hashes) {}

  static final Stored NONE = new Stored(0, 0, 0, List.of());

  private SparedObjects() {}

  static Stored read(ObjectStore store, ObjectKeys keys) throws IOException {
    byte[] object = store.get(keys.spared());
    try {
      return object == null ? NONE : Codec.PLAIN.decode(object, Stored.class);
    } catch (RuntimeException _) {
      // The next sweep replaces one that is damaged.
      return NONE;
    }
  }

  static void write(ObjectStore store, ObjectKeys keys, long bytes, long outputBytes) {
    try {
      store.put(keys.spared(), Codec.PLAIN.encode(new Stored(0, bytes, outputBytes, List.of())));
    } catch (IOException _) {
      // The store may be full. The count is then off until the next sweep.
    }
  }
}
