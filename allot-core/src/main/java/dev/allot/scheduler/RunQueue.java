package dev.allot.scheduler;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Standing.Grade;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses which of one peer's tasks run, with no message to anyone.
 *
 * <p>Running tasks count for their memory limits, and suspended ones for what they hold, and the
 * sum never passes the peer's memory. So no task goes short because another is suspended, and the
 * task that was suspended last can always go on once the running ones have ended.
 */
public final class RunQueue<T extends RunQueue.Task> {
  /** A task that has been suspended this long gets a turn, whatever its standing. */
  private static final long TURN_AFTER_MS = 40_000;

  public static final long TURN_MS = 250;

  /** One slot in this many may be in a turn, so the tasks suspended together do not take all. */
  private static final int SLOTS_FOR_A_TURN = 8;

  /** With more suspended slots for each real one, their turns would not fit in a minute. */
  private static final int MAX_SUSPENDED = 4;

  private static final Comparator<Task> FAIR_ORDER =
      Comparator.comparing(Task::suspendable).thenComparing(Task::standing);

  private final Loop loop;
  private final int slots;
  private final long memoryMb;
  private final Set<T> running = new LinkedHashSet<>();

  /** The running tasks that give way to any that can pay. */
  private final Set<T> yielding = new LinkedHashSet<>();

  private final Map<T, Pause> suspended = new LinkedHashMap<>();

  /** The suspended tasks that need not wait for a spare slot. Each task's end looks for these. */
  private final Set<T> owedASlot = new LinkedHashSet<>();

  private final Map<T, Long> turnEndsAtMs = new LinkedHashMap<>();
  private int busySlots;
  private int suspendedSlots;
  private long reservedMb;
  private boolean turnBlocked;

  /** A claim at its worker. */
  public interface Task {
    int lane();

    int slots();

    long limitMb();

    /** The memory that it holds now. */
    long usedMb();

    boolean suspendable();

    boolean wasSuspended();

    /** Whether it has allowance left. */
    boolean funded();

    Standing standing();

    /** Starts it, or resumes it. */
    void run();

    void suspend();
  }

  private record Pause(long sinceMs, long heldMb) {}

  public RunQueue(Loop loop, int slots, long memoryMb) {
    this.loop = loop;
    this.slots = slots;
    this.memoryMb = memoryMb;
  }

  /** Starts a new task if its standing gets it room. */
  public boolean start(T task) {
    return !turnBlocked
        && (grade(task).pays() || waitingBorrower() == Offer.NOBODY)
        && (task.suspendable() || leavesRoomForTurns(task))
        && run(task);
  }

  public void remove(T task) {
    if (running.contains(task)) {
      removeRunning(task);
    } else {
      removeSuspended(task);
    }
    turnBlocked &= !suspended.isEmpty();
  }

  /**
   * Call it when a task's standing has changed. Patience spares a borrower its first suspension.
   */
  public void regraded(T task) {
    boolean yields =
        Grade.BORROWED.before(grade(task)) || (!grade(task).pays() && task.wasSuspended());
    if (yields && running.contains(task)) {
      yielding.add(task);
    } else if (!yielding.isEmpty()) {
      yielding.remove(task);
    }
    if (suspended.containsKey(task) && (grade(task).pays() || !task.suspendable())) {
      owedASlot.add(task);
    } else if (!owedASlot.isEmpty()) {
      owedASlot.remove(task);
    }
  }

  /** Resumes the tasks that can pay, and with {@code borrowers} the others, in the fair order. */
  public void resume(boolean borrowers) {
    if (borrowers ? suspended.isEmpty() : owedASlot.isEmpty()) {
      return;
    }
    Grade bar = borrowers ? Grade.STOPPED : Grade.BORROWED;
    List<T> ready = new ArrayList<>(suspended.keySet());
    ready.removeIf(task -> task.suspendable() && !(task.funded() && grade(task).before(bar)));
    ready.sort(FAIR_ORDER);
    ready.forEach(this::run);
  }

  /** Suspends the tasks that may not go on, and gives turns. Call it every {@link #TURN_MS}. */
  public void review() {
    turnEndsAtMs.values().removeIf(endsAtMs -> endsAtMs <= loop.nowMs());
    for (T task : List.copyOf(running)) {
      boolean stopped = grade(task) == Grade.STOPPED && !turnEndsAtMs.containsKey(task);
      if (task.suspendable() && (stopped || !task.funded())) {
        suspend(task);
      }
    }
    giveTurns();
  }

  public void suspendAll() {
    List.copyOf(running).forEach(this::suspend);
  }

  /** The slots in which a plain task could start with no other suspended. */
  public int freeSlots() {
    return turnBlocked ? 0 : usable(slots - busySlots, memoryMb - reservedMb);
  }

  /** By lane, those that could be freed besides, by suspending tasks that give way to any payer. */
  public Map<Integer, Integer> callableSlots() {
    Map<Integer, Integer> byLane = new LinkedHashMap<>();
    int freed = 0;
    long freedMb = 0;
    int counted = freeSlots();
    for (T task : yielding) {
      if (!turnBlocked && mayBeSuspended(task) && roomToSuspend(freed + task.slots())) {
        freed += task.slots();
        freedMb += task.limitMb() - heldMb(task);
        int more = usable(slots - busySlots + freed, memoryMb - reservedMb + freedMb) - counted;
        byLane.merge(task.lane(), more, Integer::sum);
        counted += more;
      }
    }
    return byLane;
  }

