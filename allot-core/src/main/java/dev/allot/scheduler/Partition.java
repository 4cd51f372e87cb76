package dev.allot.scheduler;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Purse;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Standing.Grade;
import dev.allot.view.Member;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One lane on one shard, which is the unit that competes for slots. */
public final class Partition {
  /** The pool does not wait for tasks shorter than this, or a team could stop it with them. */
  private static final double SHORTEST_HELD_UP_MS = 25;

  /** A long task that is started in haste, and then called, stays suspended for long. */
  private static final long DEFER_MS = 10;

  /** Of the highest demand that was seen under congestion, in each tick. */
  private static final double DEMAND_KEPT = 0.98;

  final Meter meter;
  private final int shard;
  private final int lane;
  private final Backlog backlog;
  private final LongSupplier permits;
  private final Allowance allowance;
  private final PinnedQuota quota = new PinnedQuota();
  private final Scheduler pool;
  private final Loop loop;
  private final Refusals refusals = new Refusals();
  private final Renewals renewals;
  private List<Integer> shards = List.of();
  private boolean paused;
  private @Nullable PoolLoad followed;
  private long demand;
  private double recentDemand;
  private List<Backlog.Line> lines = List.of();
  private Standing next = new Standing(Grade.STOPPED, 0);
  private long tickedAtMs;
  private long wokeAtMs;

  Partition(
      int shard,
      int lane,
      Purse purse,
      Meter meter,
      Backlog backlog,
      LongSupplier permits,
      Scheduler pool,
      Loop loop) {
    this.shard = shard;
    this.lane = lane;
    this.meter = meter;
    this.backlog = backlog;
    this.permits = permits;
    this.pool = pool;
    this.loop = loop;
    allowance = new Allowance(purse, meter, loop.nowMs());
    renewals = new Renewals(meter, allowance, backlog);
    tickedAtMs = loop.nowMs();
  }

  public int shard() {
    return shard;
  }

  public int lane() {
    return lane;
  }

  /** That of its next task, as of the last round. */
  public Standing standing() {
    return next;
  }

  /** The slots that its waiting tasks could use, and that it can pay for; at least one task's. */
  public long wantedSlots() {
    if (lines.isEmpty()) {
      return 0;
    }
    double paidFor = (allowance.target() - position()) / meter.efficiency() + 1;
    long waiting = lines.stream().mapToLong(line -> line.tasks() * width(line)).sum();
    return Math.max(widestSlots(), Math.min(waiting, (long) paidFor));
  }

  /** The slots of its widest waiting task that some peer fits. */
  public int widestSlots() {
    return lines.stream().mapToInt(this::width).max().orElse(0);
  }

  /** The slots in which it may still start tasks that are never suspended. */
  public long pinnedRoom() {
    return Math.max(0, quota.slots() - meter.pinnedSlots());
  }

  /** Whether it can pay for another task, and shows by those it runs that it can start one. */
  public boolean paysAndRuns() {
    return next.grade().pays() && meter.activeSlots() > 0;
  }

  int siblings() {
    return Math.max(1, shards.size());
  }

  boolean hasWaiting() {
    return backlog.waitingTasks() > 0;
  }

  List<Backlog.Line> lines() {
    return lines;
  }

  /** Brings the demand and the standing up to date, before a round. */
  void refresh(boolean shrink) {
    follow(pool.load());
    for (PeerId worker : backlog.takeRefusals()) {
      refusals.refused(worker, loop.nowMs());
    }
    readLines();
    wokeAtMs = demand == 0 ? loop.nowMs() : wokeAtMs;
    demand = meter.activeSlots();
    for (Backlog.Line line : lines) {
      demand += Math.min(line.tasks() * width(line), usableSlots(line));
    }
    allowance.meet(demand, Math.max(1, widestSlots()), loop.nowMs(), shrink);
    rank();
  }

