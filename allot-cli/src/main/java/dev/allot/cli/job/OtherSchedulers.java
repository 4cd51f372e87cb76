package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names what a task says to another scheduler, or expects of it. Only {@code submit} asks, as a
 * front end for such a scheduler gives those lines and variables their meaning.
 */
public final class OtherSchedulers {
  private static final Pattern DIRECTIVE =
      Pattern.compile(
          "(?m)^[ \\t]*+(#(?:SBATCH|PBS|BSUB|MSUB|COBALT|OAR|PJM|HQ|SWARM|DISBATCH)\\b|#\\$(?= +-)|# ?(?i:flux):|# ?@(?= *\\w+ *=))");

  private static final Pattern COMMENT = Pattern.compile("(?m)^[ \\t]*+#.*| # [^\"'`\\n]*+$");

  private static final Pattern VARIABLE =
      Pattern.compile(
          "\\b(?:(?:SLURM|SLURMD|PBS|SGE|LSB|COBALT|OAR|PJM|HQ|DISBATCH|FLUX_JOB|AWS_BATCH|_CONDOR)_[A-Z_]+"
              + "|LS_SUBCWD|NSLOTS|JOB_COMPLETION_INDEX|PARALLEL_SEQ)\\b");

  private static final Set<String> INDEXES =
      Set.of(
          "SLURM_ARRAY_TASK_ID",
          "PBS_ARRAYID",
          "PBS_ARRAY_INDEX",
          "SGE_TASK_ID",
          "LSB_JOBINDEX",
          "OAR_ARRAY_INDEX",
          "PJM_BULKNUM",
          "HQ_TASK_ID",
          "AWS_BATCH_JOB_ARRAY_INDEX",
          "JOB_COMPLETION_INDEX",
          "PARALLEL_SEQ");

  private static final Set<String> FOLDERS =
      Set.of(
          "SLURM_SUBMIT_DIR",
          "PBS_O_WORKDIR",
          "SGE_O_WORKDIR",
          "LS_SUBCWD",
          "OAR_WORKDIR",
          "OAR_O_WORKDIR",
          "PJM_O_WORKDIR",
          "HQ_SUBMIT_DIR");

  private static final Set<String> CORES =
      Set.of("SLURM_CPUS_PER_TASK", "SLURM_CPUS_ON_NODE", "NSLOTS", "PBS_NP", "LSB_DJOB_NUMPROC");

  private static final Set<String> IDS =
      Set.of("SLURM_JOB_ID", "SLURM_JOBID", "PBS_JOBID", "LSB_JOBID");

  /** Such a task has these, or its ranks do. */
  private static final Pattern OF_SEVERAL_MACHINES =
      Pattern.compile(
          "SLURMD_NODENAME|SLURM_(JOB_?ID|(JOB_|STEP_)?(NODELIST|NUM_NODES)|NNODES|NTASKS|(PROC|LOCAL|NODE)ID|TASKS_PER_NODE|GPUS_ON_NODE)");

  private static final Pattern SHELL = Pattern.compile("(?:.*/)?(?:ba|da|k|z)?sh");
  private static final Pattern SHELL_LINE = Pattern.compile("#!.*[/ ](?:ba|da|k|z)?sh\\b");
  private static final int LONGEST_SCRIPT = 256 << 10;
  private static final String USE_SBATCH =
      " (or run it unchanged with the sbatch of `allot slurm install DIR`)";

  private OtherSchedulers() {}

  /** Throws {@link ApiException} if the task would surely do other work than was meant. */
  public static void check(TaskRequest task, Consumer<String> warn) {
    check(task, Set.of(), warn);
  }

  /** As the other, for a task that will also get these variables. */
  public static void check(TaskRequest task, Set<String> added, Consumer<String> warn) {
    String words = String.join("\n", requireNonNullElse(task.command(), List.<String>of()));
    String text =
        requireNonNullElseGet(task.script(), () -> storedScript(task)).replace('\r', '\n')
            + "\n"
            + words;
    nameDirectives(text, warn);
    String code = COMMENT.matcher(text).replaceAll("");
    Set<String> given = requireNonNullElse(task.env(), Map.<String, String>of()).keySet();
    VARIABLE
        .matcher(code)
        .results()
        .map(MatchResult::group)
        .distinct()
        .filter(
            name ->
                requireNonNullElse(task.machines(), 1) == 1
                    || !OF_SEVERAL_MACHINES.matcher(name).matches())
        .filter(name -> !given.contains(name) && !added.contains(name) && !isAssigned(name, code))
        .forEach(name -> nameVariable(name, code, warn));
  }

