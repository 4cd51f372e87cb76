package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The classic scheduler's rules for one peer.
 *
 * <p>A peer may have more tasks than slots. Firm tasks then run at full speed, and the others share
 * what is left by their weights. Slots times speed never add up to more than the peer's slots.
 */
final class RunQueue implements SlotKeeper {
  /** Lanes that are about equally far behind would only slow each other. */
  private static final double OUTRANKED = 0.8;

  private static final double ROUNDING = 1e-6;

  private final Loop loop;
  private final int slots;
  private final Banker banker;
  private final Devices devices;
  private final Starvation starvation;

  private final Gathering gathering = new Gathering();
  private final Set<Tenant> firm = new LinkedHashSet<>();
  private final Set<Tenant> soft = new LinkedHashSet<>();

  /** Those that have not been paused. */
  private int busySlots;

  private int firmSlots;

  /** At least the sum of slots times speed. */
  private double givenSlots;

  private boolean anySlowed;

  RunQueue(Loop loop, int slots, LongSupplier memoryMb, Devices devices) {
    this.loop = loop;
    this.slots = slots;
    this.devices = devices;
    banker = new Banker(memoryMb);
    starvation = new Starvation(slots);
  }

  @Override
  public @Nullable Obstacle admit(Tenant task) {
    Tenant before = awaited();
    boolean same = gathering.awaits(task);
    boolean first = before == null || same || passes(task, before);
    Obstacle obstacle = obstacleTo(task, first ? null : before);
    if (obstacle != null && !first && gathering.mayBackfill(task, loop.nowMs())) {
      obstacle = obstacleTo(task, null);
      if (obstacle == null) {
        gathering.backfilled(task, loop.nowMs());
      }
    }
    if (obstacle == null) {
      if (same) {
        gathering.end();
      }
      add(task);
    } else if (first && task.urgency() == Urgency.GATHERS) {
      gathering.turnedAway(task, loop.nowMs());
    }
    return obstacle;
  }

  @Override
  public void remove(Tenant task) {
    boolean wasFirm = firm.remove(task);
    if (wasFirm || soft.remove(task)) {
      firmSlots -= wasFirm ? task.slots() : 0;
      busySlots -= task.paused() ? 0 : task.slots();
      givenSlots -= task.paused() ? 0 : task.slots() * task.speed();
      banker.remove(task);
      gathering.remove(task, loop.nowMs());
      devices.remove(task);
    }
  }

  @Override
  public void pauseChanged(Tenant task, boolean paused) {
    busySlots += paused ? -task.slots() : task.slots();
    anySlowed = true;
    if (paused) {
      demote(task);
    }
  }

  @Override
  public void regraded(Tenant task) {
    if (!task.firm()) {
      demote(task);
    }
  }

  @Override
  public void rebalance() {
    if (anySlowed || busySlots > slots) {
      rebalance(NO_LENDER);
    }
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
    return (int) Math.round(unpaidSlots());
  }

  @Override
  public Offer.@Nullable Terms terms(@Nullable Tenant ended) {
    return null;
  }

  /** The slots that are free, or that borrowers have and do not pay for. */
  double unpaidSlots() {
    double unpaid = freeSlots();
    for (Tenant task : soft) {
      unpaid += task.paused() || task.firm() ? 0 : task.slots() * (1 - task.standing().paidPart());
    }
    return unpaid;
  }

  @Override
  public long memoryForPayerMb(long wantedMb) {
    Tenant before = awaited();
    long keptMb = before == null ? 0 : before.limitMb();
    return banker.roomForPayerMb(wantedMb + keptMb) - keptMb;
  }

  @Override
  public int firmRoom() {
    return firmRoom(awaited());
  }

  @Override
  public Map<String, Integer> freeDevices() {
    return devices.counts(devicesOf(awaited()));
  }

