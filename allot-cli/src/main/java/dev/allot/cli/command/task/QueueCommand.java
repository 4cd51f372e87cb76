package dev.allot.cli.command.task;

import com.google.common.collect.Iterators;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.job.JobWatcher;
import dev.allot.client.AllotClient;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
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
    if (job != null) {
      // A misspelt name must not read as a job that has ended.
      var _ = JobWatcher.find(client, lane, job);
    }
    TaskQuery query = options.inLane(lane).ofJob(job);
    if (!states.isEmpty()) {
      return client.tasks(query).iterator();
    }
    // The second listing also takes running tasks, or it would miss those that start meanwhile.
    Set<String> shown = new HashSet<>();
    Iterator<Task> running = client.tasks(query.inStates(Set.of(Task.State.RUNNING))).iterator();
    Iterator<Task> all =
        client.tasks(query.inStates(Set.of(Task.State.RUNNING, Task.State.WAITING))).iterator();
    return Iterators.concat(
        Iterators.filter(running, task -> shown.add(task.id())),
        Iterators.filter(all, task -> !shown.contains(task.id())));
  }
}
