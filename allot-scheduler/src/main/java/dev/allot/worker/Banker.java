package dev.allot.worker;

import com.google.common.base.Functions;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Divides a peer's memory when its tasks' limits add up to more, by Dijkstra's banker's rule.
 *
 * <p>Each task gets a ceiling, at which it waits. The ceilings add up to no more than the memory,
 * so nobody is killed for another's use. And there is always an order in which the tasks can grow
 * to their limits and end, so nobody waits for good.
 */
final class Banker {
  /** A task that counts for what it holds may still grow by this part of its limit. */
  private static final int HEADROOM_PARTS = 32;

  /** Lenders may wait for a lock that a paused task holds, so it then goes before them. */
  private static final long LONGEST_WAIT_MS = 30_000;

  private final LongSupplier memoryMb;
  private final SequencedSet<Tenant> tasks = new LinkedHashSet<>();
  private final Set<Tenant> overdue = new LinkedHashSet<>();
  private long limitsMb;
  private boolean ceilingsSet;

  Banker(LongSupplier memoryMb) {
    this.memoryMb = memoryMb;
  }

  /** Whether some task may have a ceiling below its limit. */
  boolean squeezes() {
    return ceilingsSet;
  }

  boolean anyWaits() {
    return ceilingsSet && tasks.stream().anyMatch(task -> task.atCeilingForMs() >= 0);
  }

  /** Whether it fits, if the {@code squeezable} tasks count only for what they hold. */
  boolean fits(Tenant newcomer, long neededMb, Predicate<Tenant> squeezable) {
    return hasRoom(neededMb, squeezable) || (newcomer.pausable() && nothingHeld(squeezable));
  }

  private boolean hasRoom(long neededMb, Predicate<Tenant> squeezable) {
    return limitsMb + neededMb <= memoryMb.getAsLong() || neededMb <= roomMb(squeezable);
  }

  /** A limit of all the memory leaves no room for headroom, nor for what files in memory take. */
  private boolean nothingHeld(Predicate<Tenant> squeezable) {
    return !anyWaits()
        && tasks.stream()
            .allMatch(task -> task.settled() && squeezable.test(task) && task.heldMb() == 0);
  }

  boolean halfFree() {
    return 2 * roomMb(_ -> true) >= memoryMb.getAsLong();
  }

  long roomForMb(long wantedMb, Predicate<Tenant> squeezable) {
    return limitsMb + wantedMb <= memoryMb.getAsLong()
        ? memoryMb.getAsLong() - limitsMb
        : roomMb(squeezable);
  }

  /** Call {@link #setCeilings} before it starts. */
  void add(Tenant task) {
    tasks.add(task);
    limitsMb += task.limitMb();
    ceilingsSet |= task.ceilingMb() < task.limitMb();
  }

  void remove(Tenant task) {
    tasks.remove(task);
    overdue.remove(task);
    limitsMb -= task.limitMb();
  }

  void setCeilings() {
    if (limitsMb <= memoryMb.getAsLong()) {
      if (ceilingsSet) {
        ceilingsSet = false;
        overdue.clear();
        List.copyOf(tasks).forEach(task -> task.setCeilingMb(task.limitMb()));
      }
      return;
    }
    ceilingsSet = true;
    tasks.stream().filter(task -> task.atCeilingForMs() >= LONGEST_WAIT_MS).forEach(overdue::add);
    List<Tenant> order = new ArrayList<>(tasks.reversed());
    // A task's precedence changes with the clock, which a sort cannot bear.
    Map<Tenant, Precedence> ranks = Maps.toMap(order, this::precedence);
    order.sort(
        Comparator.comparing(Functions.forMap(ranks))
            .thenComparing(task -> !task.standing().modest()));
    Plan plan = new Plan(order);
    plan.favourLenders();
    if (!plan.safe()) {
      plan = new Plan(order);
      plan.favourLendersWhereSafe();
    }
    for (int i = 0; i < order.size(); i++) {
      order.get(i).setCeilingMb(plan.ceilingsMb[i]);
    }
  }

  private long roomMb(Predicate<Tenant> squeezable) {
    if (anyWaits()) {
      return 0;
    }
    long roomMb = memoryMb.getAsLong();
    for (Tenant task : tasks) {
      boolean squeezed = task.settled() && squeezable.test(task) && !overdue.contains(task);
      roomMb -= squeezed ? squeezedMb(task) : task.limitMb();
    }
    return roomMb;
  }

