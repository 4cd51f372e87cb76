package dev.allot.cli;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.local.LocalPoolException;
import dev.allot.cli.output.Text;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Turns what a command throws into a line for the user and an exit code. Only a bug shows a stack.
 */
final class Errors {
  /** Suggestions by spelling mislead here: they offer --device for --dependency. */
  private static final Map<String, String> SLURM_OPTIONS =
      Map.ofEntries(
          Map.entry("--account", "--lane"),
          Map.entry("--chdir", "--cwd"),
          Map.entry("--constraint", "--needs"),
          Map.entry("--cpus-per-task", "--slots"),
          Map.entry("--dependency", "--after"),
          Map.entry("--error", "--stderr"),
          Map.entry("--export", "--env"),
          Map.entry("--gpus", "--device"),
          Map.entry("--gres", "--device"),
          Map.entry("--job-name", "--job"),
          Map.entry("--no-requeue", "--at-most-once"),
          Map.entry("--mail-type", "--notify-on"),
          Map.entry("--mail-user", "--notify"),
          Map.entry("--nodelist", "--host"),
          Map.entry("--exclude", "--exclude-host"),
          Map.entry("--open-mode", "--append"),
          Map.entry("--output", "--stdout"),
          Map.entry("--partition", "--needs"));

  private static final List<String> LOOKING = List.of("top", "ps", "ls", "list");

  private Errors() {}

  static int reportUsage(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    PrintWriter err = command.getErr();
    err.println("allot: " + mistake.getMessage());
    String option =
        mistake instanceof UnmatchedArgumentException e && !e.getUnmatched().isEmpty()
            ? e.getUnmatched().getFirst().replaceFirst("=.*", "")
            : "";
    String ours = SLURM_OPTIONS.get(option);
    if (ours != null && command.getCommandSpec().findOption(ours) != null) {
      err.println("For Slurm's " + option + ", use " + ours + ".");
    } else if (command.getParent() == null && LOOKING.contains(option)) {
      // By spelling, these would be offered `allot stop`.
      err.println("To see what runs, use `allot queue` or `allot status`.");
    } else {
      UnmatchedArgumentException.printSuggestions(mistake, err);
    }
    err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    return ExitCode.USAGE;
  }

  static int report(Exception failure, CommandLine command) throws Exception {
    command.getOut().flush();
    if (!Stdio.readerHasLeft(failure)) {
      command.getErr().println("allot: " + Text.printableLines(explain(failure)));
    }
    return ExitCode.SOFTWARE;
  }

  /**
   * The pool names a task by its place in the request, and a user who sent one has no use for that.
   */
  private static String withoutTaskIndex(String message) {
    return message.replace("tasks[0].", "");
  }

  private static String explain(Exception failure) throws Exception {
    return switch (failure) {
      case UncheckedIOException e -> explain(requireNonNull(e.getCause()));
      case FileSystemException e -> e.getFile() + ": " + Failures.reason(e);
      case ApiException e when e.error().code() == ApiError.Code.UNAUTHORIZED ->
          e.getMessage() + " (check ALLOT_TOKEN)";
      case ApiException _, CommandException _ ->
          withoutTaskIndex(String.valueOf(failure.getMessage()));
      case LocalPoolException _, IOException _ -> String.valueOf(failure.getMessage());
      default -> throw failure;
    };
  }
}
