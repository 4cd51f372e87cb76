package dev.allot.filestore;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import dev.allot.api.JobInput;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.Depot;
import dev.allot.files.FileSets;
import dev.allot.filestore.FileCall.ForAttempt;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of a worker that joined by token. It reaches the store only through a {@link FileDesk}.
 */
public final class WorkerFiles implements FileSupply, AutoCloseable {
  private static final long REVIEW_MS = 1_000;

  private final FileCall.Line line;
  private final PoolFacts pool;
  private final Log log;
  private final TaskFiles tasks;
  private final OutputCopies copies;
  private final WatchedStore.Silence silence = new WatchedStore.Silence();

  /** A probe takes no turn at the stable peer, so its answer does not show that files move. */
  private final WatchedStore.Silence ofTransfers = new WatchedStore.Silence();

  private final NoFileStore none = new NoFileStore();
  private final ScheduledExecutorService chores =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("allot-store-chores").factory());

  /** From a failed call until a probe has worked. */
  private volatile boolean away;

  public WorkerFiles(
      FileCall.Line line, Path cacheFolder, @Nullable Long cacheBytes, PoolFacts pool, Log log)
      throws IOException {
    this.line = line;
    this.pool = pool;
    this.log = log;
    tasks = new TaskFiles(new ThroughPeers(), pool, cacheFolder, cacheBytes, log);
    copies =
        OutputCopies.start(
            new Copier(), cacheFolder.resolveSibling("owed-output"), pool, true, log);
    var _ = chores.scheduleWithFixedDelay(this::probe, 0, REVIEW_MS, TimeUnit.MILLISECONDS);
  }

  private void probe() {
    try {
      // A small call tells a slow store from a silent one.
      if (away || silence.nanos() >= WatchedStore.QUIET_NANOS) {
        var _ = call(new FileCall.ProbeStore());
        away = false;
      }
    } catch (IOException | ApiException _) {
      // The next probe is due.
    }
  }

  private FileCall.Result call(FileCall call) throws IOException {
    try {
      WatchedStore.Call<FileCall.Result> made =
          () -> silence.during(() -> FileCall.Result.of(line, call));
      return call instanceof FileCall.ProbeStore ? made.make() : ofTransfers.during(made);
    } catch (Away e) {
      away = true;
      log.sayRarely("file store", String.valueOf(e.getMessage()));
      throw e;
    }
  }

  @Override
  public boolean reachable() {
    return pool.hasFileStore() && !away && silence.nanos() <= WatchedStore.SILENT_NANOS;
  }

  @Override
  public boolean keepsWaiting() {
    return ofTransfers.nanos() >= WatchedStore.QUIET_NANOS;
  }

  /** A run that is recovered or orphaned may end while this peer has no view. */
  private boolean mayHaveStore() {
    return pool.view() == null || pool.hasFileStore();
  }

  @Override
  public Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into) {
    return mayHaveStore()
        ? tasks.fetch(launch, wanted, owner, into)
        : none.fetch(launch, wanted, owner, into);
  }

  @Override
  public Future<Stored> collect(Runner.Launch launch, Path folder, Path seenAs, Runnable onWait) {
    return mayHaveStore()
        ? tasks.collect(launch, folder, seenAs, onWait)
        : none.collect(launch, folder, seenAs, onWait);
  }

  public OutputKeeper copies() {
    return copies;
  }

  @Override
  public void close() {
    chores.shutdownNow();
    copies.close();
    tasks.close();
  }

  private final class Copier implements OutputCopies.Writer {
    @Override
    public boolean exists() {
      return mayHaveStore();
    }

    @Override
    public boolean serves() {
      return reachable();
    }

    @Override
    public OutputCopies.Try write(EndedStream stream, EndedStream.Source source) {
      List<Runner.Output> pieces = source.piecesOf(stream.lane(), stream.file()).toList();
      try {
        var _ = call(new FileCall.PutOutput(stream.atLevel(pool.level()), pieces));
        return OutputCopies.Try.STORED;
      } catch (IOException _) {
        return OutputCopies.Try.REFUSED;
      } catch (ApiException e) {
        log.sayRarely(
            "stored output", "a task's output is not in the file store: " + e.getMessage());
        return switch (e.error().code()) {
          case TOO_LARGE -> OutputCopies.Try.NO_ROOM_IN_LANE;
          case UNAVAILABLE -> OutputCopies.Try.REFUSED;
          default -> OutputCopies.Try.GONE;
        };
      }
    }
  }

  private final class ThroughPeers implements TaskFiles.Access {
    @Override
    public boolean reachable() {
      return WorkerFiles.this.reachable();
    }

    /** The stable peer confirms its store. */
    @Override
    public boolean wasConfirmed() {
      return true;
    }

    @Override
    public void confirmOnce() {}

    @Override
    public InputDepot inputsOf(FileLane lane, Runner.Launch launch) {
      return new AttemptDepot(launch);
    }

    @Override
    public List<Collected> outputsFor(FileLane lane, JobInput input, Runner.Launch launch)
        throws IOException {
      return call(FileCall.ListInput.of(launch, input)).collected();
    }

    @Override
    public Depot collectorFor(FileLane lane, Runner.Launch launch, Set<String> reserved) {
      return new AttemptDepot(launch);
    }
  }

  private final class AttemptDepot implements InputDepot {
    private final ForAttempt of;

    /** The sets that are being read, as a piece is given only for the name of its set. */
    private final Queue<Map.Entry<String, Supplier<Set<String>>>> open =
        new ConcurrentLinkedQueue<>();

    AttemptDepot(Runner.Launch launch) {
      of = ForAttempt.of(launch);
    }

    @Override
    public Runnable reading(String digest, FileSet set) {
      Map.Entry<String, Supplier<Set<String>>> entry =
          Map.entry(digest, Suppliers.memoize(() -> set.pieces().keySet()));
      open.add(entry);
      return () -> open.remove(entry);
    }

    @Override
    public byte[] piece(String digest) throws IOException {
      String set =
          open.stream()
              .filter(each -> each.getValue().get().contains(digest))
              .findFirst()
              .orElseThrow()
              .getKey();
      return read(new FileCall.GetPiece(of, set, digest), digest);
    }

    @Override
    public byte[] set(String digest) throws IOException {
      return read(new FileCall.GetSet(of, digest), digest);
    }

    private byte[] read(FileCall get, String digest) throws IOException {
      byte[] bytes = patiently(get).bytes();
      if (!FileSets.digest(bytes).equals(digest)) {
        throw new Away("a file was damaged on its way from a stable peer");
      }
      return bytes;
    }

    /** A shard's failover must not cost the task an attempt. */
    private FileCall.Result patiently(FileCall read) throws IOException {
      try {
        return call(read);
      } catch (ApiException e) {
        if (e.error().code() == ApiError.Code.UNAVAILABLE) {
          throw new Away(e.error().message());
        }
        throw e;
      }
    }

    @Override
    public long sizeOfSet(String digest) throws IOException {
      return patiently(new FileCall.SizeOfSet(of, digest)).size();
    }

    @Override
    public @Nullable String standInFor(String digest) throws IOException {
      return Iterables.getFirst(patiently(new FileCall.FindStandIn(of, digest)).words(), null);
    }

    @Override
    public List<String> putSet(String digest, byte[] json) throws IOException {
      return call(new FileCall.PutSet(of, digest, json)).words();
    }

    @Override
    public void putPiece(String digest, byte[] bytes) throws IOException {
      var _ = call(new FileCall.PutPiece(of, digest, bytes));
    }
  }
}
