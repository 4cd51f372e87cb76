package dev.allot.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.files.Parallel;
import java.io.IOException;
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

  private final Failover failover;
  private final BackupFile file;
  private final String pool;
  private final AtomicLong put = new AtomicLong();
  private final AtomicLong damaged = new AtomicLong();
  private volatile @Nullable String damage;

  ObjectRestorer(Failover failover, BackupFile file) {
    this.failover = failover;
    this.file = file;
    pool = file.head().pool();
  }

  /** Returns how many it has put. See {@link PoolBackups#restoreFiles}. */
  long restore(boolean skipsLost) throws IOException {
    // It takes an empty store, even if the backup has no objects.
    var _ = missing(List.of());
    file.forEachPart(this::restore);
    if (damaged.get() > 0 && !skipsLost) {
      throw new IOException(
          "the backup has lost %d of the objects that the file store lacked, and the other %d were put there: %s. A store that was empty stays away until you run this again, with a sound backup or with --skip-lost"
              .formatted(damaged.get(), put.get(), damage));
    }
    try {
      failover.send(Call.idempotentPost(ObjectSaver.OBJECTS + "/filled", Map.of("pool", pool)));
    } catch (ApiException e) {
      // A peer of 0.9.0 has put the store in use already.
      if (e.error().code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
    }
    return put.get();
  }

  private void restore(List<BackupFile.Listed> objects) throws IOException {
    Queue<BackupFile.Listed> missing = new ConcurrentLinkedQueue<>();
    Parallel.forEach(
        objects.stream().gather(Gatherers.windowFixed(COMPARED_PER_CALL)).toList(),
        some -> missing.addAll(missing(some)));
    Parallel.forEach(List.copyOf(missing), this::put);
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

  private void put(BackupFile.Listed object) throws IOException {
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
