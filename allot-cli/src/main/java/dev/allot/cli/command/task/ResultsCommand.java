package dev.allot.cli.command.task;

import dev.allot.api.Job;
import dev.allot.api.Outage;
import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.output.StatusLine;
import dev.allot.cli.output.TaskText;
import dev.allot.client.AllotClient;
import dev.allot.files.Collected;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "results", description = "List finished tasks, each once.")
public final class ResultsCommand extends Subcommand {
  private static final Duration FOLLOW_POLL = Duration.ofSeconds(5);

  @Option(names = "--lane", paramLabel = "LANE", description = "Only this lane and those under it.")
  @Nullable String lane;

  @Option(names = "--job", paramLabel = "NAME", description = "Only this job.")
  @Nullable String job;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      split = ",",
      description = "Only these, such as failed,lost.")
  List<Task.State> states = new ArrayList<>();

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "Carry on from where an earlier listing ended.")
  @Nullable String after;

  @Option(names = "--cursor", description = "End with the cursor, also on a terminal.")
  boolean showCursor;

  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing results as they come.")
  boolean follow;

  @Option(names = "--json", description = "Print each task as one line of JSON.")
  boolean json;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  private Predicate<Task> isWanted = _ -> true;

  @Override
  public Integer call() throws IOException {
    if (states.contains(Task.State.WAITING) || states.contains(Task.State.RUNNING)) {
      throw usage("only finished tasks have results; `allot queue` lists the others");
    }
    AllotClient client = connection.open(host());
    if (job != null) {
      JobWatcher.meantById(client, lane, job).forEach(this::keepTo);
    }
    String cursor = after;
    boolean any = false;
    ResultPage page;
    do {
      page = client.results(lane, job, cursor, follow ? FOLLOW_POLL : Duration.ZERO);
      print(page.tasks());
      any |= !page.tasks().isEmpty();
      cursor = page.next();
      if (out().checkError()) {
        return FAILED;
      }
    } while (follow || !page.reachesEnd());
    if (showCursor || after != null || !StatusLine.onTerminal()) {
      err().println("To carry on from here: --after=" + cursor);
    }
    if (page.unreachableShards() != null) {
      throw new CommandException(
          "the listing is not whole, as " + Outage.ofShards(page.unreachableShards()));
    }
    if (!any && job != null && after == null) {
      // A misspelt name must not read as a job with no failures.
      var _ = JobWatcher.find(client, lane, job);
    }
    return OK;
  }

  private void keepTo(Job only) {
    job = only.job();
    lane = only.lane();
    isWanted = task -> Collected.isOf(task, only);
  }

  private void print(List<Task> tasks) throws IOException {
    for (Task task : tasks) {
      if (!isWanted.test(task) || (!states.isEmpty() && !states.contains(task.state()))) {
        continue;
      }
      if (json) {
        printJson(task);
      } else {
        out().println(TaskText.line(task));
      }
    }
  }
}
