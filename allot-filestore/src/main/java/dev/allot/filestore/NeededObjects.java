package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The objects that a sweep must keep. They may be more than fit the heap, so it takes a few others
 * for needed too, and different ones in each sweep.
 */
final class NeededObjects {
  private static final double NEEDLESSLY_KEPT = 1e-6;
  private static final long LEAST_EXPECTED = 100_000;
  private static final long MOST_EXPECTED = 20_000_000;
  private static final int SETS_AT_ONCE = 1_000;
  private static final int SETS_REMEMBERED = 200_000;
  private static final int HEAP_PARTS = 64;

  private final ObjectStore store;
  private final ObjectKeys keys;
  private final String salt = UUID.randomUUID().toString();
  private final BloomFilter<CharSequence> needed;
  private final HeapBudget heap = HeapBudget.partOfHeap(HEAP_PARTS);
  private final List<String> unread = new ArrayList<>();
  private final Set<String> listed = new HashSet<>();
  private final Set<String> known = new HashSet<>();
  private final Queue<String> standIns = new ConcurrentLinkedQueue<>();
  private final Set<String> absent = ConcurrentHashMap.newKeySet();

  NeededObjects(ObjectStore store, ObjectKeys keys, long objects) {
    this.store = store;
    this.keys = keys;
    needed = filterFor(objects);
  }

  static BloomFilter<CharSequence> filterFor(long objects) {
    return BloomFilter.create(
        Funnels.stringFunnel(UTF_8),
        Math.clamp(objects, LEAST_EXPECTED, MOST_EXPECTED),
        NEEDLESSLY_KEPT);
  }

  void add(String key) {
    needed.put(salt + key);
  }

  /** Its pieces are needed too, after the next {@link #readSets}. */
  void addSet(String digest) throws IOException {
    if (known.size() == SETS_REMEMBERED) {
      known.clear();
    }
    if (known.add(digest)) {
      add(keys.set(digest));
      unread.add(digest);
    }
    if (unread.size() == SETS_AT_ONCE) {
      readSets();
    }
  }

  /** For a set that a listing has just shown, so that it cannot be absent. */
  void addListedSet(String digest) throws IOException {
    listed.add(digest);
    addSet(digest);
  }

  /** Throws unless it then knows every piece of the sets that were added. */
  void readSets() throws IOException {
    Parallel.forEach(unread, this::read);
    unread.clear();
    listed.clear();
    for (String digest; (digest = standIns.poll()) != null; ) {
      addSet(digest);
    }
    if (!unread.isEmpty()) {
      readSets();
    }
  }

  private void read(String digest) throws IOException {
    String key = keys.set(digest);
    Long size = store.size(key);
    if (size == null && !listed.contains(digest)) {
      absent.add(key);
      var _ = addStandIn(digest);
      return;
    }
    try (var _ = heap.take(keys.identity(), requireNonNullElse(size, 0L))) {
      byte[] json = store.get(key);
      if (json != null && digest.equals(FileSets.digest(json))) {
        FileSets.read(json).pieces().keySet().forEach(piece -> add(keys.piece(piece)));
      } else if (!addStandIn(digest)) {
        throw unreadable(key);
      }
    }
  }

  /** Returns false if the set has none. */
  private boolean addStandIn(String digest) throws IOException {
    String other = LaneDepot.standInFor(store, keys, digest);
    add(keys.standIn(digest));
    return other != null && standIns.add(other);
  }

  /** Throws if this set, which a listing has, was absent when it was to be read. */
  void requireRead(String key) throws IOException {
    if (absent.contains(key)) {
      throw unreadable(key);
    }
  }

  static IOException unreadable(String key) {
    return new IOException(
        key + " is damaged or cannot be read, so it is not known which files it keeps");
  }

  boolean mayHave(String key) {
    return needed.mightContain(salt + key);
  }
}
