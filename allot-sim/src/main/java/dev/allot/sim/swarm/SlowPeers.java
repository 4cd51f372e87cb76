package dev.allot.sim.swarm;

import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Makes stable peers steadily slow, but never silent for long. */
record SlowPeers(SimulatedPool pool, Dice dice) {
  Faults.Strike strike() {
    List<Faults.Strike> strikes = new ArrayList<>();
    Faults.machines(dice.someOf(pool.stableHosts(), dice.logBetween(1, 3)))
        .forEach(machine -> strikes.add(slowDown(machine)));
    return new Faults.Strike(
        strikes.stream().map(Faults.Strike::description).collect(Collectors.joining(", ")),
        () -> strikes.forEach(each -> each.undo().run()));
  }

  private Faults.Strike slowDown(Machine machine) {
    int ms = dice.logBetween(15, 300);
    return switch (dice.between(0, 2)) {
      case 0 -> {
        machine.setStalls(ms, dice.logBetween(10, 300));
        yield new Faults.Strike(
            "%s stalls for %d ms at a time".formatted(machine, ms), () -> machine.setStalls(0, 0));
      }
      case 1 -> {
        machine.disk().setSlowMs(ms);
        yield new Faults.Strike(
            "%s syncs %d ms late".formatted(machine, ms), () -> machine.disk().setSlowMs(0));
      }
      default -> {
        pool.world().network().setSlowSender(machine, ms, 0);
        yield new Faults.Strike(
            "%s sends %d ms late".formatted(machine, ms),
            () -> pool.world().network().setSlowSender(machine, 0, 0));
      }
    };
  }
}
