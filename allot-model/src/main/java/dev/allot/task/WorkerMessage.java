package dev.allot.task;

import dev.allot.api.Since;
import dev.allot.env.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a worker is told. */
public sealed interface WorkerMessage extends Message {
  /**
   * Sent by a shard's owner once all that it says is committed.
   *
   * @param recorded claims whose outcomes the worker may forget
   * @param results the commands among those whose outcomes have become their tasks' results
   */
  record Orders(
      int shard,
      List<Assignment> assignments,
      List<Long> recorded,
      List<Check> checks,
      List<Renewal> renewals,
      List<Decisive> results)
      implements WorkerMessage {
    @Override
    public boolean urgent() {
      return anyIsModest(assignments);
    }
  }

  private static boolean anyIsModest(List<Assignment> assignments) {
    return assignments.stream().anyMatch(each -> each.standing().modest());
  }

  /** The attempt whose outcome is its task's result. */
  record Decisive(TaskRef task, int attempt) {}

  /**
   * Tells of claims that are not committed yet, and that the worker has not asked for. It answers
   * with {@link OwnerMessage.Noticed}, and may prepare the commands, but starts nothing.
   */
  record Notice(int shard, long upToClaim, List<Assignment> commands) implements WorkerMessage {
    @Override
    public boolean urgent() {
      return commands.isEmpty() || anyIsModest(commands);
    }
  }

  /**
   * Asks whether the worker has a claim, whose assignment may have been lost or which is parked, or
   * tells it to stop or of a new time limit.
   *
   * @param disbandWithinMs if given, it is to stop within this time as its gang is over, and not
   *     for a cancel
   */
  record Check(
      TaskRef task,
      long claim,
      boolean stop,
      @Since(7) @Nullable TimeLimit timeLimit,
      @Since(7) @Nullable Long disbandWithinMs) {
    /** Being slowed or suspended makes a task's grace period at most this many times as long. */
    public static final int MOST_GRACE_STRETCH = 10;

    public Check(TaskRef task, long claim, boolean stop, @Nullable TimeLimit timeLimit) {
      this(task, claim, stop, timeLimit, null);
    }
  }

  /**
   * A claim's new standing, and perhaps a top-up.
   *
   * @param allowanceMs all that the claim was ever given, so that copies merge by maximum
   */
  record Renewal(long claim, long allowanceMs, Standing standing) {}

  /**
   * The committed answer to an {@link OwnerMessage.Adopt}, for one claim.
   *
   * @param allowanceMs its new escrow, which covers its past use too; 0 if it is refused for good
   */
  @Since(7)
  record Adoption(int shard, long claim, long allowanceMs) implements WorkerMessage {
    public boolean granted() {
      return allowanceMs > 0;
    }
  }

  /** Asks what it would take to start such a task. The answer binds nobody. */
  record AskPrice(long round, Bid bid) implements WorkerMessage {
    @Override
    public boolean urgent() {
      return true;
    }
  }

  /** Asks it to keep what comes free for such a task, for a second; or to stop that. */
  record Reserve(Bid bid, boolean keep) implements WorkerMessage {}

  /**
   * Asks it to evict preemptible runs.
   *
   * @param bid the one for which it must keep their room; null if their own lane gives them up
   */
  record Evict(List<Victim> victims, @Nullable Bid bid) implements WorkerMessage {}

  /**
   * The owners that were tried do not want these slots of an offer.
   *
   * @param poolFull some other may, so free slots should soon be offered again
   */
  record Declined(long serial, int slots, boolean poolFull) implements WorkerMessage {}
}