  private @Nullable Obstacle obstacleTo(Tenant task, @Nullable Tenant before) {
    if (!devices.admit(task, devicesOf(before))) {
      return Obstacle.DEVICE;
    }
    if (task.slots() > freeSlots()) {
      promote();
    }
    if (task.firm() && task.slots() > firmRoom(before)) {
      return Obstacle.SLOTS;
    }
    if (strands(task)) {
      return Obstacle.SLOTS;
    }
    if (task.perhapsSure() && task.slots() > firmRoom(null) - perhapsSureSlots()) {
      return Obstacle.SLOTS;
    }
    // Lanes that are due part of a slot could otherwise use up all the room for lenders.
    boolean crowds = task.borrows() && freeSlots() < 0 && !banker.halfFree();
    if (crowds || !banker.admits(task, before)) {
      return Obstacle.MEMORY;
    }
    return task.slots() <= freeSlots() || fitsBeside(task) ? null : Obstacle.SLOTS;
  }

  /**
   * Whether a task that cannot be slowed, and is beyond its lane's sure share, would take the last
   * slot from one whose lane is within its share. That lane has no other task to make it up with. A
   * task that is wider than those is let in, as the rest of its slots would idle.
   */
  private boolean strands(Tenant task) {
    return !task.slowable()
        && !task.standing().firm()
        && firmSlots > 0
        && firmSlots + task.slots() == slots
        && task.slots()
            <= unpaused(soft).stream()
                .filter(other -> other.lane() != task.lane() && other.standing().modest())
                .mapToInt(Tenant::slots)
                .sum();
  }

  /** Half its slots are enough for a task that can be slowed, so that odd slots do not idle. */
  private boolean fitsBeside(Tenant task) {
    double enough = task.firm() ? task.slots() - 0.5 : task.slots() / 2.0;
    double room = freeSlots();
    for (Tenant other : soft) {
      room += other.paused() ? 0 : other.slots() * yieldedPart(other, task);
    }
    boolean calls = task.urgency().atLeast(Urgency.CALLS);
    boolean insists = task.urgency().atLeast(Urgency.INSISTS);
    boolean lender = calls || (task.slowable() && task.firm());
    if (room < enough || (lender && !insists && !leavesFloors(task))) {
      return false;
    }
    if (task.firm() || !calls) {
      return true;
    }
    List<Tenant> all = unpaused(soft);
    all.add(task);
    double speed = Speeds.of(all, slots - runningFirmSlots())[all.size() - 1];
    return speed
        >= (insists ? task.standing().floor() / 2 : task.standing().paidPart() / 2 - ROUNDING);
  }

  /**
   * The part of a task's slots to which a newcomer has the better right. A lane gains nothing by
   * slowing itself, but single slots that come free never add up to room for a wide task.
   */
  private static double yieldedPart(Tenant task, Tenant newcomer) {
    boolean rival = task.lane() != newcomer.lane();
    if (newcomer.urgency().atLeast(Urgency.CALLS)
        && (task.slots() < newcomer.slots() || (rival && outranks(newcomer, task.standing())))) {
      return 1;
    }
    return rival && newcomer.urgency() != Urgency.BORROWS ? 1 - task.standing().paidPart() : 0;
  }

  private static boolean outranks(Tenant newcomer, Standing other) {
    Standing own = newcomer.standing();
    boolean ahead = own.modest() || other.weight() < OUTRANKED * own.weight();
    // A lane that is due a part of one task never has the greater weight.
    return ahead || (newcomer.urgency().atLeast(Urgency.INSISTS) && newcomer.borrows());
  }

  /**
   * A lender is not refused the first place on a peer, but does not fill it while others have room.
   */
  private boolean leavesFloors(Tenant task) {
    int lenders = firmSlots;
    double floors = 0;
    for (Tenant other : unpaused(soft)) {
      if (other.perhapsSure() || (other.lane() == task.lane() && other.slots() >= task.slots())) {
        lenders += other.slots();
      } else {
        floors += other.slots() * other.standing().floor();
      }
    }
    return lenders == 0 || lenders + task.slots() + floors <= slots + ROUNDING;
  }

