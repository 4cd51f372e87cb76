package dev.allot.view.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import dev.allot.view.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses replicas by rendezvous hashing with bounded load: of the peers that share the fewest
 * machines and zones with the rest of the set, and among those carry the least, and least nearby,
 * the one whose disk hashes highest with the shard.
 *
 * <p>A peer that has no zone, or is alone in one, is a <em>stray</em>. It shares a zone with
 * nobody, but that earns it no more than an even share of the seats, or a few strays would hold
 * every shard. It takes more only to keep a third seat from a zone that the pool could do without.
 */
public final class ReplicaPlacement {
  /** By the level of the zone. To share one with one replica is worse than the next with all. */
  private static final int[] SAME_LEVEL = {
    ReplicaSet.MOST_SEATS * ReplicaSet.MOST_SEATS, ReplicaSet.MOST_SEATS, 1
  };

  private static final int SAME_ZONE = IntStream.of(SAME_LEVEL).sum();
  private static final int SAME_MACHINE = SAME_ZONE * ReplicaSet.MOST_SEATS;
  private static final int BUSY_STRAY = SAME_ZONE * (ReplicaSet.USUAL_SEATS - 1);

  /** More than any second seat in a zone, and less than any third. */
  private static final int BUSY_STRAY_THAT_SPARES_A_ZONE = SAME_ZONE + 1;

  /** Up to this size, a seat in every shard is at most twice an even share. */
  private static final int SMALL_POOL = 2 * ReplicaSet.USUAL_SEATS;

  private final Map<PeerId, Node> nodes = new HashMap<>();
  private final List<Node> fit = new ArrayList<>();

  /** Those that stay, and have room. One that is slow keeps a copy better than one that leaves. */
  private final List<Node> heirs = new ArrayList<>();

  private final List<Node> reachable = new ArrayList<>();
  private final int shardCount;
  private final int width;
  private final int machineCount;
  private final int[] zoneCounts;
  private final int leastMachineLoad;
  private final int evenShare;
  private final int busyStray;

  /** The replicas on one machine. */
  private static final class Machine {
    int load;
  }

  /** A member that is not suspect, and the replicas on it. */
  private static final class Node {
    final Member member;
    final Machine machine;

    /** A number for its zone at each level. */
    final int[] zone;

    final boolean stray;
    final boolean sidelined;
    final boolean hasRoom;
    final boolean fit;
    int load;

    /** The part of its load whose history it has yet to copy. */
    int copying;

    final BitSet shards = new BitSet();

    Node(Member member, Machine machine, int[] zone, boolean stray, boolean sidelined, Room room) {
      this.member = member;
      this.machine = machine;
      this.zone = zone;
      this.stray = stray;
      this.sidelined = sidelined;
      hasRoom = room.atLeast(Room.LOW);
      fit = member.state() == Member.State.UP && !sidelined;
    }

    boolean in(List<Seat> seats) {
      return seats.stream().anyMatch(seat -> seat.disk() == member.disk());
    }
  }

