package dev.allot.cli.job;

import dev.allot.api.ApiException;
import java.util.List;
import java.util.regex.Pattern;

/** A file whose lines are commands for bash, each of them a task. */
final class CommandList {
  /** An odd count of backslashes, or an operator that awaits its right side. */
  private static final Pattern CONTINUED =
      Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+\\\\\\z|(?<!\\\\)(?:&&|\\|)[ \\t]*\\z");

  private static final Pattern IN_BACKGROUND = Pattern.compile("(?<![\\\\&])&[ \\t]*\\z");
  private static final Pattern ONLY_SETS_UP =
      Pattern.compile("\\s*(?:cd\\s|export\\s|\\w+=(?=\\S*\\s*$))[^;&|(`>\\n]*");

  private CommandList() {}

  static boolean isComment(String line) {
    return line.stripLeading().startsWith("#");
  }

  /** Whether bash would read the next line as part of this one. */
  static boolean isContinued(String line) {
    return CONTINUED.matcher(line).find();
  }

  static List<String> commandOf(String line) {
    if (ONLY_SETS_UP.matcher(line).matches()) {
      throw ApiException.invalid(
          "each line is a task of its own, so '"
              + line.strip()
              + "' would not reach the others; use --cwd, --env or --script");
    }
    // A task ends with its main process, which would kill the work and call that success.
    String script = IN_BACKGROUND.matcher(line).find() ? line + "\nwait $! && wait" : line;
    return List.of("bash", "-c", script);
  }
}
