package dev.allot.filestore;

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

  /** Stable peers' copies of output, but for those that only backups keep. */
  long outputBytes;

  /** Null if the lane has no {@link DoomedList}. */
  @Nullable Long doomedAtMs;

  private boolean sparesAny;

  LaneCensus(ObjectStore store, ObjectKeys keys) throws IOException {
    this(store, keys, _ -> true);
  }

  /** It stops after the first object for which {@code goOn} is false. */
  LaneCensus(ObjectStore store, ObjectKeys keys, Predicate<ObjectStore.Listed> goOn)
      throws IOException {
    this.keys = keys;
    whole = addAll(store.pages(keys.all()), goOn);
    SparedObjects.Stored spared = sparesAny ? SparedObjects.read(store, keys) : SparedObjects.NONE;
    outputBytes = Math.max(0, outputBytes - spared.outputBytes());
    chargedBytes = Math.max(0, bytes - spared.bytes() - outputBytes);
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
      sparesAny |= object.key().equals(keys.spared());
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
