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
      List<Span> pauses) {
    /** The stretches before that time in which it was not suspended. */
    List<Span> runningUntil(long micros) {
      List<Span> running = new ArrayList<>(1 + pauses.size());
      long from = startedAt;
      for (Span pause : pauses) {
        if (pause.fromMicros() < micros) {
          running.add(new Span(from, pause.fromMicros()));
          from = pause.toMicros();
        }
      }
      if (from <= micros) {
        running.add(new Span(from, micros));
      }
      return running;
    }

    /** Its time not suspended, given that it has ended. */
    long ranMicros() {
      return runningUntil(endedAt).stream().mapToLong(Span::lengthMicros).sum();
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
    List<Attempt> attempts = new ArrayList<>(1);
    for (int run = lastRunOfTask[task]; run != NONE; run = runBefore[run]) {
      attempts.add(
          new Attempt(
              runs.peer(run),
              runs.attempt(run),
              runs.slots(run),
              sinceOrigin(runs.startedAt(run)),
              sinceOrigin(runs.endedAt(run)),
              runs.killed(run),
              pausesOf(run)));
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
