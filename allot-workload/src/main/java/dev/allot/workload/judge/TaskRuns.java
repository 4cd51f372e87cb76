package dev.allot.workload.judge;

import dev.allot.workload.format.Span;
import dev.allot.workload.history.History;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.history.TaskLog;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Joins the peers' records to the load's tasks, on the history's time scale. */
final class TaskRuns {
  /** One start of a task. It ends at {@link TaskLog#NEVER} if its peer died first. */
  record Attempt(
      String peer,
      int number,
      int slots,
      long startedAt,
      long endedAt,
      boolean killed,
      List<Span> pauses,
      List<RunLog.Speed> speeds) {
    /**
     * Its time before that moment, cut wherever the part of its slots that it was given changed.
     */
    List<Leg> legsUntil(long micros) {
      List<Leg> legs = new ArrayList<>(1 + speeds.size() + 2 * pauses.size());
      int nextSpeed = 0;
      int nextPause = 0;
      double speed = 1;
      for (long from = startedAt; from < micros; ) {
        while (nextSpeed < speeds.size() && speeds.get(nextSpeed).atMicros() <= from) {
          speed = speeds.get(nextSpeed++).speed();
        }
        while (nextPause < pauses.size() && pauses.get(nextPause).toMicros() <= from) {
          nextPause++;
        }
        long to = nextSpeed < speeds.size() ? speeds.get(nextSpeed).atMicros() : micros;
        boolean paused = false;
        if (nextPause < pauses.size()) {
          Span pause = pauses.get(nextPause);
          paused = pause.contains(from);
          to = paused ? pause.toMicros() : Math.min(to, pause.fromMicros());
        }
        to = Math.min(to, micros);
        legs.add(new Leg(from, to, paused ? 0 : speed, paused));
        from = to;
      }
      return legs;
    }

    /** The time that it would have taken at full speed to do what it had done by then. */
    double ranMicrosBy(long micros) {
      return legsUntil(micros).stream().mapToDouble(Leg::ranMicros).sum();
    }

    boolean slowed() {
      return speeds.stream().anyMatch(change -> change.speed() < 1);
    }

    /** Whether it was ever slowed or paused. */
    boolean heldBack() {
      return !pauses.isEmpty() || slowed();
    }

    @Override
    public String toString() {
      return "attempt %s on %s from %s to %s%s%s"
          .formatted(
              number,
              peer,
              History.seconds(startedAt),
              describeEnd(endedAt),
              killed ? ", killed" : "",
              describePauses());
    }

    private String describePauses() {
      return pauses.stream()
          .map(
              pause ->
                  ", suspended from "
                      + History.seconds(pause.fromMicros())
                      + " to "
                      + describeEnd(pause.toMicros()))
          .collect(Collectors.joining());
    }

    private static String describeEnd(long micros) {
      return micros == TaskLog.NEVER ? "no end" : History.seconds(micros);
    }
  }

  private static final int NONE = -1;

  private final RunLog runs;
  private final long originMicros;
  private final int[] lastRunOfTask;
  private final int[] runBefore;

  /** Runs of tasks that the load does not know are other clients' work, and are left out. */
  TaskRuns(History history, RunLog runs) {
    this.runs = runs;
    this.originMicros = history.originMicros();
    TaskLog tasks = history.tasks();
    Long2IntOpenHashMap taskById = new Long2IntOpenHashMap(tasks.size());
    taskById.defaultReturnValue(NONE);
    for (int task = 0; task < tasks.size(); task++) {
      if (tasks.isAccepted(task)) {
        taskById.put(tasks.idPrint(task), task);
      }
    }
    lastRunOfTask = new int[tasks.size()];
    Arrays.fill(lastRunOfTask, NONE);
    runBefore = new int[runs.size()];
    for (int run = 0; run < runs.size(); run++) {
      int task = taskById.get(runs.idPrint(run));
      if (task != NONE) {
        runBefore[run] = lastRunOfTask[task];
        lastRunOfTask[task] = run;
      }
    }
  }

  /** In the order of their claims, which no clock can confuse. */
  List<Attempt> of(int task) {
    return of(task, false);
  }

  /** The members of its attempts, but for the first of each, if it is on several machines. */
  List<Attempt> furtherMembersOf(int task) {
    return of(task, true);
  }

  private List<Attempt> of(int task, boolean further) {
    List<Attempt> attempts = new ArrayList<>(1);
    for (int run = lastRunOfTask[task]; run != NONE; run = runBefore[run]) {
      if (runs.further(run) != further) {
        continue;
      }
      attempts.add(
          new Attempt(
              runs.peer(run),
              runs.attempt(run),
              runs.slots(run),
              sinceOrigin(runs.startedAt(run)),
              sinceOrigin(runs.endedAt(run)),
              runs.killed(run),
              pausesOf(run),
              runs.speeds(run).stream()
                  .map(change -> new RunLog.Speed(sinceOrigin(change.atMicros()), change.speed()))
                  .toList()));
    }
    if (attempts.size() > 1) {
      attempts.sort(Comparator.comparingInt(Attempt::number).thenComparingLong(Attempt::startedAt));
    }
    return attempts;
  }

  private List<Span> pausesOf(int run) {
    List<Span> pauses = runs.pauses(run);
    return pauses.isEmpty()
        ? pauses
        : pauses.stream()
            .map(pause -> new Span(sinceOrigin(pause.fromMicros()), sinceOrigin(pause.toMicros())))
            .toList();
  }

  private long sinceOrigin(long micros) {
    return micros == TaskLog.NEVER ? micros : micros - originMicros;
  }
}
