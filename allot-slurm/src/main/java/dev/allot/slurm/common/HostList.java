package dev.allot.slurm.common;

import static java.util.stream.Collectors.toSet;

import dev.allot.api.HostNames;
import dev.allot.api.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists such as {@code gpu[01-03,07],login}. */
public final class HostList {
  private static final int MOST_HOSTS = 100_000;
  private static final int LONGEST_NAME = 255;
  private static final Pattern ENTRY = Pattern.compile("(?:[^,\\s\\[]++|\\[[^]]*+]?)++");
  private static final Pattern BRACKETS = Pattern.compile("([^\\[]*+)\\[([^]]*+)]");
  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

  private HostList() {}

  public static List<String> expand(String list) {
    List<String> hosts = new ArrayList<>();
    ENTRY.matcher(list).results().forEach(entry -> expand(entry.group(), hosts));
    return hosts;
  }

  /** Each pair of brackets multiplies the names so far, so the bounds hold before the work. */
  private static void expand(String entry, List<String> hosts) {
    List<String> names = List.of("");
    int at = 0;
    for (Matcher brackets = BRACKETS.matcher(entry); brackets.lookingAt(); ) {
      List<String> numbers = numbersIn(brackets.group(2), entry);
      requireFew(hosts.size() + (long) names.size() * numbers.size());
      String text = brackets.group(1);
      names =
          names.stream()
              .flatMap(name -> numbers.stream().map(number -> joined(name, text + number)))
              .toList();
      at = brackets.end();
      brackets.region(at, entry.length());
    }
    requireFew(hosts.size() + (long) names.size());
    String rest = entry.substring(at);
    names.forEach(name -> hosts.add(joined(name, rest)));
  }

  private static List<String> numbersIn(String ranges, String entry) {
    List<String> numbers = new ArrayList<>();
    for (String text : SlurmOptions.split(ranges)) {
      Matcher range = RANGE.matcher(text);
      int first = range.matches() ? Integer.parseInt(range.group(1)) : -1;
      int last = first < 0 || range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first < 0 || last < first) {
        throw new SlurmError("Invalid hostlist: " + entry);
      }
      requireFew(numbers.size() + 1L + last - first);
      String digits = "%0" + range.group(1).length() + "d";
      for (int number = first; number <= last; number++) {
        numbers.add(digits.formatted(number));
      }
    }
    if (numbers.isEmpty()) {
      throw new SlurmError("Invalid hostlist: " + entry);
    }
    return numbers;
  }

  private static void requireFew(long hosts) {
    if (hosts > MOST_HOSTS) {
      throw new SlurmError("Invalid hostlist: it has over " + MOST_HOSTS + " hosts");
    }
  }

  private static String joined(String start, String rest) {
    if (start.length() + rest.length() > LONGEST_NAME) {
      throw new SlurmError("Invalid hostlist: a name has over " + LONGEST_NAME + " characters");
    }
    return start + rest;
  }

  /** Passes the machines that the option lists, or all if it was not given. */
  public static Predicate<String> filter(SlurmOptions options, String name, SlurmCaller caller) {
    return options
        .value(name)
        .map(list -> resolve(list, caller.client().peers().withGone()))
        .<Predicate<String>>map(wanted -> wanted::contains)
        .orElse(_ -> true);
  }

  /** A name becomes that of the peer which it means, with or without a domain. */
  public static Set<String> resolve(String list, List<Peers.Peer> peers) {
    Set<String> known = peers.stream().map(Peers.Peer::host).collect(toSet());
    return new TreeSet<>(HostNames.resolveAll(expand(list), known));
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
