package dev.allot.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.hash.Hashing;
import dev.allot.env.PeerId;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import dev.allot.view.Roster;
import dev.allot.view.ShardTable;
import dev.allot.view.SortedMembers;
import dev.allot.view.Zones;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The peers that take tasks, on a ring of consistent hashing. A peer's point comes from its
 * address, so it keeps its tasks, and their warm caches, when it restarts.
 */
public final class Ring {
  private static final int MAX_SHAPES_REMEMBERED = 10_000;

  private static final int MAX_STEPS_REMEMBERED = 16;

  private static final int PROBES = 12;
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  private final Roster roster;
  private final SortedMembers peers;
  private final long slots;
  private final SortedMultiset<Integer> extras = TreeMultiset.create();
  private final Multiset<String> zones = HashMultiset.create();
  private final Map<Shape, Fit> fits = new HashMap<>();

  /** Later rings share it. */
  private final Map<Shape, FitCount> counts;

  /** Those that led to this ring, the latest last. */
  private final List<RingStep> steps = new ArrayList<>();

  private final Set<String> failingZones;
  private final Set<PeerId> sidelined;
  private final int doubtful;

  /** A hash table of each peer's place plus one. A map would read every member to be built. */
  private final int[] places;

  /**
   * The peers that a shape fits.
   *
   * @param usable those of their slots that its tasks can fill
   * @param slots all of theirs
   * @param byDevices as many of those as their devices let its tasks fill
   * @param width the fewest slots that it takes on any of them; for a gang, on enough of them
   * @param scarce it does not fit them all, or needs devices
   */
  public record Fit(
      SlotSet usable, int peers, long slots, long byDevices, int width, boolean scarce) {

    public BitSet places() {
      return usable.places();
    }
  }

  /** It has no peers. */
  public Ring() {
    roster = Roster.EMPTY;
    peers = new SortedMembers(Ring::takes, peer -> pointOf(peer.address().toString()));
    slots = 0;
    failingZones = Set.of();
    sidelined = Set.of();
    doubtful = 0;
    places = new int[1];
    counts = new HashMap<>();
    steps.add(new RingStep(new TreeMap<>(), new TreeMap<>()));
  }

  private Ring(Ring last, Roster roster, Collection<PeerId> slow) {
    this.roster = roster;
    Roster.Change change = roster.since(last.roster);
    peers = last.peers.replace(change.before(), change.after());
    extras.addAll(last.extras);
    zones.addAll(last.zones);
    slots = last.slots + count(change.after(), 1) + count(change.before(), -1);
    places = new int[4 * Integer.highestOneBit(Math.max(1, size()))];
    for (int place = 0; place < size(); place++) {
      places[cellOf(peers.idAt(place))] = place + 1;
    }
    counts = last.counts;
    steps.addAll(last.steps);
    steps.add(new RingStep(last.byPlace(change.before(), this), byPlace(change.after(), last)));
    if (steps.size() > MAX_STEPS_REMEMBERED) {
      steps.removeFirst();
    }
    // Most of a silent zone is suspected only seconds after those that hold shards are passed over.
    failingZones =
        Set.copyOf(
            Sets.filter(
                zones.elementSet(), Zones.failing(roster.stable(), peer -> !peer.sound())::test));
    sidelined = slow.size() <= ShardTable.mostSidelined(size()) ? Set.copyOf(slow) : Set.of();
    doubtful =
        failingZones.stream().mapToInt(zones::count).sum()
            + (int) sidelined.stream().filter(peer -> !inFailingZone(placeOf(peer))).count();
  }

  public static Ring of(Collection<Member> members) {
    return new Ring().next(Roster.EMPTY.with(members, List.of()), List.of());
  }

  /** The ring of the next view. A fleet has several a second, each with nearly the same peers. */
  public Ring next(Roster members, Collection<PeerId> slow) {
    return new Ring(this, members, slow);
  }

  private static boolean takes(Member member) {
    return member.takesTasks() && member.slots() > 0;
  }

