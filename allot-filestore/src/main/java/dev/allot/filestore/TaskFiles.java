package dev.allot.filestore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.JobInput;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply.Away;
import dev.allot.exec.config.FileSupply.Fetch;
import dev.allot.exec.config.FileSupply.NotYet;
import dev.allot.exec.config.FileSupply.Stored;
import dev.allot.exec.host.Folders;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.Depot;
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
import org.jspecify.annotations.Nullable;

/** Brings tasks their inputs, and stores what they collect. */
final class TaskFiles implements AutoCloseable {
  private static final int HEAP_PARTS_OF_TASKS = 32;
  private static final long RETRY_MS = 250;
  private static final int FETCH_TRIES = 40;

  /** For each of its attempts so far, as a task has only so many. */
  private static final long ROOM_PATIENCE_MS = 10_000;

  /** By default, the cache may take this part of the disk's free space. */
  private static final int CACHE_PARTS = 4;

  /** The way to the store: a peer's own key, or else a stable peer. */
  interface Access {
    boolean reachable();

    /** Whether {@link #confirmOnce} has worked. */
    boolean wasConfirmed();

    /** Throws unless the store is the pool's. */
    void confirmOnce() throws IOException;

    InputDepot inputsOf(FileLane lane, Runner.Launch launch);

    List<Collected> outputsFor(FileLane lane, JobInput input, Runner.Launch launch)
        throws IOException;

    /** {@code reserved} is empty at first, and the same for each try. */
    Depot collectorFor(FileLane lane, Runner.Launch launch, Set<String> reserved);
  }

  private final Access store;
  private final PoolFacts pool;
  private final Log log;
  private final HeapBudget heapOfTasks = HeapBudget.partOfHeap(HEAP_PARTS_OF_TASKS);
  private final InputSpace space = new InputSpace();
  private final FileCache cache;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("allot-store-", 1).factory());

  TaskFiles(Access store, PoolFacts pool, Path cacheFolder, @Nullable Long cacheBytes, Log log)
      throws IOException {
    this.store = store;
    this.pool = pool;
    this.log = log;
    long usualBytes = Files.createDirectories(cacheFolder).toFile().getUsableSpace() / CACHE_PARTS;
    cache =
        new FileCache(cacheFolder, requireNonNullElse(cacheBytes, usualBytes), space, threads, log);
  }

  Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into) {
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
        var inputs = new InputFetcher(cache, heapOfTasks, lane, store.inputsOf(lane, launch));
        for (String digest : new LinkedHashSet<>(wanted.sets())) {
          inputs.addSet(digest);
        }
        for (JobInput input : wanted.inputs()) {
          inputs.addJob(input, store.outputsFor(lane, input, launch));
        }
        return inputs;
      } catch (Away e) {
        if (tries == FETCH_TRIES || !store.reachable()) {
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

  Future<Stored> collect(Runner.Launch launch, Path folder, Path seenAs, Runnable onWait) {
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
        if (store.reachable()) {
          return found.store(
              store.collectorFor(pool.lane(launch.laneId()), launch, reserved),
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

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
