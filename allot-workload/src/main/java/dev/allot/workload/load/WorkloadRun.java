package dev.allot.workload.load;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.LedgerReport;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a workload on a founded pool. It waits for the pool to settle, submits and injects
 * faults, drains, and audits the ledger. Each phase ends in bounded time.
 */
public final class WorkloadRun {
  /**
   * How the load meets its pool.
   *
   * @param keyPrefix starts every key, and must be new to the pool
   * @param foreignPeers for a pool that others started and may harm: how many of its peers the
   *     driver can call. Live slots are then taken from the views.
   */
  public record Options(String keyPrefix, @Nullable Integer foreignPeers) {
    public static final Options DEFAULT = new Options("t", null);
  }

  private enum Phase {
    SETTLING,
    LOADING,
    HEALING,
    DRAINING,
    AUDITING,
    FINISHED
  }

  private static final long POLL_MS = 500;

  /** Long enough for a result that is wrongly recorded twice to come down the feed. */
  private static final long LINGER_MS = 1500;

  /** Past the 60 s in which a removed peer's holdings must be back. */
  private static final long CLOSING_LIMIT_MICROS = 75_000_000;

  private final Client client;
  private final Options options;
  private final Streams streams;
  private final FaultRunner faults;
  private final Settling settling;
  private final List<Feed> feeds = new ArrayList<>();
  private final List<Runnable> onLoading = new ArrayList<>();
  private Phase phase = Phase.SETTLING;

  public WorkloadRun(Workload workload, Driver driver, Options options) {
    this.options = options;
    // The streams draw from the seed itself, so the load's other choices take its complement.
    SplittableRandom random = new SplittableRandom(~workload.seed());
    Clock clock = new Clock(driver);
    int peers = requireNonNullElse(options.foreignPeers(), workload.initialPeers().size());
    CallTargets targets =
        new CallTargets(
            peers,
            peer -> options.foreignPeers() == null && workload.groupOf(peer).workerOnly(),
            clock,
            random.split());
    History history = new History(workload, options.keyPrefix());
    ClientPaths paths =
        new ClientPaths(driver, clock, targets, new SplittableRandom(~workload.seed() + 1));
    client = new Client(driver, clock, targets, new Calls(driver, clock, targets), paths, history);
    streams = new Streams(client, random.split());
    faults = new FaultRunner(client, random.split());
    settling =
        new Settling(client, () -> feeds.stream().allMatch(Feed::caughtUp), this::load, this::fail);
  }

  public void start() {
    feeds.addAll(Feed.follow(client, streams::finished));
    settling.poll();
  }

  /** Runs the action at the first submission, from which the workload's times count. */
  public void whenLoading(Runnable action) {
    onLoading.add(action);
  }

  public boolean finished() {
    return phase == Phase.FINISHED;
  }

  public History history() {
    return client.history();
  }

  public String progress() {
    if (phase == Phase.SETTLING) {
      return "settling: waiting for " + settling.waitingFor();
    }
    return String.format(
        Locale.ROOT,
        "%s: at %d s (load ends at %.0f), %,d accepted, %,d finished",
        phase.name().toLowerCase(Locale.ROOT),
        client.clock().now() / 1_000_000,
        client.workload().runS(),
        streams.accepted(),
        streams.finished());
  }

  private void load(int shards) {
    phase = Phase.LOADING;
    history().setOriginMicros(client.clock().restart());
    client.targets().forgive();
    onLoading.forEach(Runnable::run);
    Watcher watcher =
        new Watcher(client, faults::lastActAt, shards, options.foreignPeers() != null);
    if (options.foreignPeers() == null) {
      IntStream.range(0, client.workload().initialPeers().size())
          .forEach(peer -> client.recordLiveness(peer, true));
    }
    watcher.start();
    faults.start();
    streams.start();
    client.clock().at(Workload.micros(client.workload().runS()), () -> heal(watcher));
  }

  private void heal(Watcher watcher) {
    phase = Phase.HEALING;
    streams.stop();
    if (faults.over()) {
      phase = Phase.DRAINING;
      new Drain(client, streams, () -> linger(watcher)).sweep();
    } else {
      client.clock().afterMs(POLL_MS, () -> heal(watcher));
    }
  }

  private void linger(Watcher watcher) {
    phase = Phase.AUDITING;
    long deadline = client.clock().now() + CLOSING_LIMIT_MICROS;
    client.clock().afterMs(LINGER_MS, () -> close(watcher, deadline));
  }

  private void close(Watcher watcher, long deadline) {
    watcher.askForMembers(() -> watcher.audit(audit -> takeClosingAudit(audit, watcher, deadline)));
  }

  private void takeClosingAudit(Optional<LedgerReport> audit, Watcher watcher, long deadline) {
    long now = client.clock().now();
    Optional<LedgerReport> whole = audit.filter(report -> report.unreachableShards().isEmpty());
    boolean atRest = !history().members().removedPeerStillHolds() && !faults.anyLeaving();
    if (now < deadline && (whole.isEmpty() || !atRest)) {
      client.clock().afterMs(POLL_MS, () -> close(watcher, deadline));
    } else if (whole.isEmpty()) {
      String missing = audit.map(a -> "shards " + a.unreachableShards()).orElse("the pool");
      fail("the closing audit got no answer from " + missing);
    } else {
      history().audits().close(whole.get(), now);
      if (faults.anyLeaving()) {
        history().failures().add("a peer that was asked to leave never did");
      }
      finish();
    }
  }

  private void fail(String why) {
    history().failures().add(why);
    finish();
  }

  private void finish() {
    phase = Phase.FINISHED;
    history().setEndedAt(client.clock().now());
    client.clock().stop();
  }
}
