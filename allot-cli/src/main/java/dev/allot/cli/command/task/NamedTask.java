package dev.allot.cli.command.task;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.cli.command.CommandException;
import dev.allot.client.AllotClient;
import dev.allot.task.TaskRules;
import java.util.function.Function;

/** Calls about one task, whose name people often give as that of its job. */
final class NamedTask {
  private NamedTask() {}

  /**
   * @param jobCommand the subcommand of {@code allot job} that does the like for a whole job
   */
  static <T> T call(AllotClient client, String name, String jobCommand, Function<String, T> call) {
    try {
      return call.apply(name);
    } catch (ApiException e) {
      if (e.error().code() == ApiError.Code.NOT_FOUND && isJob(client, name)) {
        throw new CommandException(
            "'%s' is a job. Use `allot job %s` for all its tasks, or name one by its id or JOB:ITEM"
                .formatted(name, jobCommand));
      }
      throw e;
    }
  }

  private static boolean isJob(AllotClient client, String name) {
    try {
      return TaskRules.nameProblem("job", name) == null && !client.jobs(null, name).isEmpty();
    } catch (ApiException _) {
      // That the task does not exist is sure, and an outage elsewhere must not hide it.
      return false;
    }
  }
}
