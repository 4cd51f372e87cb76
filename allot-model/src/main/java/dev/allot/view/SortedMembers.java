package dev.allot.view;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The members that pass a test, in order of a key and then of id. It is immutable. The next one is
 * made by copying arrays, and looks at no member that stays.
 */
public final class SortedMembers {
  private static final Comparator<Arrival> ORDER =
      (one, other) ->
          one.key != other.key
              ? Long.compare(one.key, other.key)
              : Long.compare(one.member.id().bits(), other.member.id().bits());

  private final Predicate<Member> test;
  private final ToLongFunction<Member> keyOf;
  private final long[] keys;
  private final long[] ids;
  private final Member[] members;

  private record Arrival(int place, long key, Member member) {}

  /** It has no members yet. */
  public SortedMembers(Predicate<Member> test, ToLongFunction<Member> keyOf) {
    this(test, keyOf, 0);
  }

  private SortedMembers(Predicate<Member> test, ToLongFunction<Member> keyOf, int size) {
    this.test = test;
    this.keyOf = keyOf;
    keys = new long[size];
    ids = new long[size];
    members = new Member[size];
  }

  /** Those that go must have come before. A member that changes is in both collections. */
  public SortedMembers replace(Collection<Member> going, Collection<Member> coming) {
    BitSet gone = new BitSet();
    for (Member member : Iterables.filter(going, test::test)) {
      gone.set(placeOf(keyOf.applyAsLong(member), member));
    }
    List<Arrival> arrivals = new ArrayList<>();
    for (Member member : Iterables.filter(coming, test::test)) {
      long key = keyOf.applyAsLong(member);
      arrivals.add(new Arrival(placeOf(key, member), key, member));
    }
    if (gone.isEmpty() && arrivals.isEmpty()) {
      return this;
    }
    SortedMembers next =
        new SortedMembers(test, keyOf, size() - gone.cardinality() + arrivals.size());
    int from = 0;
    int to = 0;
    arrivals.sort(ORDER);
    for (Arrival arrival : arrivals) {
      to = copyAllBut(gone, from, arrival.place, next, to);
      from = arrival.place;
      next.keys[to] = arrival.key;
      next.ids[to] = arrival.member.id().bits();
      next.members[to++] = arrival.member;
    }
    copyAllBut(gone, from, size(), next, to);
    return next;
  }

  /** Its own place, or that of the first member that it would come before. */
  private int placeOf(long key, Member member) {
    int place = firstFrom(key);
    while (place < size() && keys[place] == key && ids[place] < member.id().bits()) {
      place++;
    }
    return place;
  }

  /** Answers the place after the last that it has filled. */
  private int copyAllBut(BitSet gone, int from, int end, SortedMembers next, int to) {
    while (from < end) {
      int gap = gone.nextSetBit(from);
      int length = (gap < 0 ? end : Math.min(gap, end)) - from;
      copy(from, length, next, to);
      to += length;
      from += length + 1;
    }
    return to;
  }

  private void copy(int from, int length, SortedMembers next, int to) {
    System.arraycopy(keys, from, next.keys, to, length);
    System.arraycopy(ids, from, next.ids, to, length);
    System.arraycopy(members, from, next.members, to, length);
  }

  public int size() {
    return members.length;
  }

  public Member at(int place) {
    return members[place];
  }

  public long keyAt(int place) {
    return keys[place];
  }

  public long idAt(int place) {
    return ids[place];
  }

  public List<Member> all() {
    return Collections.unmodifiableList(Arrays.asList(members));
  }

  /** The first place whose key is no less, or the size if there is none. */
  public int firstFrom(long key) {
    int found = Arrays.binarySearch(keys, key);
    while (found > 0 && keys[found - 1] == key) {
      found--;
    }
    return found < 0 ? -found - 1 : found;
  }

  List<Member> withKey(long key) {
    int first = firstFrom(key);
    int end = first;
    while (end < size() && keys[end] == key) {
      end++;
    }
    return all().subList(first, end);
  }
}
