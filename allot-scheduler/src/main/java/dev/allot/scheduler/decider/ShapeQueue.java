package dev.allot.scheduler.decider;

import dev.allot.scheduler.Ring;
import dev.allot.task.Bid;
import dev.allot.task.Shape;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A lane's tasks of one shape, on all its shards. Its decider counts them anew at each change. */
final class ShapeQueue {
  static final Comparator<ShapeQueue> TURNS =
      Comparator.<ShapeQueue>comparingInt(queue -> queue.priority)
          .reversed()
          .thenComparingLong(queue -> queue.waitsSinceMs);

  /** A shape that has had no start for this long goes before its lane's others, once. */
  static final long OVERDUE_MS = 600_000;

  final Shape shape;
  final RoomSearch search = new RoomSearch();

  final Standby standby = new Standby();

  /** Null unless it is a gang's, whose room is found by this and by no offer. */
  final @Nullable Gathering gathering;

  Ring.Fit fit;

  /** Neither its shape nor its lane forbids slowing. */
  boolean slowable;

  /** Budgets cover them, and the lane has no other tasks. */
  boolean budgeted;

  /** It is at its lane's front, and some shard could carry out a grant. */
  boolean grantable;

  /** Those that could start. */
  long tasks;

  /** The slots that count against caps. */
  long claimed;

  /** Those of them that count twice, as a shard's own start and as a grant on its way there. */
  long overtaken;

  double held;
  int priority;
  long point;
  long usualMs;

  /** The most memory that they have lately held, if they are wide; 0 if none has ended. */
  long peakMb;

  /** Since its last start, or since it had no task. */
  long waitsSinceMs;

  /** Since one of its tasks last ran, or since it had none. */
  long idleSinceMs;

  /** Its turn has come, and later tasks of its lane must make way for it. */
  boolean first;

  /** All that dues depend on. Shapes of one kind differ in memory, say, or in their accounts. */
  record Kind(Ring.Fit fit, Map<String, Integer> devices, boolean neverSlowed, boolean slowable) {}

  ShapeQueue(Shape shape, Ring.Fit fit) {
    this.shape = shape;
    this.fit = fit;
    gathering = shape.isGang() ? new Gathering(this) : null;
  }

  boolean unused() {
    return tasks + claimed == 0 && !search.reserves() && standby.tasks(fit.peers()) == 0;
  }

  int width() {
    return fit.width();
  }

  /** Whether what one task frees may be too little for it. */
  boolean wide() {
    return width() > 1 || shape.needsSeveralDevices();
  }

  /** Whether it needs more than the other's tasks free. */
  boolean outweighs(ShapeQueue other) {
    return width() > other.width()
        || (shape.needsSeveralDevices() && !shape.findsDevicesIn(other.shape.devices()));
  }

  /** Whether its tasks could start wherever the other's can, but for a part of a slot's memory. */
  boolean needsNoMoreThan(ShapeQueue other) {
    return width() <= other.width()
        && (slowable || !other.slowable)
        && (!shape.neverSlowed() || other.shape.neverSlowed())
        && shape.findsDevicesIn(other.shape.devices())
        && fit.usable().hasPlacesOf(other.fit.usable());
  }

  boolean outranksOnPeersOf(ShapeQueue other) {
    return tasks > 0
        && priority > other.priority
        && fit.scarce()
        && fit.places().intersects(other.fit.places());
  }

  Kind kind() {
    return new Kind(fit, shape.devices(), shape.neverSlowed(), shape.slowable());
  }

  /** Whether its tasks can start almost anywhere, and a start too many is easily made up for. */
  boolean fluid() {
    return slowable && width() == 1;
  }

  boolean canStandInFor(ShapeQueue wider) {
    return tasks > 0
        && priority >= wider.priority
        && wider.outweighs(this)
        && fit.peers() >= wider.fit.peers();
  }

  boolean brief() {
    return Bid.brief(usualMs);
  }

  /**
   * Whether it may use what a limit keeps for the other, while that waits for a peer. One task must
   * run to show that they are brief.
   */
  boolean mayPass(ShapeQueue other) {
    return other.search.reserves()
        && !other.shape.isGang()
        && other.search.obstacle() != null
        && (brief() || (usualMs == 0 && claimed == 0 && !search.reserves()));
  }

  long demand() {
    // One more than there are shows that scarce slots run short.
    return claimed - overtaken + Math.min(tasks * width(), fit.slots() + (fit.scarce() ? 1 : 0));
  }
}
