package dev.allot.view;

import dev.allot.api.Since;
import dev.allot.env.PeerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes {@link PlannedStop}s. None applies to one that is newer than its epoch. */
public sealed interface StopAmendment extends Amendment {
  /** These members want leave to stop. It has no stamp if a peer asks for itself. */
  record AskLeave(
      long epoch, List<PeerId> members, PlannedStop.Terms terms, @Nullable AuditStamp stamp)
      implements StopAmendment {
    public AskLeave(long epoch, List<PeerId> members, PlannedStop.Terms terms) {
      this(epoch, members, terms, null);
    }
  }

  /** These members need not stop after all. Those that are away are no longer waited for. */
  record CancelLeave(long epoch, List<PeerId> peers, @Nullable AuditStamp stamp)
      implements StopAmendment {}

  /** A member that is just back from a stop has tried to start commands, and none has started. */
  @Since(6)
  record StartsNothing(long epoch, PeerId member) implements StopAmendment {}

  /**
   * A member that has its turn waits for its tasks no longer.
   *
   * @param leavesRuns see {@link PlannedStop}
   */
  record ReadyToStop(long epoch, PeerId member, @Since(7) @Nullable Boolean leavesRuns)
      implements StopAmendment {}
}
