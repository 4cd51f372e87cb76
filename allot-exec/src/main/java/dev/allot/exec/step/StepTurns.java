package dev.allot.exec.step;

import dev.allot.slurm.submit.StepPlan;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lets steps take turns at their job's CPUs and GPUs, in the order in which they came. */
final class StepTurns {
  private static final long LOOK_MS = 500;

  /** GPUs are numbered by their place among the visible ones. */
  record Turn(int cpus, List<Integer> gpus, boolean counted) {}

  private final Queue<Object> line = new ArrayDeque<>();
  private final BitSet busyGpus = new BitSet();
  private int busyCpus;

  /** Returns null if it gave up. */
  synchronized @Nullable Turn take(StepPlan.Needs needs, BooleanSupplier givesUp)
      throws InterruptedException {
    if (needs.overlaps()) {
      return new Turn(0, IntStream.range(0, needs.gpus()).boxed().toList(), false);
    }
    Object place = new Object();
    line.add(place);
    try {
      for (; !givesUp.getAsBoolean(); wait(LOOK_MS)) {
        List<Integer> free =
            IntStream.range(0, needs.allGpus())
                .filter(gpu -> !busyGpus.get(gpu))
                .limit(needs.gpus())
                .boxed()
                .toList();
        if (place.equals(line.peek())
            && busyCpus + needs.cpus() <= needs.allCpus()
            && free.size() == needs.gpus()) {
          busyCpus += needs.cpus();
          free.forEach(busyGpus::set);
          return new Turn(needs.cpus(), free, true);
        }
      }
      return null;
    } finally {
      line.remove(place);
      notifyAll();
    }
  }

  synchronized void giveBack(Turn turn) {
    if (turn.counted()) {
      busyCpus -= turn.cpus();
      turn.gpus().forEach(busyGpus::clear);
      notifyAll();
    }
  }
}