  ReplicaPlacement(
      Collection<Member> members,
      Set<PeerId> sidelined,
      Map<PeerId, Room> rooms,
      List<SetDraft> drafts) {
    Map<String, Machine> machines = new HashMap<>();
    List<Map<Object, Integer>> zones =
        Stream.<Map<Object, Integer>>generate(HashMap::new).limit(Zones.LEVELS).toList();
    int outer = Zones.partingLevel(members);
    Multiset<String> zoneSizes =
        HashMultiset.create(
            members.stream().map(member -> Zones.at(member.zone(), outer)).toList());
    Function<Member, String> zoneOf =
        member -> {
          String zone = Zones.at(member.zone(), outer);
          return zoneSizes.count(zone) == 1 && members.size() > SMALL_POOL ? "" : zone;
        };
    for (Member member : members) {
      if (member.state() == Member.State.SUSPECT) {
        continue;
      }
      Machine machine = machines.computeIfAbsent(member.address().host(), _ -> new Machine());
      boolean stray = zoneOf.apply(member).isEmpty();
      int[] zone = new int[Zones.LEVELS];
      Arrays.setAll(
          zone,
          level ->
              zones
                  .get(level)
                  .computeIfAbsent(
                      stray ? member.id() : Zones.at(member.zone(), outer + level),
                      _ -> zones.get(level).size()));
      Room room = rooms.getOrDefault(member.id(), Room.AMPLE);
      Node node = new Node(member, machine, zone, stray, sidelined.contains(member.id()), room);
      nodes.put(member.id(), node);
      reachable.add(node);
      if (node.fit) {
        fit.add(node);
      }
      if (mayInherit(member, room)) {
        heirs.add(node);
      }
    }
    drafts.forEach(draft -> count(draft, 1));
    shardCount = drafts.size();
    machineCount = machines.size();
    zoneCounts = zones.stream().mapToInt(Map::size).toArray();
    leastMachineLoad = fit.stream().mapToInt(node -> node.machine.load).min().orElse(0);
    width = SetWidth.of(members, fit.stream().map(node -> node.member).toList(), zoneOf);
    evenShare = Math.ceilDiv(shardCount * width, Math.max(1, fit.size()));
    boolean outlivesAnyZone =
        zoneSizes.entrySet().stream()
            .allMatch(zone -> zone.getElement().isEmpty() || 2 * zone.getCount() < members.size());
    busyStray = outlivesAnyZone ? BUSY_STRAY_THAT_SPARES_A_ZONE : BUSY_STRAY;
  }

  public static boolean mayInherit(Member member, Room room) {
    return member.state() != Member.State.DRAINING && room.atLeast(Room.LOW);
  }

  boolean allFit(SetDraft draft) {
    return nodesOf(draft).stream().filter(node -> node.fit).count() == draft.seats().size();
  }

  void found(SetDraft draft) {
    seat(draft, fill(draft, new ArrayList<>()));
  }

  /** Replaces the replicas that cannot serve. A set that cannot be filled stays as it is. */
  void repair(SetDraft draft) {
    List<Node> kept = nodesOf(draft);
    boolean complete = kept.size() >= width || kept.containsAll(returned(draft));
    boolean regained = regain(draft, kept);
    if ((allFit(draft) && complete && !regained) || reachable.size() < ReplicaSet.COPIES) {
      return;
    }
    dropUnfit(draft, kept);
    seat(draft, fill(draft, kept));
  }

  /** Gives absent disks that have returned their seats back, in place of stand-ins. */
  private boolean regain(SetDraft draft, List<Node> kept) {
    List<Seat> absent = draft.base().absent();
    if (absent.isEmpty()) {
      return false;
    }
    List<Node> back =
        returned(draft).stream().filter(node -> !node.member.silent() && node.in(absent)).toList();
    List<Seat> home = draft.base().lastWhole();
    for (Node node : back) {
      kept.add(node);
      if (kept.size() > Math.min(width, home.size())) {
        kept.stream()
            .filter(other -> !other.in(home))
            .max((one, other) -> compare(one, other, kept))
            .ifPresent(kept::remove);
      }
    }
    return !back.isEmpty();
  }

  /** Swaps one replica of a new pool, which has no history and no work to hold up. */
  boolean improveAtOnce(SetDraft draft) {
    return improve(draft, _ -> true);
  }

  /**
   * Swaps, adds or removes one replica of a running pool. A peer's seats at most double in one
   * step, because its first ones run cold code, and every shard that it has by then waits for that.
   */
  void improveGently(SetDraft draft) {
    Predicate<Node> ready =
        taker ->
            !taker.member.onProbation() && taker.copying < Math.max(1, taker.load - taker.copying);
    List<Node> seated = nodesOf(draft);
    if (seated.size() == width) {
      improve(draft, ready);
    } else if (seated.size() > width) {
      List<Node> secondaries = seated.subList(1, seated.size());
      secondaries.remove(Collections.max(secondaries, (one, other) -> compare(one, other, seated)));
      seat(draft, seated);
    } else {
      Node best = requireNonNull(best(fit, draft.shard(), seated));
      if (ready.test(best)) {
        seated.add(best);
        seat(draft, seated);
      }
    }
  }

