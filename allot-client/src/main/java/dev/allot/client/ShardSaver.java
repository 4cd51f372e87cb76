package dev.allot.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupPage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Copies shards' snapshots into a {@link BackupFile}. */
record ShardSaver(Failover failover, String pool, ZipOutputStream zip, ExecutorService fetcher) {
  private static final int TRIES_PER_SHARD = 10;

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
      if (next == null) {
        return pages;
      }
      page = PoolBackups.await(next);
    }
  }

  private BackupPage fetch(Call read) {
    JsonNode page = failover.send(read).body();
    byte[] rows = Base64.getDecoder().decode(page.path("rows").asText());
    requireSound(rows);
    return new BackupPage(rows, page.path("next").textValue());
  }

  static void requireSound(byte[] part) {
    if (!BackupChecksum.holdsFor(part)) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "a part of the backup was damaged on its way from the pool");
    }
  }
}
