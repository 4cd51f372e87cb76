package dev.allot.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Puts those of a backup's objects in the pool's file store that it lacks, or has damaged. */
final class ObjectRestorer {
  /** The peer reads each of them. */
  private static final int COMPARED_PER_CALL = 48;

  private static final int MOST_SMALL_BYTES = 32 << 10;

  private final Failover failover;
  private final BackupFile file;
  private final String pool;
  private final AtomicLong put = new AtomicLong();
  private final AtomicLong damaged = new AtomicLong();
  private volatile @Nullable String damage;
  private volatile boolean putsMany = true;

  ObjectRestorer(Failover failover, BackupFile file) {
    this.failover = failover;
    this.file = file;
    pool = file.head().pool();
  }

  /** Returns how many it has put. See {@link PoolBackups#restoreFiles}. */
  long restore(boolean skipsLost) throws IOException {
    // It takes an empty store, even if the backup has no objects.
    var _ = missing(List.of());
    // Or a sweep could delete the old pieces that were found there, before their set is back.
    try (var _ = new BackupLease(failover)) {
      file.forEachPart(this::restore);
    }
    if (damaged.get() > 0 && !skipsLost) {
      throw new IOException(
          "the backup has lost %d of the objects that the file store lacked, and the other %d were put there: %s. A store that was empty stays away until you run this again, with a sound backup or with --skip-lost"
              .formatted(damaged.get(), put.get(), damage));
    }
    // A peer of 0.9.0 has put the store in use already.
    var _ = isKnown(Call.idempotentPost(ObjectSaver.OBJECTS + "/filled", Map.of("pool", pool)));
    return put.get();
  }

  private void restore(List<BackupFile.Listed> objects) throws IOException {
    Queue<BackupFile.Listed> rest = new ConcurrentLinkedQueue<>();
    Parallel.forEach(
        objects.stream().gather(Gatherers.windowFixed(COMPARED_PER_CALL)).toList(),
        some -> rest.addAll(putSmall(missing(some))));
    Parallel.forEach(List.copyOf(rest), this::putAlone);
  }

  /** Returns those that must be put alone. */
  private List<BackupFile.Listed> putSmall(List<BackupFile.Listed> objects) throws IOException {
    Map<String, byte[]> small = new HashMap<>();
    for (BackupFile.Listed object : objects) {
      try {
        if (putsMany && file.sizeOf(object) <= MOST_SMALL_BYTES) {
          file.withBytes(object, bytes -> small.put(object.key(), bytes));
        }
      } catch (ZipException _) {
        // It is counted when it is put alone.
      }
    }
    var body = Map.of("pool", pool, "objects", small);
    if (!small.isEmpty()
        && !isKnown(
            new Call("PUT", ObjectSaver.OBJECTS + "/small", body, ObjectSaver.HOLD, true))) {
      putsMany = false;
      return objects;
    }
    put.addAndGet(small.size());
    return objects.stream().filter(object -> !small.containsKey(object.key())).toList();
  }

  /** Sends a call that a peer of 0.9.0 lacks. */
  private boolean isKnown(Call call) {
    try {
      failover.send(call);
      return true;
    } catch (ApiException e) {
      if (e.error().code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private List<BackupFile.Listed> missing(List<BackupFile.Listed> objects) {
    Map<String, String> digests =
        objects.stream()
            .collect(
                Collectors.toMap(
                    BackupFile.Listed::key, BackupFile.Listed::digest, (one, _) -> one));
    Call call =
        Call.idempotentPost(
            ObjectSaver.OBJECTS + "/missing", Map.of("pool", pool, "digests", digests));
    return failover
        .send(call.taking(ObjectSaver.HOLD))
        .body()
        .path("missing")
        .valueStream()
        .map(JsonNode::asText)
        .map(key -> new BackupFile.Listed(key, requireNonNull(digests.get(key))))
        .toList();
  }

  private void putAlone(BackupFile.Listed object) throws IOException {
    try {
      file.withBytes(
          object,
          bytes ->
              failover.send(
                  new Call("PUT", ObjectSaver.OBJECTS, bytes, ObjectSaver.HOLD, true)
                      .with("key", object.key())
                      .with("pool", pool)));
      put.incrementAndGet();
    } catch (ZipException e) {
      damaged.incrementAndGet();
      damage = e.getMessage();
    }
  }
}
