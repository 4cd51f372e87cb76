package dev.allot.sim.swarm;

import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** Runs many trials at once. Each has a world of its own, so threads change no outcome. */
public final class Swarm {
  private Swarm() {}

  /**
   * What a range of seeds came to.
   *
   * @param failures in order of seed
   */
  public record Summary(long seeds, List<Verdict> failures, Verdict.Tally tally) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%,d seeds, %,d failed: %s", seeds, failures.size(), tally);
    }
  }

  /** Runs a range of seeds, and tells of each verdict in turn, with the count so far. */
  public static Summary run(
      long first, long last, int threads, ObjLongConsumer<Verdict> onVerdict) {
    Scoreboard scoreboard = new Scoreboard(onVerdict);
    forEachSeed(first, last, threads, seed -> scoreboard.add(Trial.run(seed)));
    return scoreboard.summary();
  }

  /** Returns once the trial has been run for every seed of the range. */
  public static void forEachSeed(long first, long last, int threads, LongConsumer trial) {
    AtomicLong nextSeed = new AtomicLong(first);
    Runnable work =
        () -> {
          for (long seed = nextSeed.getAndIncrement();
              seed <= last;
              seed = nextSeed.getAndIncrement()) {
            trial.accept(seed);
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(work, executor))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static final class Scoreboard {
    private final ObjLongConsumer<Verdict> onVerdict;
    private final SortedMap<Long, Verdict> failures = new TreeMap<>();
    private Verdict.Tally tally = Verdict.Tally.NONE;
    private long seeds;

    Scoreboard(ObjLongConsumer<Verdict> onVerdict) {
      this.onVerdict = onVerdict;
    }

    synchronized void add(Verdict verdict) {
      seeds++;
      tally = tally.plus(verdict.tally());
      if (!verdict.passed()) {
        failures.put(verdict.seed(), verdict);
      }
      onVerdict.accept(verdict, seeds);
    }

    synchronized Summary summary() {
      return new Summary(seeds, List.copyOf(failures.values()), tally);
    }
  }
}
