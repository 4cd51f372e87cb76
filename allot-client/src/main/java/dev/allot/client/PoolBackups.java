package dev.allot.client;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Saves a running pool, and restores one. A call that fails is repeated at another peer. */
public final class PoolBackups {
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
      confirm(head);
      return head;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Only now may the pool give up the files of the backup before. */
  private void confirm(BackupHead head) {
    try {
      if (head.fileHold() != null) {
        failover.send(
            Call.idempotentPost("/v1/backup/saved", Map.of("file_hold", head.fileHold())));
      }
    } catch (ApiException e) {
      throw new ApiException(
          e.error().code(),
          "the backup is whole, but the pool has not heard that: " + e.error().message());
    }
  }

  /** Writes a {@link BackupFile} of all that the pool has accepted, and leaves the stream open. */
  public BackupHead save(OutputStream out) throws IOException {
    BackupHead first = head();
    var zip = new ZipOutputStream(new BufferedOutputStream(out, 1 << 16));
    zip.setLevel(Deflater.BEST_SPEED);
    List<BackupFile.Part> parts = new ArrayList<>();
    BackupHead head;
    try (ExecutorService fetcher = Executors.newSingleThreadExecutor()) {
      var saver = new ShardSaver(failover, first.pool(), zip, fetcher);
      for (int shard = 1; shard < first.shards(); shard++) {
        parts.add(saver.save(shard, () -> true));
      }
      head = saveAuditShard(saver, first.pool(), parts::addFirst);
    }
    zip.putNextEntry(new ZipEntry(BackupFile.MANIFEST));
    zip.write(PeerReply.JSON.writeValueAsBytes(new BackupFile.Manifest(head, parts)));
    zip.finish();
    zip.flush();
    return head;
  }

  /** Audit entries move from the head to shard 0, and one that moved in between is in neither. */
  private BackupHead saveAuditShard(
      ShardSaver saver, String pool, Consumer<BackupFile.Part> onSaved) throws IOException {
    var latest = new AtomicReference<>(headOf(pool));
    onSaved.accept(
        saver.save(
            0,
            () -> {
              BackupHead after = headOf(pool);
              return Objects.equals(latest.getAndSet(after).auditMark(), after.auditMark());
            }));
    return requireNonNull(latest.get());
  }

  private BackupHead headOf(String pool) {
    BackupHead head = head();
    if (!head.pool().equals(pool)) {
      throw new ApiException(
          ApiError.Code.CONFLICT, "the URLs lead to two pools; give those of one only");
    }
    return head;
  }

  private BackupHead head() {
    BackupHead head = failover.send(Call.get("/v1/backup")).as(BackupHead.class);
    ShardSaver.requireSound(head.state());
    return head;
  }

  /**
   * Founds a pool from a backup, on peers with empty folders. The client's token must be the
   * operator's. If it fails, calling it again goes on from where it was.
   *
   * @return false if the pool had been restored from this backup already, so that nothing changed
   */
  public boolean restore(BackupFile file) throws IOException {
    PeerReply begun =
        failover.sendOnceListening(Call.post("/v1/restore", Map.of("state", file.head().state())));
    return fill(begun, file, IntStream.range(0, file.head().shards()).boxed().toList());
  }

  /**
   * Gives up the disks that these shards wait for, and fills them from their pool's backup. Answers
   * as {@link #restore} does.
   */
  public boolean refill(BackupFile file, List<Integer> shards) throws IOException {
    return fill(
        failover.send(
            Call.post("/v1/refill", Map.of("state", file.head().state(), "shards", shards))),
        file,
        shards);
  }

  private boolean fill(PeerReply begun, BackupFile file, List<Integer> shards) throws IOException {
    String restore = "/v1/restore/" + begun.body().path("backup").asText();
    boolean needed = false;
    List<String> refusals = new ArrayList<>();
    try (ExecutorService senders = Executors.newFixedThreadPool(SHARDS_SENT_AT_ONCE)) {
      try {
        List<Future<Integer>> sent =
            shards.stream()
                .distinct()
                .map(
                    shard ->
                        senders.submit(() -> file.read(shard, rows -> load(restore, shard, rows))))
                .toList();
        for (Future<Integer> shard : sent) {
          try {
            needed |= await(shard) != BackupPage.FINISHED;
          } catch (ApiException e) {
            if (e.error().code() != ApiError.Code.CONFLICT) {
              throw e;
            }
            // The others have given up their disks, and serve nobody until they are filled.
            refusals.add(e.error().message());
          }
        }
      } finally {
        senders.shutdownNow();
      }
    }
    boolean anyFilled = refusals.size() < shards.stream().distinct().count();
    if (anyFilled) {
      failover.send(Call.idempotentPost(restore + "/finish", Map.of()));
    }
    if (!refusals.isEmpty()) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          String.join(". ", refusals) + (anyFilled ? ". The other shards were filled" : ""));
    }
    return needed;
  }

  private int load(String restore, int shard, byte[] rows) {
    Call call = Call.idempotentPost(restore + "/shards/" + shard, Map.of("rows", rows));
    return failover.send(call).body().path("pages").asInt();
  }

  static <T> T await(Future<T> work) throws IOException {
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
