package dev.allot.shard.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task that a sender has declared, and that its job is not known to have. Counts cannot tell it
 * from another task that joins the job. It has arrived once its lane has its key or, as a refused
 * task may be sent again under a new key, enough tasks with its digest.
 *
 * <p>One with neither a key nor twins stands for one of a shard's {@link ExpectedLists}.
 *
 * @param key null if it came with none
 * @param twins how many tasks of its request had this digest, or 0 if only the key will do
 */
public record Expected(@Nullable String key, long digest, int twins) {
  /**
   * Some of one job's.
   *
   * @param span the job's lanes, if this one must remember them though it has taken no task
   */
  public record Of(JobRef job, List<Expected> tasks, @Nullable JobNotes span) {
    public Of(JobRef job, List<Expected> tasks) {
      this(job, tasks, null);
    }
  }

  /** Of a list. {@code next} is where the next page begins, if there is one. */
  public record Page(List<Expected> tasks, @Nullable Long next) {}

  static Expected list(long number) {
    return new Expected(null, number, 0);
  }

  public boolean standsForList() {
    return key == null && twins == 0;
  }

  public static Expected byKey(String key) {
    return new Expected(key, 0, 0);
  }

  /** How many matching tasks the lane's shards must have in all. */
  public int matchesNeeded() {
    return Math.max(1, twins);
  }

  /** At least how many tasks these are, as one may be among them under several keys. */
  static long tasksIn(List<Expected> all) {
    long named =
        all.stream()
            .filter(each -> !each.standsForList())
            .map(each -> each.twins > 0 ? each.digest : each)
            .distinct()
            .count();
    return Math.max(named, all.isEmpty() ? 0 : 1);
  }
}
