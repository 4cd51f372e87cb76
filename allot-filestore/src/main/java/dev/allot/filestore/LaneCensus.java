package dev.allot.filestore;

import dev.allot.view.HeldBackups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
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

  /** The whole ones, oldest first. */
  final List<KeyListing> listings = new ArrayList<>();

  final Set<KeyListing> partialListings = new HashSet<>();
  final List<String> takenBack = new ArrayList<>();
  boolean sparesAny;

  LaneCensus(ObjectStore store, ObjectKeys keys) throws IOException {
    this(store, keys, _ -> true);
  }

  /** It stops after the first object for which {@code goOn} is false. */
  LaneCensus(ObjectStore store, ObjectKeys keys, Predicate<ObjectStore.Listed> goOn)
      throws IOException {
    this.keys = keys;
    whole = addAll(store.pages(keys.all()), goOn);
    listings.sort(Comparator.comparingLong(KeyListing::atMs));
    listings.forEach(partialListings::remove);
    SparedObjects spared = sparesAny ? new SparedObjects(store, keys) : null;
    long held = Math.clamp(spared == null ? 0 : spared.bytesBesides(takenBack), 0, bytes);
    outputBytes = Math.max(0, outputBytes - (spared == null ? 0 : spared.outputBytes));
    chargedBytes = Math.max(0, bytes - held - outputBytes);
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
      addOfBackups(object.key());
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

  private void addOfBackups(String key) {
    KeyListing listing = KeyListing.of(keys, key);
    if (listing != null) {
      (key.equals(listing.end()) ? listings : partialListings).add(listing);
    } else if (key.startsWith(keys.takenBack())) {
      takenBack.add(key);
    }
    sparesAny |= key.equals(keys.spared());
  }

  Optional<KeyListing> firstListingAfter(long backup) {
    return listings.stream().filter(listing -> listing.knew(backup)).findFirst();
  }

  /** Whether the lane has yet to be swept after one of them. */
  boolean lacksListingFor(HeldBackups backups) {
    return unlisted(backups).findAny().isPresent();
  }

  LongStream unlisted(HeldBackups backups) {
    return LongStream.of(backups.newest(), backups.saved())
        .filter(backup -> backup != 0 && firstListingAfter(backup).isEmpty());
  }
}
