package dev.allot.cli.command.task;

import com.google.common.collect.Iterators;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.job.ItemOrder;
import dev.allot.client.AllotClient;
import dev.allot.task.TaskRules;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "tasks", description = "List a job's tasks, in any state.")
final class JobTasksCommand extends ListingCommand {
  /**
   * A longer listing is printed in the pool's order, as sorting it would hold up its first line.
   */
  private static final int MAX_SORTED = 20_000;

  private static final long MAX_CHARS_SORTED = 80 << 20;

  @Mixin final NamedJob job = new NamedJob();

  @Override
  Iterator<Task> tasks(AllotClient client, TaskQuery options) {
    List<Job> parts = job.parts(client);
    Iterator<Task> tasks = NamedJob.tasksOf(client, options, parts, job.lane).iterator();
    // One that finishes meanwhile comes twice, and the later is the newer.
    Map<String, Task> first = new LinkedHashMap<>();
    for (long chars = 0;
        first.size() < MAX_SORTED && chars < MAX_CHARS_SORTED && tasks.hasNext(); ) {
      Task task = shown(tasks.next());
      chars += sizeOf(task);
      first.put(task.id(), task);
    }
    return tasks.hasNext()
        ? Iterators.concat(first.values().iterator(), tasks)
        : first.values().stream().sorted(Comparator.comparing(ItemOrder::of)).iterator();
  }

  private static long sizeOf(Task task) {
    return (task.request() == null ? 0L : TaskRules.size(task.request()))
        + (task.result() == null ? 0 : task.result().output().length());
  }
}
