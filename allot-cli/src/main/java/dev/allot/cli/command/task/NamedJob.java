package dev.allot.cli.command.task;

import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.job.JobWatcher;
import dev.allot.client.AllotClient;
import dev.allot.files.Collected;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that pick a job. */
final class NamedJob {
  private static final int LANES_NAMED = 5;

  @Parameters(
      index = "0",
      paramLabel = "NAME",
      description = "What `allot submit` printed, or the job's id.")
  String name;

  @Option(
      names = "--lane",
      paramLabel = "LANE",
      description = "The job's lane, or a group that holds its lanes.")
  @Nullable String lane;

  @Option(names = "--all-lanes", description = "Every lane that has a job of this name.")
  boolean allLanes;

  private List<Job> found = List.of();

  /** If the job was given by its id, this sets its name and lane. */
  List<Job> parts(AllotClient client) {
    List<Job> parts = JobWatcher.find(client, lane, name);
    if (!parts.getFirst().job().equals(name)) {
      name = parts.getFirst().job();
      lane = parts.getFirst().lane();
    }
    found = parts;
    return parts;
  }

  /** Whether it is of the last {@link #parts}. */
  boolean owns(Task task) {
    return found.stream().anyMatch(part -> Collected.isOf(task, part));
  }

  /** The narrowest lane to ask for its tasks. Throws if there is no such job. */
  @Nullable String laneToRead(AllotClient client) {
    List<Job> parts = parts(client);
    return parts.size() == 1 ? parts.getFirst().lane() : lane;
  }

  /** Two teams may use one name, so a change reaches across lanes only when told to. */
  List<Job> partsToChange(AllotClient client) {
    List<Job> parts = parts(client);
    if (lane == null && !allLanes && parts.size() > 1) {
      String lanes =
          parts.stream().limit(LANES_NAMED).map(Job::lane).collect(Collectors.joining(", "));
      throw new CommandException(
          "there is a job '%s' in each of %s%s; say which with --lane, or give --all-lanes"
              .formatted(
                  name,
                  lanes,
                  parts.size() > LANES_NAMED
                      ? " and " + (parts.size() - LANES_NAMED) + " more"
                      : ""));
    }
    return parts;
  }
}
