package dev.allot.client;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupObject;
import dev.allot.api.BackupPage;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies shards' snapshots into a {@link BackupFile}. Each page waits for its shard's owner, so
 * several shards are read side by side, each into a file of its own.
 */
final class ShardSaver {
  private static final int TRIES_PER_SHARD = 10;

  private record TextPage(
      String rows, @Nullable String next, @Nullable List<BackupObject> objects) {}

  private final Failover failover;
  private final String pool;
  private final ZipOutputStream zip;
  private final Path scratch;
  private final @Nullable ObjectSaver objects;

  /** With no {@code objects}, it does not ask for their names. */
  ShardSaver(
      Failover failover,
      String pool,
      ZipOutputStream zip,
      Path scratch,
      @Nullable ObjectSaver objects) {
    this.failover = failover;
    this.pool = pool;
    this.zip = zip;
    this.scratch = scratch;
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
      try (FileChannel copy = SyncedFiles.unnamedIn(scratch)) {
        BackupPage first = fetch(read);
        if (fit.getAsBoolean()) {
          int pages = copyPages(first, read, Channels.newOutputStream(copy));
          return new BackupFile.Part(keep("shard-" + shard, copy), pages);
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

  private synchronized String keep(String entry, FileChannel copy) throws IOException {
    zip.putNextEntry(new ZipEntry(entry));
    Channels.newInputStream(copy.position(0)).transferTo(zip);
    return entry;
  }

  private int copyPages(BackupPage first, Call read, OutputStream out) throws IOException {
    BackupPage page = first;
    for (int pages = 1; ; pages++) {
      out.write(ByteBuffer.allocate(Integer.BYTES).putInt(page.rows().length).array());
      out.write(page.rows());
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

  private BackupPage fetch(Call read) {
    TextPage page = failover.send(read.with("files", objects != null)).as(TextPage.class);
    // Jackson's own decoder took over half of a backup's CPU time.
    byte[] rows = Base64.getDecoder().decode(page.rows());
    requireSound(rows);
    return new BackupPage(rows, page.next(), page.objects());
  }

  static void requireSound(byte[] part) {
    if (!BackupChecksum.holdsFor(part)) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "a part of the backup was damaged on its way from the pool");
    }
  }
}
