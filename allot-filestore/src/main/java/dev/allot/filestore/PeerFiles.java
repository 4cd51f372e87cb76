package dev.allot.filestore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Globs;
import dev.allot.api.Output;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Packer;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A peer's access to the file store, for its tasks and for its clients. */
public final class PeerFiles implements FileSupply, AutoCloseable {
  private static final long REVIEW_MS = 500;
  private static final long RETRY_MS = 250;
  private static final int FETCH_TRIES = 40;

  /** By default, the cache may take this part of the disk's free space. */
  private static final int CACHE_PARTS = 4;

  /** What an operator says of it. */
  public record Config(ObjectStore store, @Nullable Long cacheBytes) {}

  private final WatchedStore store;
  private final PoolFacts pool;
  private final Quotas quotas;
  private final SafeKeys safe = new SafeKeys();
  private final JobOutputs outputs;
  private final InputFetcher inputs;
  private final StoredOutput output;
  private final boolean mayVanish;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("allot-store-", 1).factory());
  private final ScheduledExecutorService chores =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().daemon().name("allot-store-chores").factory());

  public PeerFiles(Config config, Path cacheFolder, boolean mayVanish, PoolFacts pool, Log log)
      throws IOException {
    this.pool = pool;
    store = new WatchedStore(config.store(), pool::id, log);
    quotas = new Quotas(store);
    outputs = new JobOutputs(store, pool);
    this.mayVanish = mayVanish;
    output = new StoredOutput(store, quotas, pool, threads, log);
    long cacheBytes =
        requireNonNullElse(
            config.cacheBytes(),
            Files.createDirectories(cacheFolder).toFile().getUsableSpace() / CACHE_PARTS);
    inputs = new InputFetcher(new FileCache(cacheFolder, cacheBytes, threads, log), outputs);
    for (Runnable chore :
        List.<Runnable>of(
            store::review, output::retry, new Sweeper(store, pool, outputs, log)::review)) {
      var _ = chores.scheduleWithFixedDelay(chore, 0, REVIEW_MS, TimeUnit.MILLISECONDS);
    }
  }

  public LaneDepot depot(FileLane lane) {
    return new LaneDepot(store, quotas, safe, lane);
  }

  /** Throws unless what the job has collected will stay until a task that takes it is accepted. */
  public void requireOutputs(FileLane lane, String job) throws IOException {
    if (!outputs.pin(lane, job)) {
      throw JobOutputs.expired(lane, job);
    }
  }

  @Override
  public boolean reachable() {
    return store.trouble() == null;
  }

  @Override
  public Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner) {
    List<FileCache.Lease> leases = new ArrayList<>();
    var layers = new FutureTask<>(() -> fetchPatiently(launch, wanted, owner, leases::add));
    var fetched = CompletableFuture.runAsync(layers, threads);
    return new Fetch() {
      @Override
      public Future<List<Layer>> layers() {
        return layers;
      }

      // The fetch goes on, as other tasks may share it.
      @Override
      public void close() {
        var _ = fetched.thenRunAsync(() -> leases.forEach(lease -> lease.release().run()), threads);
      }
    };
  }

  /**
   * Each time that it gives up costs the task one of its launches, so it does not do that quickly.
   */
  private List<Layer> fetchPatiently(
      Runner.Launch launch, FileSpec wanted, UnixAccount owner, Consumer<FileCache.Lease> leases)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {

      try {
        FileLane lane = pool.lane(launch.laneId());
        if (launch.process().needsFileStore()) {
          // Or a task that only collects would run, and then wait on a peer that has a wrong store.
          store.confirmOnce();
        }
        return inputs.fetch(launch, wanted, owner, lane, depot(lane), leases);
      } catch (Away e) {
        if (tries == FETCH_TRIES || !reachable()) {
          throw e;
        }
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.UNAVAILABLE) {
          throw e;
        }
        if (tries == FETCH_TRIES) {
          throw new Away(e.error().message());
        }
      }
      Thread.sleep(RETRY_MS);
    }
  }

  @Override
  public Future<Optional<String>> collect(Runner.Launch launch, Path folder) {
    return threads.submit(
        () -> {
          Packer found =
              new Packer()
                  .addMatches(folder, new Globs(requireNonNull(launch.process().files()).globs()));
          while (!found.isEmpty()) {
            try {
              if (reachable()) {
                return Optional.of(
                    found.store(
                        depot(pool.lane(launch.laneId()))
                            .collectingFor(launch.taskId(), launch.acceptedAtMs()),
                        Packer.Progress.NONE));
              }
            } catch (Away _) {
              // What has been stored so far need not be sent again.
            }
            Thread.sleep(RETRY_MS);
          }
          return Optional.<String>empty();
        });
  }

  public StoredOutput output() {
    return output;
  }

  @Override
  public void keepOutput(
      Runner.Launch launch, Output.Stream stream, LongFunction<Runner.@Nullable Output> from) {
    if (mayVanish) {
      output.keep(launch, stream, from);
    }
  }

  @Override
  public boolean owesOutput() {
    return output.owesAny();
  }

  @Override
  public void close() {
    chores.shutdownNow();
    threads.shutdownNow();
  }
}
