package dev.allot.exec.step;

import dev.allot.slurm.submit.StepPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets steps take turns at the CPUs and GPUs of their job's machines, in the order in which they
 * came, and at the peer's memory. A step that waits has no thread, and none of its variables here.
 */
final class StepTurns {
  private static final long LOOK_MS = 500;

  /** Each has a thread. */
  private static final int MOST_RUNNING = 1024;

  /** The peer holds each rank's arguments and variables, outside the job's limit on memory. */
  private static final long HELD_BYTES = 64 << 20;

  private static final long HELD_BYTES_PER_CPU = 128 << 10;

  /** {@code bytes} are those that the peer holds while it runs. */
  record Demand(StepPlan.Needs needs, long bytes) {
    long mostBytes() {
      return HELD_BYTES + HELD_BYTES_PER_CPU * needs.allCpus().stream().mapToLong(n -> n).sum();
    }
  }

  record Turn(Demand demand, List<StepPlan.Place> places) {}

  interface Waiter {
    Demand demand();

    boolean hasEnded();

    /** Comes on a thread of its own, and must give the turn back. With none, it has ended. */
    void proceed(@Nullable Turn turn);
  }

  /** What steps have of one machine. */
  private static final class Use {
    final BitSet gpus = new BitSet();
    int cpus;
  }

  private final Executor threads;
  private final Set<Waiter> line = new LinkedHashSet<>();
  private final Map<Integer, Use> uses = new HashMap<>();
  private long heldBytes;
  private int running;
  private boolean watched;

  StepTurns(Executor threads) {
    this.threads = threads;
  }

  synchronized void join(Waiter waiter) {
    line.add(waiter);
    admit();
    if (!line.isEmpty() && !watched) {
      watched = true;
      threads.execute(this::watch);
    }
  }

  private synchronized void watch() {
    try {
      while (!line.isEmpty()) {
        wait(LOOK_MS);
        for (var waiters = line.iterator(); waiters.hasNext(); ) {
          Waiter waiter = waiters.next();
          if (waiter.hasEnded()) {
            waiters.remove();
            threads.execute(() -> waiter.proceed(null));
          }
        }
        admit();
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      // The peer is stopping.
    } finally {
      watched = false;
    }
  }

  /** A step passes only those that wait for other machines, unless it overlaps them. */
  private void admit() {
    var awaited = new BitSet();
    for (var waiters = line.iterator(); waiters.hasNext(); ) {
      Waiter waiter = waiters.next();
      StepPlan.Needs needs = waiter.demand().needs();
      boolean isNext = needs.overlaps() || needs.allowed().stream().noneMatch(awaited::get);
      Turn turn = isNext ? turnFor(waiter.demand()) : null;
      if (turn != null) {
        waiters.remove();
        count(turn, true);
        threads.execute(() -> waiter.proceed(turn));
      } else if (!needs.overlaps()) {
        needs.allowed().forEach(awaited::set);
      }
    }
  }

  private @Nullable Turn turnFor(Demand demand) {
    StepPlan.Needs needs = demand.needs();
    // A step inside a step must not wait for its own parent.
    int scale = needs.nested() ? 2 : 1;
    if (running >= scale * MOST_RUNNING
        || heldBytes + demand.bytes() > scale * demand.mostBytes()) {
      return null;
    }
    if (needs.overlaps()) {
      List<Integer> gpus = IntStream.range(0, needs.gpus()).boxed().toList();
      return new Turn(
          demand,
          needs.allowed().stream()
              .limit(needs.machines())
              .map(machine -> new StepPlan.Place(machine, gpus))
              .toList());
    }
    List<StepPlan.Place> free = roomFor(needs);
    List<Integer> machines = free.stream().map(StepPlan.Place::machine).toList();
    return free.size() == needs.machines()
            && machines.containsAll(needs.allowed().subList(0, needs.required()))
        ? new Turn(demand, free)
        : null;
  }

  private List<StepPlan.Place> roomFor(StepPlan.Needs needs) {
    List<StepPlan.Place> places = new ArrayList<>();
    for (int machine : needs.allowed()) {
      Use use = useOf(machine);
      List<Integer> gpus =
          IntStream.range(0, needs.allGpus())
              .filter(gpu -> !use.gpus.get(gpu))
              .limit(needs.gpus())
              .boxed()
              .toList();
      boolean hasCpus = use.cpus == 0 || use.cpus + needs.cpus() <= needs.allCpus().get(machine);
      if (places.size() < needs.machines() && hasCpus && gpus.size() == needs.gpus()) {
        places.add(new StepPlan.Place(machine, gpus));
      }
    }
    return places;
  }

  private Use useOf(int machine) {
    return uses.computeIfAbsent(machine, _ -> new Use());
  }

  private void count(Turn turn, boolean busy) {
    StepPlan.Needs needs = turn.demand().needs();
    running += busy ? 1 : -1;
    heldBytes += busy ? turn.demand().bytes() : -turn.demand().bytes();
    if (needs.overlaps()) {
      return;
    }
    for (StepPlan.Place place : turn.places()) {
      Use use = useOf(place.machine());
      use.cpus += busy ? needs.cpus() : -needs.cpus();
      place.gpus().forEach(gpu -> use.gpus.set(gpu, busy));
    }
  }

  synchronized void giveBack(Turn turn) {
    count(turn, false);
    admit();
  }
}
