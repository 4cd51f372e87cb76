package dev.allot.dispatch;

import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Currency;
import dev.allot.routing.Router;
import dev.allot.scheduler.Deadlines;
import dev.allot.scheduler.ScheduledPart;
import dev.allot.scheduler.Scheduler;
import dev.allot.shard.Shard;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds lanes to their {@link Limit}s. Permits are minted once and moved between shards through the
 * ledger, and a shard claims no more than it has permits for. A slowed task keeps all of its own.
 * As permits come free they go to the earliest deadline that wants them.
 */
final class Permits {
  /** After a limit is lowered, permits first cover the tasks that already run. */
  private static final float OVERDRAWN = -Float.MAX_VALUE;

  /** Next come those of a wide task that narrow ones would otherwise pass for ever. */
  private static final float AWAITED = OVERDRAWN / 2;

  private static final Comparator<Lack> EARLIEST_FIRST =
      Comparator.<Lack>comparingDouble(lack -> lack.deadlineMs)
          .thenComparingInt(lack -> lack.shard);

  private final Loop loop;
  private final Router router;
  private final PermitAsks asks;
  private final LoadTable loadTable;
  private final Transfers transfers;
  private final Scheduler scheduler;
  private final IntFunction<@Nullable Shard> ownShard;

  /** The version of each lane's cap under which all running tasks were last seen to be covered. */
  private final Map<Integer, Long> settled = new HashMap<>();

  private final Map<Integer, List<Limit>> capsByLane = new HashMap<>();

  /** What shards lack, the earliest first. */
  private final Map<Currency, List<Lack>> lacks = new LinkedHashMap<>();

  private LaneTree tree;
  private boolean anyCap;

  /** The offers that go to another shard with its permits. */
  interface SlotsAlong {
    /** Answers what sends them with a transfer. */
    Consumer<DispatchMessage.Transfer> setAside(int shard, long slots);
  }

  /** Its count goes down as this owner sends it permits. */
  private static final class Lack {
    final int shard;
    final float deadlineMs;
    final long keptUntilMs;
    long count;

    Lack(int shard, ShardLoad.PermitWant want, long keptUntilMs) {
      this.keptUntilMs = keptUntilMs;
      this.shard = shard;
      deadlineMs = want.deadlineMs();
      count = want.count();
    }
  }

  Permits(
      Loop loop,
      Router router,
      LoadTable loadTable,
      Transfers transfers,
      Scheduler scheduler,
      IntFunction<@Nullable Shard> ownShard,
      Runnable again) {
    this.loop = loop;
    this.router = router;
    asks = new PermitAsks(loop, router, again);
    this.loadTable = loadTable;
    this.transfers = transfers;
    this.scheduler = scheduler;
    this.ownShard = ownShard;
    tree = router.view().charter().lanes();
    follow(tree);
  }

  void follow(LaneTree next) {
    tree = next;
    capsByLane.clear();
    anyCap = tree.all().stream().anyMatch(lane -> lane.cap() != Lane.NO_CAP);
    settled.keySet().removeIf(lane -> tree.get(lane).cap() == Lane.NO_CAP);
  }

  /** Reads what the shards lack from the latest gossip. */
  void hear() {
    lacks.values().forEach(all -> all.removeIf(lack -> lack.keptUntilMs < loop.nowMs()));
    lacks.values().removeIf(List::isEmpty);
    for (LoadTable.Posted posted : loadTable.shards()) {
      for (ShardLoad.PermitWant want : posted.load.permitWants()) {
        List<Lack> all = lacks.computeIfAbsent(want.currency(), _ -> new ArrayList<>());
        if (all.stream().noneMatch(lack -> lack.shard == posted.load.shard())) {
          all.add(new Lack(posted.load.shard(), want, Long.MIN_VALUE));
        }
      }
    }
    lacks.values().forEach(all -> all.sort(EARLIEST_FIRST));
    lacks.keySet().forEach(this::mintIfPinned);
  }

  private void mintIfPinned(Currency currency) {
    Limit limit = currency.pinned() ? limitOf(currency) : null;
    if (limit != null && !limit.lane().shards().isEmpty()) {
      Shard first = ownShard.apply(limit.lane().shards().getFirst());
      if (first != null) {
        first.ledgers().mintPinnedPermits(limit.lane());
      }
    }
  }

  void receive(DispatchMessage.AskForPermits request) {
    List<Lack> all = lacks.computeIfAbsent(request.want().currency(), _ -> new ArrayList<>());
    all.removeIf(lack -> lack.shard == request.shard());
    all.add(new Lack(request.shard(), request.want(), loop.nowMs() + PermitAsks.GOSSIP_TELLS_MS));
    all.sort(EARLIEST_FIRST);
    mintIfPinned(request.want().currency());
  }

