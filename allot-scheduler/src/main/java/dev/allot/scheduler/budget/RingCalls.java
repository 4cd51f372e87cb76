package dev.allot.scheduler.budget;

import dev.allot.env.PeerId;
import dev.allot.meter.Meter;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.decider.PoolPicture;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the peer for a task that a shard starts within its budget: the first along the ring that
 * has room, by consistent hashing with bounded loads (Mirrokni, Thorup and Zadimoghaddam).
 */
final class RingCalls {
  /** A lane part puts at most this much more than its mean on any peer, rounded up. */
  private static final double LOAD_BOUND = 1.25;

  /** A peer that gave a claim back gets no more, unless it asks, for this long. */
  private static final long REFUSED_MS = 500;

  /** Once so many more come back than stay in a tick, the decider asks for prices in its place. */
  private static final int MOST_REFUSALS = 2;

  /** On fewer peers, shards that do not see each other's calls would fill the same ones. */
  private static final int PACKS_FROM_PEERS = 32;

  /** So far along the ring there are several workers to which an owner has a link. */
  private static final int REACH_FOR_A_LINK = 64;

  private final PoolPicture pool;
  private final Meter meter;
  private final int lane;
  private final int shard;
  private final Map<PeerId, Long> refusedUntilMs = new HashMap<>();
  private long calledUntilMs = Long.MIN_VALUE;
  private int sent;
  private int lastPlace;
  private int refusals;
  private boolean ownPlacesFull;

  record Target(Member worker, Urgency urgency) {}

  RingCalls(PoolPicture pool, Meter meter, int lane, int shard) {
    this.lane = lane;
    this.shard = shard;
    this.pool = pool;
    this.meter = meter;
  }

  /** Answers whether the claim may have been one of its own. */
  boolean refused(PeerId worker, long nowMs) {
    refusals++;
    refusedUntilMs.put(worker, nowMs + REFUSED_MS);
    return nowMs < calledUntilMs;
  }

  boolean refusedLately(PeerId worker, long nowMs) {
    return refusedUntilMs.getOrDefault(worker, Long.MIN_VALUE) > nowMs;
  }

  boolean mayGoOn() {
    return refusals < MOST_REFUSALS + (sent - refusals);
  }

  void tick(long nowMs) {
    refusedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
    sent = 0;
    refusals = 0;
    ownPlacesFull = false;
  }

  /**
   * A free slot if one is known, or else a place beside other tasks if it {@code maySlowOthers}
   * them. An {@code urgent} task goes to a slow worker only if no other will do. Where backlogs
   * would fill the slots that it leaves free there, it had rather slow tasks on a quick one. Best
   * is a quick one that no home relays for, which would double the hops of its start.
   */
  @Nullable Target find(
      Backlog.Line line,
      boolean urgent,
      boolean maySlowOthers,
      Predicate<Member> wanted,
      long nowMs) {
    int all = pool.ring().size();
    Predicate<Member> notSlow = wanted.and(peer -> !pool.slowWorkers().has(peer.id()));
    Predicate<PeerId> linked = pool.linked();
    Target quick = null;
    // More tasks would crowd those few workers.
    if (urgent && linked != null && meter.claimedSlots() < all / REACH_FOR_A_LINK) {
      Predicate<Member> best = notSlow.and(peer -> linked.test(peer.id()));
      quick = among(line, maySlowOthers && pool.full(), best, REACH_FOR_A_LINK, nowMs);
    }
    if (quick == null && urgent && pool.slowWorkers().any()) {
      quick = among(line, maySlowOthers && pool.full(), notSlow, all, nowMs);
      if (quick == null && maySlowOthers && !pool.full()) {
        quick = among(line, false, wanted, all, nowMs);
        quick = quick != null ? quick : among(line, true, notSlow, all, nowMs);
      }
    }
    return quick != null ? quick : among(line, maySlowOthers, wanted, all, nowMs);
  }

  private @Nullable Target among(
      Backlog.Line line, boolean maySlowOthers, Predicate<Member> wanted, int reach, long nowMs) {
    Ring ring = pool.ring();
    Shape shape = line.shape();
    int first = ring.after(line.point());
    BitSet needed = pool.dues().neededByOthers(shape);
    Predicate<Member> open =
        peer ->
            refusedUntilMs.getOrDefault(peer.id(), Long.MIN_VALUE) <= nowMs
                && shape.slotsOn(peer) == 1
                && !ring.passesOver(peer, shape)
                && !needed.get(ring.placeOf(peer.id()))
                && meter.slotsAt(peer.id()) < peer.slots()
                && wanted.test(peer);
    double part =
        LOAD_BOUND * (meter.claimedSlots() + 1) / ring.fit(shape).slots()
            + (line.near() ? 1.0 / Math.max(1, pool.settings(lane).shards().size()) : 0);
    Predicate<Member> even = open.and(peer -> meter.slotsAt(peer.id()) < part * peer.slots());
    calledUntilMs = nowMs + REFUSED_MS;
    boolean nearFirst = line.near() && maySlowOthers && pool.full();
    Member peer = null;
    if (!nearFirst) {
      // A labelled peer is kept for those who need it.
      Predicate<Member> unlabelled = each -> each.labels().isEmpty() || !shape.labels().isEmpty();
      // A batch fills one peer after another, which leaves whole peers for wide tasks.
      boolean packs =
          !line.near()
              && sent > 0
              && ring.size() >= PACKS_FROM_PEERS
              && line.tasks() >= ring.at(first).slots();
      peer =
          pool.vacancies()
              .find(
                  packs ? lastPlace % ring.size() : first,
                  shape,
                  (packs ? open : even).and(unlabelled));
      peer = peer != null ? peer : pool.vacancies().find(first, shape, open.and(unlabelled));
      peer = peer != null ? peer : pool.vacancies().find(first, shape, open);
    }
    if (peer != null) {
      pool.vacancies().take(peer, 1);
      lastPlace = ring.placeOf(peer.id());
      sent++;
      return new Target(peer, pool.full() && maySlowOthers ? Urgency.CALLS : Urgency.PAYS);
    }
    if (maySlowOthers && !line.near() && !ownPlacesFull) {
      peer = walk(first, reach, shape, each -> hasOwnPlace(each) && even.test(each));
      ownPlacesFull = peer == null && reach == ring.size();
    }
    peer = maySlowOthers && peer == null ? walk(first, reach, shape, even) : peer;
    peer = maySlowOthers && peer == null ? walk(first, reach, shape, open) : peer;
    sent += peer == null ? 0 : 1;
    return peer == null ? null : new Target(peer, Urgency.CALLS);
  }

  /**
   * A lane's shards do not see each other's calls. So each has its own of the places on a peer that
   * leave borrowers their floor, and a lane that takes back most of the pool is seldom refused.
   */
  private boolean hasOwnPlace(Member peer) {
    List<Integer> shards = pool.settings(lane).shards();
    int count = Math.max(1, shards.size());
    int turn = Math.floorMod(shards.indexOf(shard) + pool.ring().placeOf(peer.id()), count);
    int places = (int) (peer.slots() * (1 - Standing.FLOOR));
    return meter.slotsAt(peer.id()) < (places + turn) / count;
  }

  private @Nullable Member walk(int first, int reach, Shape shape, Predicate<Member> wanted) {
    Ring ring = pool.ring();
    BitSet fitting = ring.fit(shape).places();
    for (int step = 0; step < reach; step++) {
      int place = (first + step) % ring.size();
      if (fitting.get(place) && wanted.test(ring.at(place))) {
        return ring.at(place);
      }
    }
    return null;
  }
}
