package dev.allot.replication;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.testkit.World;
import dev.allot.view.Member;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import dev.allot.view.plan.ShardPlanner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for membership: agrees on views by fiat, with the shipped planner. Unlike the real one
 * it can be made to suspect anybody, and to deliver views late or lose proposals.
 */
final class Views {
  private static final long DECISION_MICROS = 3000;

  private final World world;
  private final int level;
  private final SplittableRandom random;
  private final SortedMap<PeerId, Member> members = new TreeMap<>();
  private final Map<PeerId, RigHost> hosts = new TreeMap<>();
  private final List<ShardAmendment> proposals = new ArrayList<>();
  private final Set<Long> listedDisks = new HashSet<>();
  private @Nullable FixedView view;
  private boolean deciding;
  private boolean unreliable;

  Views(World world, int level) {
    this.level = level;
    this.world = world;
    this.random = world.forkRandom();
  }

  FixedView current() {
    return requireNonNull(view);
  }

  boolean hasListed(long disk) {
    return listedDisks.contains(disk);
  }

  void setUnreliable(boolean unreliable) {
    this.unreliable = unreliable;
  }

  void found(int shards) {
    publish(1, ShardPlanner.founding(shards, members.values(), 1));
  }

  /** As a forced recovery of membership may: an old table, in a new epoch. */
  void rollBackTo(ShardTable old) {
    view = new FixedView(current().epoch(), current().byId(), old, level);
  }

  /** Admits an incarnation in place of any other at its address. */
  void admit(RigHost host) {
    members.values().removeIf(member -> member.address().equals(host.member().address()));
    members.put(host.id(), host.member());
    hosts.put(host.id(), host);
    decideSoon();
  }

  void remove(PeerId id) {
    members.remove(id);
    decideSoon();
  }

  void mark(PeerId id, Member.State state) {
    members.computeIfPresent(id, (_, old) -> old.in(state, 0));
    decideSoon();
  }

  void propose(ShardAmendment amendment) {
    int copies = unreliable ? random.nextInt(3) : 1;
    for (int copy = 0; copy < copies; copy++) {
      world.afterMicros(
          delayMicros(),
          () -> {
            proposals.add(amendment);
            decideSoon();
          });
    }
  }

  private void decideSoon() {
    if (!deciding && view != null) {
      deciding = true;
      world.afterMicros(DECISION_MICROS, this::decide);
    }
  }

  private void decide() {
    deciding = false;
    FixedView last = current();
    long epoch = last.epoch() + 1;
    ShardTable next = ShardPlanner.next(last.shards(), members.values(), proposals, epoch, level);
    proposals.clear();
    if (!next.equals(last.shards()) || !members.equals(last.byId())) {
      publish(epoch, next);
    }
  }

  private void publish(long epoch, ShardTable shards) {
    FixedView decided = new FixedView(epoch, new TreeMap<>(members), shards, level);
    view = decided;
    members.values().forEach(member -> listedDisks.add(member.disk()));
    hosts.keySet().retainAll(members.keySet());
    hosts.values().forEach(host -> world.afterMicros(delayMicros(), () -> host.learn(decided)));
  }

  private long delayMicros() {
    return random.nextLong(100, unreliable && random.nextInt(5) == 0 ? 500_000 : 600);
  }
}