  /** The text of the shell script that it runs from shared storage, if that is in reach here. */
  private static String storedScript(TaskRequest task) {
    List<String> command = requireNonNullElse(task.command(), List.of());
    boolean byShell = !command.isEmpty() && SHELL.matcher(command.getFirst()).matches();
    String name =
        command.stream()
            .skip(byShell ? 1 : 0)
            .filter(word -> !word.matches("-[abd-z]+"))
            .findFirst()
            .orElse("");
    if (task.image() != null || !(byShell || name.contains("/"))) {
      return "";
    }
    try {
      Path file = Path.of(requireNonNullElse(task.cwd(), "")).resolve(name);
      if (!file.isAbsolute() || !Files.isRegularFile(file) || Files.size(file) > LONGEST_SCRIPT) {
        return "";
      }
      String text = Files.readString(file, ISO_8859_1);
      return byShell || SHELL_LINE.matcher(text).lookingAt() ? text : "";
    } catch (IOException | InvalidPathException _) {
      return "";
    }
  }

  static void nameDirectives(String text, Consumer<String> warn) {
    for (Matcher directive = DIRECTIVE.matcher(text); directive.find(); ) {
      warn.accept(
          "the "
              + directive.group(1)
              + " lines are not read; give them as options"
              + (directive.group(1).equals("#SBATCH") ? USE_SBATCH : ""));
    }
  }

  /** A shell takes an empty index for all the items, and an empty folder for the home folder. */
  private static void nameVariable(String name, String code, Consumer<String> warn) {
    String message = name + " is not set in a task; " + remedyFor(name);
    String otherWay = name.startsWith("SLURM") ? USE_SBATCH : "";
    boolean picksWork = INDEXES.contains(name) || FOLDERS.contains(name);
    if (picksWork && isReadWithNoDefault(name, code) && !isGuarded(name, code)) {
      throw ApiException.invalid(
          message + ". If it may be empty, give --env " + name + "=" + otherWay);
    }
    warn.accept(message + otherWay);
  }

  /**
   * A line that prints {@code NAME=} assigns nothing, nor does one that builds on the old value.
   */
  private static boolean isAssigned(String name, String code) {
    String command =
        "(?m:^|[;&|(]|\\b(?:export|declare|local|readonly|env|then|else|do)\\b)[ \\t]*+(?:(?:-\\w+|\\w+=\\S*+) +){0,8}";
    String oldValue = "(?:\\S*|\"?\\$\\([^)\\n]*)\\b" + name + "\\b(?!:-)";
    return has(code, command + name + "=(?!=|" + oldValue + ")")
        || has(code, "\\bfor +" + name + " +in\\b");
  }

  /** In a sum or a subscript, a shell reads a variable with no dollar sign. */
  private static boolean isReadWithNoDefault(String name, String code) {
    String rest = code.replaceAll("\\$\\{(?:" + name + "|ALLOT_\\w+):?[-+][^}\\n]*}", "");
    return has(rest, "(?<!\\\\)\\$\\{?" + name + "\\b")
        || has(rest, "(?:\\(\\(|\\$\\{\\w+\\[)[^\\])\\n\"']*\\b" + name + "\\b");
  }

  /** Whether the code asks if it is set, or if it runs under that scheduler at all. */
  private static boolean isGuarded(String name, String code) {
    String asked = "(?:" + name + "|" + String.join("|", IDS) + ")(?::?[-+]\\w*)?}?\"?";
    return has(code, "\\$\\{" + name + ":?[=?]")
        || has(
            code,
            "(?:\\[|\\btest) +(?:! +)?(?:-[nzv] +)?\"?\\$?\\{?(?:PBS_ENVIRONMENT\\b|"
                + asked
                + " *(?:]|&&|\\|\\||;|[!=]?= *(?:\"\"|'')))");
  }

  private static String remedyFor(String name) {
    if (name.equals(ArraySource.SLURM_INDEX)) {
      return "give --array, which sets it and ALLOT_ITEM";
    } else if (INDEXES.contains(name)) {
      return "give --array and --env '" + name + "={}', or read ALLOT_ITEM";
    } else if (FOLDERS.contains(name)) {
      return "give --env " + name + "=\"$PWD\", or give --cwd . and read PWD";
    } else if (CORES.contains(name)) {
      return "read ALLOT_SLOTS, or set it with --env";
    }
    return IDS.contains(name) ? "read ALLOT_TASK_ID, or set it with --env" : "set it with --env";
  }

  private static boolean has(String code, String pattern) {
    return Pattern.compile(pattern).matcher(code).find();
  }
}
