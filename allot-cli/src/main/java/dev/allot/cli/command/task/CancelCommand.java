package dev.allot.cli.command.task;

import dev.allot.api.Task;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.LateNotice;
import dev.allot.cli.output.TaskText;
import dev.allot.client.AllotClient;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Cancel tasks. A task that has finished keeps its result.")
public final class CancelCommand extends ReportCommand<List<Task>> {
  static final int AT_ONCE = 64;

  @Parameters(paramLabel = "ID", arity = "1..*", description = "The tasks: their ids, or JOB:ITEM.")
  List<String> ids;

  @Override
  public List<Task> fetch(AllotClient client) {
    // One after another, each task would get SIGTERM only when the last had ended.
    try (var _ = LateNotice.ofCancel(err())) {
      Function<String, Task> cancel = id -> NamedTask.call(client, id, "cancel", client::cancel);
      return ids.stream().gather(Gatherers.mapConcurrent(AT_ONCE, cancel)).toList();
    }
  }

  @Override
  public void print(List<Task> tasks, AllotClient client) {
    tasks.forEach(task -> out().println(TaskText.line(task)));
  }
}
