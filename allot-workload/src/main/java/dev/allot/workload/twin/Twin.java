package dev.allot.workload.twin;

import dev.allot.api.ApiException;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Arrivals;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.Evidence;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Runs a workload on the twin: the clock, the arrivals, and the order in which the rules act. */
public final class Twin {
  /** Speeds, reservations and evictions are reconsidered this often. */
  private static final long TICK_MICROS = 250_000;

  private final TwinRecords records;
  private final TwinPool pool;
  private final TwinReservations reservations;
  private final TwinStarts starts;
  private final List<Arrivals> arrivals;
  private final int[] unfinished;
  private final long end;

  private Twin(Workload workload, Set<TwinRule> without) {
    records = new TwinRecords(workload);
    Layout layout = Layout.withoutFaults(workload, records.history.weights());
    pool = new TwinPool(layout, without, records);
    reservations = new TwinReservations(pool);
    starts = new TwinStarts(pool, reservations, new TwinEvictions(pool, reservations));
    arrivals = Arrivals.of(workload);
    unfinished = new int[arrivals.size()];
    end = Workload.micros(workload.runS());
  }

  public static void checkRunnable(Workload workload) {
    if (workload.faults().stream()
        .anyMatch(
            fault ->
                fault.kind() != Fault.Kind.REWEIGHT
                    || fault.forS() != null
                    || fault.everyS() != null)) {
      throw ApiException.invalid(
          "the twin takes no fault but a reweight that happens once and stays");
    }
  }

  public static Evidence play(Workload workload, Set<TwinRule> without) {
    checkRunnable(workload);
    return new Twin(workload, without).play();
  }

  private Evidence play() {
    long tick = 0;
    for (pool.now = 0; pool.now < end; pool.now = Math.min(tick, nextEvent())) {
      boolean ticks = pool.now == tick;
      tick += ticks ? TICK_MICROS : 0;
      step(ticks);
    }
    pool.now = end;
    pool.cancelAll();
    return records.close(end);
  }

  private long nextEvent() {
    long next = pool.nextEnd();
    for (Arrivals stream : arrivals) {
      next = Math.min(next, stream.nextMicros());
    }
    return next;
  }

  private void step(boolean ticks) {
    List<TwinRun> ended = new ArrayList<>();
    Set<TwinPeer> freed = new LinkedHashSet<>();
    Set<TwinLane> changed = new HashSet<>();
    while (pool.nextEnd() <= pool.now) {
      TwinRun run = pool.finishNext();
      ended.add(run);
      freed.add(run.peer);
      changed.add(run.lane);
      int stream = records.streamOf(run.task);
      unfinished[stream]--;
      submit(stream, 0, changed);
    }
    for (int stream = 0; stream < unfinished.length; stream++) {
      if (arrivals.get(stream).nextMicros() <= pool.now) {
        submit(stream, arrivals.get(stream).advance(), changed);
      }
    }
    pool.settle();
    ended.forEach(starts::keepRoomOf);
    if (ticks) {
      pool.peers.forEach(pool::pace);
      reservations.renew();
    } else {
      freed.forEach(pool::pace);
    }
    starts.startAll(ticks, freed, changed);
  }

  private void submit(int stream, int arrived, Set<TwinLane> changed) {
    Arrivals source = arrivals.get(stream);
    for (int left = arrived + source.shortfall(pool.now, unfinished[stream]); left > 0; left--) {
      changed.add(pool.submit(stream, source.drawDurationMs()).lane);
      unfinished[stream]++;
    }
  }
}
