package dev.allot.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.view.Member;
import java.util.List;

/**
 * What a task needs of a peer.
 *
 * @param memoryMb its limit, or 0 for its slots' part
 * @param pinned it is never suspended
 */
public record Shape(int slots, List<String> labels, int memoryMb, boolean pinned) {
  public static final Shape PLAIN = new Shape(1, List.of(), 0, false);

  /** Running tasks may use this much of a peer's memory. The rest holds suspended ones. */
  private static final double RUNNING_PART = 0.75;

  public static Shape of(TaskRequest task) {
    return new Shape(
        task.slotsOrDefault(),
        requireNonNullElse(task.needs(), List.of()),
        requireNonNullElse(task.memoryMb(), 0),
        !task.maySuspend());
  }

  /** The memory that comes with each of a peer's slots. */
  public static long memoryOfSlotMb(long peerMemoryMb, int peerSlots) {
    return (long) (RUNNING_PART * peerMemoryMb / Math.max(1, peerSlots));
  }

  public boolean fits(Member peer) {
    return peer.slots() >= slots
        && peer.memoryMb() >= memoryMb
        && (labels.isEmpty() || peer.labels().containsAll(labels));
  }

  /**
   * A task takes the slots whose memory it uses, or a lane could idle a pool and pay for little.
   */
  public int slotsOn(Member peer) {
    if (memoryMb == 0) {
      return slots;
    }
    long eachMb = Math.max(1, peer.memoryMb() / peer.slots());
    return Math.clamp(Math.ceilDiv(memoryMb, eachMb), slots, peer.slots());
  }
}