  /** Swaps one replica, if that spreads the duties better. The owner goes last. */
  private boolean improve(SetDraft draft, Predicate<Node> ready) {
    List<Node> seated = nodesOf(draft);
    for (Node leaving : seated.reversed()) {
      List<Node> rest = new ArrayList<>(seated);
      rest.remove(leaving);
      add(leaving, -1);
      Node best = unbeatable(leaving, rest) ? null : best(fit, draft.shard(), rest);
      boolean better = best != null && compare(best, leaving, rest) < 0;
      add(leaving, 1);
      if (better && ready.test(best)) {
        rest.add(best);
        seat(draft, rest);
        return true;
      }
    }
    return false;
  }

  /** Spares a large pool, where this holds for nearly every seat, a search of all its members. */
  private boolean unbeatable(Node node, List<Node> rest) {
    int leastCrowding =
        SAME_MACHINE * leastShared(machineCount, rest.stream().map(other -> other.machine))
            + IntStream.range(0, Zones.LEVELS)
                .map(
                    level ->
                        SAME_LEVEL[level]
                            * leastShared(
                                zoneCounts[level], rest.stream().map(other -> other.zone[level])))
                .sum();
    return node.load == 0
        && node.machine.load <= leastMachineLoad
        && crowding(node, rest) <= leastCrowding;
  }

  /** With how many of the other replicas one more must share one of so many places. */
  private static int leastShared(int places, Stream<?> othersPlaces) {
    Multiset<?> taken = HashMultiset.create(othersPlaces.toList());
    return taken.elementSet().size() < places
        ? 0
        : taken.entrySet().stream().mapToInt(Multiset.Entry::getCount).min().orElse(0);
  }

  /**
   * A draining or sidelined replica still works, so it stays while the set needs its history, or
   * would be too small without it. Those that cannot keep a copy go first.
   */
  private void dropUnfit(SetDraft draft, List<Node> kept) {
    List<Node> unfit =
        kept.reversed().stream()
            .filter(node -> !node.fit)
            .filter(node -> node.sidelined || draft.base().whole() || draft.base().steady())
            .sorted(
                Comparator.comparing((Node node) -> node.hasRoom).thenComparing(heirs::contains))
            .toList();
    for (Node node : unfit) {
      List<Node> takers = node.member.state() == Member.State.UP ? List.of() : heirs;
      long others =
          Stream.of(kept, fit, takers).flatMap(List::stream).distinct().limit(width + 1).count()
              - 1;
      if (kept.size() >= ReplicaSet.COPIES
          && others >= ReplicaSet.COPIES
          && !aloneWhole(draft, node, kept)) {
        kept.remove(node);
      }
    }
  }

  /** Without it the shard would be closed until its history had been copied from that very peer. */
  private boolean aloneWhole(SetDraft draft, Node node, List<Node> kept) {
    return node.hasRoom
        && kept.stream().allMatch(other -> heldWhole(draft, other) == other.equals(node));
  }

  /** Only a fit peer is worth a seat beyond the third. */
  private List<Node> fill(SetDraft draft, List<Node> chosen) {
    fill(draft, chosen, returned(draft), width);
    // The peers of a silent zone become suspects one by one, and must not inherit from each other.
    List<Node> answering = fit.stream().filter(node -> !node.member.silent()).toList();
    fill(draft, chosen, answering, Math.min(width, ReplicaSet.USUAL_SEATS));
    Node fifth = chosen.size() < width ? best(fit, draft.shard(), chosen) : null;
    if (fifth != null && !fifth.member.onProbation()) {
      chosen.add(fifth);
    }
    List.of(heirs, reachable)
        .forEach(candidates -> fill(draft, chosen, candidates, ReplicaSet.COPIES));
    return chosen;
  }

  private void fill(SetDraft draft, List<Node> chosen, List<Node> candidates, int seats) {
    while (chosen.size() < seats) {
      Node best = best(candidates, draft.shard(), chosen);
      if (best == null) {
        return;
      }
      chosen.add(best);
    }
  }

