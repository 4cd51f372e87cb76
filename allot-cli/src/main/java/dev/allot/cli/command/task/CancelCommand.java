package dev.allot.cli.command.task;

import dev.allot.api.Task;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.TaskText;
import dev.allot.client.AllotClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Cancel tasks. A task that has finished keeps its result.")
public final class CancelCommand extends ReportCommand<List<Task>> {
  @Parameters(paramLabel = "ID", arity = "1..*", description = "The tasks.")
  List<String> ids;

  @Override
  protected List<Task> fetch(AllotClient client) {
    return ids.stream().map(client::cancel).toList();
  }

  @Override
  protected void print(List<Task> tasks, AllotClient client) {
    tasks.forEach(task -> out().println(TaskText.line(task)));
  }
}
