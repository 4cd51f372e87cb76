package dev.allot.cli.command.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.Job;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.ItemOrder;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.Prefetch;
import dev.allot.task.Reruns;
import dev.allot.task.TaskRules;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "logs",
    aliases = "output",
    description =
        "Print the output of a job's tasks, in their order. Fails unless all of it is there, and every task succeeded.")
final class JobLogsCommand extends Subcommand {
  /** Past this, output is not kept from the listing, and is read again in its turn. */
  private static final long MAX_BYTES_KEPT = 128 << 20;

  /** The JDK keeps five connections to a peer, and any more would each cost a handshake. */
  private static final int MOST_COMING = 4;

  private static final Duration PAUSE = Duration.ofMillis(500);

  @Mixin final NamedJob job = new NamedJob();

  @Option(
      names = {"-f", "--follow"},
      description = "Wait for each task in its turn.")
  boolean follow;

  @Option(names = "--headers", description = "Put a line with its name before each task's output.")
  boolean headers;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  private final Map<Piece, Prefetch<Output>> coming = new HashMap<>();
  private long bytesKept;
  private long unfinished;
  private long unsuccessful;
  private boolean whole = true;

  private record Piece(String id, OutputQuery query) {}

  /** A stream is null unless the listing had it whole. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Listed(
      String id, Task.State state, int attempts, byte @Nullable [] out, byte @Nullable [] err) {
    byte @Nullable [] whole(Output.Stream stream) {
      return stream == Output.Stream.STDOUT ? out : err;
    }

    boolean finished() {
      return state != Task.State.WAITING && state != Task.State.RUNNING;
    }
  }

  @Override
  public Integer call() throws IOException {
    AllotClient client = connection.open(host());
    List<Job> parts = job.partsToChange(client);
    // Until all tasks are there, it is not known which comes first.
    while (follow && awaitsTasks(JobWatcher.sum(parts))) {
      LockSupport.parkNanos(PAUSE.toNanos());
      parts = job.parts(client);
    }
    Job counts = JobWatcher.sum(parts);
    String lane = parts.size() == 1 ? parts.getFirst().lane() : job.lane;
    Map<ItemOrder, Listed> tasks = new TreeMap<>();
    NamedJob.tasksOf(client, TaskQuery.ALL, parts, lane)
        .forEach(task -> tasks.put(ItemOrder.of(task), keep(task)));
    takeFromRerun(client, lane, job.name, tasks);
    OutputStream out = new BufferedOutputStream(host().stdio().out());
    Iterator<Listed> later = tasks.values().iterator();
    for (Map.Entry<ItemOrder, Listed> entry : tasks.entrySet()) {
      while (coming.size() < MOST_COMING && later.hasNext()) {
        prefetch(client, later.next());
      }
      print(client, Text.printable(entry.getKey().key()), entry.getValue(), out);
    }
    out.flush();
    complain(counts.total() - tasks.size(), "had expired");
    if (!JobText.gaps(counts).isEmpty()) {
      complain("the job is not whole: " + JobText.gaps(counts));
    }
    complain(unfinished, "had not finished; --follow waits for them");
    complain(unsuccessful, "did not succeed; `allot job tasks` shows why");
    if (whole) {
      judge(counts.state().ended() ? counts : JobWatcher.sum(job.parts(client)));
    }
    return whole ? OK : FAILED;
  }

  /** A job can lack tasks of which its counts and its listing say nothing. */
  private void judge(Job counts) {
    if (counts.state() == Job.State.UNKNOWN) {
      complain(JobText.IN_DOUBT);
    } else if (counts.state() == Job.State.FAILED) {
      complain(JobText.isAbandoned(counts) ? JobText.ABANDONED : "the job has failed");
    }
  }

  private static boolean awaitsTasks(Job counts) {
    return !counts.state().ended() && !JobText.gaps(counts).isEmpty();
  }

