package dev.allot.cli.command.task;

import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.StatusLine;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "logs",
    description =
        "Print a task's output, and its errors to standard error. Fails if part is missing.")
public final class LogsCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = "The task: its id, or JOB:ITEM.")
  String id;

  @Option(
      names = {"-f", "--follow"},
      description = "Go on until the task has a result, through any further attempts.")
  boolean follow;

  @Option(
      names = "--attempt",
      paramLabel = "N",
      description = "Only this attempt, counted from 1. Default: the latest.")
  @Nullable Integer attempt;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    AllotClient client = connection.open(host());
    var copier = new OutputCopier(client::output, host().stdio(), err(), "");
    Task task = NamedTask.call(client, id, "logs", client::task);
    if (attempt != null) {
      if (attempt < 1 || attempt > task.attempts()) {
        throw new CommandException(
            "task " + id + " has had " + Text.count(task.attempts(), "attempt"));
      }
      copier.copy(task, attempt, follow);
    } else if (follow) {
      followAttempts(client, copier, task);
    } else if (task.attempts() > 0) {
      copier.copy(task.id(), task.attempts(), false);
      if (copier.wasSilent()
          && task.state() == Task.State.RUNNING
          && task.cause() == Explanation.Cause.SUSPENDED) {
        throw new CommandException(
            "the output is on a peer that fell silent; see `allot why`, or wait with --follow");
      }
    } else {
      err().println("The task has not started; it is " + Text.word(task.state()) + ".");
    }
    // In a script, standard error is the task's own.
    if (copier.wasSilent() && StatusLine.onTerminal()) {
      err().println("The task has printed nothing.");
    }
    return copier.wasWhole() ? OK : FAILED;
  }

  private void followAttempts(AllotClient client, OutputCopier copier, Task first)
      throws IOException {
    int firstShown = Math.max(1, first.attempts());
    int next = firstShown;
    for (Task task = first;
        next <= task.attempts() || task.result() == null;
        task = client.task(first.id(), OutputCopier.POLL_INTERVAL)) {
      for (; next <= task.attempts(); next++) {
        if (next > firstShown) {
          err().println("[allot: attempt " + next + "]");
        }
        copier.copy(first.id(), next, true);
      }
    }
  }
}
