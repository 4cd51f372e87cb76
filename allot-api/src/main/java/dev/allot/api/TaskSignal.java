package dev.allot.api;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A Unix signal for some of a running task's processes.
 *
 * @param signal its name without SIG, such as {@code USR1}
 * @param to {@code main}, which is the default; {@code all}; or {@code env:NAME} for the processes
 *     that were started with that variable
 */
public record TaskSignal(String signal, @Nullable String to) {
  public static final String MAIN = "main";
  public static final String ALL = "all";
  public static final String BY_VARIABLE = "env:";

  public static final ApiError OVERTAKEN =
      new ApiError(
          ApiError.Code.OVERTAKEN,
          "revision: the task has had another signal or attempt since this call began; repeat it if it is still meant");

  /** In the order of Linux's numbers, from 1. */
  public static final List<String> NAMES =
      List.of(
          ("HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD CONT"
                  + " STOP TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS")
              .split(" ", -1));

  /** Takes {@code usr1}, {@code SIGUSR1} or {@code 10}. Other text is left to be refused. */
  public static String nameOf(String typed) {
    int number = typed.matches("\\d{1,2}") ? Integer.parseInt(typed) : 0;
    return number >= 1 && number <= NAMES.size()
        ? NAMES.get(number - 1)
        : typed.toUpperCase(Locale.ROOT).replaceFirst("^SIG", "");
  }

  public int number() {
    return NAMES.indexOf(signal) + 1;
  }

  /** The variable that picks its processes, if one does. */
  public @Nullable String variable() {
    return to != null && to.startsWith(BY_VARIABLE) ? to.substring(BY_VARIABLE.length()) : null;
  }
}
