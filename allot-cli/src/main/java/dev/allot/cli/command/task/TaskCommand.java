package dev.allot.cli.command.task;

import dev.allot.api.Task;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.TaskText;
import dev.allot.client.AllotClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "task", description = "Show a task, with its result if it has one.")
public final class TaskCommand extends ReportCommand<Task> {
  @Parameters(paramLabel = "ID", description = "The task: its id, or JOB:ITEM.")
  String id;

  @Option(names = "--wait", description = "Wait until it has a result. Fails unless it succeeded.")
  boolean wait;

  @Override
  public Task fetch(AllotClient client) {
    Task task = NamedTask.call(client, id, "tasks", client::task);
    return wait && task.result() == null ? client.await(task.id()) : task;
  }

  @Override
  public void print(Task task, AllotClient client) {
    TaskText.print(task, out());
  }

  @Override
  public int exitCode(Task task) {
    return wait && task.state() != Task.State.SUCCEEDED && !task.wasSkipped() ? FAILED : OK;
  }
}
