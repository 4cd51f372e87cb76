package dev.allot.cli.command.task;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.job.JobWatcher;
import dev.allot.client.AllotClient;
import dev.allot.task.TaskRules;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Calls about one task, whose name people often give as that of its job. */
final class NamedTask {
  private static final Pattern JOB_AND_ITEM = Pattern.compile("(.+):(\\d{1,18})");

  private NamedTask() {}

  /**
   * A job of one task stands for it. For a larger one, a slip must not reach all its tasks.
   *
   * @param jobCommand the subcommand of {@code allot job} that does the like for a whole job
   */
  static <T> T call(AllotClient client, String name, String jobCommand, Function<String, T> call) {
    try {
      return call.apply(name);
    } catch (ApiException e) {
      if (e.error().code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
      List<Job> parts = jobsCalled(client, name);
      if (parts.isEmpty()) {
        return call.apply(idOfItem(client, name).orElseThrow(() -> e));
      }
      if (JobWatcher.sum(parts).total() > 1) {
        throw new CommandException(
            "'%s' is a job. Use `allot job %s` for all its tasks, or name one by its id or JOB:ITEM"
                .formatted(name, jobCommand));
      }
      return call.apply(
          NamedJob.tasksOf(client, TaskQuery.ALL, parts, null)
              .findFirst()
              .orElseThrow(() -> e)
              .id());
    }
  }

  /** For an item that its task's key does not spell out. It must be the only one of its number. */
  private static Optional<String> idOfItem(AllotClient client, String name) {
    Matcher item = JOB_AND_ITEM.matcher(name);
    if (!item.matches()) {
      return Optional.empty();
    }
    Long number = Long.valueOf(item.group(2));
    List<String> ids =
        jobsCalled(client, item.group(1)).stream()
            .flatMap(job -> NamedJob.tasksOf(client, TaskQuery.ALL, List.of(job), null))
            .filter(task -> number.equals(task.item()))
            .map(Task::id)
            .distinct()
            .toList();
    return ids.size() == 1 ? Optional.of(ids.getFirst()) : Optional.empty();
  }

  private static List<Job> jobsCalled(AllotClient client, String name) {
    try {
      return TaskRules.nameProblem("job", name) == null ? client.jobs(null, name) : List.of();
    } catch (ApiException _) {
      // That the task does not exist is sure, and an outage elsewhere must not hide it.
      return List.of();
    }
  }
}
