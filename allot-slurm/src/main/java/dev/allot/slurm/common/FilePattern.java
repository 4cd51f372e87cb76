package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of an output file, such as {@code slurm-%A_%3a.out}. */
public record FilePattern(String text) {
  /** What Slurm puts for {@code %a} outside an array. */
  private static final String NO_INDEX = "4294967294";

  private static final int WIDEST = 10;

  /** Far more than a path may have. Without it, a long job name and many %x would fill the heap. */
  private static final int LONGEST = 64 << 10;

  private static final String NUMBERS = "AaJjnt";
  private static final Pattern PART = Pattern.compile("(?s)%(\\d{0,2})([AaJjNnstux%])|.[^%]*");

  public boolean differsByElement() {
    return !fill(_ -> "", (letter, _) -> "aJj".indexOf(letter) < 0 ? "" : "index").isEmpty();
  }

  /** A word of bash that gives the name where the job runs. */
  public String inShell() {
    return fill(
        ShellText::quoted,
        (letter, width) -> {
          String value =
              "\""
                  + switch (letter) {
                    case 'A' -> "${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}";
                    case 'a' -> "${SLURM_ARRAY_TASK_ID:-" + NO_INDEX + "}";
                    case 'J', 'j' -> "$SLURM_JOB_ID";
                    case 'N' -> "${SLURMD_NODENAME%%.*}";
                    case 's' -> "${SLURM_STEP_ID:-batch}";
                    case 't' -> "$SLURM_PROCID";
                    case 'u' -> "$SLURM_JOB_USER";
                    case 'x' -> "$SLURM_JOB_NAME";
                    default -> "0";
                  }
                  + "\"";
          return (width == 0 ? value : "\"$(printf %0" + width + "d " + value + ")\"")
              + (letter == 'J' ? "\"${SLURM_STEP_ID:+.$SLURM_STEP_ID}\"" : "");
        });
  }

  /** The name that a rank with these variables gets. */
  public String with(Map<String, String> variables) {
    Function<String, String> of = name -> variables.getOrDefault("SLURM_" + name, "");
    return fill(
        literal -> literal,
        (letter, width) -> {
          String value =
              switch (letter) {
                case 'A' -> variables.getOrDefault("SLURM_ARRAY_JOB_ID", of.apply("JOB_ID"));
                case 'a' -> variables.getOrDefault("SLURM_ARRAY_TASK_ID", NO_INDEX);
                case 'J', 'j' -> of.apply("JOB_ID");
                case 'N' -> variables.getOrDefault("SLURMD_NODENAME", "").replaceFirst("\\..*", "");
                case 's' -> of.apply("STEP_ID");
                case 'n' -> of.apply("NODEID");
                case 't' -> of.apply("PROCID");
                case 'u' -> of.apply("JOB_USER");
                case 'x' -> of.apply("JOB_NAME");
                default -> "0";
              };
          return "0".repeat(Math.max(0, width - value.length()))
              + value
              + (letter == 'J' ? "." + of.apply("STEP_ID") : "");
        });
  }

  /** The name that a job's script gets. */
  public String of(SlurmJob job) {
    return fill(
        literal -> literal,
        (letter, width) -> {
          String value =
              switch (letter) {
                case 'A' -> Long.toString(job.job());
                case 'a' -> job.indexes().size() == 1 ? job.indexText() : NO_INDEX;
                case 'J', 'j' -> job.rawId();
                case 'N' -> job.host().isEmpty() ? "%N" : job.firstHost().replaceFirst("\\..*", "");
                case 's' -> "batch";
                case 'u' -> job.user();
                case 'x' -> job.name();
                default -> "0";
              };
          return "0".repeat(Math.max(0, width - value.length())) + value;
        });
  }

  /** As in Slurm, a backslash anywhere turns the patterns off. */
  private String fill(
      Function<String, String> literal, BiFunction<Character, Integer, String> field) {
    if (text.contains("\\")) {
      return literal.apply(text.replace("\\", ""));
    }
    var name = new StringBuilder();
    for (Matcher part = PART.matcher(text); part.find(); ) {
      String letter = part.group(2);
      if (letter == null || letter.equals("%")) {
        name.append(literal.apply(requireNonNullElse(letter, part.group())));
      } else {
        int width = NUMBERS.contains(letter) ? Integer.parseInt("0" + part.group(1)) : 0;
        name.append(field.apply(letter.charAt(0), Math.min(WIDEST, width)));
      }
      if (name.length() > LONGEST) {
        throw new SlurmError("the name of a file for input or output is too long");
      }
    }
    return name.toString();
  }
}
