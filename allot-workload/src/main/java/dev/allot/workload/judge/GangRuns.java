package dev.allot.workload.judge;

import static java.util.Objects.requireNonNullElse;

import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Violation.Promise;
import java.util.List;
import java.util.stream.Stream;

/** The runs of one task on several machines. A task on one has no further members. */
record GangRuns(List<Attempt> firsts, List<Attempt> further) {
  private static final long MOST_SPREAD_MICROS = 1_000_000;

  /** The runs of an attempt's members, from the first on. */
  List<Attempt> membersOf(Attempt first) {
    return Stream.concat(
            Stream.of(first), further.stream().filter(run -> run.number() == first.number()))
        .toList();
  }

  /** Each attempt as one run of all its slots, as it is charged. */
  List<Attempt> wholes() {
    return further.isEmpty()
        ? firsts
        : firsts.stream()
            .map(
                run ->
                    new Attempt(
                        run.peer(),
                        run.number(),
                        membersOf(run).stream().mapToInt(Attempt::slots).sum(),
                        run.startedAt(),
                        run.endedAt(),
                        run.killed(),
                        run.pauses(),
                        run.speeds()))
            .toList();
  }

  /** A peer that dies may take its records along, and a fault may delay a start. */
  void check(History history, int task, int machines, Findings findings) {
    long slackMicros = requireNonNullElse(history.clockUncertaintyMicros(), 0L);
    for (Attempt first : firsts) {
      List<Attempt> members = membersOf(first);
      boolean together =
          members.stream().map(Attempt::peer).distinct().count() == machines
              && members.stream()
                  .allMatch(
                      run ->
                          Math.abs(run.startedAt() - first.startedAt())
                              <= MOST_SPREAD_MICROS + slackMicros);
      if (!together && history.undisturbed()) {
        findings.add(
            Promise.CAPACITY,
            "a task did not start on all its machines within a second",
            () -> history.tasks().describe(task) + "; runs " + members);
      }
    }
  }
}
