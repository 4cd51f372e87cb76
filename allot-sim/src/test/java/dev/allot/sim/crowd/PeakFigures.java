package dev.allot.sim.crowd;

import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Prints the waits through faults at the peak. Its name keeps it out of the suite. */
class PeakFigures {
  private static final int PEERS = Integer.getInteger("peers", 1000);

  private final Peak peak = new Peak(1, PEERS);

  @Test
  void printACrash() {
    peak.victims(20).forEach(Machine::crash);
    print("5% killed", 60_000);
  }

  @Test
  void printASplit() {
    Fabric.Split split = peak.world.network().split(peak.victims(3));
    print("a third cut off", 30_000);
    split.heal();
    print("healed", 60_000);
  }

  @Test
  void printAWakingLane() {
    List<Peak.Start> job = peak.wake(PEERS * 29 / 4);
    for (int step = 0; step < 6; step++) {
      print("a lane wakes", 2_000);
      long running = job.stream().filter(task -> task.startedAtMs <= peak.world.nowMs()).count();
      System.out.println(running + " of its " + job.size() + " tasks have started");
    }
  }

  /** Leaves out the tasks of shards that are out of reach. */
  private void print(String title, long forMs) {
    long fromMs = peak.world.nowMs();
    long epoch = peak.view().epoch();
    peak.world.runForMs(forMs);
    long[] waits = peak.waitsMs(start -> start.sentAtMs >= fromMs && start.shard >= 0);
    System.out.printf(
        "%s: median %d ms, p99 %d, longest %d; %d views%n",
        title,
        waits[waits.length / 2],
        waits[waits.length * 99 / 100],
        waits[waits.length - 1],
        peak.view().epoch() - epoch);
  }
}
