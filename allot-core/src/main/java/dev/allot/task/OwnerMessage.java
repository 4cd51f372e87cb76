package dev.allot.task;

import dev.allot.env.Message;
import java.util.List;

/** What workers, and other owners, tell a shard owner about tasks and slots. */
public sealed interface OwnerMessage extends Message {
  /**
   * A worker's news for one shard.
   *
   * @param holding checked claims that it does have
   * @param freed the slots that the outcomes freed, lent back to the same owner
   */
  record Report(int shard, List<Outcome> outcomes, List<Long> holding, List<Slot> freed)
      implements OwnerMessage {}

  /** Free slots, from their worker or passed on by an owner whose view has this epoch. */
  record OfferSlots(long epoch, List<Slot> slots) implements OwnerMessage {}

  /** These loans have lapsed. */
  record VoidSlots(List<Long> serials) implements OwnerMessage {}
}
