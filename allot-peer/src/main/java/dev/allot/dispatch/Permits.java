package dev.allot.dispatch;

import dev.allot.env.Loop;
import dev.allot.ledger.Currency;
import dev.allot.routing.Router;
import dev.allot.scheduler.classic.Deadlines;
import dev.allot.scheduler.classic.ScheduledPart;
import dev.allot.scheduler.classic.Scheduler;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves permits for the classic scheduler: each goes to the earliest deadline that wants it. */
final class Permits {
  /** After the overdrawn comes a wide task that narrow ones would otherwise pass for ever. */
  private static final float AWAITED = Limits.OVERDRAWN / 2;

  private static final Comparator<Lack> EARLIEST_FIRST =
      Comparator.<Lack>comparingDouble(lack -> lack.deadlineMs)
          .thenComparingInt(lack -> lack.shard);

  private final Loop loop;
  private final PermitAsks asks;
  private final LoadTable loadTable;
  private final Transfers transfers;
  private final Scheduler scheduler;
  private final Limits limits;

  /** What shards lack, the earliest first. */
  private final Map<Currency, List<Lack>> lacks = new LinkedHashMap<>();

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
      Limits limits,
      Runnable again) {
    this.loop = loop;
    asks = new PermitAsks(loop, router, again);
    this.loadTable = loadTable;
    this.transfers = transfers;
    this.scheduler = scheduler;
    this.limits = limits;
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
    lacks.keySet().forEach(limits::mintIfPinned);
  }

  void receive(DispatchMessage.AskForPermits request) {
    List<Lack> all = lacks.computeIfAbsent(request.want().currency(), _ -> new ArrayList<>());
    all.removeIf(lack -> lack.shard == request.shard());
    all.add(new Lack(request.shard(), request.want(), loop.nowMs() + PermitAsks.GOSSIP_TELLS_MS));
    all.sort(EARLIEST_FIRST);
    limits.mintIfPinned(request.want().currency());
  }

  /** Asks the shards that may hold the permits for which a modest lane waits. */
  void askIfPressed(ClassicShard owned) {
    asks.forget(owned.shard.id(), currency -> met(owned, currency));
    Set<Limit> inPlay = new LinkedHashSet<>();
    for (ScheduledPart scheduledPart : owned.scheduledParts.values()) {
      if (scheduledPart.modest() && scheduledPart.widestSlots(_ -> true) > 0) {
        inPlay.addAll(
            limits.limitsOn(scheduledPart.lane(), scheduledPart.widestSlots(Shape::pinned) > 0));
      }
    }
    for (Limit limit : inPlay) {
      ShardLoad.PermitWant want = want(owned, limit);
      if (want != null) {
        asks.ask(owned.shard.id(), limit, want);
      }
    }
  }

  private boolean met(ClassicShard owned, Currency currency) {
    Limit limit = limits.limitOf(currency);
    return limit == null || want(owned, limit) == null;
  }

  /** The most slots that a lane part may start now. It leaves permits to earlier deadlines. */
  long headroom(ClassicShard owned, ScheduledPart scheduledPart, Shape shape) {
    long slots = Long.MAX_VALUE;
    for (Limit limit : limits.limitsOn(scheduledPart.lane(), shape.pinned())) {
      long permits = limits.usable(owned.base, limit);
      if (!scheduledPart.mayUseKept(shape)) {
        boolean leaves = firstBefore(owned, limit, scheduledPart) != null;
        permits = leaves ? 0 : Math.max(0, permits - kept(owned, limit));
      }
      slots = Math.min(slots, limit.slotsFor(permits));
    }
    return slots;
  }

  List<ShardLoad.PermitWant> wants(ClassicShard owned) {
    Set<Limit> inPlay = new LinkedHashSet<>();
    owned.scheduledParts.forEach(
        (lanePart, scheduledPart) ->
            inPlay.addAll(
                limits.limitsOn(
                    lanePart.lane(),
                    lanePart.meter().pinnedSlots() + scheduledPart.widestSlots(Shape::pinned)
                        > 0)));
    return inPlay.stream().map(limit -> want(owned, limit)).filter(Objects::nonNull).toList();
  }

  private ShardLoad.@Nullable PermitWant want(ClassicShard owned, Limit limit) {
    long unused = limits.unused(owned.base, limit);
    if (unused < 0) {
      return new ShardLoad.PermitWant(limit.currency(), Limits.OVERDRAWN, -unused);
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
  void passOn(ClassicShard owned) {
    passOn(owned, _ -> true, (_, _) -> transfers::send);
  }

  /**
   * Does so ahead of a round's offers where the slots could be lost for long, and sends those along
   * with the permits. A slot that came free would otherwise be gone before its permit arrived.
   */
  void passOnWithSlots(ClassicShard owned, SlotsAlong slots) {
    passOn(owned, this::slotsAtRisk, slots);
  }

  private boolean slotsAtRisk(Limit limit) {
    return scheduler.load().losesWhatItFrees(limit.lane(), limit.currency().pinned());
  }

  private void passOn(ClassicShard owned, Predicate<Limit> which, SlotsAlong slots) {
    if (lacks.isEmpty()) {
      return;
    }
    for (Currency currency : owned.shard.ledgers().currencies()) {
      Limit limit = lacks.containsKey(currency) ? limits.limitOf(currency) : null;
      if (limit != null && which.test(limit)) {
        passOn(owned, limit, slots);
      }
    }
  }

  private void passOn(ClassicShard owned, Limit limit, SlotsAlong slots) {
    while (owned.shard.writable() && limits.unused(owned.base, limit) > 0) {
      long spare = limits.unused(owned.base, limit) - kept(owned, limit);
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
          Math.min(
              spare < 0 ? limits.unused(owned.base, limit) : surplus > 0 ? surplus : spare,
              lack.count);
      lack.count -= count;
      Consumer<DispatchMessage.Transfer> carrier =
          slots.setAside(lack.shard, limit.slotsFor(count));
      transfers.pay(owned.shard, limit.currency(), lack.shard, count, carrier);
    }
  }

  /** Shards that each keep a part of a limit for a wide task give it to the first of them. */
  private @Nullable Lack awaitedBefore(ClassicShard owned, Limit limit) {
    int shard = owned.shard.id();
    return lacks.getOrDefault(limit.currency(), List.of()).stream()
        .filter(lack -> lack.count > 0 && lack.shard != shard)
        .filter(
            lack -> lack.deadlineMs < AWAITED || (lack.deadlineMs == AWAITED && lack.shard < shard))
        .findFirst()
        .orElse(null);
  }

  /** The first other shard that should have a permit before this lane part does. */
  private @Nullable Lack firstBefore(
      ClassicShard owned, Limit limit, @Nullable ScheduledPart local) {
    List<Lack> all = lacks.getOrDefault(limit.currency(), List.of());
    int shard = owned.shard.id();
    boolean tooFew =
        local != null
            && !all.isEmpty()
            && limit.slotsFor(limits.unused(owned.base, limit)) < local.widestSlots(limit::covers);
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
      return Math.nextUp(Limits.OVERDRAWN);
    }
    return local.runs() ? Deadlines.toBeat(local.permitDeadlineMs()) : local.permitDeadlineMs();
  }

  private @Nullable ScheduledPart firstInLine(ClassicShard owned, Limit limit) {
    ScheduledPart first = null;
    for (ScheduledPart scheduledPart : owned.under(limit).all) {
      if (limit.binds(scheduledPart.lane())
          && scheduledPart.widestSlots(limit::covers) > 0
          && (first == null || scheduledPart.permitDeadlineMs() < first.permitDeadlineMs())) {
        first = scheduledPart;
      }
    }
    return first;
  }

  /** The permits that wide tasks here have waited for, of which the widest may use all. */
  private static long kept(ClassicShard owned, Limit limit) {
    int slots = 0;
    for (ScheduledPart scheduledPart : owned.under(limit).passed) {
      if (limit.binds(scheduledPart.lane())) {
        slots = Math.max(slots, scheduledPart.keptSlots(limit::covers));
      }
    }
    return limit.price(slots);
  }
}
