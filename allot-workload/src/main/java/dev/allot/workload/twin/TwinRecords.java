package dev.allot.workload.twin;

import dev.allot.api.Peers;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.Workload.Group;
import dev.allot.workload.history.Evidence;
import dev.allot.workload.history.History;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.history.TaskLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Writes down the twin's run as the load and the peers would, so that the same judge can read it.
 */
final class TwinRecords {
  final History history;
  private final TaskLog tasks;
  private final RunLog runs = new RunLog();

  TwinRecords(Workload workload) {
    history = new History(workload, "t");
    tasks = history.tasks();
    List<Peers.Peer> view = new ArrayList<>();
    for (Group group : workload.initialPeers()) {
      String id = Integer.toString(view.size());
      history.liveness().add(new History.Liveness(0, id, group, true));
      view.add(new Peers.Peer(id, id, group.slots(), "up", group.labels(), group.zone()));
    }
    history.members().saw(new Peers(1, view), 0, 0);
    workload.faults().stream()
        .sorted(Comparator.comparingDouble(Fault::atS))
        .forEach(
            fault ->
                history
                    .weights()
                    .add(new History.Weights(Workload.micros(fault.atS()), fault.lanes())));
  }

  /** Returns the task's number. */
  int accepted(int stream, int lengthMs, long now) {
    int task = tasks.add(stream, lengthMs, now);
    tasks.accept(task, tasks.key(task), now, now);
    return task;
  }

  int streamOf(int task) {
    return tasks.stream(task);
  }

  double lengthS(int task) {
    return tasks.durationMs(task) / 1e3;
  }

  void started(TwinRun run, long now) {
    runs.started(now, run.peer.id, tasks.key(run.task), run.attempt, run.slots);
  }

  void paced(TwinRun run, long now) {
    runs.speedChanged(now, run.peer.id, tasks.key(run.task), run.attempt, run.speed);
  }

  void ended(TwinRun run, boolean killed, long now) {
    runs.ended(now, run.peer.id, tasks.key(run.task), run.attempt, killed);
  }

  void succeeded(TwinRun run, long now) {
    finish(run.task, Task.State.SUCCEEDED, resultOf(run, now), now);
  }

  void cancelled(TwinRun run, long now) {
    finish(run.task, Task.State.CANCELLED, resultOf(run, now), now);
  }

  void cancelledWaiting(int task, long now) {
    finish(task, Task.State.CANCELLED, new Result(null, "", null, 0, null, 0, 0, null), now);
  }

  Evidence close(long now) {
    history.setEndedAt(now);
    return new Evidence(history, runs);
  }

  private static Result resultOf(TwinRun run, long now) {
    return new Result(
        0,
        "",
        run.peer.id,
        run.attempt,
        null,
        0,
        Math.round(1e3 * run.slots * run.doneS(now)),
        null);
  }

  private void finish(int task, Task.State state, Result result, long now) {
    tasks.finish(task, new Task(tasks.key(task), null, "", state, 0, 1, result, null), now);
  }
}
