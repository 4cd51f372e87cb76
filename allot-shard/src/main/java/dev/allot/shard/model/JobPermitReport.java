package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.spec.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All the permits that a shard keeps and wants of those that another issues. It gives up any that
 * it leaves out, so a report makes up for every lost one before it.
 *
 * @param number rises within the term, so that a late report is known
 * @param era see {@link dev.allot.lane.LaneTree#eraOf}
 * @param round the latest of the issuer's rounds of reports that the shard had heard of
 * @param anyParked whether it may have queues that the parts leave out; null below level 8, where
 *     turns also bear the priority that was last set on their job
 * @param loaded jobs of which it has no parked queue even so
 */
public record JobPermitReport(
    int shard,
    long term,
    long number,
    List<Part> parts,
    long era,
    @Since(7) @Nullable Long round,
    @Since(8) @Nullable Boolean anyParked,
    @Since(8) @Nullable List<JobRef> loaded) {
  /** Answers a part in place of a number of permits: the shards hold more than its limit. */
  public static final int OVERDRAWN = -1;

  /** The same, for a job that waits for an item which is not stored. */
  public static final int LACKS_ITEM = -2;

  /**
   * The permits of one job.
   *
   * @param limit the most that its waiting tasks allow in the whole pool
   * @param keeps the most that it uses unless the answer gives it more
   * @param wants in all, with those that it keeps
   * @param next its first tasks that have no permit, in order; null if they start in any order
   */
  public record Part(
      JobRef job, int limit, int keeps, int wants, @Since(7) @Nullable List<Turn> next) {
    /** The same, once so many more of its tasks have permits. */
    public Part granted(int more) {
      List<Turn> left = next == null ? null : Turn.withoutFirstReady(next, more);
      return new Part(job, limit, keeps + more, wants, left);
    }
  }

  /**
   * A task's place in its job's order, which is fixed when the task is accepted.
   *
   * @param priority as it was sent
   * @param kind is equal for tasks that wait for the same things, and so become ready together
   * @param waits the same whatever peers they need; null if only that keeps the task back
   */
  @Since(7)
  public record Turn(
      int priority, long item, int kind, State state, @Since(8) @Nullable Integer waits) {
    /** Such tasks come last. It is not the highest number, which stands for no missing item. */
    public static final long NO_ITEM = Long.MAX_VALUE - 1;

    public static final Comparator<Turn> ORDER =
        Comparator.comparingInt(Turn::priority).reversed().thenComparingLong(Turn::item);

    /** What a turn means for the tasks behind it. */
    @Since(7)
    public enum State {
      /** It lacks only a permit. */
      READY,
      /** Its shard does not let it start yet. Tasks of another kind may pass it. */
      KEPT_BACK,
      /** It stands for tasks that the report leaves out. None may pass it. */
      UNLISTED
    }

    /** One that stands for no task of a known kind. */
    public Turn(int priority, long item, State state) {
      this(priority, item, 0, state, null);
    }

    public Turn at(int newPriority, long newItem, State newState) {
      return new Turn(newPriority, newItem, kind, newState, waits);
    }

    public static long itemOf(TaskSpec task) {
      return requireNonNullElse(task.itemInOrder(), NO_ITEM);
    }

    private static List<Turn> withoutFirstReady(List<Turn> turns, int count) {
      List<Turn> left = new ArrayList<>();
      int dropped = 0;
      for (Turn turn : turns) {
        if (turn.state != State.READY || dropped++ >= count) {
          left.add(turn);
        }
      }
      return left;
    }
  }

  public JobPermitReport withParts(List<Part> others) {
    return new JobPermitReport(shard, term, number, others, era, round, anyParked, loaded);
  }

  public boolean follows(JobPermitReport other) {
    return term != other.term ? term > other.term : number > other.number;
  }
}
