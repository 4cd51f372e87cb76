package dev.allot.filestore;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.FileSet;
import dev.allot.api.FileUsage;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Depot;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One lane's part of the store. Its methods throw {@link FileSupply.Away} while the store is. */
public final class LaneDepot implements Depot {
  private final WatchedStore store;
  private final Quotas quotas;
  private final SafeKeys safe;
  private final FileLane lane;
  private final ObjectKeys keys;

  /** The start of the keys of the task that keeps the sets which are put here. */
  private final @Nullable String collector;

  LaneDepot(WatchedStore store, Quotas quotas, SafeKeys safe, FileLane lane) {
    this(store, quotas, safe, lane, null);
  }

  private LaneDepot(
      WatchedStore store, Quotas quotas, SafeKeys safe, FileLane lane, @Nullable String collector) {
    this.collector = collector;
    this.store = store;
    this.quotas = quotas;
    this.safe = safe;
    this.lane = lane;
    keys = new ObjectKeys(lane.identity());
  }

  /**
   * For what this task collects. A short retention can pass before its result is recorded, as in a
   * long upload or an outage, so the store is then told whose set it is.
   */
  LaneDepot collectingFor(String taskId, long acceptedAtMs) {
    return lane.retentionMs() >= LaneSweep.LONGEST_GRACE_MS
        ? this
        : new LaneDepot(store, quotas, safe, lane, keys.outputs(taskId, acceptedAtMs));
  }

  public FileUsage usage() throws IOException {
    try {
      return new FileUsage(lane.path(), quotas.usedBytes(lane), lane.quotaBytes());
    } catch (FileSupply.Away _) {
      return new FileUsage(lane.path(), null, lane.quotaBytes());
    }
  }

  @Override
  public List<String> putSet(String digest, byte[] json) throws IOException {
    // Another peer may just have found a piece damaged, and this sender is here to mend it.
    return putSet(digest, json, _ -> false);
  }

  private List<String> putSet(String digest, byte[] json, Predicate<String> surelyStored)
      throws IOException {
    requireDigest(digest, json);
    Map<String, Integer> pieces = FileSets.read(json).pieces();
    if (collector != null) {
      store.put(collector + ObjectKeys.COLLECTED + digest, new byte[1]);
    }
    if (!safe.has(keys.set(digest))) {
      protect(keys.set(digest), json, pieces.keySet());
    }
    Set<String> missing = ConcurrentHashMap.newKeySet();
    Parallel.forEach(
        pieces.keySet().stream().filter(piece -> !surelyStored.test(keys.piece(piece))).toList(),
        piece -> {
          if (store.has(keys.piece(piece))) {
            safe.add(keys.piece(piece), lane);
          } else {
            safe.remove(keys.piece(piece));
            missing.add(piece);
          }
        });
    pieces.keySet().retainAll(missing);
    if (!pieces.isEmpty()) {
      quotas.requireRoom(lane, pieces.values().stream().mapToLong(size -> size).sum());
    }
    return List.copyOf(pieces.keySet());
  }

  /**
   * Writes the set even if it is there, as a young set keeps its pieces. A sweep first says what it
   * will delete and then looks for young sets, so either it sees this one, or this sees its list.
   */
  private void protect(String key, byte[] json, Set<String> pieces) throws IOException {
    if (!store.has(key)) {
      store.confirm();
      quotas.requireRoom(lane, json.length);
      quotas.add(lane, json.length);
    }
    store.put(key, json);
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
    if (!safe.has(whole)) {
      int missing = putSet(digest, set(digest), safe::has).size();
      if (missing > 0) {
        throw ApiException.invalid(
            "the set " + digest + " still lacks " + missing + " of its pieces");
      }
      safe.add(whole, lane);
    }
  }

  @Override
  public void putPiece(String digest, byte[] bytes) throws IOException {
    if (bytes.length > FileSet.PIECE_BYTES) {
      throw new ApiException(
          ApiError.Code.TOO_LARGE, "a piece has at most " + ByteSizes.format(FileSet.PIECE_BYTES));
    }
    requireDigest(digest, bytes);
    quotas.requireRoom(lane, bytes.length);
    store.put(keys.piece(digest), bytes);
    quotas.add(lane, bytes.length);
  }

  @Override
  public byte[] set(String digest) throws IOException {
    return read("set", keys.set(digest), digest);
  }

  @Override
  public byte[] piece(String digest) throws IOException {
    return read("piece", keys.piece(digest), digest);
  }

  /** A second read tells damage in the store from damage on the way. */
  private byte[] read(String kind, String key, String digest) throws IOException {
    for (int tries = 0; tries < 2; tries++) {
      byte[] bytes = store.get(key);
      if (bytes == null) {
        store.confirm();
        safe.remove(key);
        throw new ApiException(
            ApiError.Code.NOT_FOUND,
            "lane %s has no %s %s in the file store; it was never stored, has expired, or was found damaged"
                .formatted(lane.path(), kind, digest));
      }
      if (FileSets.digest(bytes).equals(digest)) {
        return bytes;
      }
    }
    // Or sending the file again would find it there, and mend nothing.
    store.delete(key);
    safe.remove(key);
    throw new ApiException(
        ApiError.Code.NOT_FOUND,
        "the file store has damaged the %s %s; send or make its file again"
            .formatted(kind, digest));
  }

  private static void requireDigest(String digest, byte[] bytes) {
    String found = FileSets.digest(bytes);
    if (!found.equals(digest)) {
      throw ApiException.invalid("digest: the body's SHA-256 is " + found);
    }
  }
}
