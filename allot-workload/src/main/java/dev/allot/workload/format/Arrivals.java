package dev.allot.workload.format;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One stream's tasks for one seed. The load and the ideal scheduler draw the same ones. */
public final class Arrivals {
  public static final long NO_MORE = Long.MAX_VALUE;

  private final Arrival arrival;
  private final Durations durations;
  private final SplittableRandom moments;
  private final SplittableRandom lengths;
  private final List<Span> spans;
  private final long firstBurstMicros;

  private int span;
  private long nextMicros = -1;
  private int spanAtHand;

  private Arrivals(TaskStream stream, double runS, SplittableRandom random) {
    arrival = stream.arrival();
    durations = stream.durationMs();
    moments = random.split();
    lengths = random.split();
    spans = stream.activeSpans(runS);
    firstBurstMicros = Workload.micros(stream.fromS());
    findNext();
  }

  public static List<Arrivals> of(Workload workload) {
    SplittableRandom random = new SplittableRandom(workload.seed());
    List<Arrivals> all = new ArrayList<>();
    for (TaskStream stream : workload.streams()) {
      all.add(new Arrivals(stream, workload.runS(), random.split()));
    }
    return all;
  }

  /** The next moment at which tasks arrive or a closed loop wakes, or {@link #NO_MORE}. */
  public long nextMicros() {
    return nextMicros;
  }

  /** Moves past that moment, and returns how many tasks arrive at it. */
  public int advance() {
    findNext();
    return arrival.perS() != null ? 1 : requireNonNullElse(arrival.burst(), 0);
  }

  /** How many tasks a closed loop must add now. Time must not go back between calls. */
  public int shortfall(long nowMicros, int unfinished) {
    while (spanAtHand < spans.size() && spans.get(spanAtHand).toMicros() <= nowMicros) {
      spanAtHand++;
    }
    boolean active = spanAtHand < spans.size() && spans.get(spanAtHand).contains(nowMicros);
    return active ? Math.max(0, requireNonNullElse(arrival.outstanding(), 0) - unfinished) : 0;
  }

  public int drawDurationMs() {
    return durations.drawMs(lengths);
  }

  private void findNext() {
    for (; span < spans.size(); span++) {
      long candidate = firstMomentIn(spans.get(span));
      if (candidate < spans.get(span).toMicros()) {
        nextMicros = candidate;
        return;
      }
    }
    nextMicros = NO_MORE;
  }

  private long firstMomentIn(Span active) {
    if (arrival.perS() != null) {
      double gapS = -StrictMath.log(1 - moments.nextDouble()) / arrival.perS();
      return Math.max(nextMicros, active.fromMicros()) + Workload.micros(Math.min(gapS, 1e9));
    }
    if (arrival.everyS() != null) {
      long period = Workload.micros(arrival.everyS());
      long earliest = Math.max(nextMicros + 1, active.fromMicros());
      return firstBurstMicros + Math.ceilDiv(earliest - firstBurstMicros, period) * period;
    }
    return nextMicros < active.fromMicros() ? active.fromMicros() : NO_MORE;
  }
}
