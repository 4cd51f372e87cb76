package dev.allot.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Saves a running pool, and restores one. A call that fails is repeated at another peer. */
public final class PoolBackups {
  private static final int TRIES_PER_SHARD = 10;

  /** Each page waits for three disks, so several shards are sent side by side. */
  private static final int SHARDS_SENT_AT_ONCE = 4;

  private final Failover failover;

  PoolBackups(Failover failover) {
    this.failover = failover;
  }

  /**
   * As {@link #save(OutputStream)}. The file appears, for its owner alone, once it is whole and
   * synced.
   */
  public BackupHead save(Path file) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    if (Files.exists(target) && !Files.isRegularFile(target)) {
      throw new IOException(file + " is not a plain file");
    }
    Path folder = requireNonNull(target.getParent()).toRealPath();
    Path partial = Files.createTempFile(folder, target.getFileName() + ".", ".partial");
    // A signal ends the process without running the finally block.
    partial.toFile().deleteOnExit();
    try {
      BackupHead head;
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        head = save(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel names = FileChannel.open(folder)) {
        names.force(true);
      }
      return head;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Writes a {@link BackupFile} of all that the pool has accepted, and leaves the stream open. */
  public BackupHead save(OutputStream out) throws IOException {
    BackupHead first = head();
    var zip = new ZipOutputStream(new BufferedOutputStream(out, 1 << 16));
    zip.setLevel(Deflater.BEST_SPEED);
    List<BackupFile.Part> parts = new ArrayList<>();
    try (ExecutorService fetcher = Executors.newSingleThreadExecutor()) {
      for (int shard = 0; shard < first.shards(); shard++) {
        parts.add(
            saveShard(
                Call.get("/v1/backup/" + first.pool() + "/shards/" + shard),
                "shard-" + shard,
                zip,
                fetcher));
      }
    }
    BackupHead head = head();
    if (!head.pool().equals(first.pool())) {
      throw new ApiException(
          ApiError.Code.CONFLICT, "the URLs lead to two pools; give those of one only");
    }
    zip.putNextEntry(new ZipEntry(BackupFile.MANIFEST));
    zip.write(PeerReply.JSON.writeValueAsBytes(new BackupFile.Manifest(head, parts)));
    zip.finish();
    zip.flush();
    return head;
  }

  private BackupPage fetch(Call read) {
    JsonNode page = failover.send(read).body();
    return new BackupPage(
        Base64.getDecoder().decode(page.path("rows").asText()), page.path("next").textValue());
  }

  private BackupHead head() {
    return failover.send(Call.get("/v1/backup")).as(BackupHead.class);
  }

  private BackupFile.Part saveShard(
      Call read, String name, ZipOutputStream zip, ExecutorService fetcher) throws IOException {
    for (int attempt = 1; ; attempt++) {
      String entry = name + "." + attempt;
      zip.putNextEntry(new ZipEntry(entry));
      try {
        return new BackupFile.Part(entry, copyPages(read, zip, fetcher));
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.CURSOR_EXPIRED || attempt == TRIES_PER_SHARD) {
          throw e;
        }
      }
    }
  }

  /** Fetches each page while it compresses the one before. */
  private int copyPages(Call read, OutputStream out, ExecutorService fetcher) throws IOException {
    BackupPage page = fetch(read);
    for (int pages = 1; ; pages++) {
      String after = page.next();
      Future<BackupPage> next =
          after == null ? null : fetcher.submit(() -> fetch(read.with("after", after)));
      out.write(ByteBuffer.allocate(Integer.BYTES).putInt(page.rows().length).array());
      out.write(page.rows());
      if (next == null) {
        return pages;
      }
      page = await(next);
    }
  }

  /**
   * Founds a pool from a backup, on peers with empty folders. The client's token must be the
   * operator's. If it fails, calling it again goes on from where it was.
   */
  public void restore(BackupFile file) throws IOException {
    PeerReply begun =
        failover.sendOnceListening(Call.post("/v1/restore", Map.of("state", file.head().state())));
    fill(begun, file, IntStream.range(0, file.head().shards()).boxed().toList());
  }

  /** Gives up the disks that these shards wait for, and fills them from their pool's backup. */
  public void refill(BackupFile file, List<Integer> shards) throws IOException {
    fill(
        failover.send(
            Call.post("/v1/refill", Map.of("state", file.head().state(), "shards", shards))),
        file,
        shards);
  }

  private void fill(PeerReply begun, BackupFile file, List<Integer> shards) throws IOException {
    String restore = "/v1/restore/" + begun.body().path("backup").asText();
    try (ExecutorService senders = Executors.newFixedThreadPool(SHARDS_SENT_AT_ONCE)) {
      try {
        List<Future<Integer>> sent =
            shards.stream()
                .distinct()
                .map(
                    shard ->
                        senders.submit(
                            () -> {
                              file.read(
                                  shard,
                                  rows ->
                                      failover
                                          .send(
                                              Call.idempotentPost(
                                                  restore + "/shards/" + shard,
                                                  Map.of("rows", rows)))
                                          .body()
                                          .path("pages")
                                          .asInt());
                              return shard;
                            }))
                .toList();
        for (Future<Integer> shard : sent) {
          await(shard);
        }
      } finally {
        senders.shutdownNow();
      }
    }
    failover.send(Call.idempotentPost(restore + "/finish", Map.of()));
  }

  private static <T> T await(Future<T> work) throws IOException {
    try {
      return work.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
