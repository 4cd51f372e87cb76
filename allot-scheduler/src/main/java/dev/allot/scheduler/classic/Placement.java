package dev.allot.scheduler.classic;

import dev.allot.env.PeerId;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.Scarcity;
import dev.allot.scheduler.Vacancy;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the peer for a task that waits for no offer: the first along the ring that has room, by
 * consistent hashing with bounded loads (Mirrokni, Thorup and Zadimoghaddam).
 */
final class Placement {
  /** A lane part puts at most this much more than its mean on any peer, rounded up. */
  private static final double LOAD_BOUND = 1.25;

  /** After this many vacancies that it would rather not take, a task takes the first of them. */
  private static final int MAX_PASSED_OVER = 32;

  private final Ring ring;
  private final Scarcity.Division dues;
  private final int[] free;
  private final BitSet vacant = new BitSet();
  private final BitSet toldVacant;
  private final BitSet promised = new BitSet();

  Placement(Ring ring, List<Vacancy> vacancies, Scarcity.Division dues) {
    this.ring = ring;
    this.dues = dues;
    free = new int[ring.size()];
    vacancies.forEach(vacancy -> set(vacancy.worker(), vacancy.slots()));
    toldVacant = (BitSet) vacant.clone();
  }

  /** Whether the latest gossip told of free slots there. */
  boolean wasVacant(int place) {
    return toldVacant.get(place);
  }

  /** No lane wanted these slots, so they are free. */
  void declined(PeerId worker, int slots) {
    int place = ring.placeOf(worker);
    if (place >= 0) {
      set(worker, Math.max(free[place], slots));
    }
  }

  /** Its offer has gone on to an earlier deadline, which a task sent from here would overtake. */
  void passedOn(int place) {
    promised.set(place);
  }

  /** A peer whose slots are said to be free, which then count as taken. */
  @Nullable Member vacancyFor(ScheduledPart lanePart, Backlog.Line line) {
    if (vacant.isEmpty()) {
      return null;
    }
    Shape shape = line.shape();
    Predicate<Member> hasRoom = roomFor(lanePart, line);
    Member found = null;
    int passedOver = 0;
    int place = ring.after(line.point());
    for (int left = vacant.cardinality(); left > 0 && passedOver < MAX_PASSED_OVER; left--) {
      place = vacant.nextSetBit(place) < 0 ? vacant.nextSetBit(0) : vacant.nextSetBit(place);
      Member peer = ring.at(place);
      if (shape.fits(peer)
          && shape.slotsOn(peer) <= free[place]
          && !ring.passesOver(peer, shape)
          && !lanePart.refusals.by(peer.id())
          && lanePart.tries(line, peer)) {
        // A labelled peer is kept for those who need it.
        if (hasRoom.test(peer) && (peer.labels().isEmpty() || !shape.labels().isEmpty())) {
          found = peer;
          break;
        }
        boolean better = found == null || (peer.labels().isEmpty() && !found.labels().isEmpty());
        found = better ? peer : found;
        passedOver++;
      }
      place++;
    }
    if (found != null) {
      set(found.id(), free[ring.placeOf(found.id())] - shape.slotsOn(found));
    }
    return found;
  }

  /** A peer at which to start beside other tasks. */
  @Nullable Member peerFor(ScheduledPart lanePart, Backlog.Line line) {
    Shape shape = line.shape();
    // A task that every peer has lately refused looks somewhere else each time.
    int first = ring.after(line.point()) + lanePart.refusals.blockedTicks();
    Predicate<Member> quick = each -> !ring.passesOver(each, shape);
    Predicate<Member> couldHold =
        each -> lanePart.meter.slotsAt(each.id()) + shape.slotsOn(each) <= each.slots();
    Member peer = unneededPeer(first, lanePart, line, couldHold.and(quick));
    peer = peer != null ? peer : walk(first, lanePart, line, roomFor(lanePart, line).and(quick));
    peer = peer != null ? peer : walk(first, lanePart, line, couldHold.and(quick));
    peer = peer != null ? peer : walk(first, lanePart, line, couldHold);
    if (peer == null && lanePart.refusals.beginInsisting()) {
      peer = walk(first, lanePart, line, couldHold);
    }
    // The tasks that pass it may be on every peer, and must then make way on one.
    return peer == null && lanePart.awaits(line) ? walk(first, lanePart, line, _ -> true) : peer;
  }

  /**
   * A task cannot move, so it keeps off the peers that other tasks need while there are others. One
   * that cannot be slowed either would rather take the borrowers' floor there.
   */
  private @Nullable Member unneededPeer(
      int first, ScheduledPart lanePart, Backlog.Line line, Predicate<Member> couldHold) {
    BitSet needed = dues.neededByOthers(line.shape());
    // On a large pool, refusals are forgotten before every other peer has been asked.
    if (needed.isEmpty() || lanePart.refusals.blockedTicks() > 0) {
      return null;
    }
    Predicate<Member> unneeded = couldHold.and(each -> !needed.get(ring.placeOf(each.id())));
    Member peer = walk(first, lanePart, line, unneeded.and(roomFor(lanePart, line)));
    peer = peer != null ? peer : walk(first, lanePart, line, unneeded);
    boolean insists =
        peer == null && !lanePart.slowable(line) && lanePart.refusals.beginInsisting();
    return insists ? walk(first, lanePart, line, unneeded) : peer;
  }

  private @Nullable Member walk(
      int first, ScheduledPart lanePart, Backlog.Line line, Predicate<Member> hasRoom) {
    boolean anywhere = lanePart.mayIntrude(line);
    boolean mayOvertake = !lanePart.refusals.blockedLately() && !lanePart.hasQuota(line);
    BitSet fitting = ring.fit(line.shape()).places();
    for (int step = 0; step < ring.size(); step++) {
      int place = (first + step) % ring.size();
      if (fitting.get(place)
          && (mayOvertake || !promised.get(place))
          && hasRoom.test(ring.at(place))
          && (anywhere || !dues.excludes(line.shape(), place))
          && lanePart.tries(line, ring.at(place))) {
        return ring.at(place);
      }
    }
    return null;
  }

  /**
   * A lane's parts cannot see each other's tasks, so each spreads its own evenly, and then they
   * seldom overfill a peer together. Tasks that ask to be near each other may fill one.
   */
  private Predicate<Member> roomFor(ScheduledPart lanePart, Backlog.Line line) {
    Shape shape = line.shape();
    double part =
        LOAD_BOUND * (lanePart.meter.claimedSlots() + 1) / ring.fit(shape).slots()
            + (line.near() ? 1.0 / lanePart.siblings() : 0);
    return peer -> {
      int has = lanePart.meter.slotsAt(peer.id());
      return has < part * peer.slots() && has + shape.slotsOn(peer) <= peer.slots();
    };
  }

  private void set(PeerId worker, int slots) {
    int place = ring.placeOf(worker);
    if (place >= 0) {
      free[place] = slots;
      vacant.set(place, slots > 0);
    }
  }
}
