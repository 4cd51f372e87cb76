package dev.allot.files;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Job;
import dev.allot.api.Task;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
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

  /** A listing by lane and name also has the jobs of that name in the lanes under it. */
  public static boolean isOf(Task listed, Job job) {
    return (listed.jobId() != null && job.id() > 0)
        ? listed.jobId() == job.id()
        : depth(listed.lane()) == depth(job.lane());
  }

  /** A removed lane's path may change, but not this. */
  private static long depth(String lane) {
    return lane.chars().filter(c -> c == '/').count();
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
   * The digest of each task's set, by its folder. That is named by its item, or by its id if it has
   * no item to itself.
   */
  public static List<Map.Entry<String, String>> byFolder(Collection<Collected> tasks) {
    Map<String, Long> uses =
        tasks.stream().collect(Collectors.groupingBy(Collected::label, Collectors.counting()));
    List<Map.Entry<String, String>> sets = new ArrayList<>();
    for (Collected task : tasks) {
      if (task.set() != null) {
        boolean alone = uses.getOrDefault(task.label(), 0L) == 1;
        sets.add(Map.entry(alone ? task.label() : task.task(), task.set()));
      }
    }
    return sets;
  }

  private String label() {
    return item == null ? task : item.toString();
  }
}
