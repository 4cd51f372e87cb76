package dev.allot.cli.input;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What make tells a make within it, when allot is its shell. Without that, the inner one would
 * build with other variables, and run the commands of a dry run.
 */
public final class MakeFlags {
  /** Set by examples/make/pool.mk, which makes it empty to have unfinished lines taken back. */
  public static final String TARGET_VARIABLE = "ALLOT_MAKE_TARGET";

  private static final String VARIABLE = "MAKEFLAGS";
  private static final String LEVEL_VARIABLE = "MAKELEVEL";
  private static final Splitter WORDS = Splitter.on(Pattern.compile("(?<!\\\\) "));
  private static final Pattern ALLOT_AS_SHELL =
      Pattern.compile("(?:SUBMIT|SHELL|\\.SHELLFLAGS):?=.*submit.*");

  /** The inner make runs within one task, which has neither a token nor the outer one's slots. */
  private static final Pattern OUTER_ONLY =
      Pattern.compile("(?:SHELL|\\.SHELLFLAGS):?=.*|SUBMIT=.*submit.*|-j\\d*|--jobserver-.*");

  private MakeFlags() {}

  /** The variables for a task, which are none unless make runs this command as its shell. */
  public static Map<String, String> passedOn(Map<String, String> environment) {
    List<String> words = WORDS.splitToList(environment.getOrDefault(VARIABLE, ""));
    if (!environment.containsKey(TARGET_VARIABLE)
        && words.stream().noneMatch(ALLOT_AS_SHELL.asMatchPredicate())) {
      return Map.of();
    }
    return Map.of(
        LEVEL_VARIABLE,
        environment.getOrDefault(LEVEL_VARIABLE, "1"),
        VARIABLE,
        words.stream()
            .filter(OUTER_ONLY.asMatchPredicate().negate())
            .collect(Collectors.joining(" ")));
  }
}
