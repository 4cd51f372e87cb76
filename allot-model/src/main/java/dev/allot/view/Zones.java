package dev.allot.view;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A zone is a path such as {@code building/rack}, whose outer level counts first. */
public final class Zones {
  /** Any deeper levels count as a part of the last. */
  public static final int LEVELS = 3;

  private Zones() {}

  /** The zone's outer levels, down to this one. The outermost is 0. */
  public static String at(String zone, int level) {
    int end = -1;
    for (int passed = 0; passed <= level; passed++) {
      end = zone.indexOf('/', end + 1);
      if (end < 0 || passed == LEVELS - 1) {
        return zone;
      }
    }
    return zone.substring(0, end);
  }

  /** The outermost level at which the peers' zones differ, or the last if none does. */
  public static int partingLevel(Collection<Member> peers) {
    List<String> zones =
        peers.stream().map(Member::zone).filter(zone -> !zone.isEmpty()).distinct().toList();
    return IntStream.range(0, LEVELS)
        .filter(level -> zones.stream().map(zone -> at(zone, level)).distinct().count() > 1)
        .findFirst()
        .orElse(LEVELS - 1);
  }

  /** Tells those zones in which most of these peers have failed, and at least two. */
  public static Predicate<String> failing(Collection<Member> peers, Predicate<Member> failed) {
    int level = partingLevel(peers);
    Multiset<String> all = HashMultiset.create();
    Multiset<String> lost = HashMultiset.create();
    for (Member peer : peers) {
      all.add(at(peer.zone(), level));
      lost.add(at(peer.zone(), level), failed.test(peer) ? 1 : 0);
    }
    lost.entrySet()
        .removeIf(
            zone -> zone.getCount() < 2 || 2 * zone.getCount() <= all.count(zone.getElement()));
    return zone -> lost.contains(at(zone, level));
  }

  /** Drops the spaces and slashes that name no level. */
  public static String tidy(String typed) {
    return String.join("/", Splitter.on('/').trimResults().omitEmptyStrings().split(typed));
  }
}