  /**
   * The first line whose task could take this many of a peer's slots, or make room there: a wide
   * task does that rather than let narrower ones of its lane pass it for ever.
   */
  Backlog.@Nullable Line lineFor(Member peer, int offered) {
    for (Backlog.Line line : lines) {
      if (line.shape().fits(peer)) {
        int slots = line.shape().slotsOn(peer);
        // An offer vouches only for plain tasks. Another kind may be given back again and again.
        boolean vouched =
            slots <= offered && line.shape().memoryMb() == 0 && !line.shape().pinned();
        boolean room =
            vouched
                || (!refusals.by(peer.id())
                    && (slots <= offered || (next.grade().pays() && lines.size() > 1)));
        if (room && mayStart(line, slots) && !line.shuns(peer.id(), fit(line).peers())) {
          return line;
        }
      }
    }
    return null;
  }

  /** Whether a task may be sent to a peer that has not asked for it. */
  boolean tries(Backlog.Line line, Member peer) {
    // One that has died gives nothing back, and all that it was sent would count as attempted.
    return meter.ownersSlotsAt(peer.id()) < 2 * peer.slots()
        && !refusals.by(peer.id())
        && !pool.ring().passesOver(peer, line.shape())
        && mayStart(line, line.shape().slotsOn(peer))
        && !line.shuns(peer.id(), fit(line).peers());
  }

  boolean mayPush(Backlog.Line line) {
    return refusals.mayPush() && mayStart(line, width(line));
  }

  /**
   * Until gossip says that the pool is full, lanes that wake together would each take their share
   * of an empty one from the others.
   */
  boolean mayTakeBack(int slots) {
    return (next.grade().takesBack() || (slots > 1 && next.grade().pays()))
        && (pool.load().full() || allowance.withinSureShare(position()));
  }

  /** For how much longer it leaves free slots to the sure shares of lanes that woke with it. */
  long defersMs() {
    return allowance.withinSureShare(position()) ? 0 : wokeAtMs + DEFER_MS - loop.nowMs();
  }

  /** Answers the slots that the task takes. */
  int grant(Backlog.Line line, Member peer, long offer, boolean takeBack) {
    int slots = line.shape().slotsOn(peer);
    Standing standing = next;
    if (!takeBack && standing.grade() == Grade.OWED) {
      standing = new Standing(Grade.PAID, standing.deadlineMs());
    }
    line.grant(peer.id(), slots, standing, offer);
    if (offer == Offer.NONE) {
      refusals.pushed();
    }
    readLines();
    rank();
    return slots;
  }

  /** Delegates, renews the runs, and gives what there is to gossip. */
  @Nullable PartitionLoad tick(boolean topUps) {
    long nowMs = loop.nowMs();
    meter.tick(nowMs - tickedAtMs);
    tickedAtMs = nowMs;
    follow(pool.load());
    if (recentDemand < 1
        && demand == 0
        && !hasWaiting()
        && meter.claimedSlots() == 0
        && allowance.settled()) {
      allowance.rest(nowMs);
      return null;
    }
    backlog.accrueDue(allowance.delegate(nowMs));
    refusals.tick(nowMs);
    refresh(true);
    // Under congestion many tasks are on their way in, or their results out, and are not seen here.
    // They are no more than have just ended, or a lane that is done would hold up all the others.
    long unseen = (meter.congested() || pool.rationed()) ? meter.justEndedSlots() : 0;
    recentDemand =
        Math.clamp(recentDemand * DEMAND_KEPT, (double) demand, (double) (demand + unseen));
    renewals.renew(demand, pool.rationed(), topUps, nowMs);
    return report();
  }

  private PartitionLoad report() {
    boolean heldUp = heldUp();
    boolean starved = allowance.starved() && !heldUp && !pool.load().anyStuck();
    return new PartitionLoad(
        lane,
        (float) meter.meanServingSlots(),
        meter.suspendedSlots(),
        pinned(),
        starved
            ? Math.min(demand, (long) Math.ceil(meter.servingSlots()) + 1)
            : (long) recentDemand,
        backlog.waitingTasks(),
        allowance.boundedLagMs(),
        starved,
        heldUp,
        meter.stuck(),
        want());
  }

