package dev.allot.view.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import dev.allot.view.Zones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A pool is written as its zones and their sizes, and "=9" is nine peers with no zone. */
final class ZonedPool {
  static final int SHARDS = 64;

  final List<Member> members = new ArrayList<>();
  ShardTable table;
  private long epoch = 1;

  ZonedPool(String pool) {
    SplittableRandom random = new SplittableRandom(1);
    for (String group : pool.split(" ", -1)) {
      String[] parts = group.split("=", -1);
      for (String zone : Collections.nCopies(Integer.parseInt(parts[1]), parts[0])) {
        int n = members.size();
        Address address = new Address("m" + n, 1);
        members.add(
            new Member(
                new PeerId(n), address, random.nextLong(), 8, List.of(), zone, Member.State.UP));
      }
    }

    table = ShardPlanner.founding(SHARDS, members.subList(0, 3), epoch);
    settle();
  }

  void settle() {
    for (int views = 2; step(); views++) {
      assertThat(views).as("views in which the shards move").isLessThan(99);
    }
  }

  /** Makes one view, once all copying is done, and answers whether it changed anything. */
  boolean step() {
    ShardTable before = table;
    List<ShardAmendment> copied =
        IntStream.range(0, SHARDS)
            .<ShardAmendment>mapToObj(s -> new ShardAmendment.Whole(s, before.set(s).term()))
            .toList();
    table = ShardPlanner.next(before, members, copied, ++epoch, Release.OWN.highestLevel());
    return !table.equals(before);
  }

  void mark(Predicate<Member> which, Member.State state) {
    members.replaceAll(member -> which.test(member) ? member.in(state, 0) : member);
  }

  Multiset<String> zonesOf(ReplicaSet set, int level) {
    return HashMultiset.create(
        set.replicas().stream()
            .map(id -> Zones.at(members.get((int) id.bits()).zone(), level))
            .toList());
  }
}
