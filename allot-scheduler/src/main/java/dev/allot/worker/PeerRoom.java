package dev.allot.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.collect.Maps;
import dev.allot.env.Loop;
import dev.allot.task.Bid;
import dev.allot.task.Clearance;
import dev.allot.task.Obstacle;
import dev.allot.task.Occupancy;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One peer's room, as it is handed out to deciders: the peer names a price when it is asked, and
 * keeps what comes free for one wide task at a time.
 *
 * <p>A peer may have more tasks than slots. Those that cannot be slowed then run at full speed, and
 * so do those within their lanes' sure shares. The others share what is left by their weights.
 */
final class PeerRoom implements SlotKeeper {
  /** A decider renews its reservation well within this time. */
  private static final long RESERVED_MS = 1_000;

  /** A wide task's room waits this long for the next task of its lane. */
  private static final long KEPT_MS = 100;

  /** Lanes that are about equally far behind would only slow each other. */
  private static final double OUTRANKED = 0.8;

  /** A task this short may take the borrowers' floor, as a search would cost more than it does. */
  private static final long FLEETING_MS = 1_000;

  private static final long UNKNOWN_LENGTH_MS = 1_000;

  private static final double ROUNDING = 1e-6;

  private final Loop loop;
  private final int slots;
  private final LongSupplier memoryMb;
  private final Banker banker;
  private final Devices devices;
  private final Starvation starvation;
  private final MemoryGrowth growth;
  private final Clearing clearing;
  private final Set<Tenant> tasks = new LinkedHashSet<>();

  /** Those of the tasks that have not been paused. */
  private int busySlots;

  /** Those of the tasks that were firm when they came, or were last regraded. */
  private final Set<Tenant> firm = new HashSet<>();

  private int firmSlots;

  /** At least the sum of slots times speed. */
  private double givenSlots;

  private boolean anySlowed;
  private @Nullable Prospect awaited;
  private long awaitedUntilMs;
  private int keptFor = NO_LENDER;
  private long keptUntilMs;

  PeerRoom(Loop loop, int slots, LongSupplier memoryMb, Devices devices) {
    this.loop = loop;
    this.slots = slots;
    this.memoryMb = memoryMb;
    this.devices = devices;
    banker = new Banker(memoryMb);
    growth = new MemoryGrowth(loop);
    clearing = new Clearing(loop);
    starvation = new Starvation(slots);
  }

  /** {@code promised} counts the slots of claims that wait here. */
  OwnerMessage.Price price(long round, Prospect task, int promised) {
    Obstacle obstacle = keptFrom(task) ? Obstacle.SLOTS : obstacleTo(task);
    return new OwnerMessage.Price(
        task.lane(),
        round,
        obstacle,
        freeSlots() - promised,
        obstacle == null ? 0 : clearsInMs(task),
        occupancy(true),
        obstacle != null && task.bid().blocked() && !clearedFrom(task.lane())
            ? clearance(task)
            : null);
  }

  private @Nullable Clearance clearance(Prospect task) {
    var free = new Clearance.Space(freeSlots(), firmRoom(), memoryMb.getAsLong(), freeDevices());
    return Clearances.of(tasks, free, other -> countedMb(other, task));
  }

  /** Answers whether runs may be evicted for this bid. Their room is then for no other lane. */
  boolean clearFor(Bid bid) {
    Occupancy.Reserved reserved = reserved();
    boolean held = reserved != null && reserved.isFor(bid);
    if (held) {
      clearing.begin(bid.lane());
    }
    return held;
  }

  private boolean clearedFrom(int lane) {
    Prospect task = awaited();
    return task != null && task.lane() != lane && clearing.isFor(task.lane(), tasks);
  }

  /** The earlier deadline has the room. */
  void reserve(Prospect task) {
    Prospect before = awaited();
    if (clearedFrom(task.lane())) {
      return;
    }
    if (before == null || before.lane() == task.lane() || task.bid().overrules(before.bid())) {
      awaited = task;
      awaitedUntilMs = loop.nowMs() + RESERVED_MS;
    }
  }

  /** Answers whether the room was reserved for that bid. */
  boolean release(Bid bid) {
    boolean held =
        awaited != null
            && awaited.lane() == bid.lane()
            && awaited.bid().shape().equals(bid.shape());
    awaited = held ? null : awaited;
    return held;
  }