  private PartitionLoad.@Nullable Pinned pinned() {
    long waiting = 0;
    int width = 0;
    for (Backlog.Line line : lines.reversed()) {
      if (line.shape().pinned()) {
        width = width(line);
        waiting += line.tasks() * width;
      }
    }
    return waiting + meter.pinnedSlots() == 0
        ? null
        : new PartitionLoad.Pinned(meter.pinnedSlots(), waiting, width);
  }

  /** Whether the peers' CPU keeps it from its part of the service, and no cap or scarce peer. */
  private boolean heldUp() {
    return (pool.rationed() ? meter.congested() : meter.longCongested())
        && meter.meanRunMs() >= SHORTEST_HELD_UP_MS
        && next.grade().pays()
        && recentDemand * siblings() > allowance.sureShare() * pool.load().busyPart()
        && permits.getAsLong() > meter.claimedSlots()
        && lines.stream().noneMatch(this::scarce);
  }

  private boolean scarce(Backlog.Line line) {
    return fit(line).peers() < pool.ring().size();
  }

  /** The most that a line could add to the demand. Siblings share the peers that are scarce. */
  private long usableSlots(Backlog.Line line) {
    if (line.shape().pinned()) {
      return pinnedRoom();
    }
    long slots = fit(line).slots();
    return scarce(line)
        ? Math.max(width(line), Math.ceilDiv(slots, siblings()) - meter.activeSlots())
        : slots;
  }

  private PartitionLoad.@Nullable Want want() {
    for (Backlog.Line line : lines) {
      if (next.grade() != Grade.STOPPED && mayStart(line, width(line))) {
        long slots = next.grade().pays() ? wantedSlots() : line.tasks() * width(line);
        // Payers keep their own slots, so one that has none might never be offered any.
        boolean passedOver = next.grade() == Grade.PAID && allowance.rests();
        return new PartitionLoad.Want(
            passedOver ? Grade.OWED : next.grade(),
            Math.clamp(Math.min(slots, permits.getAsLong()), 1, Integer.MAX_VALUE),
            line.shape().equals(Shape.PLAIN) ? null : line.shape());
      }
    }
    return null;
  }

  private void follow(PoolLoad load) {
    if (load == followed) {
      return;
    }
    LaneTree tree = load.tree();
    if (followed == null || followed.tree().version() != tree.version()) {
      shards = tree.get(lane).shards();
      paused = tree.lineage(lane).stream().anyMatch(Lane::paused);
    }
    followed = load;
    allowance.follow(load, shard, lane, siblings(), pool.sureShare(lane), pool.rationed());
    allowance.round(shards.indexOf(shard), loop.wallMs());
    quota.follow(load, lane, shards, shard, pool.sureShare(lane), loop.nowMs());
  }

  private void readLines() {
    lines = paused ? List.of() : backlog.lines();
    if (lines.stream().anyMatch(line -> fit(line).peers() == 0)) {
      lines = lines.stream().filter(line -> fit(line).peers() > 0).toList();
    }
  }

  /** A lane that the peers' CPU holds up would gain nothing by taking slots back. */
  private void rank() {
    double position = position();
    boolean pressing = allowance.prompt() || (allowance.overdue(position) && !meter.congested());
    next = allowance.standing(position, pressing, pool.rationed());
    if (pool.rationed() && !next.grade().pays() && allowance.lagMs() < 0) {
      next = new Standing(Grade.STOPPED, next.deadlineMs());
    }
  }

  /** Its suspended tasks count, so that they go before new ones. */
  private double position() {
    return meter.servingSlots() + meter.suspendedSlots() + 1;
  }

  private boolean mayStart(Backlog.Line line, int slots) {
    return slots <= permits.getAsLong()
        && (!line.shape().pinned() || slots <= pinnedRoom())
        && !meter.windowFull()
        && backlog.canFund(slots);
  }

  private Ring.Fit fit(Backlog.Line line) {
    return pool.ring().fit(line.shape());
  }

  private int width(Backlog.Line line) {
    return fit(line).width();
  }
}
