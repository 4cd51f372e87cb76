package dev.allot.sim.pool;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Address;
import dev.allot.lane.Lane;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.driver.Machines;
import dev.allot.workload.driver.PeerEndpoint;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lets a workload's load and faults act on a simulated pool. */
public final class SimulatedDriver implements Driver, Machines {
  private final SimulatedPool pool;
  private final World world;
  private final Workload workload;
  private final Map<Integer, Disk.Snapshot> copies = new HashMap<>();
  private final Map<Integer, Long> clockOffsetsMs = new HashMap<>();
  private List<Fabric.Split> splits = List.of();

  public SimulatedDriver(SimulatedPool pool, Workload workload) {
    this.pool = pool;
    this.world = pool.world();
    this.workload = workload;
  }

  @Override
  public long nowMicros() {
    return world.nowMicros();
  }

  @Override
  public void afterMicros(long delayMicros, Runnable action) {
    world.afterMicros(delayMicros, action);
  }

  @Override
  public PeerEndpoint peer(int peer) {
    return new HostCalls(host(peer));
  }

  @Override
  public String address(int peer) {
    return machine(peer).address().toString();
  }

  @Override
  public List<String> computeCommand(long cpuMs) {
    return List.of("compute", Double.toString(cpuMs / 1e3));
  }

  @Override
  public Machines machines() {
    return this;
  }

  @Override
  public List<Integer> peersWithDuties(List<String> lanes) {
    AgreedView view = (AgreedView) requireNonNull(requireNonNull(host(0).peer()).view());
    List<Address> addresses = new ArrayList<>(List.of(view.voters().getFirst().address()));
    for (int place = 0; place < Lane.DEFAULT_SHARDS; place++) {
      for (String lane : lanes) {
        List<Integer> shards = requireNonNull(view.poolConfig().lanes().leaf(lane)).firstShards();
        addresses.add(
            view.shards().set(shards.get(place % shards.size())).seats().getFirst().address());
      }
    }
    return addresses.stream()
        .map(address -> requireNonNull(world.machineAt(address)).index())
        .distinct()
        .toList();
  }

  @Override
  public void start(int peer) {
    pool.start(host(peer));
  }

  @Override
  public void kill(int peer) {
    machine(peer).crash();
  }

  @Override
  public void leave(int peer, Runnable onLeft) {
    host(peer).leave(onLeft);
  }

  @Override
  public void pause(int peer) {
    machine(peer).pause();
  }

  @Override
  public void resume(int peer) {
    machine(peer).resume();
  }

  @Override
  public void wipeDisk(int peer) {
    machine(peer).disk().wipe();
  }

  @Override
  public void copyDisk(int peer, int copy) {
    copies.put(copy, machine(peer).disk().snapshot());
  }

  @Override
  public void restoreDisk(int peer, int copy) {
    machine(peer).disk().restore(requireNonNull(copies.remove(copy)));
  }

  @Override
  public void setSplits(List<Split> wanted) {
    splits.forEach(Fabric.Split::heal);
    splits = wanted.stream().map(this::cut).toList();
  }

  private Fabric.Split cut(Split split) {
    List<Machine> side = split.peers().stream().map(this::machine).toList();
    return split.oneWay() ? world.network().splitOneWay(side) : world.network().split(side);
  }

  @Override
  public void setGossipLag(long lagMs) {
    world.network().setGossipLagMs(lagMs);
  }

  @Override
  public void setDiskDelay(int peer, long delayMs) {
    machine(peer).disk().setSyncDelayMs(delayMs);
  }

  @Override
  public void setNetworkDelay(int peer, long delayMs, double loss) {
    world.network().setSlowSender(machine(peer), delayMs, loss);
  }

  @Override
  public void setClockOffset(int peer, long offsetMs) {
    long formerMs = requireNonNullElse(clockOffsetsMs.put(peer, offsetMs), 0L);
    machine(peer).moveWallClockMs(offsetMs - formerMs);
  }

  private Machine machine(int peer) {
    return host(peer).machine();
  }

  private SimulatedHost host(int peer) {
    while (pool.hosts().size() <= peer) {
      pool.add(workload.groupOf(pool.hosts().size()));
    }
    return pool.host(peer);
  }
}