  private List<Node> returned(SetDraft draft) {
    return fit.stream().filter(node -> heldWhole(draft, node)).toList();
  }

  private static boolean heldWhole(SetDraft draft, Node node) {
    long disk = node.member.disk();
    for (Seat seat : draft.base().seats()) {
      if (seat.disk() == disk) {
        return seat.whole();
      }
    }
    for (ReplicaSet.Earlier set : draft.base().earlier().reversed()) {
      for (Seat seat : set.seats()) {
        if (seat.disk() == disk) {
          return seat.whole();
        }
      }
    }
    return false;
  }

  private @Nullable Node best(List<Node> candidates, int shard, List<Node> rest) {
    Node best = null;
    long bestRank = 0;
    for (Node node : candidates) {
      int order = best == null ? -1 : compare(node, best, rest);
      if (best != null
          && node.member.onProbation() != best.member.onProbation()
          && crowding(node, rest) == crowding(best, rest)) {
        order = node.member.onProbation() ? 1 : -1;
      }
      if (best != null && order == 0) {
        order = Integer.compare(seatsNear(node, shard), seatsNear(best, shard));
      }
      if (order > 0 || rest.contains(node)) {
        continue;
      }
      long rank = rank(node, shard);
      if (order < 0 || rank > bestRank) {
        best = node;
        bestRank = rank;
      }
    }
    return best;
  }

  /** A peer that holds several of one lane's shards would stop them all when it fails. */
  private int seatsNear(Node node, int shard) {
    int seats = 0;
    for (int offset = -Ownership.LANE_REACH; offset <= Ownership.LANE_REACH; offset++) {
      seats += node.shards.get(Math.floorMod(shard + offset, shardCount)) ? 1 : 0;
    }
    return seats;
  }

  /** A hash of disk and shard. The factor keeps one disk's shards apart from the next disk's. */
  private static long rank(Node node, int shard) {
    return new SplittableRandom(node.member.disk() * 8191 + shard).nextLong();
  }

  private int compare(Node one, Node other, List<Node> rest) {
    int order = Integer.compare(crowding(one, rest), crowding(other, rest));
    if (order == 0) {
      order = Integer.compare(one.load, other.load);
    }
    return order != 0 ? order : Integer.compare(one.machine.load, other.machine.load);
  }

  private int crowding(Node node, List<Node> rest) {
    int crowding = node.stray && node.load >= evenShare ? busyStray : 0;
    for (int i = 0; i < rest.size(); i++) {
      crowding += rest.get(i).machine == node.machine ? SAME_MACHINE : 0;
      for (int level = 0; level < Zones.LEVELS; level++) {
        crowding += rest.get(i).zone[level] == node.zone[level] ? SAME_LEVEL[level] : 0;
      }
    }
    return crowding;
  }

  private void seat(SetDraft draft, List<Node> chosen) {
    List<Seat> seats = chosen.stream().map(node -> seatOf(draft, node)).toList();
    count(draft, -1);
    draft.reseat(seats);
    count(draft, 1);
  }

  private static Seat seatOf(SetDraft draft, Node node) {
    Member member = node.member;
    return draft.seats().stream()
        .filter(seat -> seat.id().equals(member.id()))
        .findFirst()
        .orElseGet(() -> new Seat(member, heldWhole(draft, node)));
  }

  private List<Node> nodesOf(SetDraft draft) {
    List<Node> seated = new ArrayList<>();
    for (Seat seat : draft.seats()) {
      Node node = nodes.get(seat.id());
      if (node != null) {
        seated.add(node);
      }
    }
    return seated;
  }

  private void count(SetDraft draft, int change) {
    for (Seat seat : draft.seats()) {
      Node node = nodes.get(seat.id());
      if (node != null) {
        add(node, change);
        node.copying += seat.whole() ? 0 : change;
        node.shards.set(draft.shard(), change > 0);
      }
    }
  }

  private static void add(Node node, int change) {
    node.load += change;
    node.machine.load += change;
  }
}
