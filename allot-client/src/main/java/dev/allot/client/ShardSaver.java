package dev.allot.client;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupObject;
import dev.allot.api.BackupPage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Copies shards' snapshots into a {@link BackupFile}. */
final class ShardSaver {
  private static final int TRIES_PER_SHARD = 10;

  private final Failover failover;
  private final String pool;
  private final ZipOutputStream zip;
  private final ExecutorService fetcher;
  private final @Nullable ObjectSaver objects;

  /** With no {@code objects}, it does not ask for their names. */
  ShardSaver(
      Failover failover,
      String pool,
      ZipOutputStream zip,
      ExecutorService fetcher,
      @Nullable ObjectSaver objects) {
    this.failover = failover;
    this.pool = pool;
    this.zip = zip;
    this.fetcher = fetcher;
    this.objects = objects;
  }

  /** It begins again if the snapshot is lost, or is not fit to keep once it has been read. */
  BackupFile.Part save(int shard, BooleanSupplier fit) throws IOException {
    Call read = Call.get("/v1/backup/" + pool + "/shards/" + shard);
    for (int attempt = 1; attempt <= TRIES_PER_SHARD; attempt++) {
      String entry = "shard-" + shard + "." + attempt;
      zip.putNextEntry(new ZipEntry(entry));
      try {
        int pages = copyPages(read);
        if (fit.getAsBoolean()) {
          return new BackupFile.Part(entry, pages);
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

  /** Fetches each page while it compresses the one before. */
  private int copyPages(Call read) throws IOException {
    BackupPage page = fetch(read);
    for (int pages = 1; ; pages++) {
      String after = page.next();
      Future<BackupPage> next =
          after == null ? null : fetcher.submit(() -> fetch(read.with("after", after)));
      zip.write(ByteBuffer.allocate(Integer.BYTES).putInt(page.rows().length).array());
      zip.write(page.rows());
      if (objects != null && page.objects() != null) {
        for (BackupObject object : page.objects()) {
          objects.add(object);
        }
      }
      if (next == null) {
        return pages;
      }
      page = PoolBackups.await(next);
    }
  }

  private BackupPage fetch(Call read) {
    BackupPage page = failover.send(read.with("files", objects != null)).as(BackupPage.class);
    requireSound(page.rows());
    return page;
  }

  static void requireSound(byte[] part) {
    if (!BackupChecksum.holdsFor(part)) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "a part of the backup was damaged on its way from the pool");
    }
  }
}
