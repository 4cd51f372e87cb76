package dev.allot.task;

import dev.allot.env.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What workers, and other owners, tell a shard owner about tasks and slots. */
public sealed interface OwnerMessage extends Message {
  /**
   * A worker's news for one shard.
   *
   * @param progress of claims that were checked, suspended or resumed
   * @param offer the slots that the outcomes freed, which so come first to the same owner
   */
  record Report(int shard, List<Outcome> outcomes, List<Progress> progress, @Nullable Offer offer)
      implements OwnerMessage {}

  /**
   * A claim that the worker has, and the slot-time that it has used.
   *
   * @param spent it has no allowance left
   * @param stuck it is called, but suspending it would free too little memory
   */
  record Progress(
      TaskRef task, long claim, long usedMs, boolean suspended, boolean spent, boolean stuck) {}

  /**
   * A worker's word to its home.
   *
   * @param vacant its slots that are free, in place of any earlier count
   * @param unwanted a full pool has declined them
   * @param trouble why it takes no tasks, if an operator should know
   */
  record Spare(int vacant, boolean unwanted, List<Offer> offers, @Nullable String trouble)
      implements OwnerMessage {}

  /** Offers that another owner passes on. */
  record Offers(List<Offer> offers) implements OwnerMessage {}
}
