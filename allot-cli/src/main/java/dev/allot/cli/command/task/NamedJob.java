package dev.allot.cli.command.task;

import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.job.JobWatcher;
import dev.allot.client.AllotClient;
import dev.allot.files.Collected;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  private @Nullable Long id;

  /** If the job was given by its id, this sets its name and lane. */
  List<Job> parts(AllotClient client) {
    List<Job> parts = JobWatcher.find(client, lane, name);
    if (!parts.getFirst().job().equals(name)) {
      name = parts.getFirst().job();
      lane = parts.getFirst().lane();
      id = parts.getFirst().id();
    }
    // Lanes under its own, and later jobs, may have its name.
    return id == null || parts.stream().allMatch(part -> id.equals(part.id()))
        ? parts
        : List.of(client.job(id));
  }

  /** The tasks of just these parts of a job. */
  static Stream<Task> tasksOf(
      AllotClient client, TaskQuery query, List<Job> parts, @Nullable String group) {
    String lane = parts.size() == 1 ? parts.getFirst().lane() : group;
    return client
        .tasks(query.inLane(lane).ofJob(parts.getFirst().job()))
        .filter(task -> parts.stream().anyMatch(part -> Collected.isOf(task, part)));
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
