package dev.allot.workload.judge;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.LivePool;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.TaskRuns.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rebuilds, for one moment of each second, what ran on each peer and what waited. The moments fall
 * all over their seconds, so that no rhythm of the load can hide between them.
 */
final class Snapshots {
  /**
   * The time that a pool has to put a task in a slot. That takes two replicated writes, which on
   * busy machines come to 70 ms at their 99th percentiles.
   */
  static final long HAND_OVER_MICROS = 100_000;

  /** The time in which every owner has heard that a lane waits. */
  private static final long NEWS_MICROS = 1_000_000;

  /** The pool has a minute to recover from a fault. */
  static final long RECOVERY_MICROS = 60_000_000;

  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final History history;
  private final Layout layout;
  private final List<List<Occupant>> arrivals = new ArrayList<>();
  private final List<Multiset<String>> slotsAboutToStart = new ArrayList<>();

  /** By snapshot and kind, the change in the number of tasks since the snapshot before. */
  private final int[][] moreWaiting;

  private final int[][] moreOverdue;

  /** By kind, the steps throughout which one task was known to wait. */
  private final List<BitSet> waitingSteps;

  Snapshots(History history, Layout layout) {
    this.history = history;
    this.layout = layout;
    for (int second = 0; second < layout.seconds; second++) {
      arrivals.add(new ArrayList<>());
      slotsAboutToStart.add(HashMultiset.create());
    }
    waitingSteps = layout.kinds.stream().map(_ -> new BitSet()).toList();
    moreWaiting = new int[layout.seconds + 1][layout.kinds.size()];
    moreOverdue = new int[layout.seconds + 1][layout.kinds.size()];
  }

  static long momentOf(int second) {
    return Workload.micros(second + (second + 1) * GOLDEN_RATIO % 1);
  }

  /** The first snapshot that is taken at that time or later. */
  static int firstFrom(long micros) {
    int second = Math.clamp(micros / 1_000_000, 0, Integer.MAX_VALUE - 2);
    return momentOf(second) >= micros ? second : second + 1;
  }

  /** A task whose peer was lost is not {@code ready} until that is removed, so is never overdue. */
  void waited(int stream, long fromMicros, long toMicros, boolean ready) {
    count(moreWaiting, layout.kindOf(stream), fromMicros, toMicros);
    if (ready) {
      count(moreOverdue, layout.kindOf(stream), fromMicros + HAND_OVER_MICROS, toMicros);
      int first = stepOf(fromMicros + NEWS_MICROS) + 1;
      waitingSteps.get(layout.kindOf(stream)).set(first, Math.max(first, stepOf(toMicros)));
    }
  }

  /**
   * Whether a task of the kind was known to wait at that very moment, which a snapshot cannot tell.
   */
  boolean knownToWait(int kind, long micros) {
    return waitingSteps.get(kind).get(stepOf(micros));
  }

  private int stepOf(long micros) {
    return StepSeries.stepOf(micros, layout.seconds);
  }

  private void count(int[][] changes, int kind, long fromMicros, long toMicros) {
    if (fromMicros < toMicros) {
      changes[Math.min(firstFrom(fromMicros), layout.seconds)][kind]++;
      changes[Math.min(firstFrom(toMicros), layout.seconds)][kind]--;
    }
  }

  void ran(int task, Attempt attempt, List<Leg> legs) {
    Members.Life life = history.members().life(attempt.peer());
    if (life == null || legs.isEmpty()) {
      return;
    }
    int first = firstFrom(attempt.startedAt());
    int before = firstFrom(attempt.startedAt() - HAND_OVER_MICROS);
    for (int second = before; second < Math.min(first, layout.seconds); second++) {
      slotsAboutToStart.get(second).add(life.address(), attempt.slots());
    }
    if (first < layout.seconds && momentOf(first) < legs.getLast().toMicros()) {
      TaskLog tasks = history.tasks();
      arrivals
          .get(first)
          .add(
              new Occupant(
                  layout,
                  tasks.stream(task),
                  life.address(),
                  attempt.slots(),
                  legs,
                  tasks.durationMs(task)));
    }
  }

  /** The runs that some snapshot finds, in the order of the first that does. */
  Stream<Occupant> runs() {
    return arrivals.stream().flatMap(List::stream);
  }

  void replay(Consumer<PoolSnapshot> viewer) {
    LivePool pool = layout.livePool();
    List<Occupant> present = new ArrayList<>();
    int[] waiting = new int[layout.kinds.size()];
    int[] overdue = new int[layout.kinds.size()];
    for (int second = 0; second < layout.seconds; second++) {
      long now = momentOf(second);
      for (int kind = 0; kind < waiting.length; kind++) {
        waiting[kind] += moreWaiting[second][kind];
        overdue[kind] += moreOverdue[second][kind];
      }
      pool.advanceTo(now);
      arrivals.get(second).sort(Comparator.comparingLong(Occupant::startedAt));
      present.addAll(arrivals.get(second));
      present.removeIf(run -> !run.advanceTo(now));
      viewer.accept(
          new PoolSnapshot(
              layout, pool.dues(), second, sites(pool, second), present, waiting, overdue));
    }
  }

  private Map<String, PeerState> sites(LivePool pool, int second) {
    Set<String> sick =
        history.strikes().stream()
            .filter(strike -> sickens(strike, momentOf(second)))
            .map(History.Strike::address)
            .collect(Collectors.toSet());
    Map<String, PeerState> sites = new LinkedHashMap<>();
    pool.peers()
        .forEach(
            (address, group) ->
                sites.put(
                    address,
                    new PeerState(
                        address,
                        group,
                        sick.contains(address),
                        slotsAboutToStart.get(second).count(address),
                        new ArrayList<>())));
    return sites;
  }

  /** Whether the peer that it struck may be unable to take work. */
  private static boolean sickens(History.Strike strike, long now) {
    Span span = strike.span();
    return switch (strike.kind()) {
      case KILL, WIPE, ROLLBACK, PAUSE, SPLIT, LEAVE, SLOW_DISK, SLOW_NETWORK ->
          span.fromMicros() <= now && now - RECOVERY_MICROS < span.toMicros();
      case JOIN -> span.fromMicros() <= now && now - RECOVERY_MICROS < span.fromMicros();
      case GOSSIP_LAG, CLOCK, REWEIGHT -> false;
    };
  }
}
