package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.history.History;
import dev.allot.workload.history.InsideView;
import dev.allot.workload.history.Members;
import dev.allot.workload.report.FaultWaits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts the start waits of watched tasks by the faults that they met. */
final class FaultWaitMeter {
  private static final long AFTER_FAULT_MICROS = 5_000_000;

  /** The strikes of one kind that came within five seconds of the first. */
  private static final class Onset {
    final Fault.Kind kind;
    final Span span;
    final Map<String, Span> struck = new HashMap<>();
    final ByLane waits = new ByLane();
    long lastStartThereAt;

    Onset(Fault.Kind kind, long at) {
      this.kind = kind;
      span = new Span(at, at + AFTER_FAULT_MICROS);
      lastStartThereAt = at;
    }
  }

  private final History history;
  private final List<Onset> onsets = new ArrayList<>();
  private final ListMultimap<String, Onset> onsetsByAddress = ArrayListMultimap.create();
  private final ByLane healthy = new ByLane();
  private final ByLane faulty = new ByLane();
  private final Sample ordersInDoubt = new Sample();
  private final Sample shardLost = new Sample();

  FaultWaitMeter(History history) {
    this.history = history;
    Map<Fault.Kind, Onset> latest = new EnumMap<>(Fault.Kind.class);
    for (History.Strike strike : history.strikes()) {
      if (strike.kind() == Fault.Kind.REWEIGHT) {
        continue;
      }
      Onset onset = latest.get(strike.kind());
      if (onset == null || !onset.span.contains(strike.span().fromMicros())) {
        onset = new Onset(strike.kind(), strike.span().fromMicros());
        latest.put(strike.kind(), onset);
        onsets.add(onset);
      }
      onset.struck.put(strike.address(), strike.span());
      onsetsByAddress.put(strike.address(), onset);
    }
  }

  void add(int task, long waitedUntil, List<TaskRuns.Attempt> attempts) {
    attempts.forEach(this::noteStart);
    TaskStream stream = history.workload().streams().get(history.tasks().stream(task));
    Span wait = new Span(history.tasks().meantAt(task), waitedUntil);
    if (!stream.watchWait() || wait.fromMicros() < history.workload().window().fromMicros()) {
      return;
    }
    InsideView inside = history.insideView();
    if (onsets.isEmpty() || waitedUntil <= onsets.getFirst().span.fromMicros()) {
      healthy.add(stream.lane(), wait);
    } else if (inside == null
        ? firstAttemptNeverRan(attempts)
        : inside.ordersInDoubt().contains(task)) {
      ordersInDoubt.add(wait.lengthMicros());
    } else if (inside != null && inside.shardLost().contains(task)) {
      shardLost.add(wait.lengthMicros());
    } else {
      faulty.add(stream.lane(), wait);
      onsets.stream()
          .filter(onset -> onset.span.overlaps(wait))
          .forEach(onset -> onset.waits.add(stream.lane(), wait));
    }
  }

  /** All that real peers show of orders that were lost with their worker. */
  private static boolean firstAttemptNeverRan(List<TaskRuns.Attempt> attempts) {
    return !attempts.isEmpty() && attempts.getFirst().number() > 1;
  }

  private void noteStart(TaskRuns.Attempt attempt) {
    Members.Life life = onsets.isEmpty() ? null : history.members().life(attempt.peer());
    if (life == null) {
      return;
    }
    for (Onset onset : onsetsByAddress.get(life.address())) {
      if (requireNonNull(onset.struck.get(life.address())).contains(attempt.startedAt())) {
        onset.lastStartThereAt = Math.max(onset.lastStartThereAt, attempt.startedAt());
      }
    }
  }

  FaultWaits figures() {
    InsideView inside = history.insideView();
    return new FaultWaits(
        healthy.figures(),
        faulty.figures(),
        onsets.stream().map(FaultWaitMeter::after).toList(),
        apart(ordersInDoubt),
        apart(shardLost),
        inside == null ? null : inside.ownerMoves());
  }

  private static FaultWaits.AfterFault after(Onset onset) {
    long at = onset.span.fromMicros();
    return new FaultWaits.AfterFault(
        at / 1e6,
        onset.kind.toString(),
        onset.waits.figures(),
        (onset.lastStartThereAt - at) / 1e6);
  }

  private static FaultWaits.Apart apart(Sample waits) {
    return new FaultWaits.Apart(waits.size(), waits.percentileMs(100));
  }

  private static final class ByLane {
    private final Map<String, Sample> lanes = new TreeMap<>();
    private final Sample all = new Sample();

    void add(String lane, Span wait) {
      lanes.computeIfAbsent(lane, _ -> new Sample()).add(wait.lengthMicros());
      all.add(wait.lengthMicros());
    }

    FaultWaits.@Nullable Waits figures() {
      return lanes.entrySet().stream()
          .max(Comparator.comparingDouble(lane -> ms(lane.getValue(), 99)))
          .map(
              worst ->
                  new FaultWaits.Waits(
                      all.size(),
                      worst.getKey(),
                      ms(worst.getValue(), 50),
                      ms(worst.getValue(), 99),
                      ms(all, 100)))
          .orElse(null);
    }

    private static double ms(Sample waits, double percent) {
      return requireNonNull(waits.percentileMs(percent));
    }
  }
}
