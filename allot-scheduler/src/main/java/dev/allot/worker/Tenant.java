package dev.allot.worker;

import dev.allot.task.Preemption;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.task.Victim;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A task at its worker, as those see it who divide the peer's slots, memory and devices. */
interface Tenant {
  int lane();

  int slots();

  long limitMb();

  Map<String, Integer> devices();

  /** Whether it is wide or needs something of this peer, so that few others could take it. */
  default boolean hardToPlace() {
    return slots() > 1;
  }

  /** Whether it must have the peer to itself. */
  default boolean exclusive() {
    return false;
  }

  default boolean inGang() {
    return false;
  }

  /** False if it is guaranteed whatever its standing. */
  boolean slowable();

  /** False if it never waits, neither for allowance nor for memory. */
  boolean pausable();

  Standing standing();

  Urgency urgency();

  /** Whether it was paused, and so uses none of its slots. */
  boolean paused();

  double speed();

  /** How long it would have taken so far at full speed. */
  long doneMs();

  /** Whether it was sent in answer to an offer. */
  boolean invited();

  /** The memory that it holds now. */
  long heldMb();

  /** Whether it has run for long enough that what it holds says something. */
  boolean settled();

  /** For how long it has waited at its memory ceiling; negative if it does not. */
  long atCeilingForMs();

  /** {@code lender} is the lane whose task has just been started beside it, or negative. */
  void setSpeed(double speed, int lender);

  long ceilingMb();

  void setCeilingMb(long ceilingMb);

  default Preemption preemption() {
    return Preemption.FORBIDDEN;
  }

  /** Null unless it may be evicted now. */
  default @Nullable Victim asVictim() {
    return null;
  }

  default boolean guaranteed() {
    return !slowable() || standing().guaranteed();
  }

  default double givenSlots() {
    return paused() ? 0 : slots() * speed();
  }

  /** Whether the other could take its place. */
  default boolean alike(Tenant other) {
    return lane() == other.lane()
        && slots() == other.slots()
        && exclusive() == other.exclusive()
        && inGang() == other.inGang()
        && devices().equals(other.devices());
  }

  /** The slots that it cannot give up to a newcomer by being slowed. */
  default int slotsKeptFrom(Tenant newcomer) {
    return guaranteed() || newcomer.exclusive() ? slots() : 0;
  }

  default boolean borrows() {
    return !guaranteed() && standing().weight() < 1;
  }
}
