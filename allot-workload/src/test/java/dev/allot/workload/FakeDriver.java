package dev.allot.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.FakePool.Bug;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.driver.Machines;
import dev.allot.workload.driver.PeerEndpoint;
import dev.allot.workload.format.Workload;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.load.WorkloadRun;
import dev.allot.workload.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/** Runs a workload on a {@link FakePool} in simulated time. */
final class FakeDriver implements Driver, Machines {
  private record Timer(long at, long order, Runnable action) {}

  final FakePool pool;
  final WorkloadRun run;

  /** Each act on the machines, as "SECONDS ACT". */
  final List<String> acts = new ArrayList<>();

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::order));
  private final Map<Integer, String> live = new HashMap<>();
  private final Set<Integer> cutOff = new HashSet<>();
  private long now = 1_000_000_000;
  private long timersSet;

  FakeDriver(Workload workload, Bug bug) {
    pool = new FakePool(workload, this, bug);
    for (int peer = 0; peer < workload.initialPeers().size(); peer++) {
      live.put(peer, pool.admit(address(peer)));
    }
    run = new WorkloadRun(workload, this, WorkloadRun.Options.DEFAULT);
  }

  Report runAndJudge() {
    run.start();
    while (!run.finished()) {
      Timer timer = timers.remove();
      now = timer.at();
      timer.action().run();
    }
    return Judge.judge(run.history(), pool.runs);
  }

  void atSecond(double second, Runnable action) {
    run.whenLoading(() -> afterMicros(Workload.micros(second), action));
  }

  @Override
  public long nowMicros() {
    return now;
  }

  @Override
  public void afterMicros(long delayMicros, Runnable action) {
    timers.add(new Timer(now + delayMicros, timersSet++, action));
  }

  @Override
  public PeerEndpoint peer(int peer) {
    return new FakeCalls(this, peer);
  }

  boolean isLive(int peer) {
    return live.containsKey(peer);
  }

  boolean isCutOff(int peer) {
    return cutOff.contains(peer);
  }

  @Override
  public String address(int peer) {
    return "machine" + peer;
  }

  @Override
  public Machines machines() {
    return this;
  }

  @Override
  public void start(int peer) {
    note("start " + peer);
    assertThat(live.put(peer, pool.admit(address(peer)))).isNull();
  }

  @Override
  public void kill(int peer) {
    note("kill " + peer);
    pool.silence(requireNonNull(live.remove(peer)));
  }

  @Override
  public void leave(int peer, Runnable onLeft) {
    note("leave " + peer);
    afterMicros(
        5_000_000,
        () -> {
          pool.remove(requireNonNull(live.remove(peer)));
          onLeft.run();
        });
  }

  @Override
  public void pause(int peer) {
    note("pause " + peer);
    pool.silence(requireNonNull(live.remove(peer)));
  }

  @Override
  public void resume(int peer) {
    note("resume " + peer);
    live.put(peer, pool.admit(address(peer)));
  }

  @Override
  public void wipeDisk(int peer) {
    note("wipe " + peer);
  }

  @Override
  public void copyDisk(int peer, int copy) {
    note("copy " + peer);
  }

  @Override
  public void restoreDisk(int peer, int copy) {
    note("restore " + peer);
  }

  @Override
  public void setSplits(List<Split> splits) {
    note("splits " + splits.stream().map(split -> split.peers().size()).toList());
    cutOff.clear();
    splits.forEach(split -> cutOff.addAll(split.peers()));
    pool.split = !splits.isEmpty();
  }

  @Override
  public void setGossipLag(long lagMs) {
    note("lag " + lagMs);
  }

  @Override
  public void setDiskDelay(int peer, long delayMs) {
    note("disk " + delayMs);
  }

  @Override
  public void setNetworkDelay(int peer, long delayMs, double loss) {
    note("network " + delayMs + " " + loss);
  }

  @Override
  public void setClockOffset(int peer, long offsetMs) {
    note("clock " + offsetMs);
  }

  private void note(String act) {
    acts.add((now - run.history().originMicros()) / 1_000_000 + " " + act);
  }
}
