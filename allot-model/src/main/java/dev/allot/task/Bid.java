package dev.allot.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A lane's wish to start tasks of one shape.
 *
 * @param deadlineMs the virtual deadline of the next task. The earliest goes first.
 * @param gatheringMs for how long it has had reservations without a break
 * @param starved the part of its due that its lane has lately gone without
 * @param width the fewest slots that each task takes
 * @param slots those that it would take at about this deadline
 * @param guaranteed the tasks will not be slowed
 * @param blocked it is owed a start, and has asked peers for room in vain
 * @param usualMs how long such tasks have lately taken; 0 if none has ended
 * @param peakMb the most memory that they have lately held; 0 if that is not known
 * @param sinceMs only for a gang: the date from which it has waited for its turn
 * @param clearsInMs only for a gang: a guess at when the last of its peers will be clear
 */
public record Bid(
    int lane,
    Shape shape,
    float deadlineMs,
    float gatheringMs,
    float starved,
    int width,
    int slots,
    boolean guaranteed,
    boolean blocked,
    long usualMs,
    long peakMb,
    @Since(7) @Nullable Long sinceMs,
    @Since(8) @Nullable Long clearsInMs) {

  /** The deadlines of modest lanes, of owed ones and of borrowers lie this far apart. */
  public static final float CLASS_MS = 1e7f;

  /** Longer tasks vary too much, and the first of them to end are the shortest. */
  private static final long BRIEF_MS = 10_000;

  public static final float PATIENT_MS = 60_000;

  /** A lane whose deadline is earlier by this much lacks a quarter more of its due. */
  public static final float CLEARLY_MS = 2_500;

  /** A lane that has lately lacked this part of its due may have room that only stands by. */
  private static final float WELL_SHORT = 0.25f;

  /** All peers rank gangs alike, so that two cannot each keep a part of what the other needs. */
  private static final Comparator<Bid> BY_AGE =
      Comparator.<Bid>comparingLong(bid -> requireNonNullElse(bid.sinceMs, 0L))
          .thenComparingInt(Bid::lane)
          .thenComparing(bid -> bid.shape.toString());

  /** For a task that a shard starts within its budget. */
  public static Bid unasked(int lane, Shape shape, boolean guaranteed, long usualMs) {
    return new Bid(lane, shape, 0, 0, 0, 1, 1, guaranteed, false, usualMs, 0, null, null);
  }

  /**
   * Whether it may have room that is being gathered for the other. If narrower tasks could take
   * that freely, it would never clear.
   */
  public boolean overrules(Bid other) {
    if (shape.isGang()) {
      return owed()
          && (other.shape.isGang()
              ? !other.owed() || BY_AGE.compare(this, other) < 0
              : !other.overrules(this));
    }
    if (other.shape.isGang()) {
      return other.owed() ? modest() && !standsBy() && !other.modest() && !other.overdue() : owed();
    }
    if (other.standsBy()) {
      return lane != other.lane && owed() && starved > WELL_SHORT;
    }
    return lane != other.lane
        && deadlineMs < other.deadlineMs
        && (width > other.width || (modest() ? !other.overdue() : clearlyBefore(other)));
  }

  /** A shortfall of a few seconds must not undo minutes of gathering. */
  private boolean clearlyBefore(Bid other) {
    return deadlineMs < other.deadlineMs - CLEARLY_MS
        && (!other.overdue() || starved > other.starved);
  }

  /** Whether it has gathered room for so long that others must stop passing it. */
  public boolean overdue() {
    return gatheringMs > PATIENT_MS;
  }

  /** Whether it keeps room for a task that has yet to come. */
  public boolean standsBy() {
    return slots == 0;
  }

  /** The same, once a peer has had no room for it. */
  public Bid turnedAway() {
    return new Bid(
        lane,
        shape,
        deadlineMs,
        gatheringMs,
        starved,
        width,
        slots,
        guaranteed,
        true,
        usualMs,
        peakMb,
        sinceMs,
        clearsInMs);
  }

  /** Whether its tasks will surely be out of the way soon. */
  public boolean brief() {
    return brief(usualMs);
  }

  public static boolean brief(long usualMs) {
    return usualMs > 0 && usualMs < BRIEF_MS;
  }

  /** Whether its lane asks for no more than its share. */
  public boolean modest() {
    return deadlineMs < -CLASS_MS / 2;
  }

  /** Whether its lane has earned the start, and so need not borrow. */
  public boolean owed() {
    return deadlineMs < CLASS_MS / 2;
  }
}
