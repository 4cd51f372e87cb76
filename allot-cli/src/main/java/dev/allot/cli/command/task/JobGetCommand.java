package dev.allot.cli.command.task;

import dev.allot.api.ByteSizes;
import dev.allot.api.Job;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.job.UnmatchedGlobs;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.Text;
import dev.allot.cli.output.TransferBar;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "Fetch the files that a job has collected, each task's in a folder of its own.")
final class JobGetCommand extends Subcommand {
  @Mixin final NamedJob job = new NamedJob();

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description = "Where they go. Files of the same names are replaced.")
  Path folder;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    AllotClient client = connection.open(host());
    List<Job> parts = job.parts(client);
    var sizes = new LongSummaryStatistics();
    try (var bar = new TransferBar(err(), "fetched")) {
      for (Job part : parts) {
        client
            .files(part.lane())
            .fetchJob(
                part.job(),
                folder,
                parts.size() > 1,
                bar.part(),
                got ->
                    got.entries().stream()
                        .filter(entry -> entry.size() != null)
                        .forEach(file -> sizes.accept(file.bytes())));
      }
    }
    err()
        .println(
            "Fetched "
                + Text.count(sizes.getCount(), "file")
                + ", "
                + ByteSizes.format(sizes.getSum())
                + ".");
    UnmatchedGlobs.tell(client, parts, err());
    if (parts.stream().allMatch(part -> part.state() == Job.State.SUCCEEDED)) {
      return OK;
    }
    err()
        .println(
            "allot: files may be missing or unfinished, as the job has not succeeded: "
                + JobText.summary(JobWatcher.sum(parts)));
    return FAILED;
  }
}