  /** Asks the shards that may hold the permits for which a modest lane waits. */
  void askIfPressed(OwnedShard owned) {
    asks.forget(owned.shard.id(), currency -> met(owned, currency));
    Set<Limit> limits = new LinkedHashSet<>();
    for (ScheduledPart scheduledPart : owned.scheduledParts.values()) {
      if (scheduledPart.modest() && scheduledPart.widestSlots(_ -> true) > 0) {
        limits.addAll(limitsOn(scheduledPart.lane(), scheduledPart.widestSlots(Shape::pinned) > 0));
      }
    }
    for (Limit limit : limits) {
      ShardLoad.PermitWant want = want(owned, limit);
      if (want != null) {
        asks.ask(owned.shard.id(), limit, want);
      }
    }
  }

  private boolean met(OwnedShard owned, Currency currency) {
    Limit limit = limitOf(currency);
    return limit == null || want(owned, limit) == null;
  }

  /** The limit that keeps such a task from starting here now. */
  @Nullable Limit blocking(OwnedShard owned, int lane, Shape shape, int slots) {
    return limitsOn(lane, shape.pinned()).stream()
        .filter(limit -> limit.slotsFor(usable(owned, limit)) < slots)
        .findFirst()
        .orElse(null);
  }

  /** The most slots that a lane part may start now. It leaves permits to earlier deadlines. */
  long headroom(OwnedShard owned, ScheduledPart scheduledPart, Shape shape) {
    long slots = Long.MAX_VALUE;
    for (Limit limit : limitsOn(scheduledPart.lane(), shape.pinned())) {
      long permits = usable(owned, limit);
      if (!scheduledPart.mayUseKept(shape)) {
        boolean leaves = firstBefore(owned, limit, scheduledPart) != null;
        permits = leaves ? 0 : Math.max(0, permits - kept(owned, limit));
      }
      slots = Math.min(slots, limit.slotsFor(permits));
    }
    return slots;
  }

  List<ShardLoad.PermitWant> wants(OwnedShard owned) {
    Set<Limit> limits = new LinkedHashSet<>();
    owned.scheduledParts.forEach(
        (lanePart, scheduledPart) ->
            limits.addAll(
                limitsOn(
                    lanePart.lane(),
                    lanePart.meter().pinnedSlots() + scheduledPart.widestSlots(Shape::pinned)
                        > 0)));
    return limits.stream().map(limit -> want(owned, limit)).filter(Objects::nonNull).toList();
  }

  private ShardLoad.@Nullable PermitWant want(OwnedShard owned, Limit limit) {
    long unused = unused(owned, limit);
    if (unused < 0) {
      return new ShardLoad.PermitWant(limit.currency(), OVERDRAWN, -unused);
    }
    long spare = unused - kept(owned, limit);
    if (spare < 0) {
      return new ShardLoad.PermitWant(limit.currency(), AWAITED, -spare);
    }
    ScheduledPart first = firstInLine(owned, limit);
    long needed = needed(limit, first);
    return first != null && needed > spare
        ? new ShardLoad.PermitWant(limit.currency(), first.permitDeadlineMs(), needed - spare)
        : null;
  }

  private static long needed(Limit limit, @Nullable ScheduledPart first) {
    return first == null ? 0 : limit.price(first.wantedSlots(limit::covers));
  }

  /** Passes unused permits to shards whose tasks stand ahead of this one's. */
  void passOn(OwnedShard owned) {
    passOn(owned, _ -> true, (_, _) -> transfers::send);
  }

  /**
   * Does so ahead of a round's offers where the slots could be lost for long, and sends those along
   * with the permits. A slot that came free would otherwise be gone before its permit arrived.
   */
  void passOnWithSlots(OwnedShard owned, SlotsAlong slots) {
    passOn(owned, this::slotsAtRisk, slots);
  }

  private boolean slotsAtRisk(Limit limit) {
    return scheduler.load().losesWhatItFrees(limit.lane(), limit.currency().pinned());
  }

  private void passOn(OwnedShard owned, Predicate<Limit> which, SlotsAlong slots) {
    if (lacks.isEmpty()) {
      return;
    }
    for (Currency currency : owned.shard.ledgers().currencies()) {
      Limit limit = lacks.containsKey(currency) ? limitOf(currency) : null;
      if (limit != null && which.test(limit)) {
        passOn(owned, limit, slots);
      }
    }
  }

  private void passOn(OwnedShard owned, Limit limit, SlotsAlong slots) {
    while (owned.shard.writable() && unused(owned, limit) > 0) {
      long spare = unused(owned, limit) - kept(owned, limit);
      ScheduledPart local = firstInLine(owned, limit);
      long surplus = spare - needed(limit, local);
      Lack lack =
          spare < 0
              ? awaitedBefore(owned, limit)
              : firstBefore(owned, limit, surplus > 0 ? null : local);
      if (lack == null || spare == 0) {
        return;
      }
      long count =
          Math.min(spare < 0 ? unused(owned, limit) : surplus > 0 ? surplus : spare, lack.count);
      lack.count -= count;
      Consumer<DispatchMessage.Transfer> carrier =
          slots.setAside(lack.shard, limit.slotsFor(count));
      transfers.pay(owned.shard, limit.currency(), lack.shard, count, carrier);
    }
  }

