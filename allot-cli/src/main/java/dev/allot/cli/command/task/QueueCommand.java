package dev.allot.cli.command.task;

import com.google.common.collect.Iterators;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.job.JobWatcher;
import dev.allot.client.AllotClient;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "queue",
    description = "List the tasks that run, with their hosts, and then those that wait, and why.")
public final class QueueCommand extends ListingCommand {
  @Option(names = "--lane", paramLabel = "LANE", description = "Only this lane and those under it.")
  @Nullable String lane;

  @Option(names = "--job", paramLabel = "NAME", description = "Only this job.")
  @Nullable String job;

  @Override
  Iterator<Task> tasks(AllotClient client, TaskQuery options) {
    // A misspelt name must not read as a job that has ended.
    List<Job> parts = job == null ? null : JobWatcher.find(client, lane, job);
    Function<TaskQuery, Iterator<Task>> list =
        query ->
            (parts == null
                    ? client.tasks(query.inLane(lane))
                    : NamedJob.tasksOf(client, query, parts, lane))
                .iterator();
    if (!states.isEmpty()) {
      return list.apply(options);
    }
    // The second listing also takes running tasks, or it would miss those that start meanwhile.
    Set<String> shown = new HashSet<>();
    Iterator<Task> running = list.apply(options.inStates(Set.of(Task.State.RUNNING)));
    Iterator<Task> all =
        list.apply(options.inStates(Set.of(Task.State.RUNNING, Task.State.WAITING)));
    return Iterators.concat(
        Iterators.filter(running, task -> shown.add(task.id())),
        Iterators.filter(all, task -> !shown.contains(task.id())));
  }
}
