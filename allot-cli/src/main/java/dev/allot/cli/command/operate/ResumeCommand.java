package dev.allot.cli.command.operate;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobQuery;
import dev.allot.api.Pause;
import dev.allot.api.PoolStatus;
import dev.allot.api.Resume;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "resume",
    description =
        "Show what a restored or recovered pool has forgotten, and let it start tasks again.")
public final class ResumeCommand extends Subcommand {
  private static final int JOBS_AT_ONCE = 10_000;

  @Option(names = "--yes", description = "Act. Without this, only show what was forgotten.")
  boolean confirmed;

  @Option(
      names = "--first-job-id",
      paramLabel = "N",
      description =
          "Number jobs from N on, which must be above every id that the pool ever gave. Default: leap past 32 bits.")
  @Nullable Long firstJobId;

  @Option(
      names = "--min-fence",
      paramLabel = "N",
      description =
          "Give the tasks that went back an ALLOT_FENCE of at least N. Default: leap by the date.")
  @Nullable Integer minFence;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    AllotClient client = connection.open(host(), key.file);
    Pause pause = client.admin().pause();
    Resume wanted = new Resume(pause.id(), firstJobId, minFence);
    if (pause.setbacks().isEmpty()) {
      if (confirmed && !wanted.equals(Resume.of(pause))) {
        // Only the pool knows whether this is a repeat, or comes too late.
        client.admin().resume(wanted);
      }
      out().println("The pool does not wait to be resumed.");
      return OK;
    }
    pause.setbacks().forEach(setback -> out().println(setback.describe()));
    PoolStatus status = client.status();
    long highestId = showJobs(client);
    showLanes(status);
    showTokens(pause);
    out().flush();
    if (firstJobId != null && firstJobId <= highestId) {
      throw usage("--first-job-id must be above " + highestId + ", which a job has");
    }
    if (!confirmed) {
      err()
          .println(
              "Nothing was changed, as --yes was not given. First cancel what must not run, and revoke what was revoked.");
      return FAILED;
    }
    client.admin().resume(wanted);
    err().println("Resumed. The pool starts tasks, and takes teams' tokens.");
    return OK;
  }

  /**
   * A shard that stays out of reach must not keep the others from going on. Gives the highest id.
   */
  private long showJobs(AllotClient client) {
    var ids = new LongSummaryStatistics();
    try {
      Iterator<List<Job>> parts =
          client
              .allJobs(JobQuery.ALL)
              .peek(job -> ids.accept(job.id()))
              .filter(job -> !job.state().ended() || job.state() == Job.State.UNKNOWN)
              .gather(Gatherers.windowFixed(JOBS_AT_ONCE))
              .iterator();
      heading(
          parts.hasNext()
              ? "These jobs will go on, though they may have run or been cancelled since:"
              : "No job is unfinished.");
      Table table = JobText.table();
      parts.forEachRemaining(part -> JobText.print(part, table, out()));
    } catch (ApiException e) {
      if (e.error().code() != ApiError.Code.UNAVAILABLE) {
        throw e;
      }
      heading("The jobs cannot be listed: " + Text.printable(e.error().message()));
    }
    return Math.max(0, ids.getMax());
  }

  private void showLanes(PoolStatus status) {
    List<PoolStatus.Lane> busy =
        status.lanes().stream()
            .filter(lane -> lane.waiting() == null || lane.waiting() > 0)
            .toList();
    if (!busy.isEmpty()) {
      heading("So many tasks wait, with a job or without:");
      var table = new Table("LANE", ">WAITING");
      busy.forEach(
          lane ->
              table.add(lane.lane(), lane.waiting() == null ? "?" : Text.count(lane.waiting())));
      table.print(out());
    }
  }

  private void showTokens(Pause pause) {
    if (!pause.tokens().isEmpty()) {
      heading("These tokens will work again, though they may have been revoked since:");
      TokenCommand.print(pause.tokens(), out());
    }
    heading("If the admin token was replaced in that span, run `allot token replace-admin`.");
  }

  private void heading(String text) {
    out().println();
    out().println(text);
  }
}
