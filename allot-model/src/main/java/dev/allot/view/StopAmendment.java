package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.List;

/** Changes {@link PlannedStop}s. None applies to one that is newer than its epoch. */
public sealed interface StopAmendment extends Amendment {
  /** These members want leave to stop. */
  record AskLeave(long epoch, List<PeerId> members, PlannedStop.Terms terms)
      implements StopAmendment {}

  /** These members need not stop after all. Those that are away are no longer waited for. */
  record CancelLeave(long epoch, List<PeerId> peers) implements StopAmendment {}

  /** A member that has its turn waits for its tasks no longer. */
  record ReadyToStop(long epoch, PeerId member) implements StopAmendment {}
}
