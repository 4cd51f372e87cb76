package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.cli.command.CommandHost;
import dev.allot.cli.job.ArraySource;
import dev.allot.cli.job.JobSender;
import dev.allot.cli.job.JobSource;
import dev.allot.cli.job.LineFile;
import dev.allot.cli.job.LineSources;
import dev.allot.cli.job.Placeholder;
import dev.allot.cli.job.PlaceholderCheck;
import dev.allot.cli.job.SentJob;
import dev.allot.cli.job.SharedFiles;
import dev.allot.cli.job.Uploads;
import dev.allot.cli.output.Warnings;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that turn one submission into a job. At most one is given. */
final class JobOptions {
  @Option(
      names = "--array",
      paramLabel = "RANGES",
      description =
          "A task for each index, as in 0-999, or 0-999%%20 for 20 at a time. The index replaces {}, and is in ALLOT_ITEM.")
  @Nullable String array;

  @Option(
      names = "--each-line",
      paramLabel = "FILE",
      description =
          "A task for each line. The line replaces {} or goes last, and is in ALLOT_ITEM.")
  @Nullable Path eachLine;

  @Option(names = "--trim", description = "Drop the spaces around each line of --each-line.")
  boolean trim;

  @Option(
      names = "--json-lines",
      paramLabel = "FILE",
      description = "A task on each line, as JSON. The options are its defaults.")
  @Nullable Path jsonLines;

  @Option(
      names = "--placeholder",
      paramLabel = "TEXT",
      description =
          "Stands for the item in the command and the options, in place of {}, which is then plain text.")
  @Nullable String placeholder;

  long given() {
    return Stream.of(array, eachLine, jsonLines).filter(Objects::nonNull).count();
  }

  Placeholder placeholder(Set<String> typedVariables) {
    return new Placeholder(
        requireNonNullElse(placeholder, Placeholder.BRACES), placeholder != null, typedVariables);
  }

  SentJob send(
      AllotClient client, TaskRequest template, Placeholder mark, CommandHost host, PrintWriter err)
      throws IOException {
    boolean itemsAreLines = eachLine != null && !LineSources.linesAreCommands(template);
    var warn = new Warnings(err);
    new PlaceholderCheck(template, mark, warn).ofJob(itemsAreLines);
    // A line of JSON may have a folder or files of its own.
    if (jsonLines == null) {
      SharedFiles.check(template, mark);
    }
    if (array != null) {
      return new ArraySource(array, template, mark)
          .send(client, source -> withFiles(source, template, client, err), err);
    }
    Path path = requireNonNull(eachLine != null ? eachLine : jsonLines);
    try (InputStream in = host.open(path);
        var file = new LineFile(path.toString(), in)) {
      if (trim) {
        file.trim();
      }
      JobSource source =
          eachLine != null
              ? LineSources.eachLine(file, template, mark, warn)
              : LineSources.jsonLines(file, template, mark, warn);
      if (jsonLines != null
          || (itemsAreLines && (template.stdout() != null || template.stderr() != null))) {
        SharedFiles.check(source);
      }
      SentJob sent =
          JobSender.send(client, withFiles(source, template, client, err), template.job(), err);
      // A file's name may need its spaces, and to bash or JSON they mean nothing.
      if (eachLine != null && (template.command() != null || template.script() != null)) {
        file.firstPaddedLine()
            .ifPresent(
                line ->
                    err.println(
                        "allot: " + line + ": the spaces around it were kept; --trim drops them"));
      }
      return sent;
    }
  }

  private JobSource withFiles(
      JobSource source, TaskRequest template, AllotClient client, PrintWriter err)
      throws IOException {
    return template.send() == null && template.image() == null && jsonLines == null
        ? source
        : new Uploads(client, err).of(source);
  }
}
