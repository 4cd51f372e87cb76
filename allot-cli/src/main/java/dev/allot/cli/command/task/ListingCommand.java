package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import dev.allot.api.ApiException;
import dev.allot.api.Peers;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.StatusLine;
import dev.allot.cli.output.TaskTable;
import dev.allot.client.AllotClient;
import dev.allot.gateway.pool.PeerNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that prints tasks as they come, so that a listing of any length starts at once. */
abstract class ListingCommand extends Subcommand {
  private static final int TASKS_PER_PART = 1_000;
  private static final int TASKS_ON_A_TERMINAL = 1_000;

  /** Each takes a call, and a message to its worker. */
  private static final int MOST_ASKED_FOR_USE = 200;

  private static final int CALLS_AT_ONCE = 32;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      split = ",",
      description = "Only these, such as running or failed,lost.")
  Set<Task.State> states = EnumSet.noneOf(Task.State.class);

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Only tasks that run, or ran, on this machine.")
  @Nullable String hostName;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after this many. Default: all, but 1000 on a terminal.")
  @Nullable Integer limit;

  @Option(names = "--json", description = "Print each task as one line of JSON.")
  boolean json;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  /** {@code query} has the filters of these options. */
  abstract Iterator<Task> tasks(AllotClient client, TaskQuery query);

  @Override
  public boolean canShareJvm() {
    return true;
  }

  @Override
  public final Integer call() throws IOException {
    if (limit != null && limit < 1) {
      throw usage("--limit must be 1 or more");
    }
    AllotClient client = connection.open(host());
    TaskQuery query =
        TaskQuery.ALL
            .inStates(states)
            .briefly(!json)
            .onHost(hostName == null ? null : hostCalled(client, hostName));
    Iterator<Task> all = tasks(client, query);
    boolean watched = StatusLine.onTerminal() && host().stdio().outputIsDevice();
    int most = requireNonNullElse(limit, watched ? TASKS_ON_A_TERMINAL : Integer.MAX_VALUE);
    Iterator<Task> tasks = Iterators.transform(Iterators.limit(all, most), this::shown);
    var table = new TaskTable();
    Iterator<List<Task>> parts = Iterators.partition(tasks, json ? 1 : TASKS_PER_PART);
    var asked = new AtomicInteger();
    do {
      List<Task> part = Iterators.getNext(parts, List.of());
      if (json) {
        for (Task task : part) {
          printJson(task);
        }
      } else {
        table.print(withUse(client, part, asked), out());
      }
      if (out().checkError()) {
        return FAILED;
      }
    } while (parts.hasNext());
    if (limit == null && all.hasNext()) {
      err()
          .println(
              "There are more. `allot job list` counts them, and --limit or a pipe lists them.");
    }
    return OK;
  }

  private static List<Task> withUse(AllotClient client, List<Task> part, AtomicInteger asked) {
    List<Task> shown = new ArrayList<>(part);
    IntStream.range(0, part.size())
        .filter(at -> part.get(at).state() == Task.State.RUNNING)
        .filter(_ -> asked.getAndIncrement() < MOST_ASKED_FOR_USE)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                CALLS_AT_ONCE, at -> Map.entry(at, withUse(client, part.get(at)))))
        .forEach(read -> shown.set(read.getKey(), read.getValue()));
    return shown;
  }

  /** A listing lacks the figures, and is worth more than they are. */
  private static Task withUse(AllotClient client, Task listed) {
    try {
      Task read = client.task(listed.id());
      return read.cpuMs() == null ? listed : read;
    } catch (ApiException _) {
      return listed;
    }
  }

  /** A table has no use for the request, which can be most of a task's size. */
  final Task shown(Task task) {
    return json ? task : task.withRequest(null);
  }

  /** A misspelt name must not read as a machine that runs nothing, and is safe to turn off. */
  private static String hostCalled(AllotClient client, String typed) {
    Peers pool = client.peers();
    try {
      return PeerNames.host(typed, pool);
    } catch (ApiException e) {
      // Results outlive the pool's memory of the machine that made them.
      if (client.tasks(TaskQuery.ALL.onHost(typed)).findAny().isPresent()) {
        return typed;
      }
      throw e;
    }
  }
}
