package dev.allot.filestore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.JobInput;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.host.Folders;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.FileSets;
import dev.allot.files.OutputPacker;
import dev.allot.files.Throttle;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A peer's access to the file store, for its tasks and for its clients. */
public final class PeerFiles implements FileSupply, AutoCloseable {
  private static final long REVIEW_MS = 500;
  private static final long RETRY_MS = 250;
  private static final int FETCH_TRIES = 40;
  private static final int CONTENTS_REMEMBERED = 20_000;

  /** For each of its attempts so far, as a task has only so many. */
  private static final long ROOM_PATIENCE_MS = 10_000;

  // The parts of the heap for the JSON of long lists of files.
  private static final int HEAP_PARTS_OF_CALLS = 64;
  private static final int HEAP_PARTS_OF_TASKS = 32;

  /** By default, the cache may take this part of the disk's free space. */
  private static final int CACHE_PARTS = 4;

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
  private final HeapBudget heapOfTasks = HeapBudget.partOfHeap(HEAP_PARTS_OF_TASKS);
  private final InputSpace space = new InputSpace();
  private final FileCache cache;
  private final Sweeper sweeper;
  private final Log log;
  private final StoredOutput output;
  private final OutputCopies copies;
  private final boolean mayVanish;
  private final ExecutorService copiers =
      Executors.newFixedThreadPool(
          OutputCopies.THREADS, Thread.ofPlatform().daemon().name("allot-copies-", 1).factory());
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("allot-store-", 1).factory());
  private final ScheduledExecutorService chores =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().daemon().name("allot-store-chores").factory());

  public PeerFiles(Config config, Path cacheFolder, boolean mayVanish, PoolFacts pool, Log log)
      throws IOException {
    this.pool = pool;
    this.log = log;
    store = new WatchedStore(config.store(), pool::id, log);
    quotas = new Quotas(store);
    outputs = new JobOutputs(store, pool);
    this.mayVanish = mayVanish;
    output = new StoredOutput(store, quotas, pool, mayVanish, log);
    var notes = new OwedNotes(cacheFolder.resolveSibling("owed-output"), log);
    copies = new OutputCopies(output, notes, copiers, Ticker.systemTicker(), mayVanish, log);
    copies.inherit();
    long cacheBytes =
        requireNonNullElse(
            config.cacheBytes(),
            Files.createDirectories(cacheFolder).toFile().getUsableSpace() / CACHE_PARTS);
    cache = new FileCache(cacheFolder, cacheBytes, space, threads, log);
    sweeper = new Sweeper(store, pool, cacheFolder.resolveSibling("held-pins"), log);
    for (Runnable chore : List.<Runnable>of(store::review, copies::retry, sweeper::review)) {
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
  public Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into) {
    InputSpace.Reservation reserved = space.open();
    var work =
        new FutureTask<>(
            () -> {
              InputFetcher inputs = listPatiently(launch, wanted);
              awaitRoom(reserved, requireNonNull(into.getParent()), inputs.diskBytes(), launch);
              inputs.writeTo(into, owner, new Throttle(launch.slots()));
              reserved.written();
              return inputs.diskBytes();
            });
    // A task that only collects is not given back for an outage that began after it was taken.
    boolean quick = wanted.sets().isEmpty() && wanted.inputs().isEmpty() && store.wasConfirmed();
    var ended = CompletableFuture.runAsync(work, quick ? Runnable::run : threads);
    return new Fetch() {
      @Override
      public Future<Long> bytes() {
        return work;
      }

      @Override
      public void close() {
        work.cancel(true);
        var _ = ended.thenRunAsync(() -> discard(into, reserved), threads);
      }
    };
  }

  private void discard(Path inputs, InputSpace.Reservation reserved) {
    try (reserved) {
      Folders.wipe(inputs);
    } catch (IOException e) {
      log.sayRarely("inputs", "part of a task's inputs stays until the peer restarts: " + e);
    }
  }

  private void awaitRoom(
      InputSpace.Reservation reserved, Path folder, long bytes, Runner.Launch launch)
      throws IOException, InterruptedException {
    var disk = InputSpace.Disk.of(folder);
    long leftMs = ROOM_PATIENCE_MS * launch.attempt();
    for (long lacking; (lacking = reserved.tryFor(disk, bytes)) > 0; leftMs -= RETRY_MS) {
      if (leftMs <= 0) {
        throw new NotYet(
            "its peer's disk has no room for its inputs of " + ByteSizes.format(bytes));
      }
      cache.giveUp(lacking);
      Thread.sleep(RETRY_MS);
    }
  }

  /**
   * Each time that it gives up costs the task one of its launches, so it does not do that quickly.
   */
  private InputFetcher listPatiently(Runner.Launch launch, FileSpec wanted)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        FileLane lane = pool.lane(launch.laneId());
        if (launch.process().needsFileStore()) {
          // Or a task that only collects would run, and then wait on a peer that has a wrong store.
          store.confirmOnce();
        }
        JobFolders.requireApart(wanted.inputs());
        var inputs = new InputFetcher(cache, heapOfTasks, lane, depot(lane));
        for (String digest : new LinkedHashSet<>(wanted.sets())) {
          inputs.addSet(digest);
        }
        for (JobInput input : wanted.inputs()) {
          inputs.addJob(input, outputs.find(lane, input, launch));
        }
        return inputs;
      } catch (Away e) {
        if (tries == FETCH_TRIES || !reachable()) {
          throw e;
        }
      } catch (JobOutputs.Expired e) {
        if (tries == FETCH_TRIES) {
          throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.UNAVAILABLE) {
          throw e;
        }
        if (tries == FETCH_TRIES) {
          throw new NotYet("its inputs cannot be listed yet: " + e.error().message());
        }
      }
      Thread.sleep(RETRY_MS);
    }
  }

  @Override
  public Future<Stored> collect(Runner.Launch launch, Path folder, Path seenAs, Runnable onWait) {
    return threads.submit(
        () -> {
          try (var share = heapOfTasks.take(launch.laneId(), 0)) {
            OutputPacker found =
                new OutputPacker(folder, seenAs, share::growTo)
                    .ofItem(
                        requireNonNullElse(launch.process().env(), Map.<String, String>of())
                            .get("ALLOT_ITEM"))
                    .addMatches(requireNonNull(launch.process().files()).globs());
            share.resize(found.listBytes());
            String set = found.isEmpty() ? null : storePatiently(launch, found, onWait);
            return new Stored(set, found.leftOut(), found.unmatched(), found.linksLeftOut());
          }
        });
  }

  private @Nullable String storePatiently(Runner.Launch launch, OutputPacker found, Runnable onWait)
      throws IOException, InterruptedException {
    Set<String> reserved = new HashSet<>();
    while (true) {
      try {
        if (reachable()) {
          return found.store(
              depot(pool.lane(launch.laneId()))
                  .collectingFor(launch.taskId(), launch.acceptedAtMs(), reserved),
              new Throttle(launch.slots()));
        }
      } catch (Away _) {
        // What has been stored so far need not be sent again.
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.UNAVAILABLE) {
          throw e;
        }
        log.sayRarely("file store", e.error().message());
      }
      onWait.run();
      Thread.sleep(RETRY_MS);
    }
  }

  public BackupStore forBackups() {
    return new BackupStore(store.unwatched(), pool);
  }

  public StoredOutput output() {
    return output;
  }

  @Override
  public void takeOutputFrom(EndedStream.Source source) {
    output.takeFrom(source);
  }

  @Override
  public boolean mayVanish() {
    return mayVanish;
  }

  @Override
  public List<EndedStream> keepOutput(List<EndedStream> streams) {
    boolean byDigest = pool.isAt(7);
    List<EndedStream> stored = copies.keep(streams);
    return byDigest ? stored : List.of();
  }

  @Override
  public boolean outputWaits() {
    return copies.anyWait();
  }

  @Override
  public boolean owesOutput() {
    return copies.holdsExit();
  }

  @Override
  public void close() {
    chores.shutdownNow();
    copiers.shutdownNow();
    threads.shutdownNow();
  }
}
