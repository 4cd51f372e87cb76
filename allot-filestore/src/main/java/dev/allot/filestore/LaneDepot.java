package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.FileUsage;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import dev.allot.files.SetLimits;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One lane's part of the store. Its methods throw {@link FileSupply.Away} while the store is. */
public final class LaneDepot implements InputDepot {

  private final WatchedStore store;
  private final Quotas quotas;
  private final SafeKeys safe;
  private final HeapBudget heap;
  private final FileLane lane;
  private final ObjectKeys keys;

  /** The keys of the pieces that a collector has been given room for. Null for a sender. */
  private final @Nullable Set<String> reserved;

  /** The start of the keys of the task that keeps the sets which are put here. */
  private final @Nullable String collector;

  LaneDepot(WatchedStore store, Quotas quotas, SafeKeys safe, HeapBudget heap, FileLane lane) {
    this(store, quotas, safe, heap, lane, null, null);
  }

  private LaneDepot(
      WatchedStore store,
      Quotas quotas,
      SafeKeys safe,
      HeapBudget heap,
      FileLane lane,
      @Nullable Set<String> reserved,
      @Nullable String collector) {
    this.reserved = reserved;
    this.collector = collector;
    this.store = store;
    this.quotas = quotas;
    this.safe = safe;
    this.heap = heap;
    this.lane = lane;
    keys = new ObjectKeys(lane.identity());
  }

  /**
   * For what this task collects. Its set may grow old before its result is recorded, as in a long
   * upload or an outage, so the store is told whose set it is.
   *
   * @param reserved is empty at first, and the same for each try
   */
  LaneDepot collectingFor(String taskId, long acceptedAtMs, Set<String> reserved) {
    String keeper = keys.outputs(taskId, acceptedAtMs);
    return new LaneDepot(store, quotas, safe, heap, lane, reserved, keeper);
  }

  public FileUsage usage() throws IOException {
    try {
      return new FileUsage(lane.path(), quotas.usedBytes(lane), lane.quotaBytes(), true);
    } catch (FileSupply.Away _) {
      return new FileUsage(lane.path(), null, lane.quotaBytes(), true);
    }
  }

  @Override
  public List<String> putSet(String digest, byte[] json) throws IOException {
    requireDigest(digest, json);
    // A collector has its share already.
    try (var _ = heap.take(lane.identity(), collector == null ? json.length : 0)) {
      // A piece may just have been lost, and this sender be here to mend it.
      return admit(digest, json, _ -> false);
    }
  }

  /** Returns the pieces that are missing or damaged. */
  private List<String> admit(String digest, byte[] json, Predicate<String> surelyStored)
      throws IOException {
    FileSet set = FileSets.read(json);
    SetLimits.check(set);
    Map<String, Integer> pieces = set.pieces();
    if (collector != null) {
      store.put(collector + ObjectKeys.COLLECTED + digest, new byte[1]);
    }
    protect(keys.set(digest), json, pieces.keySet());
    Set<String> suspects = new HashSet<>();
    store.forEach(keys.suspects(), object -> suspects.add(object.key()));
    Map<String, Integer> missing = new ConcurrentHashMap<>();
    Parallel.forEach(
        List.copyOf(pieces.entrySet()),
        piece -> {
          String key = keys.piece(piece.getKey());
          boolean suspect = suspects.contains(keys.suspects() + piece.getKey());
          if (!suspect && surelyStored.test(key)) {
            return;
          }
          if (hasSound(piece.getKey(), piece.getValue(), suspect)) {
            safe.add(key, lane);
          } else {
            safe.remove(key);
            missing.put(key, piece.getValue());
          }
        });
    if (reserved == null) {
      requireRoomFor(missing);
    } else {
      // The room of an earlier try may still be in the count.
      requireRoomFor(Maps.filterKeys(missing, key -> !reserved.contains(key)));
      reserved.addAll(missing.keySet());
    }
    return pieces.keySet().stream()
        .filter(piece -> missing.containsKey(keys.piece(piece)))
        .toList();
  }

  private void requireRoomFor(Map<String, Integer> missing) throws IOException {
    try {
      quotas.admit(lane, missing, reserved != null);
    } catch (ApiException full) {
      // Those that another peer has written meanwhile were counted twice.
      Map<String, Integer> absent = new ConcurrentHashMap<>(missing);
      Parallel.forEach(
          List.copyOf(missing.keySet()),
          key -> {
            if (store.has(key)) {
              absent.remove(key);
            }
          });
      if (absent.size() == missing.size()) {
        throw full;
      }
      requireRoomFor(absent);
    }
  }

  private boolean hasSound(String digest, int bytes, boolean suspect) throws IOException {
    Long size = store.size(keys.piece(digest));
    if (size == null || (size == bytes && !suspect)) {
      return size != null;
    }
    quotas.waive(lane, keys.piece(digest));
    try {
      byte[] stored = store.get(keys.piece(digest));
      return stored != null && FileSets.digest(stored).equals(digest);
    } catch (CheckedRead.Unreadable _) {
      return false;
    }
  }

