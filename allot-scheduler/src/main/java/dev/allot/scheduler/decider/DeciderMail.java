package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.task.WorkerMessage;

/** Where a peer's deciders and lane parts send things. All may be lost, repeated or late. */
public interface DeciderMail {
  void report(PeerId decider, PartReport report);

  void order(PartOrder order);

  void pass(PeerId decider, PassedOffer offer);

  void tell(PeerId worker, WorkerMessage message);
}
