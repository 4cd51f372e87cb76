package dev.allot.cli.input;

import dev.allot.api.ApiException;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads one {@code --env}, which other tools' users may take for a list. */
public final class VariableOption {
  private static final Pattern IN_A_LIST = Pattern.compile("[,\\s]");
  private static final Pattern NEXT_SETTING = Pattern.compile(", *([A-Za-z_]\\w*)(=|,|\\z)");

  private VariableOption() {}

  /**
   * Returns the name and the value, or throws {@link ApiException}.
   *
   * @param own the caller's variables, from which a bare name takes its value
   */
  public static Map.Entry<String, String> parse(
      String option, Map<String, String> own, Consumer<String> warn) {
    String[] parts = option.split("=", 2);
    String name = parts[0];
    if (IN_A_LIST.matcher(name).find()) {
      throw ApiException.invalid(
          "--env '%s': a name has no comma or space; give one --env NAME=VALUE for each variable"
              .formatted(name));
    }
    String value = parts.length == 2 ? parts[1] : own.get(name);
    if (value == null) {
      throw ApiException.invalid(
          "--env " + name + ": that variable is not set here; write NAME=VALUE");
    }
    if (parts.length == 2) {
      NEXT_SETTING
          .matcher(value)
          .results()
          // In JAVA_OPTS=-agentlib:jdwp=transport=dt_socket,server=y the rest is no variable.
          .filter(next -> isUpperCase(next.group(1)) || !isUpperCase(name))
          .filter(next -> next.group(2).equals("=") || own.containsKey(next.group(1)))
          .limit(1)
          .forEach(
              next ->
                  warn.accept(
                      "--env sets only %s, and ',%s' is part of its value; give one --env for each variable"
                          .formatted(name, next.group(1))));
    }
    return Map.entry(name, SystemText.exact("--env " + name, value));
  }

  private static boolean isUpperCase(String name) {
    return name.equals(name.toUpperCase(Locale.ROOT));
  }
}
