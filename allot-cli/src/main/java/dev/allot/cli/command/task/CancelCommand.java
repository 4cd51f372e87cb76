package dev.allot.cli.command.task;

import dev.allot.api.ApiException;
import dev.allot.api.Task;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.LateNotice;
import dev.allot.cli.output.TaskText;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Cancel tasks. A task that has finished keeps its result.")
public final class CancelCommand extends ReportCommand<List<Task>> {
  static final int AT_ONCE = 64;

  @Parameters(paramLabel = "ID", arity = "1..*", description = "The tasks: their ids, or JOB:ITEM.")
  List<String> ids;

  private final Queue<String> failures = new ConcurrentLinkedQueue<>();

  @Override
  public List<Task> fetch(AllotClient client) {
    // One after another, each task would get SIGTERM only when the last had ended.
    try (var _ = LateNotice.ofCancel(err())) {
      List<Task> tasks =
          ids.stream()
              .gather(Gatherers.mapConcurrent(AT_ONCE, (String id) -> cancel(client, id)))
              .flatMap(Optional::stream)
              .toList();
      if (!failures.isEmpty()) {
        throw new CommandException(
            String.join("\n", failures)
                + (tasks.isEmpty()
                    ? ""
                    : "\nThe cancel of the other "
                        + Text.count(tasks.size(), "task")
                        + " stands."));
      }
      return tasks;
    }
  }

  /** One task that cannot be cancelled must not spare the others. */
  private Optional<Task> cancel(AllotClient client, String id) {
    try {
      return Optional.of(NamedTask.call(client, id, "cancel", client::cancel));
    } catch (ApiException | CommandException e) {
      failures.add((ids.size() == 1 ? "" : id + ": ") + e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public void print(List<Task> tasks, AllotClient client) {
    tasks.forEach(task -> out().println(TaskText.line(task)));
  }
}
