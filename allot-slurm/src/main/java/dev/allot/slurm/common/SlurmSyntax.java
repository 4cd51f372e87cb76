package dev.allot.slurm.common;

import static java.util.stream.Collectors.joining;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A command's options, read as by getopt_long: a long name may be cut to any start that is its
 * alone, and a value is taken as it is, even if it looks like an option. Each option and variable
 * of Slurm's manual is honoured, harmless, ignored with a warning, or refused.
 */
public final class SlurmSyntax {
  private enum Value {
    NONE,
    OPTIONAL,
    REQUIRED
  }

  private record Option(String name, Value value) {}

  private final String operands;
  private final boolean startsProgram;
  private final String advertised;
  private final Map<Character, Option> letters = new HashMap<>();
  private final TreeMap<String, Option> names = new TreeMap<>();

  // The reasons, by the option's name.
  private final Map<String, String> ignored = new HashMap<>();
  private final Map<String, String> refused = new HashMap<>();

  /** The option that each gives, and then those which also overrule it. */
  private final Map<String, List<String>> variables = new LinkedHashMap<>();

  private SlurmSyntax(String operands, boolean startsProgram, String advertised, String harmless) {
    this.operands = operands;
    this.startsProgram = startsProgram;
    this.advertised = advertised.strip();
    add(advertised + " help,usage version,V verbose,v " + harmless, _ -> {});
    var _ = reading("SLURM_CONF SLURM_DEBUG_FLAGS");
  }

  private void add(String table, Consumer<String> onName) {
    for (String entry : table.strip().split("\\s+", -1)) {
      List<String> spellings = spellingsOf(entry);
      onName.accept(spellings.getFirst());
      Value value =
          entry.endsWith("=") ? Value.REQUIRED : entry.endsWith("?") ? Value.OPTIONAL : Value.NONE;
      var option = new Option(spellings.getFirst(), value);
      for (String spelling : spellings) {
        if (spelling.length() == 1) {
          letters.put(spelling.charAt(0), option);
        } else {
          names.put(spelling, option);
        }
      }
    }
  }

  /**
   * For a command whose options and operands may mix.
   *
   * @param table entries such as {@code chdir,workdir,D=}: a name, its other spellings, and then
   *     {@code =} if it needs a value or {@code ?} if it may have one
   * @param harmless entries that ask for nothing which a pool does not do anyway
   */
  public static SlurmSyntax of(String operands, String table, String harmless) {
    return new SlurmSyntax(operands, false, table, harmless);
  }

  /** For a command whose options end at its first operand. */
  public static SlurmSyntax beforeProgram(String operands, String table, String harmless) {
    return new SlurmSyntax(operands, true, table, harmless);
  }

  /** Adds options that do not change what runs or is listed, and get a warning. */
  public SlurmSyntax ignoring(String table, String reason) {
    add(table, name -> ignored.put(name, reason));
    return this;
  }

  public SlurmSyntax refusing(String table, String reason) {
    add(table, name -> refused.put(name, reason));
    return this;
  }

  public SlurmSyntax lacking(String table) {
    return refusing(table, "allot has nothing like it");
  }

  /**
   * Adds variables. {@code SQUEUE_FORMAT=format/long} gives {@code --format}, unless that or {@code
   * --long} was typed. A bare name gives no option: it is harmless, or is read where it applies. Of
   * two that give one option, the later counts.
   */
  public SlurmSyntax reading(String table) {
    for (String entry : table.strip().split("\\s+", -1)) {
      List<String> parts = List.of(entry.split("[=/]", -1));
      variables.put(parts.getFirst(), parts.subList(1, parts.size()));
    }
    return this;
  }

  /** Whether a table has this variable, or this {@code --option} in full. */
  public boolean knows(String name) {
    List<String> options = name.startsWith("--") ? List.of(name.substring(2)) : variables.get(name);
    return options != null && names.keySet().containsAll(options);
  }

  /** The typed options, with those that variables give. */
  public SlurmOptions withVariables(SlurmOptions typed, Map<String, String> environment) {
    List<SlurmOptions.Setting> given = new ArrayList<>();
    variables.forEach(
        (variable, options) -> {
          String value = environment.get(variable);
          if (value == null || options.isEmpty() || options.stream().anyMatch(typed::has)) {
            return;
          }
          Option option = named(options.getFirst());
          boolean isSet =
              switch (option.value()) {
                case NONE -> value.matches("(?i)|y(es)?|t(rue)?|0*[1-9]\\d*");
                case OPTIONAL -> !value.matches("(?i)0+|no?|f(alse)?|off");
                case REQUIRED -> !value.isEmpty();
              };
          if (isSet) {
            given.add(new SlurmOptions.Setting(option.name(), value, variable));
          }
        });
    return typed.over(given);
  }

