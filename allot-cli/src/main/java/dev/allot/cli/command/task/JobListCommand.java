package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import dev.allot.api.Job;
import dev.allot.api.JobQuery;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.StatusLine;
import dev.allot.cli.output.Table;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints jobs as they come, so that a listing of any length starts at once. */
@Command(
    name = "list",
    description = "Count each job's tasks by state, and say how long it will likely take.")
final class JobListCommand extends Subcommand {
  private static final int JOBS_ON_A_TERMINAL = 200;
  private static final Set<Job.State> OPEN = Set.of(Job.State.UNFINISHED, Job.State.INCOMPLETE);

  @Parameters(paramLabel = "NAME", arity = "0..1", description = "Only this job.")
  @Nullable String name;

  @Option(names = "--lane", paramLabel = "LANE", description = "Only this lane and those under it.")
  @Nullable String lane;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      split = ",",
      description = "Only these, such as unfinished or failed,unknown.")
  Set<Job.State> states = EnumSet.noneOf(Job.State.class);

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after this many. Default: all, but 200 on a terminal.")
  @Nullable Integer limit;

  @Option(names = "--json", description = "Print JSON, as the HTTP interface does.")
  boolean json;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public boolean canShareJvm() {
    return true;
  }

  @Override
  public Integer call() throws IOException {
    if (limit != null && limit < 1) {
      throw usage("--limit must be 1 or more");
    }
    AllotClient client = connection.open(host());
    boolean watched = StatusLine.onTerminal() && host().stdio().outputIsDevice();
    int most = requireNonNullElse(limit, watched ? JOBS_ON_A_TERMINAL : Integer.MAX_VALUE);
    // One more shows whether any is left out.
    var query = new JobQuery(lane, states, (int) Math.min(most + 1L, JobQuery.MAX_LIMIT));
    Iterator<Job> all =
        name == null
            ? unfinishedFirst(client, query)
            : JobWatcher.find(client, lane, name).stream()
                .filter(job -> query.wants(job.state()))
                .iterator();
    if (!print(Iterators.partition(Iterators.limit(all, most), JobQuery.MAX_LIMIT))) {
      return FAILED;
    }
    if (limit == null && all.hasNext()) {
      err().println("There are more. --limit or a pipe lists them, and --state or --lane chooses.");
    }
    return OK;
  }

  /** The second pass takes any state, as a job may change its own between the two. */
  private static Iterator<Job> unfinishedFirst(AllotClient client, JobQuery query) {
    Set<Job.State> open = Sets.filter(OPEN, query::wants);
    boolean mixed = !open.isEmpty() && !open.equals(query.states());
    Stream<JobQuery> passes = mixed ? Stream.of(query.inStates(open), query) : Stream.of(query);
    Set<Long> listedFirst = new HashSet<>();
    return Iterators.concat(
        passes
            .map(
                pass ->
                    Iterators.filter(
                        client.allJobs(pass).iterator(),
                        job ->
                            pass.equals(query)
                                ? !listedFirst.contains(job.id())
                                : listedFirst.add(job.id())))
            .iterator());
  }

  /** Answers false if its reader has gone. */
  private boolean print(Iterator<List<Job>> parts) throws IOException {
    Table table = JobText.table();
    String before = "[";
    do {
      List<Job> part = Iterators.getNext(parts, List.of());
      if (json) {
        for (Job job : part) {
          out().print(before + asJson(job));
          before = ",";
        }
      } else {
        JobText.print(part, table, out());
      }
    } while (!out().checkError() && parts.hasNext());
    if (json) {
      out().println(before.equals("[") ? "[]" : "]");
    }
    return !out().checkError();
  }
}
