package dev.allot.shard.model;

import dev.allot.api.Since;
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
 */
public record JobPermitReport(
    int shard, long term, long number, List<Part> parts, long era, @Since(7) @Nullable Long round) {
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
   * A task's place in its job's order.
   *
   * @param kind is equal for tasks that wait for the same things, and so become ready together
   */
  @Since(7)
  public record Turn(int priority, long item, int kind, State state) {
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
    return new JobPermitReport(shard, term, number, others, era, round);
  }

  public boolean follows(JobPermitReport other) {
    return term != other.term ? term > other.term : number > other.number;
  }
}
