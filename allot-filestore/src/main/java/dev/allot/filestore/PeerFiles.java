package dev.allot.filestore;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.JobInput;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.Depot;
import dev.allot.files.FileSets;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A peer's access to the file store, for its tasks and for its clients. */
public final class PeerFiles implements FileSupply, AutoCloseable {
  private static final long REVIEW_MS = 500;
  private static final int CONTENTS_REMEMBERED = 20_000;

  // The parts of the heap for the JSON of long lists of files.
  private static final int HEAP_PARTS_OF_CALLS = 64;

  /** What an operator says of it. */
  public record Config(ObjectStore store, @Nullable Long cacheBytes) {}

  private final WatchedStore store;
  private final PoolFacts pool;
  private final Quotas quotas;
  private final SafeKeys safe = new SafeKeys();
  private final JobOutputs outputs;
  private final Cache<String, String> contents =
      CacheBuilder.newBuilder().maximumSize(CONTENTS_REMEMBERED).build();
  private final HeapBudget heapOfCalls = HeapBudget.partOfHeap(HEAP_PARTS_OF_CALLS);
  private final TaskFiles tasks;
  private final Sweeper sweeper;
  private volatile FileCall.@Nullable Line desk;

  private final StoredOutput output;
  private final OutputCopies copies;

  private final ScheduledExecutorService chores =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("allot-store-chores").factory());

  public PeerFiles(Config config, Path cacheFolder, boolean mayVanish, PoolFacts pool, Log log)
      throws IOException {
    this.pool = pool;

    store = new WatchedStore(config.store(), pool::id, log);
    quotas = new Quotas(store);
    outputs = new JobOutputs(store, pool);
    output = new StoredOutput(store, quotas, pool, mayVanish, log);
    copies =
        OutputCopies.start(output, cacheFolder.resolveSibling("owed-output"), pool, mayVanish, log);
    tasks = new TaskFiles(new OwnKey(), pool, cacheFolder, config.cacheBytes(), log);
    sweeper = new Sweeper(store, pool, cacheFolder.resolveSibling("held-pins"), log);
    for (Runnable chore : List.<Runnable>of(store::review, sweeper::review)) {
      var _ = chores.scheduleWithFixedDelay(chore, 0, REVIEW_MS, TimeUnit.MILLISECONDS);
    }
  }

  public LaneDepot depot(FileLane lane) {
    return new LaneDepot(store, quotas, safe, heapOfCalls, lane);
  }

  /** See {@link FileSets#digestOfContent}. */
  public String contentOf(FileLane lane, String set) throws IOException {
    return Loading.get(
        contents, new ObjectKeys(lane.identity()).set(set), () -> depot(lane).contentOf(set));
  }

  /**
   * Throws unless what the job has collected will stay until a task that takes it is accepted.
   * Returns false if the lane has no such job.
   */
  public boolean requireOutputs(FileLane lane, String job) throws IOException {
    return outputs.pinForTaker(lane, job, reachable());
  }

  @Override
  public boolean reachable() {
    return store.trouble() == null;
  }

  @Override
  public boolean keepsWaiting() {
    return store.quietNanos() >= WatchedStore.QUIET_NANOS;
  }

  @Override
  public Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into) {
    return tasks.fetch(launch, wanted, owner, into);
  }

  @Override
  public Future<Stored> collect(Runner.Launch launch, Path folder, Path seenAs, Runnable onWait) {
    return tasks.collect(launch, folder, seenAs, onWait);
  }

  /** For a worker that can make no call of the API. It still reads the store itself. */
  public void listInputsThrough(FileCall.Line line) {
    desk = line;
  }

  /** Serves the workers. */
  public FileDesk newDesk() {
    return new FileDesk(this::depot, store, outputs, output, pool);
  }

  public BackupStore forBackups() {
    return new BackupStore(store.unwatched(), pool);
  }

  public StoredOutput output() {
    return output;
  }

  public OutputKeeper copies() {
    return copies;
  }

  @Override
  public void close() {
    sweeper.exit.await();
    chores.shutdownNow();
    copies.close();
    tasks.close();
  }

  private final class OwnKey implements TaskFiles.Access {
    @Override
    public boolean reachable() {
      return PeerFiles.this.reachable();
    }

    @Override
    public boolean wasConfirmed() {
      return store.wasConfirmed();
    }

    @Override
    public void confirmOnce() throws IOException {
      store.confirmOnce();
    }

    @Override
    public InputDepot inputsOf(FileLane lane, Runner.Launch launch) {
      return depot(lane);
    }

    @Override
    public List<Collected> outputsFor(FileLane lane, JobInput input, Runner.Launch launch)
        throws IOException {
      FileCall.Line line = desk;
      return line == null
          ? outputs.find(lane, input, launch)
          : FileCall.Result.of(line, FileCall.ListInput.of(launch, input)).collected();
    }

    @Override
    public Depot collectorFor(FileLane lane, Runner.Launch launch, Set<String> reserved) {
      return depot(lane).collectingFor(launch.taskId(), launch.acceptedAtMs(), reserved);
    }
  }
}
