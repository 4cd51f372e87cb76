package dev.allot.cli.job;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds where a command line may not mean what {@link Placeholder} makes of it. What is surely
 * wrong throws {@link ApiException}, and what is in doubt is warned of. See
 * journal/placeholders.md.
 */
public final class PlaceholderCheck {
  /** A shell or an interpreter and its options, of which one says that the next word is code. */
  private static final Pattern BEFORE_CODE =
      Pattern.compile(
          "(?:^|[ /])(?:(?:(?:a|ba|da|fi|k|mk|z|c|tc)?sh|su|python[\\d.]*+(?!(?: -\\S+)* -m ))(?: [-+]\\S*| \\w+)*? (?:-[a-zA-Z]*c[a-zA-Z]*|--command)"
              + "|(?:perl|ruby|node|Rscript)(?: -\\S*)*? -[a-zA-Z]*[eE])"
              + "(?: [-+][a-zA-Z]*[oO] \\S+| [-+]\\S*)*\\z");

  /** Bounds the look back for an interpreter, as a command may have thousands of words. */
  private static final int MOST_OPTIONS = 16;

  private static final Pattern SIGN_OF_CODE = Pattern.compile("[;|&<>()$`'\"]");
  private static final Pattern SPACE = Pattern.compile("\\s");

  /** These are matched against the words with a line each. */
  private static final String PARALLEL_NAME = "(?:\\S*/)?(?:parallel|fd|fdfind)";

  private static final String RUNS_PARALLEL =
      "(?:(?:\\A|[;|&(] *)" + PARALLEL_NAME + "\\s|(?m:^)" + PARALLEL_NAME + " )";

  /** A later word may be the program, after nice, or just a value, after --mode. */
  private static final Pattern PARALLEL =
      Pattern.compile(RUNS_PARALLEL + "|(?m:^)" + PARALLEL_NAME + "\\n");

  private record Owner(String name, Pattern use) {
    Owner(String name, String use) {
      this(name, Pattern.compile(use, Pattern.DOTALL));
    }
  }

  /** What gives braces a meaning of its own. */
  private static final List<Owner> OWNERS =
      List.of(
          new Owner("find", "\\bfind(?=\\s).*\\s-(?:exec|ok)(?:dir)?\\s[^;]*\\{}"),
          new Owner(
              "xargs",
              "\\bxargs(?:\\s(?:[^|;]*\\s)?(?:-\\w*I\\s*['\"]?|--replace=)\\{}"
                  + "|(?:\\s+(?:-[adELnPs]\\s+\\S+|-\\S+)){0,8}\\s+(?:-i|--replace)\\s)"),
          new Owner("parallel or fd", RUNS_PARALLEL + ".*\\{}"),
          new Owner(
              "jq's filter",
              "(?:\\A|[\\n/])(?:jq|gojq|yq)\\n(?:(?:--(?:arg|argjson|slurpfile|rawfile)\\s+\\S+\\s+\\S+|-(?!f\\s)\\S+)\\s+){0,16}+(?!-f\\n)[^\\n]*?\\{}"),
          new Owner("a format string", "\\{}[^'\"]*['\"]+\\s*\\.format\\("),
          new Owner("JSON", "\"\\s*:\\s*\\[?\\s*\\{}"));

  /** GNU parallel's parts of a line, which hardly occur by chance. */
  private static final Pattern PART_OF_LINE =
      Pattern.compile("(?<![${])\\{\\d*(?:\\.|/|//|/\\.|#|%)}");

  /** The placeholders of GNU parallel, Slurm, LSF and HTCondor, and a variable with no shell. */
  private static final Pattern OTHER_TOOLS =
      Pattern.compile(
          "(?<![$\\]\\\\])\\{(?:\\d|i|item|index)}|%(?:\\d{0,2}a|[AjJI])(?![A-Za-z0-9])"
              + "|\\$\\((?:Process|ProcId|Item)\\)"
              + "|\\$\\{?(?:ALLOT_ITEM|TASK_ID|(?:SLURM|PBS|SGE|LSB)_\\w+)}?|\\A:::+\\+?\\z");

  /** An argument, or a variable's value. */
  private record Word(String text, boolean isCode) {}

  private final TaskRequest template;
  private final Placeholder placeholder;
  private final Consumer<String> warn;
  private final List<Word> words = new ArrayList<>();
  private final String joined;

  public PlaceholderCheck(TaskRequest template, Placeholder placeholder, Consumer<String> warn) {
    this.template = template;
    this.placeholder = placeholder;
    this.warn = warn;
    List<String> command = requireNonNullElse(template.command(), List.of());
    for (int i = 0; i < command.size(); i++) {
      // A bare placeholder there says that the item is itself the code.
      boolean isProgram =
          !command.get(i).equals(placeholder.text())
              && BEFORE_CODE
                  .matcher(String.join(" ", command.subList(Math.max(0, i - MOST_OPTIONS), i)))
                  .find();
      words.add(new Word(command.get(i), isProgram || hasSignOfCode(command.get(i))));
    }
    requireNonNullElse(template.env(), Map.<String, String>of()).entrySet().stream()
        .filter(variable -> placeholder.typedVariables().contains(variable.getKey()))
        .map(Map.Entry::getValue)
        .forEach(value -> words.add(new Word(value, hasSignOfCode(value))));
    joined = String.join("\n", words.stream().map(Word::text).toList());
  }

