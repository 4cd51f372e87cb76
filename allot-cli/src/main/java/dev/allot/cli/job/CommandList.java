package dev.allot.cli.job;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of commands for bash, each of them a task. Bash itself says where a command ends, and what
 * is a comment or an assignment.
 */
final class CommandList implements LineFile.Parser {
  private static final Pattern ENDS_IN_BACKSLASH =
      Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+\\\\\\z");
  private static final Pattern IN_BACKGROUND = Pattern.compile("(?<!\\\\)&\\s*\\z");

  /** Each further line has the whole command parsed again, and a stray quote takes in all lines. */
  private static final int MAX_OPEN_LINES = 200;

  private static final Pattern OPERATOR = Pattern.compile("&&|\\|\\||[;|\\n]|(?<![<>])&(?!>)");
  private static final Pattern ASSIGNMENT = Pattern.compile("\\w+\\+?=");
  private static final Pattern STRUCTURE =
      Pattern.compile("\\A\\s*+(?:(?:if|then|elif|else|fi|[{}!])(?:\\s++|\\z))++");

  /** An exit or a message that no setting could change, or a complaint. */
  private static final Pattern USES_NOTHING =
      Pattern.compile("(?:exit|echo|printf|true|:)(?:\\s[^$`*?\\[<>]*+)?|(?:echo|printf)\\s.*>&2");

  private static final Pattern QUERY =
      Pattern.compile(
          "(?:set|ml(?:\\s+(?:av|list|spider|show).*)?|(?:export|declare|readonly|shopt|umask|ulimit|alias|trap)(?:\\s+-[a-zA-Z]+)*+)\\s*(?:>.*)?");

  /** The commands that change only the shell that runs them. */
  private static final Pattern SETTING =
      Pattern.compile(
          "(?<![\\w./-])(?:cd|pushd|popd|export|declare|typeset|readonly|let|unset|set|shopt|umask|ulimit"
              + "|source|\\.|alias|unalias|trap|shift|mapfile|readarray|deactivate"
              + "|(?:module|spack)\\s+(?:load|add|unload|rm|purge|swap|switch|use|restore|reset)|ml"
              + "|(?:conda|(?:micro)?mamba|spack\\s+env)\\s+(?:de)?activate"
              + "|eval\\s+\"?\\$\\([^)]*\\b(?:hook|init|env|shellenv|ssh-agent)\\b.*"
              + "|exec(?:\\s*\\d*&?[<>]+&?\\s*(?:[<>]\\(.*\\)|\\S+))+\\z)(?![^\\s;&|])");

  private static final Pattern MAY_SET = Pattern.compile(SETTING.pattern() + "|\\bexec\\b");

  private static final Pattern FUNCTION =
      Pattern.compile("\\bfunction\\s+[\\w.:-]+\\s|\\b[\\w.:-]++\\s*+\\(\\s*\\)");

  private static final Pattern ACTS_ON_LINES = Pattern.compile("\\s*#DISBATCH\\b");
  private static final Pattern MAY_ORDER = Pattern.compile("\\b(?:wait|exit)\\b");
  private static final Pattern WAIT = Pattern.compile("(?:time\\s+)?wait(?:\\s.*)?");
  private static final Pattern EXIT = Pattern.compile("\\s*exit(?:\\s+\\S+)?\\s*");
  private static final Pattern STARTS_BEFORE_WAIT =
      Pattern.compile("(?s)(?<![&>])&(?![&>]).*\\bwait\\b");

  private final BashParser bash = new BashParser();
  private final TaskRequest template;
  private final Placeholder placeholder;
  private final Consumer<String> warn;
  private boolean afterBarrier;
  private boolean afterExit;

  CommandList(TaskRequest template, Placeholder placeholder, Consumer<String> warn) {
    this.warn = warn;
    this.placeholder = placeholder;
    this.template = template;
  }

  @Override
  public boolean skips(String line) {
    if (!line.stripLeading().startsWith("#")) {
      return line.isBlank();
    }
    if (ACTS_ON_LINES.matcher(line).lookingAt()) {
      throw ApiException.invalid(
          "'"
              + line.strip()
              + "' is for disBatch; write it into each line, or order jobs with --after");
    }
    OtherSchedulers.nameDirectives(line, warn);
    return true;
  }

  @Override
  public boolean joinsNext(String lines) {
    return (bash.wantsMore(lines) && lines.lines().count() < MAX_OPEN_LINES)
        || (ENDS_IN_BACKSLASH.matcher(lines).find() && !endsInComment(lines));
  }

