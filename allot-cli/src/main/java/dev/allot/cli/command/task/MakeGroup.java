package dev.allot.cli.command.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.allot.cli.input.MakeFlags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Asks make which targets one recipe makes together, as it tells a line only one of them. */
final class MakeGroup {
  /** Set by examples/make/pool.mk: a command that prints make's rules, and runs no recipe. */
  private static final String QUERY_VARIABLE = "ALLOT_MAKE_QUERY";

  private static final Pattern NAME = Pattern.compile("(?m)^([^#\\t\\n].*?)::?(?: |$)");
  private static final Pattern ALSO_MAKES = Pattern.compile("(?m)^#  Also makes:( .*)");

  private MakeGroup() {}

  /** Returns none for a target that has a recipe to itself. */
  static List<String> others(String target, Map<String, String> environment) throws IOException {
    String query = environment.get(QUERY_VARIABLE);
    if (query == null) {
      return List.of();
    }
    var make = new ProcessBuilder("sh", "-c", query + " \"$0\" </dev/null 2>/dev/null", target);
    make.environment().putAll(MakeFlags.passedOn(environment));
    // The rules are to be described in English, and nothing else is to change.
    make.environment().put("LANGUAGE", "C");
    String rules = new String(make.start().getInputStream().readAllBytes(), UTF_8);
    int files = rules.lastIndexOf("\n# Files\n");
    if (files < 0 || !rules.contains("\n# Finished Make data base")) {
      throw new IOException("make did not say which targets are made with " + target);
    }
    List<String> names = new ArrayList<>();
    String group = "";
    for (String entry : Splitter.on("\n\n").split(rules.substring(files))) {
      Matcher name = NAME.matcher(entry);
      Matcher also = ALSO_MAKES.matcher(entry);
      if (!name.find()) {
        continue;
      }
      if (!name.group(1).equals(target)) {
        names.add(name.group(1));
      } else if (also.find()) {
        group = also.group(1) + " ";
      }
    }
    // A name may hold spaces, so the list cannot be cut at them.
    String members = group;
    return names.stream().filter(name -> members.contains(" " + name + " ")).distinct().toList();
  }
}