  @Override
  public @Nullable Obstacle admit(Tenant task) {
    Obstacle obstacle = obstacleTo(task);
    if (obstacle != null) {
      return obstacle;
    }
    // A decider has weighed the reservation, and whom the task would slow.
    boolean decided = task.urgency().atLeast(Urgency.INSISTS);
    if (!decided && !task.invited() && (keptFrom(task) || reservedFrom(task))) {
      return Obstacle.SLOTS;
    }
    if (!decided && task.slots() > freeSlots() && !fitsBeside(task)) {
      return Obstacle.SLOTS;
    }
    if (awaited != null && alike(awaited, task)) {
      awaited = null;
    }
    keptFor = task.invited() ? NO_LENDER : keptFor;
    tasks.add(task);
    busySlots += task.slots();
    devices.add(task);
    banker.add(task);
    banker.setCeilings();
    regraded(task);
    // A task that takes the place of one that has ended changes no other's speed.
    if (givenSlots + task.slots() <= slots + ROUNDING && !(anySlowed && task.borrows())) {
      givenSlots += task.slots();
    } else {
      rebalance(task.lane());
    }
    return null;
  }

  @Override
  public void remove(Tenant task) {
    if (tasks.remove(task)) {
      busySlots -= task.paused() ? 0 : task.slots();
      givenSlots -= task.paused() ? 0 : task.slots() * task.speed();
      firmSlots -= firm.remove(task) ? task.slots() : 0;
      banker.remove(task);
      growth.forget(task);
      clearing.ended(task);
      devices.remove(task);
    }
  }

  @Override
  public void pauseChanged(Tenant task, boolean paused) {
    busySlots += paused ? -task.slots() : task.slots();
    anySlowed = true;
  }

  @Override
  public void regraded(Tenant task) {
    if (task.firm() && tasks.contains(task)) {
      firmSlots += firm.add(task) ? task.slots() : 0;
    } else {
      firmSlots -= firm.remove(task) ? task.slots() : 0;
    }
  }

  @Override
  public void rebalance() {
    rebalance(NO_LENDER);
  }

  @Override
  public void setCeilings() {
    banker.setCeilings();
  }

  @Override
  public boolean crowded() {
    return anySlowed || banker.squeezes();
  }

  @Override
  public boolean waitsForMemory() {
    return banker.anyWaits();
  }

  @Override
  public int freeSlots() {
    return slots - busySlots;
  }

  @Override
  public int slotsForPayers(int freed) {
    return freed;
  }

  @Override
  public long memoryForPayerMb(long wantedMb) {
    return banker.roomForPayerMb(wantedMb);
  }

  @Override
  public int firmRoom() {
    return slots - firmSlots - (starvation.due(loop.nowMs()) ? 1 : 0);
  }

  @Override
  public Map<String, Integer> freeDevices() {
    return devices.counts(Map.of());
  }

  @Override
  public Offer.Terms terms(@Nullable Tenant ended) {
    Prospect before = awaited();
    if (ended == null) {
      return new Offer.Terms(NO_LENDER, 0, occupancy(false));
    }
    boolean keeps = ended.slots() > 1 && (before == null || before.slots() <= ended.slots());
    if (keeps) {
      keptFor = ended.lane();
      keptUntilMs = loop.nowMs() + KEPT_MS;
    }
    return new Offer.Terms(ended.lane(), keeps ? ended.slots() : 0, occupancy(anySlowed));
  }

  private @Nullable Obstacle obstacleTo(Tenant task) {
    if (!devices.admit(task, Map.of())) {
      return Obstacle.DEVICE;
    }
    if (clearedFrom(task.lane())) {
      return Obstacle.SLOTS;
    }
    boolean surelyFits = task.slots() <= freeSlots() && !anySlowed && !banker.squeezes();
    if (!surelyFits && (task.firm() ? task.slots() : 1) > firmRoom()) {
      return Obstacle.SLOTS;
    }
    return banker.fits(task, other -> yieldsMemory(other, task)) ? null : Obstacle.MEMORY;
  }

  private boolean keptFrom(Tenant task) {
    return keptFor != NO_LENDER && keptFor != task.lane() && loop.nowMs() < keptUntilMs;
  }

