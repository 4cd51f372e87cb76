package dev.allot.scheduler.budget;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.OwnCpu;
import dev.allot.scheduler.decider.DeciderMail;
import dev.allot.scheduler.decider.Deciders;
import dev.allot.scheduler.decider.PartOrder;
import dev.allot.scheduler.decider.PoolPicture;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** One owner's lane parts. A round looks only at those that have news. */
public final class BudgetedParts {
  final PoolPicture pool;
  final Loop loop;
  final DeciderMail mail;
  final OwnCpu cpu;
  private final Deciders deciders;
  private final KeptOffers kept = new KeptOffers();
  private final BiConsumer<Integer, Runnable> guard;
  private final Map<Key, BudgetedPart> parts = new LinkedHashMap<>();
  private final Set<BudgetedPart> hungry = new LinkedHashSet<>();
  private final Set<BudgetedPart> awaitingPermits = new LinkedHashSet<>();
  private final Set<BudgetedPart> changed = new LinkedHashSet<>();
  private List<Offered> offers = new ArrayList<>();
  private long serial;

  private record Key(int shard, int lane) {}

  private record Offered(Offer offer, int shard) {}

  /** {@code guard} runs work on a shard, and keeps an error there from stopping the others. */
  public BudgetedParts(
      PoolPicture pool,
      Deciders deciders,
      DeciderMail mail,
      Loop loop,
      BiConsumer<Integer, Runnable> guard) {
    this.pool = pool;
    this.deciders = deciders;
    this.mail = mail;
    this.loop = loop;
    this.guard = guard;
    cpu = new OwnCpu(loop);
  }

  /** {@code permits} gives the slots that the lane's limits let it start here, for such tasks. */
  public BudgetedPart add(
      int shard,
      int lane,
      Purse purse,
      Meter meter,
      Backlog backlog,
      ToLongFunction<Shape> permits) {
    BudgetedPart part = new BudgetedPart(shard, lane, purse, meter, backlog, permits, this);
    parts.put(new Key(shard, lane), part);
    backlog.watch(
        () -> {
          part.stir();
          changed.add(part);
        });
    changed.add(part);
    return part;
  }

  public void remove(BudgetedPart part) {
    parts.remove(new Key(part.shard(), part.lane()), part);
    part.awaitingPermits().forEach(this::decline);
    hungry.remove(part);
    awaitingPermits.remove(part);
    changed.remove(part);
  }

  /** Call it when the picture has a new view. */
  public void viewChanged() {
    parts.values().forEach(BudgetedPart::stir);
    parts.values().stream().filter(BudgetedPart::deciderMoved).forEach(changed::add);
    // Lanes that are resumed together must wake in one round, or the first would seem alone.
    parts.values().stream().filter(BudgetedPart::resumed).forEach(changed::add);
  }

  /** Those with a grant that waits for permits. */
  public Set<BudgetedPart> awaitingPermits() {
    return awaitingPermits;
  }

  /** {@code shard} is the one whose task freed the room, or a negative number. */
  public void offered(Offer offer, int shard) {
    offers.add(new Offered(offer, shard));
  }

  public void obey(PeerId decider, PartOrder order) {
    BudgetedPart part = parts.get(new Key(order.shard(), order.lane()));
    boolean[] obeyed = {false};
    if (part != null) {
      guard.accept(part.shard(), () -> obeyed[0] = part.obey(decider, order));
      changed.add(part);
    }
    if (!obeyed[0] && order.grant() != null) {
      decline(order.grant());
    }
  }

  /** Its worker would otherwise keep the room on offer until that lapses. */
  void decline(PartOrder.Grant grant) {
    if (grant.offer() != Offer.NONE) {
      mail.tell(grant.worker(), new WorkerMessage.Declined(grant.offer(), grant.slots(), true));
    }
  }

  public void tick(BudgetedPart part, boolean topUps) {
    if (part.tick(topUps)) {
      changed.add(part);
    }
  }

