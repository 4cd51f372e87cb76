package dev.allot.files;

import static java.util.Objects.requireNonNull;

import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import dev.allot.api.Job;
import dev.allot.api.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one finished task has collected.
 *
 * @param set null if it has no files
 */
public record Collected(String task, @Nullable Long item, @Nullable String set) {
  public static Collected of(Task finished) {
    return new Collected(finished.id(), finished.item(), requireNonNull(finished.result()).files());
  }

  /** A job, and then each rerun that repeats what did not succeed in the one before. */
  public static List<Job> withReruns(String job, Function<String, Optional<Job>> byName) {
    List<Job> chain = new ArrayList<>();
    for (var next = byName.apply(job);
        next.isPresent();
        next = Optional.ofNullable(next.get().rerun()).flatMap(byName)) {
      chain.add(next.get());
    }
    return chain;
  }

  /**
   * All their files. Each task has a folder, which is named by its item, or by its id if it has no
   * item to itself.
   */
  public static Stream<FileSet.Entry> entries(
      Collection<Collected> tasks, Globs wanted, Depot depot) throws IOException {
    Map<String, FileSet> sets = new ConcurrentHashMap<>();
    Parallel.forEach(
        tasks.stream().flatMap(task -> Stream.ofNullable(task.set())).distinct().toList(),
        digest ->
            sets.put(
                digest,
                new FileSet(
                    FileSets.read(depot.set(digest)).entries().stream()
                        .filter(entry -> wanted.match(entry.path()))
                        .toList())));
    Map<String, Long> uses =
        tasks.stream().collect(Collectors.groupingBy(Collected::label, Collectors.counting()));
    return tasks.stream()
        .filter(task -> task.set() != null)
        .flatMap(
            task -> {
              String folder = uses.getOrDefault(task.label(), 0L) == 1 ? task.label() : task.task();
              return requireNonNull(sets.get(task.set())).entries().stream()
                  .map(entry -> entry.under(folder));
            });
  }

  private String label() {
    return item == null ? task : item.toString();
  }
}
