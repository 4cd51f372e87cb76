package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.sim.check.RunCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides when faults strike and end. Some come at random times. The rest are ambushes, which wait
 * for a message of a kind that has been rare so far and hit its sender or receiver: that is what
 * lands them in the middle of a ballot, a seal or a catch-up.
 */
final class Nemesis implements Observer {
  private static final int LONGEST_FAULT_MS = 40_000;
  private static final int LONGEST_AMBUSH_DELAY_MICROS = 3000;

  private final SimulatedPool pool;
  private final World world;
  private final Scenario scenario;
  private final Dice dice;
  private final Faults faults;
  private final RunCheck runs;
  private final Consumer<String> log;
  private final Set<Faults.Strike> inForce = new LinkedHashSet<>();
  private final Multiset<Class<?>> messageKinds = HashMultiset.create();
  private int storm;
  private boolean raging;
  private int ambushes;
  private int strikes;

  Nemesis(
      SimulatedPool pool, Scenario scenario, Faults faults, RunCheck runs, Consumer<String> log) {
    this.pool = pool;
    this.world = pool.world();
    this.scenario = scenario;
    this.dice = new Dice(world.forkRandom());
    this.faults = faults;
    this.runs = runs;
    this.log = log;
  }

  void begin() {
    raging = true;
    planNext(++storm);
  }

  /** Undoes every fault that can be undone. */
  void heal() {
    raging = false;
    ambushes = 0;
    List.copyOf(inForce).forEach(this::undo);
  }

  int strikes() {
    return strikes;
  }

  private void planNext(int ofStorm) {
    if (scenario.faults().contains(FaultKind.OLD_DISK)) {
      faults.backUp();
    }
    world.afterMs(
        dice.between(0, 2 * scenario.faultGapMs()),
        () -> {
          if (raging && storm == ofStorm) {
            strike(drawVictim());
            ambushes = dice.chance(0.5) ? dice.between(1, 3) : 0;
            planNext(ofStorm);
          }
        });
  }

  private SimulatedHost drawVictim() {
    List<RunCheck.Suspended> suspended = runs.suspended();
    return !suspended.isEmpty() && dice.chance(0.5)
        ? pool.host(dice.oneOf(suspended).machine().index())
        : dice.oneOf(pool.hosts());
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    int seen = messageKinds.add(envelope.body().getClass(), 1) + 1;
    if (ambushes > 0 && dice.chance(1.0 / (seen + 3))) {
      ambushes--;
      Machine victim = dice.chance(0.5) ? from : requireNonNull(world.machineAt(to));
      world.afterMicros(
          dice.logBetween(1, LONGEST_AMBUSH_DELAY_MICROS), () -> strike(pool.host(victim.index())));
    }
  }

  private void strike(SimulatedHost victim) {
    if (raging) {
      hold(faults.strike(dice.oneOf(scenario.faults()), victim));
    }
  }

  /** Adds one more fault to the storm, if it still rages by then. */
  void strikeAfterMs(long delayMs, Supplier<Faults.Strike> fault) {
    world.afterMs(
        delayMs,
        () -> {
          if (raging) {
            hold(fault.get());
          }
        });
  }

  private void hold(Faults.Strike strike) {
    log.accept("fault: " + strike.description());
    strikes++;
    inForce.add(strike);
    int shortestMs = dice.chance(0.5) ? 10 : 2000;
    world.afterMs(dice.logBetween(shortestMs, LONGEST_FAULT_MS), () -> undo(strike));
  }

  private void undo(Faults.Strike strike) {
    if (inForce.remove(strike)) {
      log.accept("undo: " + strike.description());
      strike.undo().run();
    }
  }
}
