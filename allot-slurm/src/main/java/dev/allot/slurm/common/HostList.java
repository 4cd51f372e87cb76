package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists such as {@code gpu[01-03,07],login}. */
public final class HostList {
  private static final int MOST_HOSTS = 100_000;
  private static final Pattern ENTRY = Pattern.compile("(?:[^,\\s\\[]++|\\[[^]]*+]?)++");
  private static final Pattern BRACKETS = Pattern.compile("([^\\[]*)\\[([^]]*)](.*)");
  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

  private HostList() {}

  public static List<String> expand(String list) {
    List<String> hosts = new ArrayList<>();
    ENTRY.matcher(list).results().forEach(entry -> expand(entry.group(), hosts));
    return hosts;
  }

  private static void expand(String entry, List<String> hosts) {
    Matcher parts = BRACKETS.matcher(entry);
    if (!parts.matches()) {
      hosts.add(entry);
      return;
    }
    for (String text : SlurmOptions.split(parts.group(2))) {
      Matcher range = RANGE.matcher(text);
      if (!range.matches()) {
        throw new SlurmError("Invalid hostlist: " + entry);
      }
      String digits = "%0" + range.group(1).length() + "d";
      int last = Integer.parseInt(requireNonNullElse(range.group(2), range.group(1)));
      for (int number = Integer.parseInt(range.group(1)); number <= last; number++) {
        if (hosts.size() == MOST_HOSTS) {
          throw new SlurmError("Invalid hostlist: it has over " + MOST_HOSTS + " hosts");
        }
        expand(parts.group(1) + digits.formatted(number) + parts.group(3), hosts);
      }
    }
  }

  /** Passes the hosts that the option lists, or all if it was not given. */
  public static <T> Predicate<T> filter(
      SlurmOptions options, String name, Function<T, String> host) {
    Set<String> wanted = Set.copyOf(expand(options.value(name).orElse("")));
    return options.has(name) ? each -> wanted.contains(host.apply(each)) : _ -> true;
  }

  /** One count for each node, as in {@code 3,2(x2)}. */
  public static String counts(List<Integer> counts) {
    List<String> runs = new ArrayList<>();
    for (int from = 0, to = 0; from < counts.size(); from = to) {
      while (to < counts.size() && counts.get(to).equals(counts.get(from))) {
        to++;
      }
      runs.add(counts.get(from) + (to - from > 1 ? "(x" + (to - from) + ")" : ""));
    }
    return String.join(",", runs);
  }
}
