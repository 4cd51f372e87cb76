package dev.allot.cli.command.task;

import dev.allot.api.Task;
import dev.allot.api.TaskSignal;
import dev.allot.cli.command.ReportCommand;
import dev.allot.client.AllotClient;
import dev.allot.task.TaskRules;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "signal", description = "Send a signal to a running task.")
public final class SignalCommand extends ReportCommand<Task> {
  @Parameters(index = "0", paramLabel = "SIGNAL", description = "Such as USR1.")
  String signal;

  @Parameters(index = "1", paramLabel = "ID", description = "The task: its id, or JOB:ITEM.")
  String id;

  @Option(
      names = "--to",
      paramLabel = "WHICH",
      description = "Its processes that get it: main (the default), all, or env:NAME.")
  @Nullable String to;

  @Override
  public Task fetch(AllotClient client) {
    var sent = new TaskSignal(TaskSignal.nameOf(signal), to);
    TaskRules.check(sent);
    return NamedTask.call(client, id, "tasks", task -> client.signal(task, sent));
  }

  @Override
  public void print(Task task, AllotClient client) {
    out().println("SIG" + TaskSignal.nameOf(signal) + " was sent to task " + task.id());
  }
}
