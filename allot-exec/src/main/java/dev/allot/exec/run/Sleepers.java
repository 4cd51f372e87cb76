package dev.allot.exec.run;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Watches all sleeping tasks from one thread, so that their own threads can sleep too. A task that
 * uses no CPU cannot grow or fork, and one counter shows that. See journal/watching-sleepers.md.
 */
public final class Sleepers {
  private final ScheduledExecutorService timer;
  private final Set<LimitWatch> watches = ConcurrentHashMap.newKeySet();
  private boolean due;

  public Sleepers(ScheduledExecutorService timer) {
    this.timer = timer;
  }

  void add(LimitWatch watch) {
    watches.add(watch);
    planRound();
  }

  void remove(LimitWatch watch) {
    watches.remove(watch);
  }

  private synchronized void planRound() {
    try {
      if (!due && !watches.isEmpty()) {
        var _ = timer.schedule(this::round, LimitWatch.USUAL_PERIOD_NANOS, TimeUnit.NANOSECONDS);
        due = true;
      }
    } catch (RejectedExecutionException _) {
      // The peer is stopping.
    }
  }

  private void round() {
    synchronized (this) {
      due = false;
    }
    watches.forEach(LimitWatch::wakeIfStirred);
    planRound();
  }
}
