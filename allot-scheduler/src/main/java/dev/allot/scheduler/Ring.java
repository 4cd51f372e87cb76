package dev.allot.scheduler;

import com.google.common.hash.Hashing;
import dev.allot.env.PeerId;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import dev.allot.view.ShardTable;
import dev.allot.view.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The peers that take tasks, on a ring of consistent hashing. A peer's point comes from its
 * address, so it keeps its tasks, and their warm caches, when it restarts.
 */
public final class Ring {
  private static final int MAX_SHAPES_REMEMBERED = 10_000;

  private static final int PROBES = 12;

  private final long[] points;
  private final Member[] peers;
  private final long slots;
  private final int fewestExtras;
  private final long closedSlots;
  private final Set<PeerId> doubtful = new HashSet<>();
  private final Map<PeerId, Integer> places = new HashMap<>();
  private final Map<Shape, Fit> fits = new HashMap<>();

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

  private record Placed(long point, Member peer) {}

  public Ring(Collection<Member> members, Collection<PeerId> sidelined) {
    this(members, sidelined, null);
  }

  private Ring(Collection<Member> members, Collection<PeerId> sidelined, @Nullable Ring before) {
    List<Placed> sorted = place(members, before);
    points = sorted.stream().mapToLong(Placed::point).toArray();
    peers = sorted.stream().map(Placed::peer).toArray(Member[]::new);
    for (int place = 0; place < peers.length; place++) {
      places.put(peers[place].id(), place);
    }
    slots = Arrays.stream(peers).mapToLong(Member::slots).sum();
    fewestExtras = Arrays.stream(peers).mapToInt(Ring::extras).min().orElse(0);
    closedSlots = members.stream().mapToLong(Member::slots).sum() - slots;
    if (sidelined.size() <= ShardTable.mostSidelined(peers.length)) {
      doubtful.addAll(sidelined);
    }
    // Most of a silent zone is suspected only seconds after those that hold shards are passed over.
    Arrays.stream(peers)
        .filter(
            Zones.failing(
                members.stream().filter(peer -> !peer.workerOnly()).toList(),
                peer -> !peer.sound()))
        .forEach(peer -> doubtful.add(peer.id()));
  }

  /** The ring of the next view. A fleet has several a second, each with nearly the same peers. */
  public Ring next(Collection<Member> members, Collection<PeerId> sidelined) {
    return new Ring(members, sidelined, this);
  }

  /** Peers that stay keep their points and their order, which leaves little to hash or sort. */
  private static List<Placed> place(Collection<Member> members, @Nullable Ring before) {
    List<Placed> placed =
        new ArrayList<>(Collections.nCopies(before == null ? 0 : before.size(), null));
    for (Member member : members) {
      if (!member.takesTasks() || member.slots() == 0) {
        continue;
      }
      int place = before == null ? -1 : before.placeOf(member.id());
      if (before != null && place >= 0 && before.at(place).address().equals(member.address())) {
        placed.set(place, new Placed(before.points[place], member));
      } else {
        placed.add(new Placed(pointOf(member.address().toString()), member));
      }
    }
    placed.removeIf(Objects::isNull);
    placed.sort(
        Comparator.comparingLong(Placed::point).thenComparingLong(p -> p.peer().id().bits()));
    return placed;
  }

  /** Those of the members that start nothing new. */
  public long closedSlots() {
    return closedSlots;
  }

  public static long pointOf(String text) {
    return Hashing.murmur3_128().hashUnencodedChars(text).asLong();
  }

  public long slots() {
    return slots;
  }

  public int size() {
    return peers.length;
  }

  public Member at(int place) {
    return peers[place];
  }

  /** Negative if the peer takes no tasks. */
  public int placeOf(PeerId peer) {
    return places.getOrDefault(peer, -1);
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
      int found = Arrays.binarySearch(points, point);
      int place = (found < 0 ? -found - 1 : found) % points.length;
      if (Long.compareUnsigned(points[place] - point, closest) <= 0) {
        closest = points[place] - point;
        best = place;
      }
    }
    return best;
  }

  /**
   * A peer that is slow, or in a failing zone, is sent no task unasked, unless few others fit it.
   */
  public boolean passesOver(Member peer, Shape shape) {
    return doubtful.contains(peer.id()) && fit(shape).peers() > 2 * doubtful.size();
  }

  public Fit fit(Shape shape) {
    if (fits.size() > MAX_SHAPES_REMEMBERED) {
      fits.clear();
    }
    return fits.computeIfAbsent(shape, this::measure);
  }

  /** Whether the peer has something that not all have, and that such a task can do without. */
  public boolean wastedOn(Shape shape, Member peer) {
    return extras(peer) > Math.max(fewestExtras, shape.labels().size() + shape.devices().size());
  }

  private static int extras(Member peer) {
    return peer.labels().size() + peer.devices().size();
  }

  private static long tasksByDevices(Shape shape, Member peer) {
    long tasks = Integer.MAX_VALUE;
    for (Map.Entry<String, Integer> need : shape.devices().entrySet()) {
      tasks = Math.min(tasks, peer.devices().getOrDefault(need.getKey(), 0) / need.getValue());
    }
    return tasks;
  }

  private Fit measure(Shape shape) {
    BitSet fitting = new BitSet();
    Map<SlotSet.Packing, BitSet> uneven = new LinkedHashMap<>();
    long fittingSlots = 0;
    long byDevices = 0;
    int width = Integer.MAX_VALUE;
    for (int place = 0; place < peers.length; place++) {
      if (shape.fits(peers[place])) {
        fitting.set(place);
        fittingSlots += peers[place].slots();
        width = Math.min(width, shape.slotsOn(peers[place]));
        int here = shape.slotsOn(peers[place]);
        byDevices += Math.min(peers[place].slots(), here * tasksByDevices(shape, peers[place]));
        if (peers[place].slots() % here > 0) {
          SlotSet.Packing packing = SlotSet.Packing.of(here, peers[place].slots());
          uneven.computeIfAbsent(packing, _ -> new BitSet()).set(place);
        }
      }
    }
    int count = fitting.cardinality();
    if (count < shape.members()) {
      return new Fit(
          new SlotSet(new BitSet(), Map.of()),
          0,
          0,
          0,
          shape.members() * shape.slots(),
          count < peers.length || shape.isGang() || !shape.devices().isEmpty());
    }
    if (shape.isGang()) {
      width =
          shape.members()
              * fitting.stream()
                  .map(place -> shape.slotsOn(peers[place]))
                  .sorted()
                  .toArray()[shape.members() - 1];
    }
    return new Fit(
        new SlotSet(fitting, uneven),
        count,
        fittingSlots,
        byDevices,
        width,
        count < peers.length || !shape.devices().isEmpty());
  }
}