  private boolean reservedFrom(Tenant task) {
    Occupancy.Reserved reserved = reserved();
    if (reserved == null || (reserved.bid().lane() == task.lane() && task.slots() > 1)) {
      return false;
    }
    Bid bid = Bid.unasked(task.lane(), Shape.PLAIN, task.firm(), task.standing().usualMs());
    return !reserved.admits(bid, task.limitMb());
  }

  /**
   * A shard may send a task within its budget to any peer. That starts only beside lanes that are
   * clearly better off, and leaves them their floors. It keeps away from wide tasks that fill the
   * memory, as their lanes could not keep the peer.
   */
  private boolean fitsBeside(Tenant task) {
    if (!task.urgency().atLeast(Urgency.CALLS)) {
      return false;
    }
    double yielded = Math.max(0, freeSlots());
    long usualMs = task.standing().usualMs();
    boolean fleeting = task.firm() && usualMs > 0 && usualMs < FLEETING_MS;
    for (Tenant other : tasks) {
      if (other.slots() > task.slots() && other.limitMb() + task.limitMb() > memoryMb.getAsLong()) {
        return false;
      }
      boolean yields =
          !other.firm()
              && other.lane() != task.lane()
              && (task.standing().modest()
                  || other.standing().weight() < OUTRANKED * task.standing().weight());
      yielded +=
          yields && !other.paused()
              ? other.slots()
                  * Math.max(0, other.speed() - (fleeting ? 0 : other.standing().floor()))
              : 0;
    }
    return yielded >= task.slots() * (1 - Standing.FLOOR) - ROUNDING;
  }

  private @Nullable Prospect awaited() {
    awaited = loop.nowMs() < awaitedUntilMs ? awaited : null;
    return awaited;
  }

  private Occupancy.@Nullable Reserved reserved() {
    Prospect task = awaited();
    if (task == null) {
      return null;
    }
    if (clearing.isFor(task.lane(), tasks)) {
      return new Occupancy.Reserved(task.bid(), 0, 0);
    }
    long spareMb = memoryMb.getAsLong() - task.limitMb();
    for (Tenant other : tasks) {
      spareMb -= other.firm() ? 0 : countedMb(other, task);
    }
    return new Occupancy.Reserved(task.bid(), clearsInMs(task), spareMb);
  }

  private Occupancy occupancy(boolean withTenants) {
    if (!withTenants) {
      return new Occupancy(Math.max(0, freeSlots()), List.of(), reserved());
    }
    double idle = slots;
    Map<Integer, Occupancy.Tenancy> byLane = new LinkedHashMap<>();
    for (Tenant task : tasks) {
      float given = task.paused() ? 0 : (float) (task.slots() * task.speed());
      idle -= given;
      if (!task.firm()) {
        byLane.merge(
            task.lane(),
            new Occupancy.Tenancy(task.lane(), given, task.slots(), task.slots(), task.limitMb()),
            (one, other) ->
                new Occupancy.Tenancy(
                    one.lane(),
                    one.givenSlots() + other.givenSlots(),
                    one.slots() + other.slots(),
                    Math.max(one.widest(), other.widest()),
                    Math.max(one.mostLimitMb(), other.mostLimitMb())));
      }
    }
    return new Occupancy((float) Math.max(0, idle), List.copyOf(byLane.values()), reserved());
  }

  /** Takes the tasks away in the order in which they should end. Its lane's like are no gain. */
  private long clearsInMs(Tenant awaited) {
    long lackingMb = awaited.limitMb() - memoryMb.getAsLong();
    int lackingSlots = (awaited.firm() ? awaited.slots() : 1) - slots;
    Map<String, Integer> free = new TreeMap<>(freeDevices());
    List<Tenant> leaving = new ArrayList<>();
    for (Tenant task : tasks) {
      lackingMb += countedMb(task, awaited);
      lackingSlots += task.firm() ? task.slots() : 0;
      if (!alike(task, awaited)) {
        leaving.add(task);
      }
    }
    Map<Tenant, Long> leftMs = Maps.toMap(leaving, PeerRoom::leftMs);
    leaving.sort(Comparator.comparing(Functions.forMap(leftMs)));
    long waitMs = 0;
    for (Iterator<Tenant> next = leaving.iterator();
        lackingMb > 0 || lackingSlots > 0 || !hasDevices(free, awaited); ) {
      if (!next.hasNext()) {
        return -1;
      }
      Tenant task = next.next();
      lackingMb -= countedMb(task, awaited);
      lackingSlots -= task.firm() ? task.slots() : 0;
      task.devices().forEach((kind, count) -> free.merge(kind, count, Integer::sum));
      waitMs = requireNonNull(leftMs.get(task));
    }
    return waitMs;
  }

