package dev.allot.sim.swarm;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.Upgrade;
import dev.allot.env.Release;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A pool of two releases. Its first peer starts on the earlier, and any other start may be on
 * either. Its operator tries to finish at any moment, and upgrades a peer that says it must.
 */
final class UpgradeFaults implements Observer {
  private static final int FROM_LEVEL = Release.OWN.lowestLevel();
  private static final Release EARLIER = new Release("earlier", FROM_LEVEL, FROM_LEVEL);
  private static final Release LATER = new Release("later", FROM_LEVEL, FROM_LEVEL + 1);
  private static final String REFUSAL = EARLIER.whyNotAt(LATER.highestLevel());

  private static final List<Double> FORWARD_SHARES = List.of(0.0, 0.5, 0.9, 1.0, 1.0, 1.0);
  private static final int TRIES_TO_FINISH = 6;

  private final SimulatedPool pool;
  private final Nemesis nemesis;
  private final Dice dice;
  private final Consumer<String> log;
  private final Set<SimulatedHost> onEarlier = new HashSet<>();

  /** How likely a peer is to start on the later release. */
  private double forward;

  private boolean begun;

  UpgradeFaults(SimulatedPool pool, Nemesis nemesis, Dice dice, Consumer<String> log) {
    this.nemesis = nemesis;
    this.pool = pool;
    this.dice = dice;
    this.log = log;
    forward = dice.oneOf(FORWARD_SHARES);
    pool.forEveryHost(host -> host.install(() -> releaseFor(host)));
  }

  private Release releaseFor(SimulatedHost host) {
    // A real process would exit on such a folder before it did anything.
    if (host.machine().disk().stamp() > FROM_LEVEL || (begun && dice.chance(forward))) {
      onEarlier.remove(host);
      return LATER;
    }
    begun = true;
    onEarlier.add(host);
    return EARLIER;
  }

  void joinStorm() {
    for (int left = dice.between(1, 4); left > 0; left--) {
      nemesis.strikeAfterMs(dice.logBetween(100, 15_000), this::roll);
    }
  }

  /** It is far more hurried than the manual allows. */
  private Faults.Strike roll() {
    forward = dice.oneOf(FORWARD_SHARES);
    var going = new ArrayDeque<>(dice.someOf(pool.hosts(), pool.hosts().size()));
    going.removeIf(host -> forward == (onEarlier.contains(host) ? 0 : 1));
    rollOn(going, dice.logBetween(10, 2000));
    for (int left = TRIES_TO_FINISH; left > 0; left--) {
      pool.world().afterMs(dice.logBetween(100, 15_000), this::finishAsAPeerGoesBack);
    }
    return new Faults.Strike(
        "roll %s of the peers forward, and the rest back".formatted(forward), going::clear);
  }

  private void rollOn(Deque<SimulatedHost> going, int gapMs) {
    if (going.isEmpty()) {
      return;
    }
    restart(going.remove());
    pool.world().afterMs(gapMs, () -> rollOn(going, gapMs));
  }

  private void finishAsAPeerGoesBack() {
    SimulatedHost asked = dice.oneOf(pool.hosts());
    asked.call(
        PoolApi::finishUpgrade,
        Reply.<Upgrade>of(
            upgrade -> log.accept("operator: finished at level " + upgrade.level()),
            error -> log.accept("operator: " + asked + " did not finish: " + error)));
    if (dice.chance(0.5)) {
      nemesis.strikeAfterMs(dice.between(0, 10), this::takeOneBack);
    }
  }

  private Faults.Strike takeOneBack() {
    SimulatedHost host = dice.oneOf(pool.hosts());
    forward = 0;
    restart(host);
    return new Faults.Strike("take " + host + " back", () -> {});
  }

  @Override
  public void log(Machine machine, String event) {
    if (event.endsWith(REFUSAL)) {
      upgradeSoon(pool.host(machine.index()));
    }
  }

  /** A refused recovery may be the only sign that a finish was voted for. */
  void heed(ApiError refusal) {
    if (refusal.message().contains("finished its upgrade to level " + LATER.highestLevel())) {
      pool.hosts().forEach(this::upgradeSoon);
    }
  }

  private void upgradeSoon(SimulatedHost host) {
    pool.world()
        .afterMs(
            dice.logBetween(10, 3000),
            () -> {
              if (onEarlier.contains(host)) {
                forward = 1;
                restart(host);
              }
            });
  }

  private void restart(SimulatedHost host) {
    if (host.machine().running()) {
      host.machine().crash();
      pool.start(host);
    }
  }
}
