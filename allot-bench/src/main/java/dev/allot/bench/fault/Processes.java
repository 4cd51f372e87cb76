package dev.allot.bench.fault;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.MoreExecutors;
import dev.allot.bench.http.LoadThread;
import dev.allot.cli.local.LocalPeer;
import dev.allot.workload.driver.Machines;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Acts on a local pool's processes. Acts block, so each peer's run in order on other threads. */
public final class Processes implements Machines, AutoCloseable {
  private final List<LocalPeer> peers;
  private final Path dir;
  private final LoadThread thread;
  private final Firewall firewall;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("fault-", 0).daemon().factory());
  private final List<Executor> byPeer = new ArrayList<>();
  private final Executor network = MoreExecutors.newSequentialExecutor(threads);
  private final AtomicReference<Firewall.@Nullable Rules> rulesOwed = new AtomicReference<>();
  private final Set<Integer> meantToRun = ConcurrentHashMap.newKeySet();
  private final Set<Integer> paused = ConcurrentHashMap.newKeySet();
  private final long[] clockOffsetsMs;
  private final long[] diskDelaysMs;
  private final long[] networkDelaysMs;
  private final Map<Integer, Double> losses = new HashMap<>();
  private List<Split> splits = List.of();
  private long gossipLagMs;

  /** {@code dir} holds the tampering files, and takes the copies of disks. */
  public Processes(List<LocalPeer> peers, Path dir, LoadThread thread) {
    this.peers = peers;
    this.dir = dir;
    this.thread = thread;
    firewall =
        new Firewall(
            peers.stream().map(p -> HostAndPort.fromString(p.address()).getHost()).toList());
    clockOffsetsMs = new long[peers.size()];
    diskDelaysMs = new long[peers.size()];
    networkDelaysMs = new long[peers.size()];
    for (LocalPeer peer : peers) {
      byPeer.add(MoreExecutors.newSequentialExecutor(threads));
      if (peer.isAlive()) {
        meantToRun.add(peer.index());
      }
    }
  }

  /** Creates the file through which a peer that is yet to start will be tampered with. */
  public static Path prepareTampering(Path dir, int peer) {
    Tampering.Settings.NONE.writeTo(tamperingFile(dir, peer));
    return tamperingFile(dir, peer);
  }

  /** Tells of each peer that ends though no fault ended it, as one does on a broken invariant. */
  public void lookForDeaths(Consumer<String> onDeath) {
    for (int peer : meantToRun) {
      if (!peers.get(peer).isAlive()) {
        // Asked again in its turn, as an act may be just about to account for it.
        act(
            peer,
            process -> {
              if (!process.isAlive() && meantToRun.remove(peer)) {
                onDeath.accept(process.withEndOfLog("ended by itself"));
              }
            });
      }
    }
  }

  @Override
  public void start(int peer) {
    act(
        peer,
        process -> {
          process.start();
          meantToRun.add(peer);
        });
  }

  @Override
  public void kill(int peer) {
    act(
        peer,
        process -> {
          meantToRun.remove(peer);
          process.kill();
        });
  }

  @Override
  public void leave(int peer, Runnable onLeft) {
    act(
        peer,
        process -> {
          meantToRun.remove(peer);
          process.stop();
          process
              .process()
              .ifPresentOrElse(
                  handle -> {
                    var _ = handle.onExit().thenRunAsync(() -> left(process, onLeft), threads);
                  },
                  () -> left(process, onLeft));
        });
  }

  @Override
  public void pause(int peer) {
    act(
        peer,
        process -> {
          paused.add(peer);
          process.pause();
        });
  }

  @Override
  public void resume(int peer) {
    act(
        peer,
        process -> {
          paused.remove(peer);
          process.resume();
        });
  }

  @Override
  public void wipeDisk(int peer) {
    act(peer, LocalPeer::wipe);
  }

  /** The peer stands still meanwhile, so that the copy is what a crash would have left. */
  @Override
  public void copyDisk(int peer, int copy) {
    act(
        peer,
        process -> {
          process.pause();
          process.copyDataTo(dir.resolve("disk-" + copy));
          if (!paused.contains(peer)) {
            process.resume();
          }
        });
  }

  @Override
  public void restoreDisk(int peer, int copy) {
    act(peer, process -> process.replaceDataWith(dir.resolve("disk-" + copy)));
  }

  @Override
  public void setSplits(List<Split> splits) {
    this.splits = splits;
    changeFirewall();
  }

  @Override
  public void setDiskDelay(int peer, long delayMs) {
    diskDelaysMs[peer] = delayMs;
    tamper(peer);
  }

  @Override
  public void setNetworkDelay(int peer, long delayMs, double loss) {
    networkDelaysMs[peer] = delayMs;
    tamper(peer);
    if (loss != losses.getOrDefault(peer, 0.0)) {
      losses.compute(peer, (_, _) -> loss > 0 ? loss : null);
      changeFirewall();
    }
  }

  @Override
  public void setGossipLag(long lagMs) {
    gossipLagMs = lagMs;
    IntStream.range(0, peers.size()).forEach(this::tamper);
  }

  @Override
  public void setClockOffset(int peer, long offsetMs) {
    clockOffsetsMs[peer] = offsetMs;
    tamper(peer);
  }

  @Override
  public void close() {
    threads.close();
  }

  private void left(LocalPeer process, Runnable onLeft) {
    process.kill(); // Returns once the exit is known everywhere, so that a start cannot race it.
    thread.execute(onLeft);
  }

  /** Peers are struck one call at a time, so only the latest state is worth a run of nft. */
  private void changeFirewall() {
    rulesOwed.set(new Firewall.Rules(splits, Map.copyOf(losses)));
    thread.execute(() -> network.execute(() -> thread.guard(this::enforceLatestRules)));
  }

  private void enforceLatestRules() {
    Firewall.Rules rules = rulesOwed.getAndSet(null);
    if (rules != null) {
      firewall.enforce(rules);
    }
  }

  private void tamper(int peer) {
    var settings =
        new Tampering.Settings(
            gossipLagMs, clockOffsetsMs[peer], diskDelaysMs[peer], networkDelaysMs[peer]);
    act(peer, _ -> settings.writeTo(tamperingFile(dir, peer)));
  }

  private void act(int peer, Consumer<LocalPeer> act) {
    byPeer.get(peer).execute(() -> thread.guard(() -> act.accept(peers.get(peer))));
  }

  private static Path tamperingFile(Path dir, int peer) {
    return dir.resolve("tampering-" + peer + ".json");
  }
}
