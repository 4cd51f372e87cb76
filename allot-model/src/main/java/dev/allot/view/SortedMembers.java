package dev.allot.view;

import java.util.ArrayList;
import java.util.Arrays;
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
  private final Predicate<Member> test;
  private final ToLongFunction<Member> keyOf;
  private final long[] keys;
  private final long[] ids;
  private final Member[] members;

  /** At one place, those that come are put before the one that goes. */
  private record Edit(int place, boolean goes, long key, Member member) {}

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
    List<Edit> edits = new ArrayList<>();
    going.stream().filter(test).forEach(member -> edits.add(edit(member, true)));
    int gone = edits.size();
    coming.stream().filter(test).forEach(member -> edits.add(edit(member, false)));
    if (edits.isEmpty()) {
      return this;
    }
    edits.sort(
        Comparator.comparingInt(Edit::place)
            .thenComparing(Edit::goes)
            .thenComparingLong(Edit::key)
            .thenComparingLong(edit -> edit.member.id().bits()));
    SortedMembers next = new SortedMembers(test, keyOf, size() + edits.size() - 2 * gone);
    int from = 0;
    int to = 0;
    for (Edit edit : edits) {
      copy(from, edit.place - from, next, to);
      to += edit.place - from;
      from = edit.goes ? edit.place + 1 : edit.place;
      if (!edit.goes) {
        next.keys[to] = edit.key;
        next.ids[to] = edit.member.id().bits();
        next.members[to++] = edit.member;
      }
    }
    copy(from, size() - from, next, to);
    return next;
  }

  private Edit edit(Member member, boolean goes) {
    long key = keyOf.applyAsLong(member);
    int place = firstFrom(key);
    while (place < size() && keys[place] == key && ids[place] < member.id().bits()) {
      place++;
    }
    return new Edit(place, goes, key, member);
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
