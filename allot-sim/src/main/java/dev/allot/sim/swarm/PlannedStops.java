package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import dev.allot.api.StopRequest;
import dev.allot.api.StopRequest.Action;
import dev.allot.api.Stops;
import dev.allot.env.PeerId;
import dev.allot.peer.Peer;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.RunCheck;
import dev.allot.sim.check.StopCheck;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Fabric;
import dev.allot.view.View;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** An operator who restarts and stops peers with the pool's leave, in storms and in calm. */
record PlannedStops(
    SimulatedPool pool,
    ViewCheck views,
    RunCheck runs,
    StopCheck answers,
    Faults faults,
    Operator operator,
    Dice dice) {
  /** Peers may go one at a time, each after its tasks. */
  private static final long MOST_MS_A_PEER = 120_000;

  private static final long READ_THE_STATUS_AFTER_MS = 60_000;

  /** Restarts or stops some peers, or all. That may be called off in the storm. */
  Faults.Strike strike() {
    boolean ofPool = dice.chance(0.2);
    StopRequest request = ofPool ? StopRequest.ALL : someOrAll();
    if (dice.chance(0.5)) {
      request = request.withTaskWait(Duration.ofMillis(dice.logBetween(1, 10_000)));
    }
    Action action = ofPool || (!request.all() && dice.chance(0.3)) ? Action.STOP : Action.RESTART;
    send(action, request);
    StopRequest cancel = new StopRequest(request.peers(), request.all(), null, null, null);
    return new Faults.Strike(
        action + " " + request, dice.chance(0.3) ? () -> send(Action.CANCEL, cancel) : () -> {});
  }

  /** Retires that peer if a calm pool lets it go, and otherwise calls that off. */
  void tryToStop(SimulatedHost host) {
    send(Action.STOP, StopRequest.of(requireNonNull(host.peer()).id().toString()));
    if (pool.await(host::stoppedWithLeave, READ_THE_STATUS_AFTER_MS)) {
      pool.retire(host);
    }
    demandSettled();
  }

  /** Storms seldom last until a peer that is to stop has been removed, and has joined again. */
  String askBehindASplit() {
    SimulatedHost host = dice.oneOf(pool.hosts());
    SimulatedHost door =
        dice.oneOf(pool.stableHosts().stream().filter(other -> !other.equals(host)).toList());
    PeerId id = requireNonNull(host.peer()).id();
    StopRequest request = StopRequest.of(host.name());
    send(door, dice.chance(0.5) ? Action.STOP : Action.RESTART, request);
    pool.world().runForMs(dice.logBetween(1, 8000));
    Fabric.Split split = pool.world().network().split(List.of(host.machine()));
    pool.await(() -> views.removed(id), MOST_MS_A_PEER);
    if (dice.chance(0.5)) {
      send(door, Action.CANCEL, request);
      pool.world().runForMs(dice.logBetween(1, 3000));
    }
    split.heal();
    pool.await(host::stoppedWithLeave, READ_THE_STATUS_AFTER_MS);
    demandSettled();
    return "cut " + host + " off while it was to stop";
  }

  private void demandSettled() {
    Promise.PROGRESS.require(pool.await(this::settle, MOST_MS_A_PEER), "a stop is not called off");
  }

  void stopAll() {
    carryOut(
        Action.STOP,
        StopRequest.ALL,
        () -> pool.hosts().stream().allMatch(SimulatedHost::stoppedWithLeave));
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

  /** Restarts these peers of a calm pool, however long their tasks make that take. */
  void restart(List<SimulatedHost> hosts, long withinMs) {
    List<Peer> before = hosts.stream().map(SimulatedHost::peer).toList();
    send(
        Action.RESTART,
        StopRequest.of(hosts.stream().map(SimulatedHost::name).toArray(String[]::new))
            .withPercent(100));
    BooleanSupplier done =
        () -> !anyPlanned() && hosts.stream().map(SimulatedHost::peer).noneMatch(before::contains);
    if (!pool.await(done, READ_THE_STATUS_AFTER_MS)) {
      operator.forgetDisksThatHoldAStop();
    }
    Promise.PROGRESS.require(pool.await(done, withinMs), "the restart of %s does not end", hosts);
  }

  /** Stops a calm pool, loses as many disks as a power cut could spare, and starts it again. */
  String stopPool() {
    stopAll();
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
    send(dice.oneOf(pool.hosts()), action, request);
  }

  private void send(SimulatedHost door, Action action, StopRequest request) {
    StopRequest dated = request.asOf(views.latest().epoch());
    door.<Stops>call(
        (api, reply) -> api.planStops(action, dated, reply), answers.sending(action, request));
  }
}