  private void add(Tenant task) {
    (task.firm() ? firm : soft).add(task);
    firmSlots += task.firm() ? task.slots() : 0;
    busySlots += task.slots();
    devices.add(task);
    banker.add(task);
    banker.setCeilings();
    if (task.slots() <= slots - givenSlots + ROUNDING && (!anySlowed || !task.borrows())) {
      givenSlots += task.slots();
    } else {
      rebalance(task.lane());
    }
  }

  /** Tasks are slowed before others speed up, so that the sum holds at every step. */
  private void rebalance(int lender) {
    promote();
    List<Tenant> sharing = unpaused(soft);
    int runningFirm = runningFirmSlots();
    givenSlots = runningFirm;
    starvation.update(
        Math.min(slots, runningFirm + perhapsSureSlots()),
        !sharing.stream().allMatch(Tenant::perhapsSure),
        loop.nowMs());
    double[] speeds = Speeds.of(sharing, slots - givenSlots);
    anySlowed = false;
    for (int i = 0; i < speeds.length; i++) {
      Tenant task = sharing.get(i);
      givenSlots += task.slots() * speeds[i];
      anySlowed |= speeds[i] < 1;
      if (speeds[i] < task.speed()) {
        boolean named = lender != NO_LENDER && lender != task.lane();
        task.setSpeed(speeds[i], named ? lender : task.speed() < 1 ? NO_LENDER : rivalOf(task));
      }
    }
    for (int i = 0; i < speeds.length; i++) {
      sharing.get(i).setSpeed(speeds[i], NO_LENDER);
    }
    unpaused(firm).forEach(task -> task.setSpeed(1, NO_LENDER));
  }

  /** The other lane here that has the best right to slots. */
  private int rivalOf(Tenant task) {
    return Stream.concat(firm.stream(), soft.stream())
        .filter(other -> other.lane() != task.lane() && !other.paused())
        .max(
            Comparator.comparing(Tenant::firm)
                .thenComparingDouble(other -> other.standing().weight()))
        .map(Tenant::lane)
        .orElse(NO_LENDER);
  }

  /** A task that becomes firm gets only the room that those which already are have left. */
  private void promote() {
    for (Tenant task : List.copyOf(soft)) {
      if (task.firm() && !task.paused() && task.slots() <= slots - firmSlots) {
        soft.remove(task);
        firm.add(task);
        firmSlots += task.slots();
      }
    }
  }

  private void demote(Tenant task) {
    if (task.slowable() && firm.remove(task)) {
      firmSlots -= task.slots();
      soft.add(task);
    }
  }

  private int runningFirmSlots() {
    return unpaused(firm).stream().mapToInt(Tenant::slots).sum();
  }

  private int perhapsSureSlots() {
    return unpaused(soft).stream().filter(Tenant::perhapsSure).mapToInt(Tenant::slots).sum();
  }

  private int firmRoom(@Nullable Tenant before) {
    int kept = !soft.isEmpty() && starvation.due(loop.nowMs()) ? 1 : 0;
    int forAwaited =
        before == null ? 0 : before.firm() ? before.slots() : Math.ceilDiv(before.slots(), 2);
    return slots - firmSlots - kept - forAwaited;
  }

  private @Nullable Tenant awaited() {
    return gathering.awaited(loop.nowMs());
  }

  /** Only if no other peer has room, or a steady flow of such tasks would pass for ever. */
  private static boolean passes(Tenant task, Tenant awaited) {
    return task.standing().modest()
        && !awaited.standing().modest()
        && task.urgency().atLeast(Urgency.INSISTS);
  }

  private static Map<String, Integer> devicesOf(@Nullable Tenant task) {
    return task == null ? Map.of() : task.devices();
  }

  private static List<Tenant> unpaused(Set<Tenant> tasks) {
    List<Tenant> running = new ArrayList<>(tasks);
    running.removeIf(Tenant::paused);
    return running;
  }
}