  private static boolean alike(Tenant one, Tenant other) {
    return one.lane() == other.lane()
        && one.slots() == other.slots()
        && one.devices().equals(other.devices());
  }

  private static boolean hasDevices(Map<String, Integer> free, Tenant task) {
    return task.devices().entrySet().stream()
        .allMatch(need -> need.getValue() <= free.getOrDefault(need.getKey(), 0));
  }

  private long countedMb(Tenant task, Tenant newcomer) {
    boolean squeezed = task.settled() && yieldsMemory(task, newcomer);
    return squeezed ? Banker.withHeadroomMb(task) : task.limitMb();
  }

  /** Such a task counts only for what it holds, and may have to wait if it grows. */
  private boolean yieldsMemory(Tenant task, Tenant newcomer) {
    if (task.firm() || task.borrows()) {
      return task.borrows();
    }
    boolean before = newcomer.standing().modest() && (newcomer.firm() || !task.standing().modest());
    boolean rival = newcomer.lane() != task.lane() || newcomer.slots() > task.slots();
    return before || (rival && newcomer.urgency() != Urgency.BORROWS && growth.steady(task));
  }

  /**
   * A task that has outlasted its lane's usual length will probably go on for half as long again.
   */
  private static long leftMs(Tenant task) {

    long doneMs = task.doneMs();
    long usualMs = task.standing().usualMs();
    long workMs = Math.max((usualMs == 0 ? UNKNOWN_LENGTH_MS : usualMs) - doneMs, doneMs / 2);
    return Math.round(workMs / Math.max(task.speed(), Standing.FLOOR));
  }

  /** Tasks are slowed before others speed up, so that the sum holds at every step. */
  private void rebalance(int lender) {
    if (!anySlowed && busySlots <= slots) {
      return;
    }
    double room = slots;
    List<Tenant> sure = new ArrayList<>();
    List<Tenant> others = new ArrayList<>();
    Map<Tenant, Double> speeds = new LinkedHashMap<>();
    for (Tenant task : tasks) {
      if (task.paused()) {
        continue;
      }
      if (task.slowable()) {
        (task.firm() ? sure : others).add(task);
      } else {
        speeds.put(task, 1.0);
        room -= task.slots();
      }
    }
    room = share(sure, room, speeds);
    starvation.update(slots - (int) (room + ROUNDING), !others.isEmpty(), loop.nowMs());
    givenSlots = slots - share(others, room, speeds);
    anySlowed = speeds.values().stream().anyMatch(speed -> speed < 1);
    Map<Integer, Integer> rivals = new HashMap<>();
    speeds.forEach(
        (task, speed) -> {
          if (speed < task.speed()) {
            boolean named = lender != NO_LENDER && lender != task.lane();
            task.setSpeed(
                speed,
                named
                    ? lender
                    : task.speed() < 1
                        ? NO_LENDER
                        : rivals.computeIfAbsent(task.lane(), this::rivalOf));
          }
        });
    speeds.forEach((task, speed) -> task.setSpeed(speed, NO_LENDER));
  }

  /** Answers the slots that are left. */
  private static double share(List<Tenant> among, double room, Map<Tenant, Double> speeds) {
    double[] given = Speeds.byWeight(among, Math.max(0, room));
    double left = room;
    for (int i = 0; i < given.length; i++) {
      speeds.put(among.get(i), given[i]);
      left -= among.get(i).slots() * given[i];
    }
    return left;
  }

  /** The other lane here that has the best right to slots. */
  private int rivalOf(int lane) {
    return tasks.stream()
        .filter(other -> other.lane() != lane && !other.paused())
        .max(
            Comparator.comparing(Tenant::firm)
                .thenComparingDouble(other -> other.standing().weight()))
        .map(Tenant::lane)
        .orElse(NO_LENDER);
  }
}
