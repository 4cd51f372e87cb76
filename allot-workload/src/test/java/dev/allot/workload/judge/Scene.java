package dev.allot.workload.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Peers;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.history.Evidence;
import dev.allot.workload.history.History;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation;
import dev.allot.workload.report.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * A run that is written down rather than simulated. Its pool is three peers of 4 slots and 4,096
 * MB, with the label {@code gpu}. Streams and lanes are numbered alike, and times are in seconds.
 */
final class Scene {
  static final int END = 900;

  private record Note(long atMicros, Runnable write) {}

  final RunLog runs = new RunLog();
  final History history;
  private final List<Note> notes = new ArrayList<>();
  private double waitS;

  /** Each stream is given by its further keys. Lanes l0, l1 and l2 have equal weights. */
  Scene(String settings, String... streams) {
    String json =
        """
        {'run_s': %d, 'pool': [{'peers': 3, 'slots': 4, 'memory_mb': 4096, 'labels': ['gpu'], 'devices': {'fpga': 2}}],
         'lanes': {'l0': 1, 'l1': 1, 'l2': 1}, 'streams': %s%s}
        """
            .formatted(
                END,
                IntStream.range(0, streams.length).mapToObj(i -> stream(i, streams[i])).toList(),
                more(settings));
    Workload workload = WorkloadFile.parse(json.replace('\'', '"'));
    history = new History(workload, "t");
    history.setEndedAt(Workload.micros(END + 1));
    List<Peers.Peer> peers = new ArrayList<>();
    for (String peer : List.of("0", "1", "2")) {
      peers.add(new Peers.Peer(peer, peer, 4, "up", List.of(), ""));
      history.liveness().add(new History.Liveness(0, peer, workload.groupOf(0), true));
    }
    history.members().saw(new Peers(1, peers), 0, 0);
  }

  private static String stream(int lane, String keys) {
    return "{%s%s'duration_ms': {'fixed': 9000}%s}"
        .formatted(
            keys.contains("lane") ? "" : "'lane': 'l" + lane + "', ",
            keys.contains("arrival") ? "" : "'arrival': {'outstanding': 1}, ",
            more(keys));
  }

  private static String more(String keys) {
    return keys.isEmpty() ? "" : ", " + keys;
  }

  /** Twenty tasks that never start. */
  Scene backlog(int stream, double from, double to) {
    for (int i = 0; i < 20; i++) {
      int task = accept(stream, 1_000, from);
      // The load cancels only at the end, but what it does earlier is no concern of these scenes.
      finish(task, Task.State.CANCELLED, new Result(0, "", null, 0, null, 0, 0, null), to);
    }
    return this;
  }

  /** One task for each digit, on the peer of that number. */
  Scene run(int stream, String peers, double from, double to) {
    return run(stream, peers, from, to, 0, 0, 1);
  }

  /** The same, at a lower speed for a time. At a speed of 0 they are paused. */
  Scene run(
      int stream,
      String peers,
      double from,
      double to,
      double slowFrom,
      double slowTo,
      double speed) {
    int slots = history.workload().streams().get(stream).slotsOrDefault();
    int lengthMs = (int) (1000 * (to - from - (slowTo - slowFrom) * (1 - speed)));
    for (int digit : peers.chars().toArray()) {
      String peer = Character.toString(digit);
      int task = accept(stream, lengthMs, from - waitS);
      String id = Integer.toString(task);
      note(from, 2, at -> runs.started(at, peer, id, 1, slots));
      if (speed == 0) {
        note(slowFrom, 1, at -> runs.suspended(at, peer, id, 1));
        note(slowTo, 2, at -> runs.resumed(at, peer, id, 1));
      } else if (speed < 1) {
        note(slowFrom, slowFrom == from ? 2 : 1, at -> runs.speedChanged(at, peer, id, 1, speed));
        note(slowTo, 2, at -> runs.speedChanged(at, peer, id, 1, 1));
      }
      note(to, 0, at -> runs.ended(at, peer, id, 1, false));
      finish(
          task,
          Task.State.SUCCEEDED,
          new Result(0, "", peer, 1, null, 0, (long) slots * lengthMs, null),
          to);
    }
    return this;
  }

  /** One task on that peer, which was sent so long before it started. */
  Scene runAfterWaiting(int stream, String peer, double wait, double from, double to) {
    waitS = wait;
    run(stream, peer, from, to);
    waitS = 0;
    return this;
  }

  /** One task of 5 s on peer 0. It is evicted after a second, and starts again after the pause. */
  Scene evicted(int stream, int times, double from, double pause) {
    int task = accept(stream, 5_000, from);
    String id = Integer.toString(task);
    for (int i = 0; i <= times; i++) {
      int attempt = i + 1;
      boolean killed = i < times;
      double start = from + i * (1 + pause);
      note(start, 2, at -> runs.started(at, "0", id, attempt, 1));
      note(start + (killed ? 1 : 5), 0, at -> runs.ended(at, "0", id, attempt, killed));
    }
    finish(
        task,
        Task.State.SUCCEEDED,
        new Result(0, "", "0", times + 1, null, 0, 5_000, null),
        from + times * (1 + pause) + 5);
    return this;
  }

  /** Tasks of that length, one after another. */
  Scene runs(int stream, String peers, double from, double to, double length) {
    for (int i = 0; from + i * length < to; i++) {
      run(stream, peers, from + i * length, Math.min(to, from + (i + 1) * length));
    }
    return this;
  }

  /** At one time, ends come first, then slowing, then starts. */
  private void note(double second, int order, LongConsumer write) {
    long at = Workload.micros(second) + order;
    notes.add(new Note(at, () -> write.accept(at)));
  }

  private int accept(int stream, int lengthMs, double second) {
    long at = Workload.micros(second);
    int task = history.tasks().add(stream, lengthMs, at);
    history.tasks().accept(task, Integer.toString(task), at, at);
    return task;
  }

  private void finish(int task, Task.State state, Result result, double second) {
    Task finished = new Task(Integer.toString(task), "t" + task, "", state, 0, 1, result, null);
    history.tasks().finish(task, finished, Workload.micros(second));
  }

  Report report() {
    return report(JudgeRules.OLD);
  }

  Report report(JudgeRules rules) {
    notes.sort(Comparator.comparingLong(Note::atMicros));
    notes.forEach(note -> note.write().run());
    notes.clear();
    return Judge.judge(new Evidence(history, runs), rules);
  }

  /** What it breaks by the old rules. The mended ones must find all of that too. */
  List<String> broken() {
    List<String> broken = broken(JudgeRules.OLD);
    assertThat(broken(JudgeRules.MENDED)).as("by the mended rules").containsAll(broken);
    return broken;
  }

  /** What it breaks of fairness and capacity. */
  List<String> broken(JudgeRules rules) {
    return report(rules).violations().stream()
        .filter(
            violation -> Set.of(Promise.FAIRNESS, Promise.CAPACITY).contains(violation.promise()))
        .map(Violation::what)
        .toList();
  }
}