  /** Refuses what cannot be honoured, and returns a warning for each option that is ignored. */
  public List<String> screen(SlurmOptions options) {
    for (SlurmOptions.Setting setting : options.settings()) {
      String reason = refused.get(setting.name());
      if (reason != null) {
        throw SlurmError.unsupported(setting.source(), reason);
      }
    }
    return options.settings().stream()
        .filter(setting -> ignored.containsKey(setting.name()))
        .map(setting -> setting.source() + " is ignored: " + ignored.get(setting.name()))
        .distinct()
        .toList();
  }

  private static List<String> spellingsOf(String entry) {
    return List.of(entry.replace("=", "").replace("?", "").split(",", -1));
  }

  public String help(String command) {
    var text = new StringBuilder(("Usage: " + command + " [OPTION...] " + operands).strip());
    for (String entry : advertised.split("\\s+", -1)) {
      text.append("\n  ")
          .append(
              spellingsOf(entry).stream()
                  .map(each -> (each.length() == 1 ? "-" : "--") + each)
                  .collect(joining(", ")))
          .append(entry.endsWith("=") ? " VALUE" : "");
    }
    return text.toString();
  }

  public SlurmOptions parse(List<String> words) {
    List<SlurmOptions.Setting> settings = new ArrayList<>();
    List<String> found = new ArrayList<>();
    var rest = new ArrayDeque<>(words);
    while (!rest.isEmpty()) {
      String word = rest.removeFirst();
      if (word.equals("--")) {
        break;
      } else if (word.startsWith("--")) {
        settings.add(longOption(word, rest));
      } else if (word.startsWith("-") && word.length() > 1) {
        settings.addAll(shortOptions(word, rest));
      } else {
        found.add(word);
        if (startsProgram) {
          break;
        }
      }
    }
    found.addAll(rest);
    return new SlurmOptions(settings, found);
  }

  private SlurmOptions.Setting longOption(String word, Deque<String> rest) {
    String[] parts = word.substring(2).split("=", 2);
    Option option = named(parts[0]);
    if (parts.length == 2 && option.value() == Value.NONE) {
      throw mistake("option '--" + option.name() + "' doesn't allow an argument");
    }
    return new SlurmOptions.Setting(
        option.name(), parts.length == 2 ? parts[1] : nextValue(option, rest));
  }

  private Option named(String name) {
    Option exact = names.get(name);
    if (exact != null) {
      return exact;
    }
    List<Option> matches =
        names.subMap(name, name + Character.MAX_VALUE).values().stream().distinct().toList();
    if (matches.size() > 1) {
      throw mistake(
          "option '--%s' is ambiguous; possibilities: %s"
              .formatted(
                  name, matches.stream().map(each -> "--" + each.name()).collect(joining(" "))));
    }
    return matches.stream()
        .findAny()
        .orElseThrow(() -> mistake("unrecognized option '--" + name + "'"));
  }

  private List<SlurmOptions.Setting> shortOptions(String word, Deque<String> rest) {
    List<SlurmOptions.Setting> settings = new ArrayList<>();
    for (int at = 1; at < word.length(); at++) {
      Option option = letters.get(word.charAt(at));
      if (option == null) {
        throw mistake("invalid option -- '" + word.charAt(at) + "'");
      }
      if (option.value() != Value.NONE && at + 1 < word.length()) {
        settings.add(new SlurmOptions.Setting(option.name(), word.substring(at + 1)));
        break;
      }
      settings.add(new SlurmOptions.Setting(option.name(), nextValue(option, rest)));
    }
    return settings;
  }

  private String nextValue(Option option, Deque<String> rest) {
    if (option.value() != Value.REQUIRED) {
      return "";
    }
    if (rest.isEmpty()) {
      throw mistake("option '--" + option.name() + "' requires an argument");
    }
    return rest.removeFirst();
  }

  private SlurmError mistake(String message) {
    return new SlurmError(message, startsProgram ? SlurmError.BAD_OPTION : 1);
  }
}
