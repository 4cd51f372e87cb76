package dev.allot.filestore;

import static dev.allot.filestore.KeyListing.Part.IN_USE;
import static dev.allot.filestore.KeyListing.Part.LATELY;

import dev.allot.view.HeldBackups;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one sweep spares for the pool's backups. Once there is a backup, each sweep leaves a {@link
 * KeyListing}. The first one after a backup is that backup's. It may come long after, so it also
 * has all that was in use since the listing before.
 */
final class BackupHold implements AutoCloseable {
  /**
   * Stands in for the listings that a full store has refused. Without it, no later backup could
   * free what an earlier one keeps.
   */
  static final class Memory {
    private @Nullable Unstored latest;
    private @Nullable Unstored beforeBackups;
  }

  private record Unstored(KeyListing listing, NeededObjects inUse) {}

  private final Memory memory;
  private final NeededObjects inUse;
  private final ObjectStore store;
  private final ObjectKeys keys;
  private final HeldBackups backups;
  private final LaneCensus census;
  private final List<KeyListing> holds;
  private final @Nullable KeyListing last;
  private final KeyListing own;
  private final KeyListing.Draft draft;
  private final NeededObjects held;
  private final NeededObjects lately;
  private final SparedObjects.Builder spared = new SparedObjects.Builder();
  private boolean allLately;
  private boolean listed;

  BackupHold(
      ObjectStore store, HeldBackups backups, LaneCensus census, long storeTimeMs, Memory memory) {
    this.memory = memory;
    this.store = store;
    this.backups = backups;
    this.census = census;
    keys = census.keys;
    holds =
        Stream.of(backups.newest(), backups.saved())
            .flatMap(backup -> census.firstListingAfter(backup).stream())
            .distinct()
            .toList();
    last = census.listings.isEmpty() ? null : census.listings.getLast();
    long atMs = last == null ? storeTimeMs : Math.max(storeTimeMs, last.atMs() + 1);
    own = new KeyListing(keys, atMs, backups.newest(), backups.saved());
    draft = new KeyListing.Draft(store, own);
    inUse = new NeededObjects(store, keys, census.objects);
    held = new NeededObjects(store, keys, census.objects);
    lately = new NeededObjects(store, keys, census.objects);
  }

  boolean isDue() {
    return census.lacksListingFor(backups);
  }

  /** Call it before {@link #spares}. */
  void read() throws IOException {
    for (KeyListing hold : holds) {
      hold.addTo(held, store, IN_USE, LATELY);
    }
  }

  /** Finds what a backup that is due may need, though the pool no longer does. */
  void lookBack(long graceMs) throws IOException {
    Unstored latest = memory.latest;
    if (latest != null && census.unlisted(backups).noneMatch(latest.listing()::knew)) {
      memory.beforeBackups = latest;
    }
    KeyListing before = memory.beforeBackups == null ? last : memory.beforeBackups.listing();
    if (!isDue() || before == null) {
      allLately = isDue();
      return;
    }
    long youngThenMs = before.atMs() - graceMs;
    try {
      if (memory.beforeBackups == null) {
        before.addTo(lately, store, IN_USE);
      }
      store.forEach(
          keys.all(),
          object -> {
            if (object.writtenAtMs() >= youngThenMs) {
              lately.add(object.key());
              if (object.key().startsWith(keys.sets()) && ObjectKeys.isFinished(object.key())) {
                lately.addListedSet(ObjectKeys.nameOf(object.key()));
              }
            }
          });
      lately.readSets();
    } catch (IOException _) {
      // Or a damaged object that nothing needs would stop the lane's expiry for good.
      allLately = true;
    }
  }

  /** Hears of each object that the pool itself keeps. */
  void inUse(String key) {
    if (backups.count() > 0) {
      draft.add(IN_USE, key);
      inUse.add(key);
    }
  }

  /** Hears of each other object, and says whether it must stay. */
  boolean spares(ObjectStore.Listed object) {
    Unstored before = memory.beforeBackups;
    if (allLately
        || lately.mayHave(object.key())
        || (before != null && before.inUse().mayHave(object.key()))) {
      draft.add(LATELY, object.key());
    } else if (!held.mayHave(object.key())) {
      return false;
    }
    spared.add(object);
    return true;
  }

  /** Call it after the deletions, which may have made the room for it. */
  void finish() throws IOException {
    listed = backups.count() > 0 && draft.finish();
    boolean refused = backups.count() > 0 && !listed;
    memory.latest = refused && isDue() ? new Unstored(own, inUse) : null;
    if (memory.latest == null) {
      memory.beforeBackups = null;
    }
    try {
      spared.write(store, census);
    } catch (IOException | RuntimeException _) {
      // The store may be full. The count is then off until the next sweep.
    }
    for (KeyListing listing : census.listings) {
      if (!holds.contains(listing) && !(refused && listing.equals(last))) {
        listing.delete(store);
      }
    }
    for (KeyListing listing : census.partialListings) {
      // Another peer may still be writing it.
      if (listing.atMs() < own.atMs() - LaneSweep.LONGEST_GRACE_MS) {
        listing.delete(store);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (!listed && draft.wasBegun()) {
      own.delete(store);
    }
  }
}
