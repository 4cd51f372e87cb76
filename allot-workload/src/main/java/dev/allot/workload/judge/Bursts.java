package dev.allot.workload.judge;

import dev.allot.api.Task;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Times each burst as a job, from its sending until the result of its last task is read. */
final class Bursts {
  private record Sent(long atMicros, int stream) {}

  private Bursts() {}

  /** In the order of their sending. One that the end of the run cut short has no time. */
  static List<Report.Burst> of(History history) {
    List<TaskStream> streams = history.workload().streams();
    TaskLog tasks = history.tasks();
    Map<Sent, Long> finishedAt =
        new TreeMap<>(Comparator.comparingLong(Sent::atMicros).thenComparingInt(Sent::stream));
    for (int task = 0; task < tasks.size(); task++) {
      TaskStream stream = streams.get(tasks.stream(task));
      if (stream.arrival().everyS() != null) {
        long lateMicros =
            (tasks.meantAt(task) - Workload.micros(stream.fromS()))
                % Workload.micros(stream.arrival().everyS());
        finishedAt.merge(
            new Sent(tasks.meantAt(task) - lateMicros, tasks.stream(task)),
            tasks.state(task) == Task.State.SUCCEEDED ? tasks.resultAt(task) : TaskLog.NEVER,
            Math::max);
      }
    }
    List<Report.Burst> bursts = new ArrayList<>();
    finishedAt.forEach(
        (sent, micros) ->
            bursts.add(
                new Report.Burst(
                    streams.get(sent.stream()).lane(),
                    sent.atMicros() / 1e6,
                    micros == TaskLog.NEVER ? null : (micros - sent.atMicros()) / 1e6)));
    return bursts;
  }
}
