package dev.allot.slurm.common;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Options as they were given, in order. A later one overrides an earlier one. */
public record SlurmOptions(List<Setting> settings, List<String> operands) {
  /**
   * One option.
   *
   * @param value empty if it has none
   * @param source the option as it is typed, or the variable that gave it
   */
  public record Setting(String name, String value, String source) {
    public Setting(String name, String value) {
      this(name, value, "--" + name);
    }
  }

  /** Those that no variable gave. */
  public SlurmOptions typed() {
    return only(each -> each.source().startsWith("--"));
  }

  public SlurmOptions only(Predicate<Setting> wanted) {
    return new SlurmOptions(settings.stream().filter(wanted).toList(), operands);
  }

  /** These, with {@code defaults} before them. */
  public SlurmOptions over(List<Setting> defaults) {
    return new SlurmOptions(Stream.concat(defaults.stream(), settings.stream()).toList(), operands);
  }

  /** Of options that exclude each other, the one that counts. */
  public Optional<Setting> lastOf(String... names) {
    List<String> wanted = List.of(names);
    return settings.reversed().stream().filter(each -> wanted.contains(each.name())).findFirst();
  }

  public boolean has(String name) {
    return lastOf(name).isPresent();
  }

  public Optional<String> value(String name) {
    return lastOf(name).map(Setting::value);
  }

  /** A number of at least 1. */
  public Optional<Integer> count(String name) {
    return value(name)
        .map(
            text -> {
              if (!text.matches("0*[1-9]\\d{0,4}")) {
                throw new SlurmError(
                    "Invalid numeric value \"%s\" for --%s.".formatted(text, name));
              }
              return Integer.valueOf(text);
            });
  }

  /** The entries of all its comma-separated lists. */
  public List<String> list(String name) {
    return settings.stream()
        .filter(each -> each.name().equals(name))
        .flatMap(each -> split(each.value()).stream())
        .toList();
  }

  public static List<String> split(String list) {
    return Stream.of(list.split(",", -1))
        .map(String::strip)
        .filter(entry -> !entry.isEmpty())
        .toList();
  }

  /** Passes what the option lists, or everything if it was not given. */
  public <T> Predicate<T> filter(String name, Function<T, String> field) {
    Set<String> wanted = Set.copyOf(list(name));
    return has(name) ? each -> wanted.contains(field.apply(each)) : _ -> true;
  }
}
