package dev.allot.task;

import dev.allot.api.Since;
import dev.allot.env.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What workers, and other owners, tell a shard owner about tasks and slots. */
public sealed interface OwnerMessage extends Message {
  /**
   * A worker's news for one shard.
   *
   * @param progress of claims that were checked, or that the owner would reckon wrongly
   * @param offer the slots that the outcomes freed, which so come first to the same owner
   * @param chronic tasks among the outcomes, whose jobs this worker seems unable to run at all
   */
  record Report(
      int shard,
      List<Outcome> outcomes,
      List<Progress> progress,
      @Nullable Offer offer,
      List<TaskRef> chronic)
      implements OwnerMessage {}

  /**
   * A claim that the worker has, and the slot-time that it has used.
   *
   * @param speed the part of its slots that it is given; 0 while it is paused
   * @param pace the part for which it is charged, which is more if it outruns its speed
   * @param spent it has no allowance left
   * @param inTheWay a lender has lately been turned away for what it holds
   * @param lender the lane for which it was last slowed, or a negative number
   * @param startedAtMs by its worker's wall clock; 0 if it has not started
   * @param timeLimitVersion that of the last {@link TimeLimit} that it was told
   * @param vacated true if it has ended and given up its room, and only its outcome is to come
   */
  record Progress(
      TaskRef task,
      long claim,
      long usedMs,
      float speed,
      float pace,
      boolean suspended,
      boolean spent,
      boolean inTheWay,
      int lender,
      long startedAtMs,
      Preemption preemption,
      @Since(7) @Nullable Long timeLimitVersion,
      @Since(8) @Nullable Boolean vacated) {
    public Progress usedAtMost(long mostMs) {
      return usedMs <= mostMs
          ? this
          : new Progress(
              task,
              claim,
              mostMs,
              speed,
              pace,
              suspended,
              spent,
              inTheWay,
              lender,
              startedAtMs,
              preemption,
              timeLimitVersion,
              vacated);
    }
  }

  /**
   * A worker's word to its home.
   *
   * @param vacant its slots that are free, in place of any earlier count
   * @param trouble why it takes no tasks, if an operator should know
   * @param delayMs how long an urgent task would wait for it; null if it is as quick as any
   */
  record Spare(
      int vacant, List<Offer> offers, @Nullable String trouble, @Since(7) @Nullable Integer delayMs)
      implements OwnerMessage {
    /** The delay of a worker that has yet to show its speed. */
    public static final int UNPROVEN_MS = 200;

    public static final int MOST_DELAY_MS = 1_000;

    /** How often a worker repeats it. */
    public static final long REPEATED_MS = 1_000;

    /** The same in a large pool, while the worker is well and no lane wants its slots. */
    public static final long RESTING_MS = 4_000;

    /** How the one trouble begins that a waiting task's explanation names too. */
    public static final String NO_CPU_CGROUP = "cannot slow commands, as it has no CPU cgroup";
  }

  /** A shard's last owner names the claims whose orders it never sent, and now never will. */
  record NeverSent(int shard, List<Outcome> givenBack) implements OwnerMessage {}

  /**
   * Asks for claims that were granted to an earlier incarnation on the sender's disk. It is
   * repeated until each has a {@link WorkerMessage.Adoption}.
   */
  @Since(7)
  record Adopt(int shard, List<Orphan> orphans) implements OwnerMessage {}

  /**
   * A run that is frozen, and the slot-time that it has used since its start.
   *
   * @param ended only its outcome is left, so it needs no permits
   */
  @Since(7)
  record Orphan(TaskRef task, long claim, long usedMs, boolean ended) {
    /** A shorter run is cheaper to repeat than to wait for. */
    public static final long LEAST_RUN_MS = 60_000;

    /** A peer that can keep runs begins at this age, and is done before the promised 5 s. */
    public static final long LEAST_KEPT_MS = 4_000;
  }

  /** The answer to a {@link WorkerMessage.Notice}. */
  record Noticed(int shard, long upToClaim) implements OwnerMessage {}

  /**
   * The answer to a {@link WorkerMessage.AskPrice}. It takes no account of a reservation.
   *
   * @param obstacle what no slowing would remove; null if the task could start now
   * @param clearsInMs a guess at when that will be gone; negative if waiting would gain nothing.
   *     For a gang it leaves out the tasks that have passed its reservation.
   * @param clearance what evictions could free; null if nothing, or if the bid is not blocked yet
   */
  record Price(
      int lane,
      long round,
      @Nullable Obstacle obstacle,
      int freeSlots,
      long clearsInMs,
      Occupancy occupancy,
      @Nullable Clearance clearance)
      implements OwnerMessage {}
}