  /** What a task counts for if it is squeezed. */
  static long squeezedMb(Tenant task) {
    long heldMb = task.heldMb();
    return Math.min(task.limitMb(), heldMb + heldMb / HEADROOM_PARTS);
  }

  private static long withHeadroomMb(Tenant task) {
    return Math.min(task.limitMb(), task.heldMb() + task.limitMb() / HEADROOM_PARTS);
  }

  private enum Precedence {
    NEVER_PAUSED,
    OVERDUE,
    GUARANTEED,
    NEW,
    PAYS,
    BORROWS
  }

  private Precedence precedence(Tenant task) {
    if (!task.pausable()) {
      return Precedence.NEVER_PAUSED;
    }
    if (overdue.contains(task)) {
      return Precedence.OVERDUE;
    }
    if (task.guaranteed()) {
      return Precedence.GUARANTEED;
    }
    if (!task.settled()) {
      return Precedence.NEW;
    }
    return task.borrows() ? Precedence.BORROWS : Precedence.PAYS;
  }

  /**
   * Ceilings that begin at what the tasks hold, and are raised from the memory that is left. The
   * little by which a task passes its ceiling comes from the host's margin, and not from a lender.
   */
  private final class Plan {
    final List<Tenant> order;
    final long[] ceilingsMb;
    long spareMb;

    Plan(List<Tenant> order) {
      this.order = order;
      ceilingsMb =
          order.stream()
              .mapToLong(
                  task ->
                      task.pausable() ? Math.min(task.heldMb(), task.ceilingMb()) : task.limitMb())
              .toArray();
      spareMb = Math.max(0, memoryMb.getAsLong() - Arrays.stream(ceilingsMb).sum());
    }

    void favourLenders() {
      int count = order.size();
      // A new task was admitted on this little headroom for the others, so it goes before the rest.
      for (int i = 0; i < count; i++) {
        raise(i, Math.min(headroomMb(i), squeezedMb(order.get(i)) - ceilingsMb[i]));
      }
      for (int i = 0; i < count && precedence(order.get(i)).compareTo(Precedence.NEW) <= 0; i++) {
        raise(i, spareMb);
      }
      for (int i = 0; i < count; i++) {
        raise(i, headroomMb(i));
      }
      for (int i = 0; i < count; i++) {
        boolean shares = precedence(order.get(i)) == Precedence.BORROWS;
        raise(i, shares ? spareMb / (count - i) : spareMb);
      }
    }

    /**
     * This is safe whenever any plan is. What lenders may not have goes to those nearest their
     * ends.
     */
    void favourLendersWhereSafe() {
      for (int i = 0; i < order.size(); i++) {
        raiseIfSafe(i, headroomMb(i));
      }
      for (int i = 0; i < order.size() && precedence(order.get(i)) != Precedence.BORROWS; i++) {
        for (long stepMb = spareMb; stepMb > 0; stepMb /= 2) {
          raiseIfSafe(i, stepMb);
        }
      }
      for (int i : byNeed()) {
        raise(i, spareMb);
      }
    }

    boolean safe() {
      long freeMb = spareMb;
      for (int i : byNeed()) {
        if (needMb(i) > freeMb) {
          return false;
        }
        freeMb += ceilingsMb[i];
      }
      return true;
    }

    private void raiseIfSafe(int i, long byMb) {
      long givenMb = raise(i, byMb);
      if (givenMb > 0 && !safe()) {
        ceilingsMb[i] -= givenMb;
        spareMb += givenMb;
      }
    }

    private long raise(int i, long byMb) {
      long givenMb = Math.clamp(Math.min(byMb, needMb(i)), 0, spareMb);
      ceilingsMb[i] += givenMb;
      spareMb -= givenMb;
      return givenMb;
    }

    /** Headroom that a task has used up is not renewed, or it would creep into the lenders'. */
    private long headroomMb(int i) {
      Tenant task = order.get(i);
      return Math.min(withHeadroomMb(task), task.ceilingMb()) - ceilingsMb[i];
    }

    private long needMb(int i) {
      return order.get(i).limitMb() - ceilingsMb[i];
    }

    private List<Integer> byNeed() {
      return IntStream.range(0, order.size())
          .boxed()
          .sorted(Comparator.comparingLong(this::needMb))
          .toList();
    }
  }
}
