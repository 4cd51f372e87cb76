package dev.allot.cli.job;

import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.cli.output.Progress;
import dev.allot.client.AllotClient;
import java.io.PrintWriter;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.Map;

/** Waits for a job to end. */
public final class JobWatcher {
  private JobWatcher() {}

  /** Returns how many of its tasks ended in each state. */
  public static Map<Task.State, Long> await(
      AllotClient client, JobSender.Sent job, PrintWriter err) {
    var ended = new EnumMap<Task.State, Long>(Task.State.class);
    long count = 0;
    String lane = job.lanes().size() == 1 ? job.lanes().iterator().next() : null;
    try (var progress = new Progress(err, "finished", job.tasks())) {
      Iterator<ResultPage> feed = client.follow(lane, null).iterator();
      while (count < job.tasks()) {
        for (Task task : feed.next().tasks()) {
          if (job.job().equals(task.job())) {
            ended.merge(task.state(), 1L, Long::sum);
            count++;
          }
        }
        progress.show(count);
      }
    }
    return ended;
  }
}
