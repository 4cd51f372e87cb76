package dev.allot.dispatch;

import dev.allot.ledger.Currency;
import dev.allot.scheduler.budget.BudgetedPart;
import dev.allot.scheduler.budget.BudgetedParts;
import dev.allot.scheduler.decider.PartOrder;
import dev.allot.shard.queue.LanePart;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves permits to the shards whose grants lack them. A decider grants no more than a limit leaves,
 * so they are unused somewhere, and a shard gives all that it has no grant for to whoever asks.
 */
final class PermitPulls {
  private final Scheduling.Parts peer;
  private final Limits limits;
  private final PermitAsks asks;
  private final PermitAsks adoptionAsks;
  private final BudgetedParts parts;

  PermitPulls(Scheduling.Parts peer, BudgetedParts parts) {
    this.peer = peer;
    this.parts = parts;
    limits = peer.limits();
    asks = new PermitAsks(peer.context().loop(), peer.router(), peer.scheduleRound());
    adoptionAsks = new PermitAsks(peer.context().loop(), peer.router(), peer.scheduleRound());
  }

  /** The most slots that the lane's limits let the shard start now, with such tasks. */
  long headroom(OwnedShard owned, int lane, Shape shape) {
    long slots = Long.MAX_VALUE;
    for (Limit limit : limits.limitsOn(lane, shape.neverSlowed())) {
      slots = Math.min(slots, limit.slotsFor(limits.usable(owned, limit)));
    }
    return slots;
  }

  /**
   * Grants the adoptions that have permits, and asks for what the first of the others lacks under
   * each limit. They ran once, so they go before any other shard's grants.
   */
  void adopt(OwnedShard owned) {
    owned
        .shard
        .adoptions()
        .grant(
            plea -> {
              boolean covered = true;
              for (Limit limit : limits.limitsOn(plea.lane(), plea.shape().neverSlowed())) {
                covered &= limit.coversAdoption(limits.usable(owned, limit), plea.slots());
                long lacking = limit.price(plea.slots()) - limits.unused(owned, limit);
                if (lacking > 0) {
                  adoptionAsks.ask(
                      owned.shard.id(),
                      limit,
                      new ShardLoad.PermitWant(limit.currency(), true, lacking));
                }
              }
              return covered;
            });
  }

  /** Asks for what the shard's grants lack. */
  void pull(OwnedShard owned) {
    int shard = owned.shard.id();
    Map<Limit, Long> needed = needed(shard);
    asks.forget(shard, currency -> !lacks(owned, currency, needed));
    needed.forEach(
        (limit, permits) -> {
          long lacking = permits - limits.unused(owned, limit);
          if (lacking > 0) {
            asks.ask(shard, limit, new ShardLoad.PermitWant(limit.currency(), false, lacking));
          }
        });
  }

  /** Asks for what its running tasks lack under a limit that was lowered, and answers that. */
  List<ShardLoad.PermitWant> overdrawn(OwnedShard owned) {
    Set<Limit> inUse = new LinkedHashSet<>();
    for (LanePart part : owned.shard.laneParts()) {
      if (part.meter().claimedSlots() > 0) {
        inUse.addAll(limits.limitsOn(part.lane(), part.meter().neverSlowedSlots() > 0));
      }
    }
    List<ShardLoad.PermitWant> wants = new ArrayList<>(0);
    for (Limit limit : inUse) {
      long unused = limits.unused(owned, limit);
      if (unused < 0) {
        wants.add(new ShardLoad.PermitWant(limit.currency(), true, -unused));
        asks.ask(owned.shard.id(), limit, wants.getLast());
      }
    }
    return wants;
  }

  /** Gives another shard the permits that it asks for, as far as they are unused here. */
  void give(int shard, ShardLoad.PermitWant want) {
    Limit limit = limits.limitOf(want.currency());
    if (limit == null) {
      return;
    }
    long[] lacking = {want.count()};
    peer.forEachShard(
        owned -> {
          if (owned.shard.id() == shard || !owned.shard.writable()) {
            return;
          }
          long unused = limits.unused(owned, limit);
          long kept =
              want.overdrawn() || unused <= 0
                  ? 0
                  : needed(owned.shard.id()).getOrDefault(limit, 0L);
          long count = Math.min(lacking[0], unused - kept);
          if (count > 0) {
            lacking[0] -= count;
            peer.transfers().pay(owned.shard, limit.currency(), shard, count);
          }
        });
  }

  private boolean lacks(OwnedShard owned, Currency currency, Map<Limit, Long> needed) {
    Limit limit = limits.limitOf(currency);
    return limit != null && limits.unused(owned, limit) < needed.getOrDefault(limit, 0L);
  }

  private Map<Limit, Long> needed(int shard) {
    Map<Limit, Long> needed = new LinkedHashMap<>();
    for (BudgetedPart part : parts.awaitingPermits()) {
      for (PartOrder.Grant grant :
          part.shard() == shard ? part.awaitingPermits() : List.<PartOrder.Grant>of()) {
        for (Limit limit : limits.limitsOn(part.lane(), grant.shape().neverSlowed())) {
          needed.merge(limit, limit.price(grant.slots()), Long::sum);
        }
      }
    }
    return needed;
  }
}
