package dev.allot.dispatch;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Currency;
import dev.allot.routing.Router;
import dev.allot.scheduler.SureShares;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds lanes to their {@link Limit}s. Permits are minted once and moved between shards through the
 * ledger, and a shard claims no more than it has permits for. A slowed task keeps all of its own.
 * Where unused permits go is the scheduler's choice.
 */
final class Limits {

  private final Router router;
  private final LoadTable loadTable;

  /** The version of each lane's cap under which all running tasks were last seen to be covered. */
  private final Map<Integer, Long> settled = new HashMap<>();

  private final Map<Integer, List<Limit>> capsByLane = new HashMap<>();
  private LaneTree tree;
  private SureShares sureShares;
  private boolean anyCap;

  Limits(Router router, LoadTable loadTable) {
    this.router = router;
    this.loadTable = loadTable;

    tree = router.view().poolConfig().lanes();
    sureShares = new SureShares(tree, 0);
    follow(tree);
  }

  void follow(LaneTree next) {
    tree = next;
    capsByLane.clear();
    anyCap = tree.all().stream().anyMatch(lane -> lane.cap() != Lane.NO_CAP);
    settled.keySet().removeIf(lane -> tree.get(lane).cap() == Lane.NO_CAP);
  }

  /** Only owners work these out. */
  void follow(SureShares next) {
    sureShares = next;
  }

  SureShares sureShares() {
    return sureShares;
  }

  /** The lane itself, and then each capped group above it. */
  List<Integer> limitedNodes(int lane) {
    return Stream.concat(Stream.of(lane), capsOn(lane).stream().map(cap -> cap.lane().id()))
        .distinct()
        .toList();
  }

  List<Limit> capsOn(int lane) {
    return !anyCap
        ? List.of()
        : capsByLane.computeIfAbsent(
            lane, _ -> tree.capsOn(lane).stream().map(Limit::capOf).toList());
  }

  List<Limit> limitsOn(int lane, boolean neverSlowed) {
    List<Limit> caps = capsOn(lane);
    if (!neverSlowed) {
      return caps;
    }
    List<Limit> all = new ArrayList<>(caps);
    all.add(neverSlowedLimit(lane));
    return all;
  }

  private Limit neverSlowedLimit(int lane) {
    return Limit.sureShareOf(tree.get(lane), sureShares.neverSlowedSlots(lane));
  }

  /** Null if the currency is not that of a limit in this owner's tree. */
  @Nullable Limit limitOf(Currency currency) {
    Lane lane = currency.laneIn(tree);
    if (lane == null) {
      return null;
    }
    return currency.neverSlowed() ? neverSlowedLimit(lane.id()) : Limit.capOf(lane);
  }

  /**
   * Under a changed cap nothing starts until every shard in reach has covered its running tasks.
   */
  long usable(OwnedShard owned, Limit limit) {
    boolean ready = limit.currency().neverSlowed() || settle(owned, limit);
    return ready ? Math.max(0, unused(owned, limit)) : 0;
  }

  private boolean settle(OwnedShard owned, Limit cap) {
    Lane lane = cap.lane();
    if (settled.getOrDefault(lane.id(), -1L) == lane.capVersion()) {
      return true;
    }
    boolean now =
        noneHidden(owned, lane)
            && loadTable.shards().stream().allMatch(posted -> covered(posted.load, cap));
    if (now) {
      settled.put(lane.id(), lane.capVersion());
    }
    return now;
  }

  /** A forced recovery renews caps just when shards are closed, and their tasks may still run. */
  private boolean noneHidden(OwnedShard owned, Lane capped) {
    return owned.shard.sawAllIn(LaneTree.eraOf(capped.capMint().version()))
        || silentUnder(capped).isEmpty();
  }

  /** Once every shard has covered its tasks after a forced recovery, none need be waited for. */
  void noteEra(OwnedShard owned) {
    long era = LaneTree.eraOf(tree.version());
    if (!owned.shard.sawAllIn(era)
        && loadTable.shards().size() == router.view().shards().count()
        && loadTable.shards().stream()
            .allMatch(posted -> covered(posted.load, era, each -> !each.neverSlowed()))) {
      owned.shard.noteAllSeenIn(era);
    }
  }

  /** Those of a capped lane's shards that do not report, and may hold some of its permits. */
  List<Integer> silentUnder(Lane capped) {
    return shardsOf(capped).filter(shard -> loadTable.shard(shard) == null).sorted().toList();
  }

  Stream<Integer> shardsOf(Lane lane) {
    return tree.leavesWithin(lane.path()).stream()
        .flatMap(leaf -> leaf.shards().stream())
        .distinct();
  }

  private static boolean covered(ShardLoad load, Limit cap) {
    return covered(load, cap.lane().capVersion(), cap.currency()::equals);
  }

  private static boolean covered(ShardLoad load, long version, Predicate<Currency> which) {
    return load.lanesVersion() >= version
        && load.permitWants().stream()
            .noneMatch(want -> which.test(want.currency()) && want.overdrawn());
  }

  long unused(OwnedShard owned, Limit limit) {
    if (limit.currency().neverSlowed()) {
      owned.shard.ledgers().mintSureSharePermits(limit.lane());
    }
    return owned.shard.ledgers().balance(limit.currency()) - owned.used(limit);
  }
}
