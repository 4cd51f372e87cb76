package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import dev.allot.node.http.StrictJson;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The jobs whose tasks come from a file's lines. */
public final class LineSources {
  /** A shell or an interpreter and its options, of which one says that the next word is code. */
  private static final Pattern BEFORE_CODE =
      Pattern.compile(
          "(?:^|[ /])(?:(?:(?:a|ba|da|fi|k|mk|z|c|tc)?sh|su|python[\\d.]*)(?: [-+]\\S*| \\w+)*? (?:-[a-zA-Z]*c[a-zA-Z]*|--command)"
              + "|(?:perl|ruby|node|Rscript)(?: -\\S*)*? -[a-zA-Z]*[eE])"
              + "(?: [-+][a-zA-Z]*[oO] \\S+| [-+]\\S*)*\\z");

  private LineSources() {}

  /**
   * The line replaces each placeholder, or else is the last argument. With no command and no
   * script, the line is itself a command for bash.
   */
  public static JobSource eachLine(LineFile file, TaskRequest template) {
    if (template.command() == null && template.script() == null && template.sleepMs() == null) {
      return file.asTasks(new CommandList(template));
    }
    List<String> command = requireNonNullElse(template.command(), List.of());
    for (int i = 0; i < command.size(); i++) {
      checkIsNoScript(command.get(i), command.subList(0, i));
    }
    boolean hasPlaceholder =
        command.stream().anyMatch(argument -> argument.contains(JobSource.PLACEHOLDER));
    List<String> pattern =
        hasPlaceholder
            ? command
            : Stream.concat(command.stream(), Stream.of(JobSource.PLACEHOLDER)).toList();
    return file.asTasks(
        (line, _) -> Templates.forItem(template, line, Templates.fill(pattern, line)));
  }

  /** Each line is a task as in {@code POST /v1/tasks}; the options give what it leaves out. */
  public static JobSource jsonLines(LineFile file, TaskRequest defaults) {
    return file.asTasks(
        (line, number) -> {
          TaskRequest own = parse(line);
          if (own.job() != null && !own.job().equals(defaults.job())) {
            throw ApiException.invalid("job: one command sends one job; name it with --job");
          }
          TaskRequest numbered = Templates.filled(defaults, Long.toString(number)).build();
          TaskRequest task = Templates.merge(own, numbered);
          if (task.lane().isEmpty()) {
            throw ApiException.invalid("lane: missing, and no --lane was given");
          }
          return Templates.withFilesLocated(task).build();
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

  /** A line pasted into a script would run as code, so a file name could do anything. */
  private static void checkIsNoScript(String argument, List<String> before) {
    boolean isCode =
        !argument.matches("[^\\s;|&<>()$`'\"]*")
            || (!argument.equals(JobSource.PLACEHOLDER)
                && BEFORE_CODE.matcher(String.join(" ", before)).find());
    if (argument.contains(JobSource.PLACEHOLDER) && isCode) {
      throw ApiException.invalid(
          "{} in '"
              + argument
              + "' would run each line as code; read the variable instead: \"$"
              + JobSource.ITEM_VARIABLE
              + "\"");
    }
  }
}
