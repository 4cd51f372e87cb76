package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.CONSERVATION;
import static dev.allot.sim.check.Promise.DURABILITY;
import static dev.allot.sim.check.Promise.ONE_RESULT;
import static java.util.Objects.requireNonNull;

import dev.allot.api.Charges;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.task.TaskId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Judges one listing of tasks, which must hold every task that existed when it began. */
public final class ListingCheck {
  private final TaskCheck tasks;
  private final @Nullable String job;
  private final Set<String> awaited = new TreeSet<>();
  private final Set<String> listedUnfinished = new HashSet<>();
  private final Set<String> listedFinished = new HashSet<>();

  /** The listing is of one job, or of everything if it is null. */
  public ListingCheck(TaskCheck tasks, @Nullable String job) {
    this.tasks = tasks;
    this.job = job;
    tasks.outcomes().stream()
        .filter(task -> wanted(task.job()))
        .forEach(task -> awaited.add(task.id()));
    tasks.unfinished().stream()
        .filter(story -> story.seenToExist() && wanted(story.request().job()))
        .forEach(story -> awaited.add(requireNonNull(story.id)));
  }

  public void take(TaskPage page) {
    for (Task task : page.tasks()) {
      tasks.seen(task, null);
      ONE_RESULT.require(wanted(task.job()), "%s is listed in another job", task);
      Set<String> alike = task.result() == null ? listedUnfinished : listedFinished;
      ONE_RESULT.require(alike.add(task.id()), "%s is listed twice", task);
      awaited.remove(task.id());
    }
    if (page.unreachableShards() != null) {
      awaited.removeIf(
          id -> page.unreachableShards().contains(requireNonNull(TaskId.parse(id)).shard()));
    }
    DURABILITY.require(page.next() != null || awaited.isEmpty(), "a listing lacks %s", awaited);
  }

  /** Once every task has its result, the charges by job count each of them once. */
  public static void checkCharges(Charges charges, List<Task> outcomes) {
    Map<String, List<Long>> expected = new TreeMap<>();
    outcomes.forEach(
        task -> add(expected, task.lane(), 1, requireNonNull(task.result()).chargedMs()));
    Map<String, List<Long>> reported = new TreeMap<>();
    charges
        .rows()
        .forEach(
            row -> add(reported, row.lane().replaceAll("~\\d+", ""), row.tasks(), row.chargedMs()));
    CONSERVATION.require(
        reported.equals(expected), "charges of %s for results of %s", reported, expected);
  }

  private static void add(Map<String, List<Long>> sums, String lane, long count, long chargedMs) {
    List<Long> before = sums.getOrDefault(lane, List.of(0L, 0L));
    sums.put(lane, List.of(before.getFirst() + count, before.getLast() + chargedMs));
  }

  private boolean wanted(@Nullable String itsJob) {
    return job == null || job.equals(itsJob);
  }
}
