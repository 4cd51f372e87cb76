package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.files.Parallel;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Saves a running pool, and restores one. A call that fails is repeated at another peer. */
public final class PoolBackups {
  /** Each page waits for three disks, so several shards are sent side by side. */
  private static final int SHARDS_SENT_AT_ONCE = 4;

  /** The peer reads each of them. */
  private static final int OBJECTS_COMPARED_AT_ONCE = 48;

  private final Failover failover;

  private final boolean withFiles;
  private final boolean skipsLost;
  private volatile @Nullable String whyNoFiles;

  /**
   * What a backup has saved.
   *
   * @param file null if it went to a stream
   * @param objects how many of the file store's it holds
   * @param leftOut the keys of the objects that neither the store nor a peer had
   */
  public record Saved(BackupHead head, @Nullable Path file, int objects, List<String> leftOut) {}

  PoolBackups(Failover failover) {
    this(failover, true, false);
  }

  private PoolBackups(Failover failover, boolean withFiles, boolean skipsLost) {
    this.failover = failover;
    this.withFiles = withFiles;
    this.skipsLost = skipsLost;
  }

  /** Saves and restores only what the shards hold, and so needs no file store. */
  public PoolBackups withoutFiles() {
    return new PoolBackups(failover, false, skipsLost);
  }

  /** Saves the rest where the file store has lost objects, and lists those as left out. */
  public PoolBackups skippingLost() {
    return new PoolBackups(failover, withFiles, true);
  }

  /**
   * As {@link #save(OutputStream)}. The file appears, for its owner alone, once it is whole and
   * synced. A folder gains a backup, and only those objects that it lacks.
   */
  public BackupHead save(Path path) throws IOException {
    return saveTo(path).head();
  }

  /** Writes a {@link BackupFile} of all that the pool has accepted, and leaves the stream open. */
  public BackupHead save(OutputStream out) throws IOException {
    return saveTo(out).head();
  }

  /** As {@link #save(Path)}, in a folder that it makes if need be. */
  public Saved saveInFolder(Path folder) throws IOException {
    SyncedFiles.makeFolder(folder);
    return saveTo(folder);
  }

  /** As {@link #save(Path)}, and says more. */
  public Saved saveTo(Path path) throws IOException {
    Path real = Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
    ObjectFolder folder = Files.isDirectory(real) ? new ObjectFolder(real) : null;
    if (folder == null && Files.exists(real) && !Files.isRegularFile(real)) {
      throw new IOException(path + " is not a plain file or a folder");
    }
    Path target = folder == null ? real : BackupFile.nextIn(real);
    var written = new AtomicReference<Saved>();
    SyncedFiles.write(target, out -> written.set(write(out, folder)));
    Saved saved = requireNonNull(written.get());
    confirm(saved.head());
    return new Saved(saved.head(), target, saved.objects(), saved.leftOut());
  }

  /** As {@link #save(OutputStream)}, and says more. */
  public Saved saveTo(OutputStream out) throws IOException {
    return write(out, null);
  }

  /** Only now may the pool give up the files that it keeps for a backup of 0.8.0. */
  private void confirm(BackupHead head) {
    try {
      if (head.fileHold() != null) {
        failover.send(
            Call.idempotentPost("/v1/backup/saved", Map.of("file_hold", head.fileHold())));
      } else if (withFiles && head.hasFileStore() != null) {
        // A peer of 0.8.0 refuses it, and the next backup says it again.
        var _ =
            failover
                .begin()
                .send(Call.idempotentPost("/v1/backup/saved", Map.of("with_files", true)));
      }
    } catch (ApiException e) {
      throw new ApiException(
          e.error().code(),
          "the backup is whole, but the pool has not heard that: " + e.error().message());
    }
  }