  /** The placeholder itself, and a variable that is all of a word, are no such sign. */
  private boolean hasSignOfCode(String word) {
    String rest = OTHER_TOOLS.matcher(word.replace(placeholder.text(), "")).replaceAll("");
    return SIGN_OF_CODE.matcher(rest).find() || (word.contains("$") && SPACE.matcher(word).find());
  }

  /** A task that is submitted alone has no item. */
  public void ofOneTask() {
    for (String path : paths()) {
      Matcher other = OTHER_TOOLS.matcher(path);
      if (placeholder.isIn(path) || other.find()) {
        warnStaysText(placeholder.isIn(path) ? placeholder.text() : other.group(), path, "");
      }
    }
  }

  /**
   * Checks the template of a job.
   *
   * @param itemsAreLines whether an item can be any text, and not only a number
   */
  public void ofJob(boolean itemsAreLines) {
    if (placeholder.isIn(template.job())) {
      throw ApiException.invalid(
          "--job: a job has one name, so " + placeholder.text() + " cannot be in it");
    }
    if (!placeholder.chosen()) {
      refuseBracesOfOthers();
      findOtherPlaceholders();
    } else if (!placeholder.text().equals(Placeholder.BRACES)) {
      // With Slurm's %A left in it, the next job would overwrite this one's files.
      for (String path : paths()) {
        Matcher other = OTHER_TOOLS.matcher(path.replace(placeholder.text(), "/"));
        if (other.find()) {
          warnStaysText(other.group(), path, "");
        }
      }
    }
    String script = requireNonNullElse(template.script(), "");
    if (!itemsAreLines
        && placeholder.isIn(script)
        && !script.contains(JobSource.ITEM_VARIABLE)
        && !placeholder.reachesCommand(template)) {
      warn.accept(
          "%s in the script stays as it is; read $%s there, or pass %1$s as an argument"
              .formatted(placeholder.text(), JobSource.ITEM_VARIABLE));
    }
    for (Word word : words) {
      if (!placeholder.isIn(word.text())) {
        continue;
      }
      if (itemsAreLines
          && (word.isCode() || SPACE.matcher(word.text().replace(placeholder.text(), "")).find())) {
        throw ApiException.invalid(
            "%s in '%s' would run each line as code; read the variable instead: \"$%s\"%s"
                .formatted(
                    placeholder.text(),
                    word.text(),
                    JobSource.ITEM_VARIABLE,
                    placeholder.chosen()
                        ? ""
                        : ". If the braces are plain text, give --placeholder @@"));
      }
      if (word.isCode() && !placeholder.chosen()) {
        warn.accept(
            "each {} in the code '%s' is replaced by the item. If that is meant, give --placeholder {}; if not, --placeholder @@"
                .formatted(word.text()));
      }
    }
  }

  private void refuseBracesOfOthers() {
    for (Owner owner : OWNERS) {
      if (owner.use().matcher(joined).find()) {
        throw ApiException.invalid(
            "a {} may be meant for %s, but the item would replace it. Give --placeholder @@, and write @@ for the item; or --placeholder {} if every {} is the item"
                .formatted(owner.name()));
      }
    }
    Matcher parallel = PARALLEL.matcher(joined);
    if (parallel.find() && placeholder.isIn(joined.substring(parallel.end()))) {
      warn.accept(
          "each {} is replaced by the item. If one is meant for parallel or fd, give --placeholder @@; if not, --placeholder {}");
    }
  }

  private void findOtherPlaceholders() {
    String advice = "; write {} for the item, or name the placeholder with --placeholder";
    boolean usesItem = placeholder.isIn(joined) || joined.contains(JobSource.ITEM_VARIABLE);
    List<Word> all = new ArrayList<>(PARALLEL.matcher(joined).find() ? List.of() : words);
    paths().forEach(path -> all.add(new Word(path, false)));
    for (Word word : all) {
      Matcher part = PART_OF_LINE.matcher(word.text());
      if (part.find()) {
        throw ApiException.invalid(
            "GNU parallel's %s in '%s' would stay as it is, the same in every task. Cut up $%s in a shell, as in sh -c 'convert \"$%<s\" \"${%<s%%.*}.png\"'; or give --placeholder {} if it is plain text"
                .formatted(part.group(), word.text(), JobSource.ITEM_VARIABLE));
      }
      // Code has many uses for these signs, and reads its variables itself. So has date's format.
      boolean inDoubt = !word.text().startsWith("+") && !(word.isCode() && usesItem);
      OTHER_TOOLS
          .matcher(word.text())
          .results()
          .filter(other -> inDoubt && !(word.isCode() && other.group().matches("\\$[^(].*")))
          .limit(1)
          .forEach(other -> warnStaysText(other.group(), word.text(), advice));
    }
  }

  private void warnStaysText(String sign, String text, String advice) {
    warn.accept(
        (sign.equals(text) ? sign : sign + " in '" + text + "'") + " stays as it is" + advice);
  }

  private List<String> paths() {
    return Stream.of(template.cwd(), template.stdout(), template.stderr())
        .filter(Objects::nonNull)
        .toList();
  }
}
