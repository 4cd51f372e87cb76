package dev.allot.node.disk;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.env.DiskException;
import dev.allot.env.Loop;
import dev.allot.node.loop.Threads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads every table when the store opens, and once a day. A replica reads few of its rows, so
 * damage would otherwise show only when the other copies are gone.
 */
final class Scrub {
  private static final long EVERY_MS = Duration.ofDays(1).toMillis();

  /** So that it takes a tenth of the disk's time at most. */
  private static final int RESTS_PER_READ = 9;

  private final Supplier<Database> database;
  private final Loop loop;
  private final Consumer<DiskException> onDamage;
  private final Executor reader = Threads.onDemand("scrub", 1);
  private Loop.@Nullable Timer next;

  Scrub(Supplier<Database> database, Loop loop, Consumer<DiskException> onDamage) {
    this.database = database;
    this.loop = loop;
    this.onDamage = onDamage;
  }

  void start() {
    reader.execute(this::readTables);
    next = loop.afterMs(EVERY_MS, this::start);
  }

  void stop() {
    if (next != null) {
      next.cancel();
    }
  }

  private void readTables() {
    try {
      for (Path table : database.get().tables()) {
        long startNanos = System.nanoTime();
        database.get().verify(table);
        Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
        Uninterruptibles.sleepUninterruptibly(took.multipliedBy(RESTS_PER_READ));
      }
    } catch (DiskException e) {
      onDamage.accept(e);
    }
  }
}
