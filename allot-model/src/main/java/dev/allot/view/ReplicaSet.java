package dev.allot.view;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The peers that hold one shard.
 *
 * @param term the epoch in which the set last changed
 * @param seats owner first; they need not all be alive
 * @param earlier the sets from {@code wholeTerm} on, oldest first, whose disks keep their data
 * @param wholeTerm the last term in which all replicas were known to be whole, or 0
 * @param forced whether an operator has let this term start from the disks that can be reached
 * @param waiting why the owner cannot open the shard, if it has said so
 * @param quarantine the internal error that has stopped the shard for the rest of this term
 * @param bestDisks those on which an owner found the best of what is left, while the shard waited
 * @param grace null unless the disks of the last whole set have lost their seats only by absence
 */
public record ReplicaSet(
    long term,
    List<Seat> seats,
    List<Earlier> earlier,
    long wholeTerm,
    boolean forced,
    @Nullable String waiting,
    @Nullable String quarantine,
    @Since(6) @Nullable List<Long> bestDisks,
    @Since(7) @Nullable Grace grace) {
  /** A batch is committed once so many of its term's seats have synced it. */
  public static final int COPIES = 3;

  /** One more than that, where the pool has the peers, so that no one replica holds a shard up. */
  public static final int USUAL_SEATS = COPIES + 1;

  /** In three zones, as 2 + 2 + 1, so that no one zone does. */
  public static final int MOST_SEATS = COPIES + 2;

  /** For so long after a set was last whole, it waits for a disk that is away. */
  public static final Duration GRACE_PERIOD = Duration.ofMinutes(10);

  /** How a set that is not whole treats absent disks. One that returns gets its seat back. */
  @Since(7)
  public enum Grace {
    /** While three seats have the history, stand-ins take only new writes. */
    OPEN,
    /** The same, and the owner has seen three seats with all of the shard in this term. */
    STEADY,
    /** Stand-ins copy the history. */
    OVER
  }

  /** A set that has been replaced. */
  public record Earlier(long term, List<Seat> seats) {}

  public static ReplicaSet founding(long term, List<Seat> seats) {
    return new ReplicaSet(term, seats, List.of(), 0, false, null, null, null, null);
  }

  public PeerId owner() {
    return seats.getFirst().id();
  }

  /** Owner first. */
  public List<PeerId> replicas() {
    return seats.stream().map(Seat::id).toList();
  }

  public boolean commitsWithout(long missingSeats) {
    return seats.size() - missingSeats >= COPIES;
  }

  public boolean seated(PeerId peer) {
    return seats.stream().anyMatch(seat -> seat.id().equals(peer));
  }

  /** Whether all replicas hold the whole shard, so that no other disk is needed. */
  public boolean whole() {
    return wholeTerm == term;
  }

  public boolean inGrace() {
    return grace == Grace.OPEN || steady();
  }

  /** Whether it lacks nothing but the disks that it waits for, and could do without them. */
  public boolean steady() {
    return grace == Grace.STEADY;
  }

  /** The seats as they were when it was last whole, or was founded. */
  public List<Seat> lastWhole() {
    return earlier.isEmpty() ? seats : earlier.getFirst().seats();
  }

  /** The seats that their disks would get back. */
  public List<Seat> absent() {
    return grace == null
        ? List.of()
        : lastWhole().stream()
            .filter(old -> seats.stream().noneMatch(seat -> seat.disk() == old.disk()))
            .toList();
  }

  /** The absent for which stand-ins put off copying. None once a further failure leaves too few. */
  public List<Seat> awaited() {
    return inGrace() && seats.stream().filter(Seat::whole).count() >= COPIES ? absent() : List.of();
  }

  /** Whether the seat's disk has been absent, and may not have been patched yet. */
  public boolean mayLag(Seat seat) {
    return grace != null
        && !(steady() && seated(seat.id()))
        && Stream.concat(Stream.of(seats), earlier.stream().map(Earlier::seats))
            .anyMatch(set -> set.stream().noneMatch(each -> each.disk() == seat.disk()));
  }

  /** The seats of this set and then of the earlier ones, newest first. */
  public List<Seat> everySeat() {
    List<Seat> all = new ArrayList<>(seats);
    earlier.reversed().forEach(set -> all.addAll(set.seats()));
    return all;
  }

  /** Whether the shard may need what is on the member's disk. */
  public boolean lists(Member member) {
    return everySeat().stream().anyMatch(seat -> seat.answeredBy(member));
  }

  public ReplicaSet succeededBy(long newTerm, List<Seat> newSeats, boolean byForce) {
    List<Earlier> sets = new ArrayList<>(earlier);
    sets.add(new Earlier(term, seats));
    Grace next = steady() ? Grace.OPEN : grace;
    return new ReplicaSet(
        newTerm, newSeats, List.copyOf(sets), wholeTerm, byForce, null, null, bestDisks, next);
  }

  /**
   * Follows disks to their members, and notes new disks as the replacements of their nodes' last.
   */
  public ReplicaSet withReplacements(Map<Long, Member> byDisk, Map<NodeId, Member> newDisks) {
    return withEachSeat(
        seat -> {
          Member holder = byDisk.get(seat.disk());
          if (holder != null) {
            return seat.seenAt(holder);
          }
          Member newcomer = seat.node() == null ? null : newDisks.get(seat.node());
          return newcomer == null ? seat : seat.replacedBy(newcomer);
        });
  }

  ReplicaSet forgetting(long disk) {
    return withEachSeat(seat -> seat.disk() == disk ? seat.asForgotten() : seat);
  }

  private ReplicaSet withEachSeat(UnaryOperator<Seat> change) {
    List<Earlier> sets =
        earlier.stream()
            .map(set -> new Earlier(set.term, set.seats.stream().map(change).toList()))
            .toList();
    ReplicaSet changed =
        new ReplicaSet(
            term,
            seats.stream().map(change).toList(),
            sets,
            wholeTerm,
            forced,
            waiting,
            quarantine,
            bestDisks,
            grace);
    return changed.equals(this) ? this : changed;
  }

  /** Enough to call the shard, and the same while its copies are only being filled. */
  ReplicaSet withOwnerOnly() {
    List<Seat> owner = List.of(seats.getFirst().withWhole(true));
    return founding(term, owner).waitingFor(waiting).quarantinedBy(quarantine);
  }

  public ReplicaSet madeWhole() {
    List<Seat> wholeSeats = seats.stream().map(seat -> seat.withWhole(true)).toList();
    return new ReplicaSet(term, wholeSeats, List.of(), term, false, null, quarantine, null, null);
  }

  public ReplicaSet waitingFor(@Nullable String reason) {
    return new ReplicaSet(
        term, seats, earlier, wholeTerm, forced, reason, quarantine, bestDisks, grace);
  }

  public ReplicaSet withBestOn(List<Long> disks) {
    return new ReplicaSet(
        term, seats, earlier, wholeTerm, forced, waiting, quarantine, disks, grace);
  }

  public ReplicaSet with(Grace next) {
    return new ReplicaSet(
        term, seats, earlier, wholeTerm, forced, waiting, quarantine, bestDisks, next);
  }

  /**
   * One seat for each of the {@link #bestDisks} that is neither at hand nor known to be lost. A
   * disk that this set does not list counts for as long as the view has it, if only among the gone.
   */
  public List<Seat> bestAway(View view, LongPredicate atHand) {
    return requireNonNullElse(bestDisks, List.<Long>of()).stream()
        .filter(disk -> !atHand.test(disk))
        .flatMap(
            disk ->
                Stream.concat(
                        everySeat().stream(),
                        Stream.concat(view.members().stream(), view.gone().stream())
                            .map(peer -> new Seat(peer, true)))
                    .filter(seat -> seat.disk() == disk)
                    .limit(1))
        .filter(seat -> !seat.forgotten() && seat.replacement() == 0)
        .toList();
  }

  public ReplicaSet quarantinedBy(@Nullable String error) {
    return new ReplicaSet(
        term, seats, earlier, wholeTerm, forced, waiting, error, bestDisks, grace);
  }
}
