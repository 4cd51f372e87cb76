package dev.allot.sim.swarm;

import dev.allot.env.NodeId;
import dev.allot.membership.local.FolderState;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;

/**
 * Faults that make one peer look like another. Hosts are named after their addresses, so a machine
 * that is handed an address gets the host name with it.
 */
record IdentityFaults(
    SimulatedPool pool, FaultTargets targets, Faults faults, Losses losses, Dice dice) {
  private static final int MOST_HOSTS = 20;

  /** One that may strike beside any other fault. */
  Faults.Strike strike() {
    SimulatedHost victim = dice.oneOf(pool.hosts());
    if (pool.hosts().size() >= MOST_HOSTS) {
      return moveFolder(victim);
    }
    return switch (dice.between(0, 3)) {
      case 0 -> handOnAddresses();
      case 1 -> failOver(victim);
      case 2 -> moveFolder(victim);
      default -> startCopy(victim);
    };
  }

  /** Machines lose power and move, and new ones start at their addresses before they are back. */
  private Faults.Strike handOnAddresses() {
    List<SimulatedHost> movers =
        targets.around(dice.oneOf(pool.hosts())).stream().limit(3).toList();
    Faults.machines(movers).forEach(Machine::powerOff);
    movers.stream().map(this::standbyFor).toList().forEach(pool::start);
    return new Faults.Strike(
        "hand the addresses of " + movers + " to new machines",
        () -> movers.forEach(faults::restartSoon));
  }

  /** A standby gets the address of a peer that is only cut off, and still runs its tasks. */
  private Faults.Strike failOver(SimulatedHost active) {
    Fabric.Split split = pool.world().network().split(List.of(active.machine()));
    SimulatedHost standby = standbyFor(active);
    pool.start(standby);
    return new Faults.Strike(
        "cut off %s, and give its address to a standby at %s".formatted(active, standby),
        () -> {
          split.heal();
          active.machine().crash();
          faults.restartSoon(active);
        });
  }

  private SimulatedHost standbyFor(SimulatedHost host) {
    SimulatedHost standby = pool.add(host.group());
    pool.world().swapAddresses(host.machine(), standby.machine());
    return standby;
  }

  private Faults.Strike moveFolder(SimulatedHost host) {
    host.editFolder(FolderState::moved);
    host.takeNodeId(new NodeId(dice.between(1_000, Integer.MAX_VALUE - 1)));
    faults.discardBackups(host);
    losses.noteFolderMoved();
    return new Faults.Strike(
        "move the folder of " + host + " to another node", () -> faults.restartSoon(host));
  }

  /**
   * A copy of an empty folder is a new peer, and one of a folder just said to have moved is that.
   */
  private Faults.Strike startCopy(SimulatedHost original) {
    byte[] state = original.machine().disk().file(FolderState.FILE);
    if (state == null || FolderState.decode(state).node() == null) {
      return moveFolder(original);
    }
    SimulatedHost copy = outsider(original);
    copy.machine().disk().restore(original.machine().disk().snapshot());
    pool.start(copy);
    return new Faults.Strike(
        "start a copy of the folder of %s at %s".formatted(original, copy),
        copy.machine()::powerOff);
  }

  /**
   * Beside a whole pool, starts peers with a member's node id, folder or address. They must stay
   * out, even while that member restarts.
   */
  String startDoubles() {
    SimulatedHost member = dice.oneOf(targets.replicas());
    List<SimulatedHost> doubles =
        new ArrayList<>(List.of(outsider(member), outsider(member), outsider(member)));
    doubles.get(0).takeNodeIdOf(member);
    doubles.get(1).machine().disk().restore(member.machine().disk().snapshot());
    doubles.get(1).editFolder(FolderState::moved);
    doubles.get(2).advertise(member.machine().address());
    doubles.forEach(pool::start);
    pool.world().runForMs(dice.between(5000, 20_000));
    doubles.removeLast().machine().powerOff();
    member.machine().crash();
    pool.world().runForMs(dice.logBetween(1, 30_000));
    pool.start(member);
    return "started doubles of %s at %s, and restarted it".formatted(member, doubles);
  }

  /** A host that no other fault restarts, and that a whole pool does not include. */
  private SimulatedHost outsider(SimulatedHost like) {
    SimulatedHost host = pool.add(like.group());
    pool.retire(host);
    return host;
  }
}
