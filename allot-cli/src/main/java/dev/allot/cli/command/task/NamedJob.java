package dev.allot.cli.command.task;

import dev.allot.api.Job;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.job.JobWatcher;
import dev.allot.client.AllotClient;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that pick a job. */
final class NamedJob {
  @Parameters(paramLabel = "NAME", description = "What `allot submit` printed.")
  String name;

  @Option(
      names = "--lane",
      paramLabel = "LANE",
      description = "The job's lane, or a group that holds its lanes.")
  @Nullable String lane;

  Job counts(AllotClient client) {
    return JobWatcher.sum(parts(client));
  }

  List<Job> parts(AllotClient client) {
    return JobWatcher.find(client, lane, name);
  }

  /** The narrowest lane to ask for its tasks. Throws if there is no such job. */
  @Nullable String laneToRead(AllotClient client) {
    List<Job> parts = parts(client);
    return parts.size() == 1 ? parts.getFirst().lane() : lane;
  }

  /** Two teams may use one name, so a change reaches across lanes only when told to. */
  List<Job> partsToChange(AllotClient client) {
    List<Job> parts = parts(client);
    if (lane == null && parts.size() > 1) {
      String lanes = parts.stream().map(Job::lane).collect(Collectors.joining(", "));
      throw new CommandException(
          "there is a job '" + name + "' in each of " + lanes + "; say which with --lane");
    }
    return parts;
  }
}
