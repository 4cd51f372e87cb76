package dev.allot.cli.job;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;

/** Tells a user that tasks have succeeded without the files that they were to collect. */
public final class UnmatchedGlobs {
  private static final int RESULTS_READ = 200;

  private UnmatchedGlobs() {}

  /** It reads only a page of each part's results. */
  public static void tell(AllotClient client, List<Job> parts, PrintWriter err) {
    TaskQuery succeeded = TaskQuery.ALL.inStates(Set.of(Task.State.SUCCEEDED));
    for (Job part : parts) {
      TaskQuery ofPart = succeeded.inLane(part.lane()).ofJob(part.job());
      for (Task task : pageOf(client, ofPart)) {
        String reason = requireNonNull(task.result()).reason();
        if (reason != null && reason.contains(Result.NOTHING_TO_COLLECT)) {
          err.println(
              "allot: task %s succeeded, but %s; `allot job tasks` shows any others"
                  .formatted(task.id(), Text.printable(reason)));
          return;
        }
      }
    }
  }

  private static List<Task> pageOf(AllotClient client, TaskQuery query) {
    try {
      return client.tasks(query, null, RESULTS_READ).tasks();
    } catch (ApiException _) {
      // The job's own outcome is known, and must still be told.
      return List.of();
    }
  }
}