  private Saved write(OutputStream out, @Nullable ObjectFolder folder) throws IOException {
    BackupHead first = head();
    var zip = new ZipOutputStream(new BufferedOutputStream(out, 1 << 16));
    zip.setLevel(Deflater.BEST_SPEED);
    var objects = new ObjectSaver(failover, folder != null ? folder : sinkOf(zip));
    List<BackupFile.Part> parts = new ArrayList<>();
    BackupHead head;
    BackupFile.Place place = BackupFile.Place.NONE;
    try (ExecutorService fetcher = Executors.newSingleThreadExecutor();
        BackupLease _ =
            withFiles && first.hasFileStore() != null ? new BackupLease(failover) : null) {
      var saver = new ShardSaver(failover, first.pool(), zip, fetcher, withFiles ? objects : null);
      for (int shard = 1; shard < first.shards(); shard++) {
        parts.add(saver.save(shard, () -> true));
      }
      head = saveAuditShard(saver, first.pool(), parts::addFirst);
      if (saver.anyUnnamed && (head.fileHold() != null || head.hasFileStore() != null)) {
        throw ObjectSaver.oldPeer();
      }
      if (withFiles && !saver.anyUnnamed) {
        objects.copyAll(skipsLost);
        place = folder != null ? BackupFile.Place.FOLDER : BackupFile.Place.INSIDE;
        zip.putNextEntry(new ZipEntry(BackupFile.OBJECTS));
        for (var object : objects.digests.entrySet()) {
          zip.write((object.getValue() + " " + object.getKey() + "\n").getBytes(UTF_8));
        }
      }
    }
    zip.putNextEntry(new ZipEntry(BackupFile.MANIFEST));
    zip.write(PeerReply.JSON.writeValueAsBytes(new BackupFile.Manifest(head, parts, place)));
    zip.finish();
    zip.flush();
    return new Saved(head, null, objects.digests.size(), List.copyOf(objects.leftOut));
  }

  private static ObjectSaver.Sink sinkOf(ZipOutputStream zip) {
    Set<String> written = new HashSet<>();
    return new ObjectSaver.Sink() {
      @Override
      public byte @Nullable [] get(String digest) {
        return null;
      }

      @Override
      public synchronized void put(String digest, byte[] bytes) throws IOException {
        if (written.add(digest)) {
          zip.putNextEntry(new ZipEntry(ObjectFolder.nameOf(digest)));
          zip.write(bytes);
        }
      }
    };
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

  /**
   * Puts those of a backup's objects in the pool's file store that it lacks, or has damaged, and
   * returns their number. It takes a store that is empty. A restore and a refill do this
   * themselves, unless the peers have no store or another pool's, for which this fails as a
   * conflict. It puts all sound objects before it fails for those that the backup has lost.
   */
  public int restoreFiles(BackupFile file) throws IOException {
    String pool = file.head().pool();
    List<List<String>> batches =
        file.objects().keySet().stream()
            .gather(Gatherers.windowFixed(OBJECTS_COMPARED_AT_ONCE))
            .toList();
    int copied = 0;
    Map<String, IOException> lost = new ConcurrentSkipListMap<>();
    for (List<String> keys : batches.isEmpty() ? List.of(List.<String>of()) : batches) {
      var asked =
          Map.of(
              "pool",
              pool,
              "digests",
              keys.stream()
                  .collect(
                      Collectors.toMap(
                          key -> key, key -> requireNonNull(file.objects().get(key)))));
      List<String> missing =
          failover
              .send(
                  Call.idempotentPost(ObjectSaver.OBJECTS + "/missing", asked)
                      .taking(ObjectSaver.HOLD))
              .body()
              .path("missing")
              .valueStream()
              .map(JsonNode::asText)
              .toList();
      Parallel.forEach(
          missing,
          key -> {
            try {
              failover.send(
                  new Call("PUT", ObjectSaver.OBJECTS, file.object(key), ObjectSaver.HOLD, true)
                      .with("key", key)
                      .with("pool", pool));
            } catch (IOException e) {
              lost.put(key, e);
            }
          });
      copied += missing.size();
    }
    if (!lost.isEmpty()) {
      throw new IOException(
          "the backup has lost %d of the %d objects that the file store lacked, and the others were put there: %s"
              .formatted(lost.size(), copied, lost.values().iterator().next().getMessage()));
    }
    return copied;
  }

  /** Why the last restore or refill left its files out, or null. */
  public @Nullable String whyNoFiles() {
    return whyNoFiles;
  }

  /** With no store of its own the pool starts no task that needs one, so the files can follow. */
  private void restoreFilesIfPossible(BackupFile file) throws IOException {
    whyNoFiles = null;
    try {
      if (withFiles
          && file.holdsFiles()
          && (file.head().hasFileStore() != null || !file.objects().isEmpty())) {
        restoreFiles(file);
      }
    } catch (ApiException e) {
      ApiError.Code code = e.error().code();
      if (code != ApiError.Code.CONFLICT && code != ApiError.Code.NOT_FOUND) {
        throw e;
      }
      whyNoFiles = code == ApiError.Code.CONFLICT ? e.error().message() : "this peer runs 0.8.0";
    }
  }

  private boolean fill(PeerReply begun, BackupFile file, List<Integer> shards) throws IOException {
    restoreFilesIfPossible(file);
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
