package dev.allot.view;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a view, in order of id. It is immutable, and views with the same members share
 * one. Every peer makes one for each change of members, so that copies arrays and sorts nothing.
 * Indexes are built on first use, because most peers never need them.
 */
public final class Roster {
  public static final Roster EMPTY = new Roster(new Member[0], new long[0], Rings.EMPTY);

  private final Member[] members;
  private final long[] ids;
  private final int slots;
  private final List<Member> suspects;
  private final List<Member> stable;
  private final int trusted;
  private final Supplier<Map<Address, List<Member>>> byAddress = index(Member::address);
  private final Supplier<Map<Long, List<Member>>> byDisk = index(Member::disk);
  private final Supplier<Map<Optional<NodeId>, List<Member>>> byNode =
      index(member -> Optional.ofNullable(member.node()));
  private final Rings rings;

  private Roster(Member[] members, long[] ids, Rings rings) {
    this.members = members;
    this.ids = ids;
    this.rings = rings;
    int allSlots = 0;
    List<Member> suspected = new ArrayList<>();
    List<Member> keepers = new ArrayList<>();
    for (Member member : members) {
      allSlots += member.slots();
      if (member.state() == Member.State.SUSPECT) {
        suspected.add(member);
      }
      if (!member.workerOnly()) {
        keepers.add(member);
      }
    }
    slots = allSlots;
    suspects = List.copyOf(suspected);
    stable = List.copyOf(keepers);
    trusted =
        (int) stable.stream().filter(member -> member.state() != Member.State.SUSPECT).count();
  }

  private <K> Supplier<Map<K, List<Member>>> index(Function<Member, K> key) {
    return Suppliers.memoize(() -> all().stream().collect(Collectors.groupingBy(key)));
  }

  /** This roster with some members added or changed, and others removed. */
  public Roster with(Collection<Member> changed, Collection<PeerId> removed) {
    if (changed.isEmpty() && removed.isEmpty()) {
      return this;
    }
    long[] dropped =
        LongStream.concat(bitsOf(changed.stream()), removed.stream().mapToLong(PeerId::bits))
            .toArray();
    long[] nextIds = SortedLongs.replace(ids, dropped, bitsOf(changed.stream()).toArray());
    Member[] next = placedAt(nextIds);
    changed.forEach(member -> next[Arrays.binarySearch(nextIds, member.id().bits())] = member);
    Stream<Member> trusted =
        changed.stream().filter(m -> m.state() != Member.State.SUSPECT && !m.workerOnly());
    return new Roster(next, nextIds, rings.replace(dropped, bitsOf(trusted).toArray()));
  }

  private static LongStream bitsOf(Stream<Member> members) {
    return members.mapToLong(member -> member.id().bits());
  }

  /** These members, each at the place of its id. The places of new ids stay empty. */
  private Member[] placedAt(long[] nextIds) {
    Member[] placed = new Member[nextIds.length];
    int place = 0;
    for (int index = 0; index < ids.length; index++) {
      while (place < nextIds.length && nextIds[place] < ids[index]) {
        place++;
      }
      if (place < nextIds.length && nextIds[place] == ids[index]) {
        placed[place] = members[index];
      }
    }
    return placed;
  }

  public List<Member> all() {
    return Collections.unmodifiableList(Arrays.asList(members));
  }

  public int size() {
    return members.length;
  }

  public int slots() {
    return slots;
  }

  public List<Member> suspects() {
    return suspects;
  }

  /** The members that may hold shards and votes, in order of id. */
  public List<Member> stable() {
    return stable;
  }

  /** How many of the stable members are not suspect. */
  public int trusted() {
    return trusted;
  }

  public @Nullable Member get(PeerId id) {
    int index = Arrays.binarySearch(ids, id.bits());
    return index < 0 ? null : members[index];
  }

  /** There are several while a dead member's address has been handed on. */
  public List<Member> at(Address address) {
    return byAddress.get().getOrDefault(address, List.of());
  }

  public @Nullable Member onDisk(long disk) {
    return Iterables.getFirst(byDisk.get().getOrDefault(disk, List.of()), null);
  }

  /** The member that began with an empty folder under this node id. */
  public @Nullable Member newOn(@Nullable NodeId node) {
    return node == null
        ? null
        : Iterables.find(
            byNode.get().getOrDefault(Optional.of(node), List.of()), Member::newDisk, null);
  }

  /** The members with this peer's disk or node id, in that order. */
  public List<Member> livesOf(Member peer) {
    List<Member> ofNode =
        peer.node() == null
            ? List.of()
            : byNode.get().getOrDefault(Optional.of(peer.node()), List.of());
    return Stream.concat(Stream.ofNullable(onDisk(peer.disk())), ofNode.stream())
        .distinct()
        .toList();
  }

  /**
   * The members that must not be running if this peer is to join: those, and any at its address.
   */
  public List<Member> incumbents(Member newcomer) {
    return Stream.concat(livesOf(newcomer).stream(), at(newcomer.address()).stream())
        .distinct()
        .toList();
  }

  /** The members that this peer watches, or would watch once admitted. See {@link Rings}. */
  public List<Member> neighbours(PeerId id) {
    return rings.neighbours(id).stream().map(other -> requireNonNull(get(other))).toList();
  }
}
