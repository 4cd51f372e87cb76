package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What only backups kept at a lane's last sweep. It is no part of the lane's quota, until a sender
 * takes it back.
 */
final class SparedObjects {
  /** The largest are named. Any others count again only from the next sweep on. */
  private static final int MOST_NAMED = 100_000;

  /** The id is random, so that it outdates the notes on the one before. */
  @Since(6)
  record Stored(long id, long bytes, long outputBytes, List<Long> hashes) {}

  final long outputBytes;
  private final String notes;
  private final long bytes;
  private final long[] sortedHashes;

  SparedObjects(ObjectStore store, ObjectKeys keys) throws IOException {
    Stored stored = decode(store.get(keys.spared()));
    notes = keys.takenBack() + Long.toHexString(stored.id()) + ".";
    bytes = stored.bytes();
    outputBytes = stored.outputBytes();
    sortedHashes = Longs.toArray(stored.hashes());
  }

  private static Stored decode(byte @Nullable [] object) {
    var none = new Stored(0, 0, 0, List.of());
    try {
      return object == null ? none : Codec.PLAIN.decode(object, Stored.class);
    } catch (RuntimeException _) {
      // The next sweep replaces one that is damaged.
      return none;
    }
  }

  boolean has(String key) {
    return sortedHashes.length > 0 && Arrays.binarySearch(sortedHashes, hashOf(key)) >= 0;
  }

  /** The key of the object which says that this piece counts again. */
  String noteOf(String piece, long size) {
    return notes + ObjectKeys.nameOf(piece) + "." + size;
  }

  long bytesBesides(List<String> takenBack) {
    return bytes
        - takenBack.stream()
            .filter(note -> note.startsWith(notes))
            .map(note -> note.substring(note.lastIndexOf('.') + 1))
            .mapToLong(size -> requireNonNullElse(Longs.tryParse(size), 0L))
            .sum();
  }

  private static long hashOf(String key) {
    return Hashing.farmHashFingerprint64().hashString(key, UTF_8).asLong();
  }

  static final class Builder {
    private final Queue<ObjectStore.Listed> largest =
        new PriorityQueue<>(Comparator.comparingLong(ObjectStore.Listed::bytes));
    private long bytes;
    private long outputBytes;

    void add(ObjectStore.Listed object) {
      outputBytes += object.key().endsWith(ObjectKeys.EXTRA) ? object.bytes() : 0;
      bytes += object.bytes();
      if (largest.add(object) && largest.size() > MOST_NAMED) {
        largest.remove();
      }
    }

    void write(ObjectStore store, LaneCensus census) throws IOException {
      if (bytes > 0) {
        List<Long> hashes = largest.stream().map(object -> hashOf(object.key())).sorted().toList();
        var stored = new Stored(ThreadLocalRandom.current().nextLong(), bytes, outputBytes, hashes);
        store.put(census.keys.spared(), Codec.PLAIN.encode(stored));
      } else if (census.sparesAny) {
        store.delete(census.keys.spared());
      }
      Parallel.forEach(census.takenBack, store::delete);
    }
  }
}
