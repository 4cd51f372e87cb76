package dev.allot.sim.roll;

import static java.util.Objects.requireNonNull;

import dev.allot.sim.pool.SimulatedDriver;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.driver.Machines;
import dev.allot.workload.driver.PeerEndpoint;
import dev.allot.workload.format.Workload;
import java.util.Collections;
import java.util.List;

/** Sends each call to a stable peer that answered {@code /readyz} when it was last asked. */
final class LoadBalancer implements Driver {
  private static final long PROBE_EVERY_MS = 2000;

  private final SimulatedPool pool;
  private final SimulatedDriver direct;
  private List<Integer> ready = List.of();

  LoadBalancer(SimulatedPool pool, Workload workload) {
    this.pool = pool;
    direct = new SimulatedDriver(pool, workload);
    probe();
  }

  private void probe() {
    ready =
        pool.stableHosts().stream()
            .filter(host -> host.ready() && requireNonNull(host.peer()).caughtUp())
            .map(host -> host.machine().index())
            .toList();
    pool.world().afterMs(PROBE_EVERY_MS, this::probe);
  }

  @Override
  public PeerEndpoint peer(int peer) {
    boolean usable = ready.isEmpty() || Collections.binarySearch(ready, peer) >= 0;
    return direct.peer(usable ? peer : ready.get(peer % ready.size()));
  }

  @Override
  public long nowMicros() {
    return direct.nowMicros();
  }

  @Override
  public void afterMicros(long delayMicros, Runnable action) {
    direct.afterMicros(delayMicros, action);
  }

  @Override
  public String address(int peer) {
    return direct.address(peer);
  }

  @Override
  public Machines machines() {
    return direct;
  }
}