  /** A command makes no file name, so there the placeholder is the task's place. */
  @Override
  public TaskRequest parse(String text, long number) {
    if (!bash.parses(text)) {
      throw ApiException.invalid("bash cannot read it: " + bash.complaintAbout(text));
    }
    if (text.contains("\u00a0")) {
      warn.accept("a command has a no-break space, which bash takes for part of a word");
    }
    checkOrder(text);
    if (onlySetsUp(text)) {
      throw ApiException.invalid(
          "each line is a task of its own, so '"
              + text.strip()
              + "' would not reach the others; put it on each line that needs it, or use --cwd, --env or --script");
    }
    // The line is that work, so it gets all the time that it needs and gives the exit code.
    String script = endsInBackground(text) ? text + "\nwait $! && wait" : text;
    TaskRequest numbered = Templates.filled(template, placeholder, Long.toString(number));
    OtherSchedulers.check(numbered.toBuilder().command(List.of(text)).build(), warn);
    return Templates.withItem(
        numbered.toBuilder().command(List.of("bash", "-c", script)).build(), text);
  }

  @Override
  public void close() {
    afterBarrier = false;
    afterExit = false;
    bash.close();
  }

  private boolean endsInBackground(String text) {
    return IN_BACKGROUND.matcher(withoutComment(text)).find();
  }

  /** After a whole command, a closing bracket parses only within a comment. */
  private boolean endsInComment(String text) {
    return text.contains("#") && bash.parses(text + " )");
  }

  private String withoutComment(String text) {
    for (int at = text.indexOf('#', text.lastIndexOf('\n') + 1);
        at >= 0;
        at = text.indexOf('#', at + 1)) {
      if (endsInComment(text.substring(0, at + 1))) {
        return text.substring(0, at);
      }
    }
    return text;
  }

  /** A last {@code wait} or {@code exit} does no harm, as the job ends when all its tasks have. */
  private void checkOrder(String text) {
    List<String> commands = MAY_ORDER.matcher(text).find() ? commandsOf(text) : List.of();
    List<String> work = commands.stream().dropWhile(USES_NOTHING.asMatchPredicate()).toList();
    boolean waits =
        !work.isEmpty()
            && WAIT.matcher(work.getFirst()).matches()
            && !STARTS_BEFORE_WAIT.matcher(text).find();
    boolean goesOn = waits && !work.stream().skip(1).allMatch(USES_NOTHING.asMatchPredicate());
    if (goesOn || (afterBarrier && !waits && !EXIT.matcher(withoutComment(text)).matches())) {
      throw ApiException.invalid(
          "each line is a task of its own, so "
              + (goesOn ? "its 'wait'" : "the 'wait' above it")
              + " would not wait for the earlier lines; send those as one job, and the rest with --after");
    }
    afterBarrier |= waits;
    if (afterExit) {
      warn.accept("an 'exit' line ends only its own task, so the lines below it run too");
    }
    afterExit |= !commands.isEmpty() && EXIT.matcher(commands.getFirst()).matches();
  }

  /** Whether it sets something that none of its own commands would use. */
  private boolean onlySetsUp(String text) {
    if (!MAY_SET.matcher(text).find()
        && !ASSIGNMENT.matcher(text).find()
        && !FUNCTION.matcher(text).find()) {
      return false;
    }
    boolean sets = false;
    boolean used = false;
    for (String command : commandsOf(text)) {
      if (isSetting(command)) {
        sets = true;
      } else if (!USES_NOTHING.matcher(command).matches()) {
        used |= sets;
      }
    }
    return sets && !used;
  }

  /** An array can be assigned only where no command has begun. */
  private boolean isSetting(String command) {
    return (SETTING.matcher(command).lookingAt() && !QUERY.matcher(command).matches())
        || FUNCTION.matcher(command).lookingAt()
        || (ASSIGNMENT.matcher(command).lookingAt() && bash.parses(command + " x=(1)"));
  }

  private static String withoutStructure(String command) {
    return STRUCTURE.matcher(command).replaceFirst("");
  }

  /** Cuts it at the operators that are not within quotes, subshells, loops or comments. */
  private List<String> commandsOf(String text) {
    List<String> commands = new ArrayList<>();
    int from = 0;
    for (Matcher operator = OPERATOR.matcher(text); operator.find(); ) {
      String command = withoutStructure(text.substring(from, operator.start()));
      if (bash.parses(command)
          && (operator.group().equals("\n") ? !joinsNext(command) : !endsInComment(command))) {
        commands.add(command);
        from = operator.end();
      }
    }
    commands.add(withoutStructure(text.substring(from)));
    return commands.stream()
        .map(command -> withoutComment(command).replace("\\\n", "").strip())
        .filter(command -> !command.isEmpty())
        .toList();
  }
}
