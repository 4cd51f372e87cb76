package dev.allot.filestore;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What one listing of a lane's objects adds up to. Times are by the store's clock. */
final class LaneCensus {
  long objects;
  long bytes;
  long oldestAtMs = Long.MAX_VALUE;
  long newestAtMs;

  /** Null if the lane has no {@link DoomedList}. */
  @Nullable Long doomedAtMs;

  LaneCensus(ObjectStore store, ObjectKeys keys) throws IOException {
    store.forEach(
        keys.all(),
        object -> {
          newestAtMs = Math.max(newestAtMs, object.writtenAtMs());
          if (object.key().equals(keys.doomed())) {
            doomedAtMs = object.writtenAtMs();
          } else if (!object.key().equals(keys.usage())
              && !object.key().startsWith(keys.backups())) {
            objects++;
            bytes += object.bytes();
            oldestAtMs = Math.min(oldestAtMs, object.writtenAtMs());
          }
        });
  }
}