  /** Shards that each keep a part of a limit for a wide task give it to the first of them. */
  private @Nullable Lack awaitedBefore(OwnedShard owned, Limit limit) {
    int shard = owned.shard.id();
    return lacks.getOrDefault(limit.currency(), List.of()).stream()
        .filter(lack -> lack.count > 0 && lack.shard != shard)
        .filter(
            lack -> lack.deadlineMs < AWAITED || (lack.deadlineMs == AWAITED && lack.shard < shard))
        .findFirst()
        .orElse(null);
  }

  /** The first other shard that should have a permit before this lane part does. */
  private @Nullable Lack firstBefore(OwnedShard owned, Limit limit, @Nullable ScheduledPart local) {
    List<Lack> all = lacks.getOrDefault(limit.currency(), List.of());
    int shard = owned.shard.id();
    boolean tooFew =
        local != null
            && !all.isEmpty()
            && limit.slotsFor(unused(owned, limit)) < local.widestSlots(limit::covers);
    for (Lack lack : all) {
      if (lack.shard == shard) {
        // Shards that each hold too few for a task give them to the first, by the same gossip.
        if (tooFew) {
          return null;
        }
      } else if (lack.count > 0) {
        return local == null || tooFew || lack.deadlineMs < toBeat(local) ? lack : null;
      }
    }
    return null;
  }

  /** A permit that moves lies idle for a while, so one that is likely to be used here stays. */
  private static float toBeat(ScheduledPart local) {
    if (local.modest()) {
      return Math.nextUp(OVERDRAWN);
    }
    return local.runs() ? Deadlines.toBeat(local.permitDeadlineMs()) : local.permitDeadlineMs();
  }

  List<Limit> capsOn(int lane) {
    return !anyCap
        ? List.of()
        : capsByLane.computeIfAbsent(
            lane, _ -> tree.capsOn(lane).stream().map(Limit::capOf).toList());
  }

  private List<Limit> limitsOn(int lane, boolean pinned) {
    List<Limit> caps = capsOn(lane);
    if (!pinned) {
      return caps;
    }
    List<Limit> all = new ArrayList<>(caps);
    all.add(pinnedLimit(lane));
    return all;
  }

  private Limit pinnedLimit(int lane) {
    return Limit.pinnedOf(tree.get(lane), scheduler.sureShares().pinnedSlots(lane));
  }

  /** Null if the currency is not that of a limit in this owner's tree. */
  private @Nullable Limit limitOf(Currency currency) {
    Lane lane = currency.laneIn(tree);
    if (lane == null) {
      return null;
    }
    return currency.pinned() ? pinnedLimit(lane.id()) : Limit.capOf(lane);
  }

  /**
   * Under a changed cap nothing starts until every shard in reach has covered its running tasks.
   */
  private long usable(OwnedShard owned, Limit limit) {
    boolean ready = limit.currency().pinned() || settle(owned, limit);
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
            .allMatch(posted -> covered(posted.load, era, each -> !each.pinned()))) {
      owned.shard.noteAllSeenIn(era);
    }
  }

  /** Those of a capped lane's shards that do not report, and may hold some of its permits. */
  List<Integer> silentUnder(Lane capped) {
    return shardsOf(capped).filter(shard -> loadTable.shard(shard) == null).sorted().toList();
  }

  private Stream<Integer> shardsOf(Lane lane) {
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
            .noneMatch(want -> which.test(want.currency()) && want.deadlineMs() == OVERDRAWN);
  }

  private @Nullable ScheduledPart firstInLine(OwnedShard owned, Limit limit) {
    ScheduledPart first = null;
    for (ScheduledPart scheduledPart : owned.under(limit).all) {
      if (limit.binds(scheduledPart)
          && scheduledPart.widestSlots(limit::covers) > 0
          && (first == null || scheduledPart.permitDeadlineMs() < first.permitDeadlineMs())) {
        first = scheduledPart;
      }
    }
    return first;
  }

  private long unused(OwnedShard owned, Limit limit) {
    if (limit.currency().pinned()) {
      owned.shard.ledgers().mintPinnedPermits(limit.lane());
    }
    return owned.shard.ledgers().balance(limit.currency()) - limit.usedBy(owned.under(limit));
  }

  /** The permits that wide tasks here have waited for, of which the widest may use all. */
  private static long kept(OwnedShard owned, Limit limit) {
    int slots = 0;
    for (ScheduledPart scheduledPart : owned.under(limit).passed) {
      if (limit.binds(scheduledPart)) {
        slots = Math.max(slots, scheduledPart.keptSlots(limit::covers));
      }
    }
    return limit.price(slots);
  }
}
