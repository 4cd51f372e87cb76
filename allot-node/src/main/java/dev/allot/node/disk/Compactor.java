package dev.allot.node.disk;

import dev.allot.env.DiskException;
import dev.allot.env.Room;
import dev.allot.log.Log;
import dev.allot.node.loop.Threads;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Rewrites a store that has changed, now and then. RocksDB compacts only as new writes push it to,
 * so a quiet one would keep deleted rows for weeks, and keep the rest in a log that nothing checks.
 */
final class Compactor {
  /** Holds the rewriting to half a MiB a second, on average. */
  private static final long REST_MS_PER_MIB = 2_000;

  private static final long LEAST_REST_MS = Duration.ofMinutes(1).toMillis();
  private static final long LONGEST_REST_MS = Duration.ofDays(1).toMillis();
  private static final int TIMES_SOONER_IF_TIGHT = 10;
  private static final int TIMES_SOONER_IF_FULL = 50;

  private final Executor thread = Threads.onDemand("compact", 1);
  private final Space.Gauge gauge;
  private final Log log;
  private volatile boolean running;
  private volatile long restingSinceNanos = System.nanoTime();
  private volatile long freeBytesAfter = Long.MAX_VALUE;
  private volatile long compactedUpTo;

  Compactor(Space.Gauge gauge, Log log) {
    this.gauge = gauge;
    this.log = log;
  }

  /** What the last compaction left free on the disk. */
  long freeBytesAfter() {
    return freeBytesAfter;
  }

  void runIfDue(Database database, Room room) {
    if (running || !behind(database)) {
      return;
    }
    long restedMs = Duration.ofNanos(System.nanoTime() - restingSinceNanos).toMillis();
    if (restedMs >= restMs(database.tableBytes(), room)) {
      running = true;
      thread.execute(() -> compact(database));
    }
  }

  boolean behind(Database database) {
    return database.sequence() != compactedUpTo;
  }

  /** RocksDB goes on taking writes after a compaction has found no room, so no write would tell. */
  void compact(Database database) {
    try {
      database.compact().ifPresent(sequence -> compactedUpTo = sequence);
    } catch (DiskException e) {
      log.sayRarely(
          "compaction", "a compaction failed, and will be tried again: " + e.getMessage());
    }
    freeBytesAfter = gauge.read().freeBytes();
    restingSinceNanos = System.nanoTime();
    running = false;
  }

  static long restMs(long tableBytes, Room room) {
    long restMs = Math.clamp((tableBytes >> 20) * REST_MS_PER_MIB, LEAST_REST_MS, LONGEST_REST_MS);
    return switch (room) {
      case AMPLE -> restMs;
      case LOW -> restMs / TIMES_SOONER_IF_TIGHT;
      // Sooner than the least, the undo records of what was deleted would still be there.
      default -> Math.max(restMs / TIMES_SOONER_IF_FULL, LEAST_REST_MS / TIMES_SOONER_IF_TIGHT);
    };
  }
}
