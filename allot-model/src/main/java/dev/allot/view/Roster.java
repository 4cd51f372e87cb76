package dev.allot.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a view, in order of id. It is immutable, and views with the same members share
 * one. Every peer makes one for each change of members, so that looks only at those that change.
 */
public final class Roster {
  public static final Roster EMPTY = new Roster();

  private final SortedMembers members;
  private final SortedMembers suspects;
  private final SortedMembers stable;
  private final SortedMembers withStops;
  private final SortedMembers byAddress;
  private final SortedMembers byDisk;
  private final SortedMembers byNode;
  private final Rings rings;
  private final int slots;
  private final int trusted;

  /** The entries that one roster has and a later one lacks, and the other way round. */
  public record Change(List<Member> before, List<Member> after) {}

  private Roster() {
    members = inOrderOfId(_ -> true);
    suspects = inOrderOfId(member -> member.state() == Member.State.SUSPECT);
    stable = inOrderOfId(member -> !member.workerOnly());
    withStops = inOrderOfId(member -> member.plannedStop().requested());
    byAddress = new SortedMembers(_ -> true, member -> member.address().hashCode());
    byDisk = new SortedMembers(_ -> true, Member::disk);
    byNode =
        new SortedMembers(
            member -> member.node() != null, member -> requireNonNull(member.node()).bits());
    rings = Rings.EMPTY;
    slots = 0;
    trusted = 0;
  }

  private static SortedMembers inOrderOfId(Predicate<Member> test) {
    return new SortedMembers(test, member -> member.id().bits());
  }

  private Roster(Roster last, Collection<Member> going, Collection<Member> coming) {
    members = last.members.replace(going, coming);
    suspects = last.suspects.replace(going, coming);
    stable = last.stable.replace(going, coming);
    withStops = last.withStops.replace(going, coming);
    byAddress = last.byAddress.replace(going, coming);
    byDisk = last.byDisk.replace(going, coming);
    byNode = last.byNode.replace(going, coming);
    long[] distrusted = trustedStableOf(going);
    long[] nowTrusted = trustedStableOf(coming);
    rings = last.rings.replace(distrusted, nowTrusted);
    trusted = last.trusted - distrusted.length + nowTrusted.length;
    slots = last.slots - slotsOf(going) + slotsOf(coming);
  }

  private static long[] trustedStableOf(Collection<Member> some) {
    return some.stream()
        .filter(member -> member.state() != Member.State.SUSPECT && !member.workerOnly())
        .mapToLong(member -> member.id().bits())
        .toArray();
  }

  private static int slotsOf(Collection<Member> some) {
    return some.stream().mapToInt(Member::slots).sum();
  }

  /** This roster with some members added or changed, and others removed. */
  public Roster with(Collection<Member> changed, Collection<PeerId> removed) {
    if (changed.isEmpty() && removed.isEmpty()) {
      return this;
    }
    List<Member> going =
        Stream.concat(changed.stream().map(Member::id), removed.stream())
            .distinct()
            .map(this::get)
            .filter(Objects::nonNull)
            .toList();
    return new Roster(this, going, changed);
  }

  /**
   * How this roster differs from any other, so no view in between can be missed. Rosters share the
   * entries that stay, and those are not read. A view that was sent whole shares none.
   */
  @SuppressWarnings("ReferenceEquality")
  public Change since(Roster earlier) {
    Change change = new Change(new ArrayList<>(), new ArrayList<>());
    SortedMembers old = earlier.members;
    for (int was = 0, now = 0; old != members && (was < old.size() || now < size()); ) {
      if (was < old.size() && now < size() && old.at(was) == members.at(now)) {
        was++;
        now++;
      } else if (now == size() || (was < old.size() && old.idAt(was) <= members.idAt(now))) {
        change.before.add(old.at(was++));
      } else {
        change.after.add(members.at(now++));
      }
    }
    return change;
  }

  public List<Member> all() {
    return members.all();
  }

  public int size() {
    return members.size();
  }

  public int slots() {
    return slots;
  }

  public List<Member> suspects() {
    return suspects.all();
  }

  /** The members that may hold shards and votes, in order of id. */
  public List<Member> stable() {
    return stable.all();
  }

  /** The members whose {@link PlannedStop} is requested, in order of id. */
  public List<Member> withStops() {
    return withStops.all();
  }

  /** How many of the stable members are not suspect. */
  public int trusted() {
    return trusted;
  }

  public @Nullable Member get(PeerId id) {
    int place = members.firstFrom(id.bits());
    return place < size() && members.keyAt(place) == id.bits() ? members.at(place) : null;
  }

  /** Whether that incarnation is a member, and not suspect. */
  public boolean trusts(PeerId id) {
    Member member = get(id);
    return member != null && member.state() != Member.State.SUSPECT;
  }

  /** There are several while a dead member's address has been handed on. */
  public List<Member> at(Address address) {
    return byAddress.withKey(address.hashCode()).stream()
        .filter(member -> member.address().equals(address))
        .toList();
  }

  public @Nullable Member onDisk(long disk) {
    return Iterables.getFirst(byDisk.withKey(disk), null);
  }

  /** The member that began with an empty folder under this node id. */
  public @Nullable Member newOn(@Nullable NodeId node) {
    return Iterables.find(on(node), Member::newDisk, null);
  }

  private List<Member> on(@Nullable NodeId node) {
    return node == null ? List.of() : byNode.withKey(node.bits());
  }

  /** See {@link Member#succeeds}. */
  public boolean hasSuccessorOf(Member peer) {
    return onDisk(peer.disk()) != null || newOn(peer.node()) != null;
  }

  /** The members with this peer's disk or node id, in that order. */
  public List<Member> livesOf(Member peer) {
    return Stream.concat(Stream.ofNullable(onDisk(peer.disk())), on(peer.node()).stream())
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
