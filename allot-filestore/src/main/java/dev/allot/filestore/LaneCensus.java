package dev.allot.filestore;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one listing of a lane's objects adds up to. Times are by the store's clock. */
final class LaneCensus {
  final ObjectKeys keys;
  final boolean whole;
  long objects;
  long bytes;
  long oldestAtMs = Long.MAX_VALUE;
  long newestAtMs;

  /** What counts toward the quota. */
  final long chargedBytes;

  /** Stable peers' copies of output. */
  long outputBytes;

  /** Null if the lane has no {@link DoomedList}. */
  @Nullable Long doomedAtMs;

  /** What only a backup of 0.8.0 kept at the last sweep. */
  long sparedBytes;

  LaneCensus(ObjectStore store, ObjectKeys keys) throws IOException {
    this(store, keys, _ -> true);
  }

  /** It stops after the first object for which {@code goOn} is false. */
  LaneCensus(ObjectStore store, ObjectKeys keys, Predicate<ObjectStore.Listed> goOn)
      throws IOException {
    this.keys = keys;
    whole = addAll(store.pages(keys.all()), goOn);
    chargedBytes = Math.max(0, bytes - sparedBytes - outputBytes);
  }

  private boolean addAll(ObjectStore.Pages pages, Predicate<ObjectStore.Listed> goOn)
      throws IOException {
    for (List<ObjectStore.Listed> page; (page = pages.next()) != null; ) {
      for (ObjectStore.Listed object : page) {
        add(object);
        if (!goOn.test(object)) {
          return false;
        }
      }
    }
    return true;
  }

  private void add(ObjectStore.Listed object) {
    if (object.key().startsWith(keys.backups())) {
      if (object.key().startsWith(keys.spared())) {
        sparedBytes =
            requireNonNullElse(Longs.tryParse(object.key().substring(keys.spared().length())), 0L);
      }
      return;
    }
    newestAtMs = Math.max(newestAtMs, object.writtenAtMs());
    if (object.key().equals(keys.doomed())) {
      doomedAtMs = object.writtenAtMs();
    } else if (!object.key().equals(keys.usage())) {
      objects++;
      outputBytes += object.key().endsWith(ObjectKeys.EXTRA) ? object.bytes() : 0;
      // Several peers may each have a draft of one piece.
      bytes += ObjectKeys.nameOf(object.key()).startsWith(FolderStore.DRAFT) ? 0 : object.bytes();
      oldestAtMs = Math.min(oldestAtMs, object.writtenAtMs());
    }
  }
}
