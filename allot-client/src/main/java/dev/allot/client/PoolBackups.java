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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Saves a running pool, and restores one. A call that fails is repeated at another peer. */
public final class PoolBackups {
  /** Each page waits for three disks, so several shards are sent side by side. */
  private static final int SHARDS_SENT_AT_ONCE = 4;

  /** The heap holds an archive's index, so one file takes only so many objects. */
  private static final int MOST_OBJECTS_INSIDE = 1_000_000;

  private final Failover failover;

  private final boolean withFiles;
  private final boolean skipsLost;
  private final Set<String> missingKeys = new ConcurrentSkipListSet<>();
  private volatile @Nullable String whyNoFiles;

  /**
   * What a backup has saved.
   *
   * @param file null if it went to a stream
   * @param objects how many of the file store's it holds
   * @param gap null if it lacks nothing
   */
  public record Saved(
      BackupHead head, @Nullable Path file, long objects, BackupFile.@Nullable Gap gap) {
    /** The keys of the first few objects that it lacks. */
    public List<String> leftOut() {
      return gap == null ? List.of() : gap.keys();
    }
  }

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

  /**
   * Does not fail for objects that cannot be had. Without this, a backup that lacks some is saved
   * all the same, and then fails as not found.
   */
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
    if (folder == null && !withFiles && BackupFile.hasObjects(real)) {
      throw new IOException(
          path
              + " may have the last copy of tasks' files, so save a backup without them elsewhere");
    }
    Path target = folder == null ? real : BackupFile.nextIn(real);
    Path scratch = requireNonNull(target.getParent());
    var written = new AtomicReference<Saved>();
    SyncedFiles.write(target, out -> written.set(write(out, folder, scratch, real)));
    Saved saved = requireNonNull(written.get());
    confirm(requireWhole(saved, " to " + target).head());
    return new Saved(saved.head(), target, saved.objects(), saved.gap());
  }

  /** As {@link #save(OutputStream)}, and says more. */
  public Saved saveTo(OutputStream out) throws IOException {
    return requireWhole(write(out, null, Path.of(System.getProperty("java.io.tmpdir")), null), "");
  }

  private Saved requireWhole(Saved saved, String where) {
    BackupFile.Gap gap = saved.gap();
    if (gap != null && !skipsLost) {
      throw new ApiException(
          ApiError.Code.NOT_FOUND,
          "the backup was saved%s and can be restored, but it lacks %d of its objects, which neither the file store nor a peer gave: %s%s. Try again once all peers are up, put them back with `allot restore --only-files`, or give --skip-lost to allow that"
              .formatted(
                  where,
                  gap.objects(),
                  String.join(", ", gap.keys()),
                  gap.objects() > gap.keys().size() ? ", and more" : ""));
    }
    return saved;
  }

  /** Only now may the pool give up the files that it keeps for a backup of 0.8.0. */
  private void confirm(BackupHead head) {
    if (withFiles && head.hasFileStore() != null) {
      // If the pool does not hear it, the next backup says it again.
      var _ =
          failover
              .begin()
              .send(Call.idempotentPost("/v1/backup/saved", Map.of("with_files", true)));
    }
  }

  private Saved write(
      OutputStream out, @Nullable ObjectFolder folder, Path scratch, @Nullable Path earlier)
      throws IOException {
    BackupHead first = head();
    try (var zip = new ZipWriter(out, scratch);
        var objects =
            new ObjectSaver(failover, folder != null ? folder : sinkOf(zip), scratch, earlier);
        BackupLease _ =
            withFiles && first.hasFileStore() != null ? new BackupLease(failover) : null) {
      var saver = new ShardSaver(failover, first.pool(), zip, withFiles ? objects : null);
      List<BackupFile.Part> parts = saver.saveOthers(first.shards());
      // A backup is as old as its oldest part.
      BackupHead head =
          saveAuditShard(saver, first.pool(), parts::addFirst).takenAt(first.takenAtMs());
      BackupFile.Place place = BackupFile.Place.NONE;
      long count = 0;
      if (withFiles) {
        objects.copyAll();
        place = folder != null ? BackupFile.Place.FOLDER : BackupFile.Place.INSIDE;
        try (ZipWriter.Draft list = zip.draft()) {
          count = objects.list(new BufferedOutputStream(list, 1 << 18));
          list.addAs(BackupFile.OBJECTS);
        }
      }
      if (folder != null) {
        folder.sync();
      }
      BackupFile.Gap gap = objects.gap(skipsLost);
      zip.add(
          BackupFile.MANIFEST,
          PeerReply.JSON.writeValueAsBytes(new BackupFile.Manifest(head, parts, place, gap)));
      zip.finish();
      return new Saved(head, null, count, gap);
    }
  }

  private static ObjectSaver.Sink sinkOf(ZipWriter zip) {
    Set<String> written = ConcurrentHashMap.newKeySet();
    return new ObjectSaver.Sink() {
      @Override
      public byte @Nullable [] get(String digest) {
        return null;
      }

      @Override
      public void put(String digest, byte[] bytes) throws IOException {
        String name = ObjectFolder.nameOf(digest);
        if (written.add(name)) {
          if (written.size() > MOST_OBJECTS_INSIDE) {
            throw ApiException.invalid(
                "the pool has over %d objects of files and output, which is too many for one file; save it to a folder, such as nightly/"
                    .formatted(MOST_OBJECTS_INSIDE));
          }
          zip.add(name, bytes);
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
        begin(
            Call.post("/v1/restore", Map.of("state", file.head().state())),
            file,
            failover::sendOnceListening);
    return fill(begun, file, IntStream.range(0, file.head().shards()).boxed().toList());
  }

  /**
   * Gives up the disks that these shards wait for, and fills them from their pool's backup. Answers
   * as {@link #restore} does.
   */
  public boolean refill(BackupFile file, List<Integer> shards) throws IOException {
    Call call = Call.post("/v1/refill", Map.of("state", file.head().state(), "shards", shards));
    return fill(begin(call, file, failover::send), file, shards);
  }

  private static PeerReply begin(Call call, BackupFile file, Function<Call, PeerReply> send) {
    try {
      return send.apply(call.with("taken_at_ms", file.head().takenAtMs()));
    } catch (ApiException e) {
      if (!e.error().message().contains("unknown query parameter")) {
        throw e;
      }
      // A peer of 0.9.0 serves a refill until the pool has been rolled.
      return send.apply(call);
    }
  }

  /** The ids of the pool keys that sealed restored tasks' secrets, and that the peers lack. */
  public List<String> missingKeys() {
    return List.copyOf(missingKeys);
  }

  /**
   * Puts those of a backup's objects in the pool's file store that it lacks, or has damaged, and
   * returns their number. It takes a store that is empty. A restore and a refill do this
   * themselves, unless the peers have no store or another pool's, for which this fails as a
   * conflict. A store that was empty serves no task until this has succeeded. It puts all sound
   * objects before it fails for those that the backup has lost, unless it is {@link #skippingLost}.
   */
  public int restoreFiles(BackupFile file) throws IOException {
    return Math.clamp(new ObjectRestorer(failover, file).restore(skipsLost), 0, Integer.MAX_VALUE);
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
          && (file.head().hasFileStore() != null || file.objects() > 0)) {
        restoreFiles(file);
      }
    } catch (ApiException e) {
      if (e.error().code() != ApiError.Code.CONFLICT) {
        throw e;
      }
      whyNoFiles = e.error().message();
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
      failover.send(Call.idempotentPost(restore + "/finish", Map.of("leaves_store", true)));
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
    JsonNode reply = failover.send(call).body();
    reply.path("missing_keys").forEach(id -> missingKeys.add(id.asText()));
    return reply.path("pages").asInt();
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
