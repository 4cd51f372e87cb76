package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import dev.allot.node.http.StrictJson;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The jobs whose tasks come from a file's lines. */
public final class LineSources {
  private LineSources() {}

  /**
   * The line replaces each placeholder. Unless the command learns it so, it is the last argument.
   * With no command and no script, the line is itself a command for bash.
   */
  public static JobSource eachLine(
      LineFile file, TaskRequest template, Placeholder placeholder, Consumer<String> warn) {
    if (linesAreCommands(template)) {
      return file.asTasks(new CommandList(template, placeholder, warn));
    }
    List<String> command = requireNonNullElse(template.command(), List.of());
    TaskRequest pattern =
        template.sleepMs() != null || placeholder.reachesCommand(template)
            ? template
            : template.toBuilder()
                .command(Stream.concat(command.stream(), Stream.of(placeholder.text())).toList())
                .build();
    return file.asTasks(
        (line, _) -> Templates.withItem(Templates.filled(pattern, placeholder, line), line));
  }

  public static boolean linesAreCommands(TaskRequest template) {
    return template.command() == null && template.script() == null && template.sleepMs() == null;
  }

  /** Each line is a task as in {@code POST /v1/tasks}; the options give what it leaves out. */
  public static JobSource jsonLines(
      LineFile file, TaskRequest defaults, Placeholder placeholder, Consumer<String> warn) {
    return file.asTasks(
        (line, number) -> {
          TaskRequest own = parse(line);
          if (own.job() != null && !own.job().equals(defaults.job())) {
            throw ApiException.invalid("job: one command sends one job; name it with --job");
          }
          TaskRequest numbered =
              Templates.withFolderLocated(placeholder.fill(defaults, Long.toString(number)));
          TaskRequest task = Templates.merge(own, numbered);
          if (task.lane().isEmpty()) {
            throw ApiException.invalid("lane: missing, and no --lane was given");
          }
          OtherSchedulers.check(own.toBuilder().env(task.env()).build(), warn);
          // A stored line then lacks a position only if 0.7.0, which dropped them, has sent it.
          boolean placed = own.key() != null || own.position() != null;
          return Templates.withFilesLocated(task)
              .position(placed ? own.position() : Long.valueOf(number))
              .build();
        });
  }

  private static TaskRequest parse(String line) {
    try {
      return StrictJson.read(line.getBytes(UTF_8), TaskRequest.class);
    } catch (ApiException e) {
      throw ApiException.invalid(
          e.error().message().replace("the body", "it").replace("at line 1, ", "at "));
    }
  }
}
