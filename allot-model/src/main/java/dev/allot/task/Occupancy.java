package dev.allot.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a worker tells deciders of the tasks that it runs.
 *
 * @param idleSlots those that no task is given now
 * @param slowable the tasks that could be slowed, by lane
 * @param crowding in a price, the weight that would give full speed once the task has started
 * @param reserved null unless it keeps what comes free for a wide task
 * @param refusedLanes those whose tasks it would give back, as it is suspected of being sick
 */
public record Occupancy(
    float idleSlots,
    List<Tenancy> slowable,
    float crowding,
    @Nullable Reserved reserved,
    @Since(7) @Nullable List<Integer> refusedLanes) {
  public Occupancy(
      float idleSlots, List<Tenancy> slowable, float crowding, @Nullable Reserved reserved) {
    this(idleSlots, slowable, crowding, reserved, null);
  }

  /**
   * One lane's tasks that could be slowed.
   *
   * @param givenSlots those that they are given now
   * @param slots those that they would take at full speed
   * @param widest the slots of the widest
   * @param spareMb the memory that other tasks may take, if the widest are to have successors here
   */
  public record Tenancy(int lane, float givenSlots, int slots, int widest, long spareMb) {}

  /**
   * Room that is being gathered for a bid.
   *
   * @param clearsInMs a guess at when it will fit
   * @param spareMb the memory that it will leave to other tasks
   * @param spareSlots those that it will leave to tasks which cannot be slowed
   * @param backfills brief tasks may still use the room
   */
  public record Reserved(
      Bid bid, long clearsInMs, long spareMb, int spareSlots, boolean backfills) {
    /** Where tasks take longer on average, some take many times as long. */
    private static final long BACKFILLS_MS = 4_000;

    /**
     * A gang risks a modest lane's long task while it has this part of its wait still ahead. The
     * bar so rises, and such tasks cannot keep it out for ever.
     */
    private static final double RISKED_PART = 0.25;

    /** Other tasks may backfill the room if they will make way, or should end in time. */
    public boolean admits(Bid other, long limitMb) {
      boolean leavesSlots =
          !bid.shape().exclusive()
              && (!other.guaranteed()
                  || (other.width() <= spareSlots && other.shape().devices().isEmpty()));
      return isFor(other)
          || (leavesSlots
              && limitMb <= spareMb
              && (bid.standsBy() || bid.shape().isGang() || (other.owed() && clearsInMs != 0)))
          || endsInTime(other);
    }

    /** A lane's usual length may be that of its last job, so a gang trusts only modest ones. */
    private boolean endsInTime(Bid other) {
      long lengthMs = other.usualMs();
      boolean brief = backfills && lengthMs > 0 && lengthMs < BACKFILLS_MS;
      if (!bid.shape().isGang()) {
        return brief && 2 * lengthMs < clearsInMs;
      }
      long waitsMs = Math.max(clearsInMs, requireNonNullElse(bid.clearsInMs(), 0L));
      return other.modest()
          && !other.shape().isGang()
          && Math.max(2.0 * lengthMs, brief ? 0 : RISKED_PART * bid.gatheringMs()) < waitsMs;
    }

    /** Whether such a task takes nothing that the bid needs. */
    public boolean leaves(int slots, long limitMb, Map<String, Integer> devices) {
      return slots <= spareSlots && limitMb <= spareMb && devices.isEmpty();
    }

    public boolean isFor(Bid other) {
      return other.lane() == bid.lane() && other.shape().equals(bid.shape());
    }
  }

  /** The same, without the idle slots and the spare memory that are spoken for. */
  public Occupancy less(int slots, long memoryMb) {
    return new Occupancy(
        Math.max(0, idleSlots - slots),
        slowable,
        crowding,
        reserved == null
            ? null
            : new Reserved(
                reserved.bid,
                reserved.clearsInMs,
                reserved.spareMb - memoryMb,
                reserved.spareSlots - (memoryMb > 0 ? slots : 0),
                reserved.backfills),
        refusedLanes);
  }

  /** Whether no refusal or reservation keeps such a task out. */
  public boolean admits(Bid bid, Member peer) {
    if (refusedLanes != null && refusedLanes.contains(bid.lane())) {
      return false;
    }
    return reserved == null
        || reserved.admits(bid, bid.shape().limitMb(peer.memoryMb(), peer.slots()));
  }
}
