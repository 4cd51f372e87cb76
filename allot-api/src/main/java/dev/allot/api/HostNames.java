package dev.allot.api;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A user may name a machine with or without its domain, whichever its kernel has. */
public final class HostNames {
  private HostNames() {}

  public static boolean mayBeAlike(String one, String other) {
    return means(one, other) || isShortFor(other, one);
  }

  /** A whole name never means a machine that has no domain, as that may be another. */
  public static boolean means(String name, String machine) {
    return name.equals(machine) || isShortFor(name, machine);
  }

  private static boolean isShortFor(String name, String whole) {
    return whole.indexOf('.') == name.length() && whole.startsWith(name);
  }

  /** Each becomes the machine that it means, or stays as it is if it means none of these. */
  public static List<String> resolveAll(List<String> names, Collection<String> machines) {
    Map<String, Set<String>> byShortName = byShortName(machines);
    return names.stream()
        .map(name -> resolve(name, byShortName.getOrDefault(shortOf(name), Set.of())))
        .toList();
  }

  /** The names that may mean several of these machines, each with those. */
  public static Map<String, List<String>> ambiguous(Collection<String> machines) {
    Map<String, List<String>> found = new HashMap<>();
    byShortName(machines)
        .forEach(
            (shortName, namesakes) -> {
              if (namesakes.size() > 1) {
                found.put(shortName, List.copyOf(namesakes));
              }
            });
    return found;
  }

  private static Map<String, Set<String>> byShortName(Collection<String> machines) {
    return machines.stream().collect(groupingBy(HostNames::shortOf, toCollection(TreeSet::new)));
  }

  private static String resolve(String name, Set<String> namesakes) {
    List<String> meant = namesakes.stream().filter(host -> mayBeAlike(name, host)).toList();
    if (meant.isEmpty() || meant.contains(name)) {
      return name;
    }
    if (meant.size() > 1) {
      throw ApiException.invalid(
          "'%s' may be %s or %s; give the machine's whole name"
              .formatted(name, meant.get(0), meant.get(1)));
    }
    return meant.getFirst();
  }

  public static String shortOf(String name) {
    return name.contains(".") ? name.substring(0, name.indexOf('.')) : name;
  }
}
