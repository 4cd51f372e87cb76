package dev.allot.filestore;

import com.google.common.primitives.Longs;
import dev.allot.api.ApiException;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Parallel;
import dev.allot.lane.FileLane;
import dev.allot.lane.Lane;
import dev.allot.log.Log;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** One peer's duty: it counts each lane's files for the quotas, and now and then expires them. */
final class Sweeper {
  private static final String CLOCK = "clock/";
  private static final long LONGEST_COUNT_PERIOD_MS = Duration.ofMinutes(1).toMillis();
  private static final long LONGEST_SWEEP_PERIOD_MS = Duration.ofHours(1).toMillis();
  private static final int PERIODS_PER_RETENTION = 10;

  /** A large store is looked at more seldom. */
  private static final int REST_PER_WORK = 4;

  final SweepExit exit = new SweepExit();

  private final WatchedStore watched;
  private final ObjectStore store;
  private final PoolFacts pool;
  private final Pinner pinner;
  private final Log log;
  private final Map<Long, Long> sweptAtMs = new HashMap<>();
  private long countedAtMs = nowMs() - LONGEST_COUNT_PERIOD_MS;
  private long restMs;

  private long pinnedAtMs = nowMs();

  /** The store's clock is at least this far ahead of {@link #nowMs}. */
  private long leadMs;

  private long lastClockMs;

  Sweeper(WatchedStore store, PoolFacts pool, Path heldPins, Log log) {
    watched = store;
    this.store = store.unwatched();
    this.pool = pool;
    pinner = new Pinner(store, pool, heldPins);
    this.log = log;
  }

  /** What any peer may owe the store. */
  private void catchUp() {
    try {
      if (watched.trouble() == null) {
        pinner.writeHeld();
      }
    } catch (IOException | RuntimeException e) {
      log.sayRarely("sweep", "cannot tell the file store what it must keep: " + e);
    }
  }

  /** Call it often, from one thread. */
  void review() {
    View view = pool.view();
    if (view != null) {
      review(view.poolConfig());
    }
  }

  void review(PoolConfig poolConfig) {
    catchUp();
    if (!pool.sweeps() && !pool.standsBy()) {
      return;
    }
    long periodMs = poolConfig.retentionMs() / PERIODS_PER_RETENTION;
    try {
      if (nowMs() - pinnedAtMs > Math.min(periodMs, LONGEST_COUNT_PERIOD_MS)) {
        pinInAnOutage(poolConfig);
      }
      if (!pool.sweeps()) {
        return;
      }
      if (!pool.hasFileStore()) {
        findStore();
        pool.noteFileStore();
      }
      if (nowMs() - countedAtMs < Math.min(periodMs, Math.max(restMs, LONGEST_COUNT_PERIOD_MS))) {
        return;
      }
      long beganAtMs = nowMs();
      visitAll(poolConfig, Math.min(periodMs, LONGEST_SWEEP_PERIOD_MS));
      countedAtMs = nowMs();
      restMs = REST_PER_WORK * (countedAtMs - beganAtMs);
    } catch (FileSupply.Away _) {
      // The store has logged that.
    } catch (IOException | RuntimeException e) {
      countedAtMs = nowMs();
      log.sayRarely("sweep", "cannot count or expire files: " + e);
    }
  }

  /** Throws unless this peer has the pool's store. Only a pool that has none takes an empty one. */
  void findStore() throws IOException {
    if (pool.hasFileStore()) {
      watched.recognize();
    } else {
      watched.claim();
    }
  }

  /** Those who stand by do it too, as the sweeper may be gone when the store is back. */
  private void pinInAnOutage(PoolConfig poolConfig) {
    if (watched.trouble() != null) {
      pinAll(poolConfig);
    } else if (!pool.sweeps() && (pool.hasFileStore() || watched.wasConfirmed())) {
      watched.probeSoon();
      pinnedAtMs = nowMs();
    }
  }

