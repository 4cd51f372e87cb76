package dev.allot.cli.command.task;

import dev.allot.api.Task;
import dev.allot.cli.command.ReportCommand;
import dev.allot.client.AllotClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "requeue",
    description = "Stop a running task that is --requeueable, and let it start again.")
public final class RequeueCommand extends ReportCommand<Task> {
  @Parameters(paramLabel = "ID", description = "The task: its id, or JOB:ITEM.")
  String id;

  @Override
  public Task fetch(AllotClient client) {
    return NamedTask.call(client, id, "tasks", client::requeue);
  }

  @Override
  public void print(Task task, AllotClient client) {
    out().println("task " + task.id() + " will start again");
  }
}
