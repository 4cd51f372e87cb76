package dev.allot.slurm.submit;

import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The caller's soft resource limits, which a job gets unless {@code --propagate} names fewer. */
final class CallersLimits {
  /** What {@code ulimit -Sa} printed in the launcher, before Java could change any. */
  static final String VARIABLE = "ALLOT_SLURM_LIMITS";

  /** Slurm's names, with the options of {@code ulimit}. */
  private enum Limit {
    AS('v'),
    CORE('c'),
    CPU('t'),
    DATA('d'),
    FSIZE('f'),
    MEMLOCK('l'),
    NOFILE('n'),
    NPROC('u'),
    RSS('m'),
    STACK('s');

    private final char option;

    Limit(char option) {
      this.option = option;
    }
  }

  private CallersLimits() {}

  /** As under Slurm, a peer's hard limit wins, and says so only if the option asked for more. */
  static String inShell(SlurmOptions options, SlurmCaller caller) {
    return inShell(options, caller.variable(VARIABLE).orElse(""));
  }

  static String inShell(SlurmOptions options, String printed) {
    var code = new StringBuilder();
    for (Limit limit : chosen(options.value("propagate").orElse(""))) {
      Matcher soft =
          Pattern.compile("(?m)-" + limit.option + "\\) +(\\d+|unlimited)$").matcher(printed);
      if (soft.find()) {
        String warning =
            options.has("propagate")
                ? " && echo \"allot: RLIMIT_%s is the peer's hard limit\" >&2".formatted(limit)
                : "";
        code.append(
            "ulimit -S%1$s %2$s 2>&- || { ulimit -S%1$s hard%3$s; }\n"
                .formatted(limit.option, soft.group(1), warning));
      }
    }
    return code.toString();
  }

  private static List<Limit> chosen(String names) {
    String upper = names.toUpperCase(Locale.ROOT);
    try {
      return switch (upper) {
        case "", "ALL" -> List.of(Limit.values());
        case "NONE" -> List.of();
        default -> Arrays.stream(upper.split(",", -1)).map(Limit::valueOf).toList();
      };
    } catch (IllegalArgumentException _) {
      throw SlurmError.invalid("propagate", names);
    }
  }
}