  /** While the store is away, it cannot say which lanes have files. */
  private void pinAll(PoolConfig poolConfig) {
    for (Lane lane : poolConfig.lanes().leavesWithin("")) {
      FileLane own = FileLane.of(lane, poolConfig.lanes(), poolConfig.retentionMs());
      try {
        pinner.review(own, true);
      } catch (IOException | ApiException e) {
        log.sayRarely("sweep", "cannot list lane " + lane.path() + " for now: " + e.getMessage());
      }
    }
    pinnedAtMs = nowMs();
  }

  private void visitAll(PoolConfig poolConfig, long sweepPeriodMs) throws IOException {
    findStore();
    List<String> folders = store.folders(ObjectKeys.LANES);
    if (folders.isEmpty() && lastClockMs != 0) {
      return;
    }
    unlessFull(Ballast::keep);
    long storeTimeMs = storeTimeMs();
    Map<Long, Lane> lanes = new HashMap<>();
    poolConfig.lanes().all().forEach(lane -> lanes.put(lane.identity(), lane));
    for (String folder : folders) {
      Long identity = Longs.tryParse(folder);
      if (identity != null) {
        Lane lane = lanes.get(identity);
        if (lane != null) {
          visit(
              FileLane.of(lane, poolConfig.lanes(), poolConfig.retentionMs()),
              storeTimeMs,
              sweepPeriodMs);
        } else {
          removeDead(new ObjectKeys(identity), storeTimeMs, poolConfig.retentionMs());
        }
      }
    }
  }

  /** Never later than the truth, so nothing expires early. */
  private long storeTimeMs() throws IOException {
    unlessFull(_ -> store.put(CLOCK + "now", new byte[1]));
    long clockMs =
        store.list(CLOCK).stream().mapToLong(ObjectStore.Listed::writtenAtMs).max().orElseThrow();
    if (clockMs != lastClockMs) {
      lastClockMs = clockMs;
      leadMs = clockMs - nowMs();
    }
    return nowMs() + leadMs;
  }

  /** For writes that expiry can do without. */
  private void unlessFull(Parallel.Step<ObjectStore> write) {
    try {
      write.take(store);
    } catch (IOException | RuntimeException e) {
      log.sayRarely("sweep", "cannot write to the file store, which may be full: " + e);
    }
  }

  private void visit(FileLane lane, long storeTimeMs, long sweepPeriodMs) throws IOException {
    var keys = new ObjectKeys(lane.identity());
    var census = new LaneCensus(store, keys);
    unlessFull(_ -> Quotas.publish(store, lane, census));
    if (census.doomedAtMs != null) {
      DoomedList.revoke(store, keys, storeTimeMs - census.doomedAtMs);
    }
    Long atMs = sweptAtMs.get(lane.identity());
    try {
      if (atMs != null && nowMs() - atMs < sweepPeriodMs) {
        pinner.review(lane, false);
        return;
      }
      new LaneSweep(store, pool, lane, storeTimeMs, census).endingBy(exit).run(pinner);
      sweptAtMs.put(lane.identity(), nowMs());
    } catch (IOException | RuntimeException e) {
      log.sayRarely(
          "sweep", "files of lane " + lane.path() + " cannot expire for now: " + e.getMessage());
    }
  }

  /** A lane dies only after its last result. One with newer files may be too new for this view. */
  void removeDead(ObjectKeys keys, long storeTimeMs, long retentionMs) throws IOException {
    var census = new LaneCensus(store, keys);
    long beforeMs = storeTimeMs - retentionMs;
    if (census.newestAtMs >= beforeMs) {
      return;
    }
    try {
      BackupLeases.requireNone(store, storeTimeMs);
      if (!pool.latestBackups().any()) {
        deleteAll(keys, object -> object.writtenAtMs() < beforeMs);
      }
    } catch (IOException | RuntimeException e) {
      log.sayRarely("sweep", "files of a removed lane cannot expire for now: " + e.getMessage());
    }
  }

  private void deleteAll(ObjectKeys keys, Predicate<ObjectStore.Listed> goes) throws IOException {
    ObjectStore.Pages pages = store.pages(keys.all());
    for (List<ObjectStore.Listed> page; (page = pages.next()) != null; ) {
      Parallel.forEach(page.stream().filter(goes).toList(), object -> store.delete(object.key()));
    }
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
