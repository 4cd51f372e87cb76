package dev.allot.view;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a view, in order of id. It is immutable, and views with the same members share
 * one. Indexes are built on first use, because most peers never need most of them.
 */
public final class Roster {
  public static final Roster EMPTY = new Roster(new Member[0]);

  private final Member[] members;
  private final long[] ids;
  private final int slots;
  private final List<Member> suspects;
  private final Supplier<Map<Address, Member>> byAddress = index(Member::address);
  private final Supplier<Map<Long, Member>> byDisk = index(Member::disk);
  private final Supplier<Rings> rings = Suppliers.memoize(() -> new Rings(all()));

  private Roster(Member[] members) {
    this.members = members;
    ids = Arrays.stream(members).mapToLong(member -> member.id().bits()).toArray();
    slots = Arrays.stream(members).mapToInt(Member::slots).sum();
    suspects = Arrays.stream(members).filter(m -> m.state() == Member.State.SUSPECT).toList();
  }

  private <K> Supplier<Map<K, Member>> index(Function<Member, K> key) {
    return Suppliers.memoize(() -> all().stream().collect(Collectors.toMap(key, m -> m)));
  }

  /** This roster with some members added or changed, and others removed. */
  public Roster with(Collection<Member> changed, Collection<PeerId> removed) {
    if (changed.isEmpty() && removed.isEmpty()) {
      return this;
    }
    Set<PeerId> dropped = new HashSet<>(removed);
    changed.forEach(member -> dropped.add(member.id()));
    Stream<Member> kept = Arrays.stream(members).filter(member -> !dropped.contains(member.id()));
    return new Roster(
        Stream.concat(kept, changed.stream())
            .sorted(Comparator.comparing(Member::id))
            .toArray(Member[]::new));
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

  /** How many members are not suspect. */
  public int trusted() {
    return members.length - suspects.size();
  }

  public @Nullable Member get(PeerId id) {
    int index = Arrays.binarySearch(ids, id.bits());
    return index < 0 ? null : members[index];
  }

  public @Nullable Member at(Address address) {
    return byAddress.get().get(address);
  }

  /** The members that would have to go to make room for this one: at its address, on its disk. */
  public List<Member> incumbents(Member newcomer) {
    return Stream.of(at(newcomer.address()), byDisk.get().get(newcomer.disk()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  public List<PeerId> incumbentIds(Member newcomer) {
    return incumbents(newcomer).stream().map(Member::id).toList();
  }

  /** The members that this peer watches, or would watch once admitted. See {@link Rings}. */
  public List<Member> neighbours(PeerId id) {
    return rings.get().neighbours(id).stream().map(other -> requireNonNull(get(other))).toList();
  }
}
