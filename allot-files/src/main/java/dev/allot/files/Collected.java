package dev.allot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Job;
import dev.allot.api.Result;
import dev.allot.api.Since;
import dev.allot.api.Task;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one finished task has collected.
 *
 * @param set null if it has no files
 * @param keyHash tells the tasks that had one key, which runs again once it has expired
 */
public record Collected(
    String task,
    @Nullable Long item,
    @Nullable String set,
    @Since(6) @Nullable Long keyHash,
    @Since(6) @Nullable Long finishedAtMs) {
  public Collected(String task, @Nullable Long item, @Nullable String set) {
    this(task, item, set, null, null);
  }

  public static Collected of(Task finished) {
    Result result = requireNonNull(finished.result());
    String key = FileSets.digest(requireNonNullElse(finished.key(), finished.id()).getBytes(UTF_8));
    return new Collected(
        finished.id(),
        finished.item(),
        result.files(),
        HexFormat.fromHexDigitsToLong(key, 0, 16),
        result.finishedAtMs());
  }

  /** The one that finished later, or else the other. */
  public Collected orLater(Collected other) {
    boolean later =
        finishedAtMs != null && other.finishedAtMs != null && finishedAtMs > other.finishedAtMs;
    return later ? this : other;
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