  /** Puts each task that {@code allot job rerun} made in the place of the one that it repeats. */
  private void takeFromRerun(
      AllotClient client, @Nullable String lane, String name, Map<ItemOrder, Listed> tasks) {
    Map<String, ItemOrder> places = new HashMap<>();
    tasks.forEach(
        (place, task) -> {
          if (task.finished() && task.state() != Task.State.SUCCEEDED) {
            places.put(task.id(), place);
          }
        });
    String rerun = Reruns.nameAfter(name);
    if (places.isEmpty()
        || TaskRules.nameProblem("job", rerun) != null
        || client.jobs(lane, rerun).stream().noneMatch(each -> name.equals(each.rerunOf()))) {
      return;
    }
    Map<ItemOrder, Listed> repeats = new HashMap<>();
    client
        .tasks(TaskQuery.ALL.inLane(lane).ofJob(rerun))
        .forEach(
            task -> {
              ItemOrder place = places.get(Reruns.repeatedBy(task.job(), task.key()));
              if (place != null) {
                repeats.put(place, keep(task));
              }
            });
    if (repeats.isEmpty()) {
      return;
    }
    err().println("What did not succeed was run again, as " + Text.printable(rerun) + ".");
    tasks.putAll(repeats);
    takeFromRerun(client, lane, rerun, tasks);
  }

  private Listed keep(Task task) {
    // A skipped task has printed nothing, and is no failure.
    Task.State state = task.wasSkipped() ? Task.State.SUCCEEDED : task.state();
    return new Listed(
        task.id(),
        state,
        task.attempts(),
        keep(task, Output.Stream.STDOUT),
        keep(task, Output.Stream.STDERR));
  }

  private byte @Nullable [] keep(Task task, Output.Stream stream) {
    Result result = task.result();
    boolean plain = task.stdoutFile() == null && task.stderrFile() == null;
    if (result == null || result.exitCode() == null || !plain || bytesKept >= MAX_BYTES_KEPT) {
      return null;
    }
    Output tail = result.output(stream, 0);
    if (tail == null || tail.offset() > 0) {
      return null;
    }
    bytesKept += tail.end();
    return tail.bytes();
  }

  private void prefetch(AllotClient client, Listed task) {
    for (Output.Stream stream : Output.Stream.values()) {
      if (task.finished() && task.attempts() > 0 && task.whole(stream) == null) {
        OutputQuery first = OutputQuery.of(task.attempts(), stream, 0);
        coming.put(
            new Piece(task.id(), first), new Prefetch<>(() -> client.output(task.id(), first)));
      }
    }
  }

  private Output piece(AllotClient client, Listed task, OutputQuery query) {
    byte[] listed = task.whole(query.stream());
    if (listed != null) {
      return new Output(task.attempts(), 0, listed, true);
    }
    Prefetch<Output> begun = coming.remove(new Piece(task.id(), query));
    return begun == null ? client.output(task.id(), query) : begun.get();
  }

  private void print(AllotClient client, String name, Listed listed, OutputStream out)
      throws IOException {
    if (!listed.finished()) {
      if (follow) {
        out.flush();
        print(client, name, keep(client.await(listed.id())), out);
      } else {
        unfinished++;
      }
      return;
    }
    unsuccessful += listed.state() == Task.State.SUCCEEDED ? 0 : 1;
    if (headers) {
      out.write(("==> " + name + " <==\n").getBytes(UTF_8));
    }
    if (listed.out() != null && listed.err() != null) {
      out.write(listed.out());
      if (listed.err().length > 0) {
        out.flush();
        host().stdio().err().write(listed.err());
      }
    } else if (listed.attempts() > 0) {
      out.flush();
      var copier =
          new OutputCopier(
              (_, query) -> piece(client, listed, query), host().stdio(), err(), name + ": ");
      copier.copy(listed.id(), listed.attempts(), false);
      whole &= copier.wasWhole();
    }
  }

  private void complain(long tasks, String what) {
    if (tasks > 0) {
      complain(Text.count(tasks, "task") + " " + what);
    }
  }

  private void complain(String message) {
    whole = false;
    err().println("allot: " + message);
  }
}
