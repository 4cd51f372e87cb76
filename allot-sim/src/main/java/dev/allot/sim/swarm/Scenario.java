package dev.allot.sim.swarm;

import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * What a seed draws before its trial starts. Most are small, as most bugs need few peers and small
 * trials are cheap.
 *
 * @param widestTask the most slots that one task takes
 * @param slotMemoryMb the least memory that a peer has for each of its slots
 * @param fussy how often a task is never to be suspended, has a {@code near}, or declares memory
 * @param crowded whether lanes wake in turn with enough long tasks to fill the pool
 * @param faults the kinds of fault in play; leaving some out lets the others go deeper
 * @param storms how many times faults rage and are healed
 * @param encoded whether every message passes through the wire's codec
 */
record Scenario(
    List<Workload.Group> peers,
    int shards,
    int widestTask,
    int slotMemoryMb,
    double fussy,
    LanePlan lanes,
    int batchGapMs,
    int longestTaskMs,
    boolean crowded,
    List<FaultKind> faults,
    int faultGapMs,
    int storms,
    boolean encoded) {

  static Scenario draw(Dice dice) {
    int peerCount = dice.chance(0.03) ? dice.logBetween(10, 60) : dice.logBetween(3, 9);
    int zones = dice.between(1, 4);
    // Chance alone would seldom give each of three zones the two peers that five seats need.
    boolean fiveSeats = zones == 3 && peerCount > 5;
    int slotMemoryMb = dice.logBetween(128, 4096);
    List<Workload.Group> peers = new ArrayList<>();
    for (int i = 0; i < peerCount; i++) {
      List<String> labels = dice.chance(0.3) ? List.of("gpu") : List.of();
      String zone = zones == 1 ? "" : "zone" + dice.between(1, zones);
      zone = fiveSeats && i < 6 ? "zone" + (1 + i % zones) : zone;
      int slots = dice.logBetween(1, 8);
      long memoryMb = (long) slots * slotMemoryMb * dice.logBetween(1, 2);
      peers.add(new Workload.Group(1, slots, labels, zone, memoryMb, 0));
    }
    int widestTask = dice.logBetween(1, 8);
    List<FaultKind> kinds = List.of(FaultKind.values());
    boolean crowded = dice.chance(0.3);
    return new Scenario(
        peers,
        dice.chance(0.01) ? 64 : dice.logBetween(1, 8),
        widestTask,
        slotMemoryMb,
        dice.oneOf(List.of(0.0, 0.05, 0.3)),
        LanePlan.draw(dice, widestTask, crowded ? 2 : 1),
        dice.logBetween(50, 1000),
        dice.logBetween(100, 20_000),
        crowded,
        dice.someOf(kinds, dice.between(1, kinds.size())),
        dice.logBetween(300, 5000),
        dice.logBetween(1, 3),
        dice.chance(0.05));
  }

  /** Whether most tasks are preemptible, and hard to slow. It holds for half the crowded ones. */
  boolean evicts() {
    return crowded && batchGapMs % 2 == 0;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%d peers, %d shards, %d lanes, %s%d storms of %s",
        peers.size(),
        shards,
        lanes.nodes().size(),
        evicts() ? "crowded with preemptible tasks, " : crowded ? "crowded, " : "",
        storms,
        faults);
  }
}