  /** Starts all that can start, and hands the offers that are left to the deciders. */
  public void round() {
    cpu.measure();
    changed.addAll(awaitingPermits);
    changed.removeIf(part -> parts.get(new Key(part.shard(), part.lane())) != part);
    forEachChanged(
        part -> {
          keep(awaitingPermits, part, part.refresh());
          keep(hungry, part, part.hungry());
        });
    List<Offered> offered = offers;
    offers = new ArrayList<>();
    List<Offered> left = new ArrayList<>();
    for (Offered each : offered) {
      if (keeps(each)) {
        kept.add(each.offer, loop.nowMs());
        continue;
      }
      Offer rest = takeWithinBudgets(each);
      if (rest.slots() > 0) {
        left.add(new Offered(rest, each.shard));
      }
    }
    if (!kept.isEmpty()) {
      useKeptOffers();
    }
    forEachChanged(
        part -> {
          part.call();
          part.reportIfNeeded();
          keep(hungry, part, part.hungry());
        });
    changed.clear();
    left.forEach(each -> deciders.offered(each.offer, each.shard));
  }

  /** See {@link OwnCpu#holdsBack}. */
  public boolean holdsBack() {
    return cpu.holdsBack();
  }

  /** Whether this owner's messages are dearer than the pool's slots. */
  boolean thrifty() {
    return cpu.worthSaving(pool.full()) && pool.hasSlotsToSpare();
  }

  /** A worker that has no more idle slots than it offers could offer other shards nothing. */
  private boolean keeps(Offered offered) {
    Offer.Terms terms = offered.offer.terms();
    if (!thrifty()
        || !offered.offer.free()
        || terms.keptSlots() > 0
        || terms.waiter() != null
        || terms.occupancy().idleSlots() < offered.offer.slots()) {
      return false;
    }
    BudgetedPart freer = parts.get(new Key(offered.shard, terms.freedBy()));
    return freer == null
        ? !kept.isEmpty() && parts.values().stream().anyMatch(BudgetedPart::turnsOver)
        : freer.turnsOver();
  }

  private void useKeptOffers() {
    List<KeptOffers.Room> rooms = hungry.isEmpty() ? List.of() : kept.rooms();
    for (BudgetedPart part : hungry) {
      feed(part, rooms, true);
      feed(part, rooms, false);
    }
    Consumer<Offer> decline =
        offer ->
            mail.tell(
                offer.worker(), new WorkerMessage.Declined(offer.serial(), offer.slots(), true));
    if (thrifty()) {
      kept.removeOld(loop.nowMs(), decline);
    } else {
      kept.removeAll(decline);
    }
  }

  private void feed(BudgetedPart part, List<KeptOffers.Room> rooms, boolean onlyIdle) {
    for (int i = 0; i < rooms.size() && part.hungry(); i++) {
      Member worker = pool.peer(rooms.get(i).worker);
      if (worker != null) {
        rooms.get(i).give(onlyIdle, offer -> take(part, offer, worker));
      }
    }
  }

  long nextSerial() {
    return ++serial;
  }

  /** The lane that freed the room comes first, so that a busy lane keeps its slots at no cost. */
  private Offer takeWithinBudgets(Offered offered) {
    Offer offer = offered.offer;
    Offer.Terms terms = offer.terms();
    Member worker = pool.peer(offer.worker());
    BudgetedPart freer = parts.get(new Key(offered.shard, terms.freedBy()));
    if (worker != null && terms.keptSlots() == 0 && !deciders.wantedByBlocked(offer, worker)) {
      offer = freer == null ? offer : take(freer, offer, worker);
      while (offer.free() && offer.slots() > 0 && !hungry.isEmpty()) {
        BudgetedPart next = hungry.iterator().next();
        hungry.remove(next);
        offer = take(next, offer, worker);
      }
    }
    if (freer != null && offer.slots() > 0) {
      freer.expectReport();
      changed.add(freer);
    }
    return offer;
  }

  private Offer take(BudgetedPart part, Offer offer, Member worker) {
    Offer[] left = {offer};
    guard.accept(part.shard(), () -> left[0] = part.take(offer, worker));
    changed.add(part);
    return left[0];
  }

  private void forEachChanged(Consumer<BudgetedPart> work) {
    for (BudgetedPart part : List.copyOf(changed)) {
      guard.accept(part.shard(), () -> work.accept(part));
    }
  }

  private static void keep(Set<BudgetedPart> set, BudgetedPart part, boolean member) {
    if (member) {
      set.add(part);
    } else {
      set.remove(part);
    }
  }
}
