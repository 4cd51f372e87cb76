package dev.allot.exec.step;

import dev.allot.slurm.submit.StepPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets steps take turns at the CPUs and GPUs of their job's machines, in the order in which they
 * came.
 */
final class StepTurns {
  private static final long LOOK_MS = 500;

  /** It has so many CPUs in each place, which count unless it overlaps other steps. */
  record Turn(List<StepPlan.Place> places, int cpus, boolean counted) {}

  /** What steps have of one machine. */
  private static final class Use {
    final BitSet gpus = new BitSet();
    int cpus;
  }

  private final Map<Object, StepPlan.Needs> line = new LinkedHashMap<>();
  private final Map<Integer, Use> uses = new HashMap<>();

  /** Returns null if it gave up. */
  synchronized @Nullable Turn take(StepPlan.Needs needs, BooleanSupplier givesUp)
      throws InterruptedException {
    if (needs.overlaps()) {
      List<Integer> gpus = IntStream.range(0, needs.gpus()).boxed().toList();
      return new Turn(
          needs.allowed().stream()
              .limit(needs.machines())
              .map(machine -> new StepPlan.Place(machine, gpus))
              .toList(),
          0,
          false);
    }
    Object place = new Object();
    line.put(place, needs);
    try {
      for (; !givesUp.getAsBoolean(); wait(LOOK_MS)) {
        List<StepPlan.Place> free = isNext(place, needs) ? roomFor(needs) : List.of();
        if (free.size() == needs.machines()
            && free.stream()
                .map(StepPlan.Place::machine)
                .toList()
                .containsAll(needs.allowed().subList(0, needs.required()))) {
          var turn = new Turn(free, needs.cpus(), true);
          count(turn, true);
          return turn;
        }
      }
      return null;
    } finally {
      line.remove(place);
      notifyAll();
    }
  }

  /** It passes only those that wait for other machines. */
  private boolean isNext(Object place, StepPlan.Needs needs) {
    return line.entrySet().stream()
        .takeWhile(earlier -> !earlier.getKey().equals(place))
        .allMatch(earlier -> Collections.disjoint(earlier.getValue().allowed(), needs.allowed()));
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
    for (StepPlan.Place place : turn.places()) {
      Use use = useOf(place.machine());
      use.cpus += busy ? turn.cpus() : -turn.cpus();
      place.gpus().forEach(gpu -> use.gpus.set(gpu, busy));
    }
  }

  synchronized void giveBack(Turn turn) {
    if (turn.counted()) {
      count(turn, false);
      notifyAll();
    }
  }
}