  /** It leaves out those that the other ring has with no change but of their plans to stop. */
  private SortedMap<Integer, Member> byPlace(List<Member> members, Ring other) {
    SortedMap<Integer, Member> placed = new TreeMap<>();
    for (Member peer : Iterables.filter(members, Ring::takes)) {
      int there = other.placeOf(peer.id());
      if (there < 0 || !other.at(there).planning(peer.plannedStop()).equals(peer)) {
        placed.put(placeOf(peer.id()), peer);
      }
    }
    return placed;
  }

  /** Answers their slots, with that sign. */
  private long count(List<Member> members, int sign) {
    long counted = 0;
    for (Member peer : Iterables.filter(members, Ring::takes)) {
      extras.setCount(extras(peer), extras.count(extras(peer)) + sign);
      zones.setCount(peer.zone(), zones.count(peer.zone()) + sign);
      counted += (long) sign * peer.slots();
    }
    return counted;
  }

  /** The cell that has this id, or else an empty one. */
  private int cellOf(long id) {
    int cell = Long.hashCode(id * SCATTER) & (places.length - 1);
    while (places[cell] > 0 && peers.idAt(places[cell] - 1) != id) {
      cell = (cell + 1) & (places.length - 1);
    }
    return cell;
  }

  private boolean inFailingZone(int place) {
    return place >= 0 && failingZones.contains(at(place).zone());
  }

  /** The peers that this ring has, and an earlier one lacks. */
  Stream<PeerId> newSince(Ring earlier) {
    return roster.since(earlier.roster).after().stream()
        .filter(Ring::takes)
        .map(Member::id)
        .filter(peer -> earlier.placeOf(peer) < 0);
  }

  /** Those of the members that start nothing new. */
  public long closedSlots() {
    return roster.slots() - slots;
  }

  public static long pointOf(String text) {
    return Hashing.murmur3_128().hashUnencodedChars(text).asLong();
  }

  public long slots() {
    return slots;
  }

  public int size() {
    return peers.size();
  }

  public Member at(int place) {
    return peers.at(place);
  }

  /** Negative if the peer takes no tasks. */
  public int placeOf(PeerId peer) {
    return places[cellOf(peer.bits())] - 1;
  }

  /**
   * The place of the peer that a point belongs to. One point for each peer leaves very uneven gaps,
   * so a key is hashed several times, and the probe that lands closest before a peer wins (Appleton
   * and O'Reilly). The ring must not be empty.
   */
  public int after(long key) {
    int best = 0;
    long closest = -1;
    for (int probe = 0; probe < PROBES; probe++) {
      long point = Hashing.murmur3_128().hashLong(key + probe).asLong();
      int place = peers.firstFrom(point) % size();
      if (Long.compareUnsigned(peers.keyAt(place) - point, closest) <= 0) {
        closest = peers.keyAt(place) - point;
        best = place;
      }
    }
    return best;
  }

  /**
   * A peer that is slow, or in a failing zone, is sent no task unasked, unless few others fit it.
   */
  public boolean passesOver(Member peer, Shape shape) {
    return doubtful > 0
        && (sidelined.contains(peer.id()) || inFailingZone(placeOf(peer.id())))
        && fit(shape).peers() > 2 * doubtful;
  }

  public Fit fit(Shape shape) {
    if (counts.size() > MAX_SHAPES_REMEMBERED) {
      counts.clear();
      fits.clear();
    }
    return fits.computeIfAbsent(shape, this::measure);
  }

  /** Whether the peer has something that not all have, and that such a task can do without. */
  public boolean wastedOn(Shape shape, Member peer) {
    int fewest = Iterables.getFirst(extras, 0);
    return extras(peer) > Math.max(fewest, shape.labels().size() + shape.devices().size());
  }

  private static int extras(Member peer) {
    return peer.labels().size() + peer.devices().size();
  }

  private Fit measure(Shape shape) {
    FitCount count = counts.get(shape);
    int followed = count == null ? -1 : steps.indexOf(count.step());
    if (count == null || followed < 0) {
      count = new FitCount(shape, peers.all(), steps.getLast());
      counts.put(shape, count);
    } else {
      steps.subList(followed + 1, steps.size()).forEach(count::follow);
    }
    return count.among(size());
  }
}