  /**
   * Writes the set even if it is there, as a young set keeps its pieces. A sweep first says what it
   * will delete and then looks for young sets, so either it sees this one, or this sees its list.
   */
  private void protect(String key, byte[] json, Set<String> pieces) throws IOException {
    if (!safe.has(key) && !store.has(key)) {
      store.confirm();
      quotas.put(lane, key, json);
    } else {
      store.put(key, json);
    }
    Set<String> doomed = DoomedList.read(store, keys);
    if (doomed.contains(key) || pieces.stream().map(keys::piece).anyMatch(doomed::contains)) {
      throw new FileSupply.Away("expired copies of these files are just being deleted");
    }
    safe.add(key, lane);
  }

  /**
   * Throws unless all of the set is stored, and will stay until a task that names it is accepted.
   */
  public void requireWhole(String digest) throws IOException {
    String whole = keys.set(digest) + " is whole";
    if (safe.has(whole)) {
      return;
    }
    try (var _ = heap.take(lane.identity(), sizeOfSet(digest))) {
      // It may have waited for a request that named the same set.
      if (!safe.has(whole)) {
        int missing = admit(digest, set(digest), safe::has).size();
        if (missing > 0) {
          throw ApiException.invalid(
              "the set " + digest + " still lacks " + missing + " of its pieces");
        }
        safe.add(whole, lane);
      }
    }
  }

  @Override
  public void putPiece(String digest, byte[] bytes) throws IOException {
    if (bytes.length > FileSet.PIECE_BYTES) {
      throw new ApiException(
          ApiError.Code.TOO_LARGE, "a piece has at most " + ByteSizes.format(FileSet.PIECE_BYTES));
    }
    requireDigest(digest, bytes);
    if (reserved != null) {
      quotas.putReserved(lane, keys.piece(digest), bytes);
    } else {
      quotas.put(lane, keys.piece(digest), bytes);
    }
  }

  /**
   * A task that is sent again with touched files is a duplicate, and still names its first set. If
   * that is lost, no sender can make it again, so the new one stands in.
   */
  public void mendWith(String first, String resent) throws IOException {
    try (var _ = heap.take(lane.identity(), sizeOfSet(first))) {
      var _ = set(first);
    } catch (ApiException _) {
      store.put(keys.standIn(first), resent.getBytes(UTF_8));
    }
  }

  @Override
  public @Nullable String standInFor(String digest) throws IOException {
    return standInFor(store, keys, digest);
  }

  static @Nullable String standInFor(ObjectStore store, ObjectKeys keys, String digest)
      throws IOException {
    byte[] stored = store.get(keys.standIn(digest));
    String other = stored == null ? "" : new String(stored, UTF_8);
    return FileRules.isDigest(other) ? other : null;
  }

  String contentOf(String digest) throws IOException {
    try (var _ = heap.take(lane.identity(), sizeOfSet(digest))) {
      return FileSets.digestOfContent(set(digest));
    }
  }

  @Override
  public long sizeOfSet(String digest) throws IOException {
    Long size = store.size(keys.set(digest));
    if (size == null) {
      throw absent("set", keys.set(digest), digest);
    }
    return size;
  }

  @Override
  public byte[] set(String digest) throws IOException {
    return read("set", keys.set(digest), digest);
  }

  @Override
  public byte[] piece(String digest) throws IOException {
    return read("piece", keys.piece(digest), digest);
  }

  private byte[] read(String kind, String key, String digest) throws IOException {
    try {
      byte[] bytes = CheckedRead.of(store, key);
      if (bytes == null) {
        throw absent(kind, key, digest);
      }
      return bytes;
    } catch (CheckedRead.Unreadable e) {
      suspect(key, digest);
      throw new FileSupply.NotYet(e.getMessage() + "; if that lasts, send or make its file again");
    } catch (CheckedRead.Damaged _) {
      suspect(key, digest);
      throw new ApiException(
          ApiError.Code.NOT_FOUND,
          "the file store has damaged the %s %s; send or make its file again"
              .formatted(kind, digest));
    }
  }

  /** Or sending the file again would find it there, and mend nothing. */
  private void suspect(String key, String digest) throws IOException {
    safe.remove(key);
    store.put(keys.suspects() + digest, new byte[1]);
  }

  private ApiException absent(String kind, String key, String digest) throws IOException {
    store.confirm();
    safe.remove(key);
    return new ApiException(
        ApiError.Code.NOT_FOUND,
        "lane %s has no %s %s in the file store; it was never stored, or has expired"
            .formatted(lane.path(), kind, digest));
  }

  private static void requireDigest(String digest, byte[] bytes) {
    String found = FileSets.digest(bytes);
    if (!found.equals(digest)) {
      throw ApiException.invalid("digest: the body's SHA-256 is " + found);
    }
  }
}
