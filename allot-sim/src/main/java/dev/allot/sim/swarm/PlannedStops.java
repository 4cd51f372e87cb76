package dev.allot.sim.swarm;

import dev.allot.api.Reply;
import dev.allot.api.StopRequest;
import dev.allot.api.StopRequest.Action;
import dev.allot.api.Stops;
import dev.allot.peer.Peer;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.RunCheck;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.view.View;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** An operator who restarts and stops peers with the pool's leave, in storms and in calm. */
record PlannedStops(
    SimulatedPool pool,
    ViewCheck views,
    RunCheck runs,
    Faults faults,
    Operator operator,
    Dice dice) {
  /** Peers may go one at a time, each after its tasks. */
  private static final long MOST_MS_A_PEER = 120_000;

  private static final long READ_THE_STATUS_AFTER_MS = 60_000;

  /** Restarts some peers or all, or stops the pool. That may be called off in the storm. */
  Faults.Strike strike() {
    boolean ofPool = dice.chance(0.2);
    StopRequest request = ofPool ? StopRequest.ALL : someOrAll();
    if (dice.chance(0.5)) {
      request = request.withTaskWait(Duration.ofMillis(dice.logBetween(1, 10_000)));
    }
    Action action = ofPool ? Action.STOP : Action.RESTART;
    send(action, request);
    return new Faults.Strike(
        action + " " + request,
        dice.chance(0.3) ? () -> send(Action.CANCEL, StopRequest.ALL) : () -> {});
  }

  /**
   * Whether no stop is planned and no peer is down. Otherwise it sees to that, so call it again.
   */
  boolean settle() {
    List<SimulatedHost> down =
        pool.hosts().stream().filter(SimulatedHost::stoppedWithLeave).toList();
    down.forEach(faults::restartSoon);
    if (anyPlanned()) {
      send(Action.CANCEL, StopRequest.ALL);
    }
    return down.isEmpty() && !anyPlanned();
  }

  /** Restarts every peer of a calm pool, which must start no task again. */
  String roll() {
    List<Peer> before = pool.hosts().stream().map(SimulatedHost::peer).toList();
    StopRequest request = StopRequest.ALL.withPercent(dice.logBetween(20, 100));
    carryOut(
        Action.RESTART,
        request,
        () ->
            !anyPlanned()
                && pool.hosts().stream().map(SimulatedHost::peer).noneMatch(before::contains));
    return "rolled the pool by " + request;
  }

  /** Stops a calm pool, loses as many disks as a power cut could spare, and starts it again. */
  String stopPool() {
    carryOut(
        Action.STOP,
        StopRequest.ALL,
        () -> pool.hosts().stream().allMatch(SimulatedHost::stoppedWithLeave));
    List<SimulatedHost> stable = pool.stableHosts();
    List<SimulatedHost> lost = dice.someOf(stable, Math.min(2, stable.size() / 4));
    lost.forEach(faults::wipeFreely);
    pool.hosts().forEach(faults::restartSoon);
    return "stopped the pool, and wiped " + lost;
  }

  private void carryOut(Action action, StopRequest request, BooleanSupplier done) {
    long cutShort = runs.runsCutShort();
    long deadlineMs = pool.world().nowMs() + MOST_MS_A_PEER * pool.hosts().size();
    send(action, request);
    if (!pool.await(done, READ_THE_STATUS_AFTER_MS)) {
      operator.forgetDisksThatHoldAStop();
    }
    Promise.PROGRESS.require(
        pool.await(done, deadlineMs - pool.world().nowMs()), "%s %s does not end", action, request);
    Promise.PROGRESS.require(
        runs.runsCutShort() == cutShort, "%s %s killed a task", action, request);
  }

  private StopRequest someOrAll() {
    List<SimulatedHost> some = dice.someOf(pool.hosts(), dice.logBetween(1, pool.hosts().size()));
    StopRequest named =
        StopRequest.of(some.stream().map(SimulatedHost::name).toArray(String[]::new));
    return (dice.chance(0.5) ? StopRequest.ALL : named).withPercent(dice.logBetween(10, 100));
  }

  private boolean anyPlanned() {
    View view = views.latest();
    return !view.goneWithStops().isEmpty()
        || view.members().stream().anyMatch(member -> member.plannedStop().requested());
  }

  private void send(Action action, StopRequest request) {
    StopRequest dated = request.asOf(views.latest().epoch());
    dice.oneOf(pool.hosts())
        .<Stops>call(
            (api, reply) -> api.planStops(action, dated, reply), Reply.of(_ -> {}, _ -> {}));
  }
}
