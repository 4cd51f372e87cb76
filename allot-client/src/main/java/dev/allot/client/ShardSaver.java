package dev.allot.client;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupObject;
import dev.allot.api.DeflatedPart;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies shards' snapshots into a {@link BackupFile}. Each page waits for its shard's owner, so
 * several shards are read side by side, each into a file of its own.
 */
final class ShardSaver {
  private static final int TRIES_PER_SHARD = 10;

  /** It has one of the first two, in Base64. Jackson's own decoder is many times slower. */
  private record Page(
      @Nullable String rows,
      @Nullable String deflated,
      @Nullable String next,
      @Nullable List<BackupObject> objects) {}

  private final Failover failover;
  private final String pool;
  private final ZipWriter zip;
  private final @Nullable ObjectSaver objects;

  /** A peer of 0.9.0 does not, and serves backups until the pool has been rolled. */
  private volatile boolean peersDeflate = true;

  /** With no {@code objects}, it does not ask for their names. */
  ShardSaver(Failover failover, String pool, ZipWriter zip, @Nullable ObjectSaver objects) {
    this.failover = failover;
    this.pool = pool;
    this.zip = zip;
    this.objects = objects;
  }

  /** Saves all but shard 0, and returns their parts in order. */
  List<BackupFile.Part> saveOthers(int shards) throws IOException {
    var parts = new ConcurrentSkipListMap<Integer, BackupFile.Part>();
    Parallel.forEach(
        IntStream.range(1, shards).boxed().toList(),
        shard -> parts.put(shard, save(shard, () -> true)));
    return new ArrayList<>(parts.values());
  }

  /**
   * It begins again if the snapshot is lost, or is not fit to keep, which is asked once it has been
   * taken.
   */
  BackupFile.Part save(int shard, BooleanSupplier fit) throws IOException {
    Call read = Call.get("/v1/backup/" + pool + "/shards/" + shard);
    for (int attempt = 1; attempt <= TRIES_PER_SHARD; attempt++) {
      try (ZipWriter.Draft copy = zip.draft()) {
        Page first = fetch(read);
        if (fit.getAsBoolean()) {
          int pages = copyPages(first, read, copy);
          copy.addAs("shard-" + shard);
          return new BackupFile.Part("shard-" + shard, pages);
        }
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.CURSOR_EXPIRED || attempt == TRIES_PER_SHARD) {
          throw e;
        }
      }
    }
    throw new ApiException(
        ApiError.Code.UNAVAILABLE,
        "the pool's configuration changes too fast to be saved; try again");
  }

  private int copyPages(Page first, Call read, ZipWriter.Draft out) throws IOException {
    Page page = first;
    for (int pages = 1; ; pages++) {
      byte[] deflated =
          page.deflated() == null
              ? DeflatedPart.of(Base64.getDecoder().decode(requireNonNull(page.rows())))
              : Base64.getDecoder().decode(page.deflated());
      byte[] rows = DeflatedPart.inflate(deflated);
      requireSound(rows);
      out.write(ByteBuffer.allocate(Integer.BYTES).putInt(rows.length).array());
      out.append(rows, deflated);
      if (objects != null && page.objects() != null) {
        for (BackupObject object : page.objects()) {
          objects.add(object);
        }
      }
      if (page.next() == null) {
        return pages;
      }
      page = fetch(read.with("after", page.next()));
    }
  }

  private Page fetch(Call read) {
    Call plain = read.with("files", objects != null);
    try {
      return failover.send(plain.with("deflated", peersDeflate ? true : null)).as(Page.class);
    } catch (ApiException e) {
      if (!e.error().message().contains("unknown query parameter")) {
        throw e;
      }
      peersDeflate = false;
      return failover.send(plain).as(Page.class);
    }
  }

  static void requireSound(byte[] part) {
    if (!BackupChecksum.holdsFor(part)) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "a part of the backup was damaged on its way from the pool");
    }
  }
}