  /** The lane of a suspended task that would take the next free slot, or {@link Offer#NOBODY}. */
  public int waitingBorrower() {
    for (Map.Entry<T, Pause> entry : suspended.entrySet()) {
      T task = entry.getKey();
      if (task.funded()
          && grade(task) != Grade.STOPPED
          && (busySlots == slots
              || fits(task.slots(), task.limitMb() - entry.getValue().heldMb()))) {
        return task.lane();
      }
    }
    return Offer.NOBODY;
  }

  /** Whether memory keeps every slot that could be called from being freed. */
  public boolean outOfMemory() {
    return !yielding.isEmpty()
        && freeSlots() == 0
        && callableSlots().values().stream().allMatch(slots -> slots == 0);
  }

  public boolean anySuspended() {
    return !suspended.isEmpty();
  }

  /** Where it can, a turn comes from a task that has been suspended too, and of the same lane. */
  private void giveTurns() {
    turnBlocked = false;
    for (T task : List.copyOf(suspended.keySet())) {
      int inTurn = turnEndsAtMs.keySet().stream().mapToInt(Task::slots).sum();
      if (loop.nowMs() - requireNonNull(suspended.get(task)).sinceMs() < TURN_AFTER_MS
          || inTurn * SLOTS_FOR_A_TURN >= slots) {
        return;
      }
      if (task.funded()) {
        Comparator<Task> order =
            Comparator.comparing(Task::wasSuspended)
                .thenComparing(other -> other.lane() == task.lane())
                .thenComparing(FAIR_ORDER);
        if (run(task, running, _ -> true, order)) {
          turnEndsAtMs.put(task, loop.nowMs() + TURN_MS);
        } else {
          // It lacks memory, which new tasks would keep from it for good.
          turnBlocked = true;
        }
      }
    }
  }

  private boolean run(T task) {
    boolean presses = grade(task).takesBack() || task.slots() > 1;
    Set<T> rivals = !grade(task).pays() ? Set.of() : presses ? running : yielding;
    return run(task, rivals, victim -> givesWay(victim, task), FAIR_ORDER);
  }

  /** Runs a task if there is room, or if suspending the last few in this order makes room. */
  private boolean run(T task, Set<T> rivals, Predicate<T> givesWay, Comparator<Task> order) {
    Pause pause = suspended.get(task);
    int neededSlots = task.slots();
    long neededMb = task.limitMb() - (pause == null ? 0 : pause.heldMb());
    if (!fits(neededSlots, neededMb)) {
      List<T> candidates = new ArrayList<>();
      for (T rival : rivals) {
        if (givesWay.test(rival) && mayBeSuspended(rival)) {
          candidates.add(rival);
        }
      }
      List<T> victims = new ArrayList<>();
      while (!fits(neededSlots, neededMb) && !candidates.isEmpty()) {
        T victim = Collections.max(candidates, order);
        candidates.remove(victim);
        victims.add(victim);
        neededSlots -= victim.slots();
        neededMb -= victim.limitMb() - heldMb(victim);
      }
      if (!fits(neededSlots, neededMb)
          || (pause == null && !roomToSuspend(task.slots() - neededSlots))) {
        return false;
      }
      victims.forEach(this::suspend);
    }
    if (pause != null) {
      removeSuspended(task);
    }
    running.add(task);
    busySlots += task.slots();
    reservedMb += task.limitMb();
    regraded(task);
    task.run();
    return true;
  }

  private void suspend(T task) {
    task.suspend();
    long heldMb = heldMb(task);
    removeRunning(task);
    suspendedSlots += task.slots();
    reservedMb += heldMb;
    suspended.put(task, new Pause(loop.nowMs(), heldMb));
    regraded(task);
  }

  private void removeRunning(T task) {
    running.remove(task);
    busySlots -= task.slots();
    reservedMb -= task.limitMb();
    turnEndsAtMs.remove(task);
    yielding.remove(task);
  }

  private void removeSuspended(T task) {
    suspendedSlots -= task.slots();
    reservedMb -= requireNonNull(suspended.remove(task)).heldMb();
    owedASlot.remove(task);
  }

  private boolean givesWay(T victim, T taker) {
    // Single slots that come free never add up to room for a wide task.
    if (victim.slots() < taker.slots() && !grade(victim).takesBack()) {
      return true;
    }
    // A new task would gain its lane nothing by suspending one of its own.
    return grade(taker).before(grade(victim))
        && (grade(taker).takesBack() || yielding.contains(victim))
        && (victim.lane() != taker.lane() || taker.wasSuspended());
  }

  private boolean mayBeSuspended(T task) {
    return task.suspendable() && !turnEndsAtMs.containsKey(task);
  }

  private boolean roomToSuspend(int moreSlots) {
    return suspendedSlots + moreSlots <= MAX_SUSPENDED * slots;
  }

  /** Whether, beside this task that cannot be suspended, each other one could still have a turn. */
  private boolean leavesRoomForTurns(T task) {
    int pinned = task.slots();
    int widest = 0;
    for (T other : running) {
      pinned += other.suspendable() ? 0 : other.slots();
      widest = Math.max(widest, other.suspendable() ? other.slots() : 0);
    }
    for (T other : suspended.keySet()) {
      widest = Math.max(widest, other.slots());
    }
    return pinned + widest <= slots;
  }

  private boolean fits(int moreSlots, long moreMb) {
    return busySlots + moreSlots <= slots && reservedMb + moreMb <= memoryMb;
  }

  private int usable(int freeSlots, long freeMb) {
    long eachMb = Shape.memoryOfSlotMb(memoryMb, slots);
    return eachMb == 0 ? freeSlots : Math.clamp(freeMb / eachMb, 0, freeSlots);
  }

  private static long heldMb(Task task) {
    return Math.min(task.usedMb(), task.limitMb());
  }

  private static Grade grade(Task task) {
    return task.standing().grade();
  }
}
