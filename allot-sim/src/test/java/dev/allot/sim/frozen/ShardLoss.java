package dev.allot.sim.frozen;

import dev.allot.api.LedgerReport;
import dev.allot.ledger.Mint;
import dev.allot.ledger.Purse;
import dev.allot.sim.check.AuditCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.ReplicaSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A busy pool loses the four replicas of one shard and some workers, and later gets them back. */
public final class ShardLoss {
  static final String UNFUNDED = "the live lanes lack allowance";
  static final String OFF_SHARE = "a lane is off its share of the live slots";
  static final String UNDER_MINTED = "less was minted than is frozen";
  static final String OVER_MINTED = "more was minted than is frozen";
  static final String NOT_FROZEN = "the amount out of reach changed";
  static final String MISREPORTED = "the audit does not say how much is frozen";
  static final String UNBALANCED = "the audit does not balance after the return";

  private static final int LOST_WORKERS = 3;
  private static final long LIVE_SLOTS = (BusyPool.PEERS - 4 - LOST_WORKERS) * BusyPool.SLOTS_EACH;
  private static final long AHEAD_MS = Mint.ROUNDS_AHEAD * Mint.roundMs((int) LIVE_SLOTS);
  private static final long DEPOSITS_MS = LIVE_SLOTS * Purse.DEPOSIT_MS;

  /** Audits are a second apart, and count what is minted in the 3.5 s that they wait. */
  private static final long LEEWAY_MS = LIVE_SLOTS * 5000;

  private static final long RECOVERY_MS = 20_000;
  private static final long SHARE_WINDOW_MS = 5000;
  private static final long SAMPLE_MS = 100;

  /** Just after the crash, a lane that lost more than the others is paid back at their cost. */
  private static final long REPAYING_MS = 20_000;

  private static final double REPAYING_LEEWAY = 0.04;

  /** Longer than all that was minted ahead would last. */
  private static final long OUTAGE_MS = 150_000;

  private final BusyPool busy = new BusyPool();
  private final List<String> shortfalls = new ArrayList<>();
  private final int shard;

  private ShardLoss(int shard) {
    this.shard = shard;
  }

  /** Gives the shortfalls, with their figures. */
  public static List<String> run(int shard) {
    return new ShardLoss(shard).play();
  }

  private List<String> play() {
    busy.world.runForMs(30_000);
    List<SimulatedHost> victims = victims();
    victims.forEach(host -> host.machine().powerOff());

    busy.world.runForMs(RECOVERY_MS - SHARE_WINDOW_MS);
    sampleFor(REPAYING_MS, used -> checkShares(used, REPAYING_LEEWAY));
    sampleFor(SHARE_WINDOW_MS, this::checkAllAreUsed);
    busy.world.runForMs(SHARE_WINDOW_MS);
    LedgerReport recovered = busy.audit();
    checkLiveLanesAreFunded(recovered);
    checkFrozenIsShown(recovered);

    List<LedgerReport> audits = busy.auditEverySecond(OUTAGE_MS);
    checkNothingThaws(recovered, audits);
    checkAmountMinted(audits);
    sampleFor(SHARE_WINDOW_MS, used -> checkShares(used, 0.05));
    busy.world.runForMs(SHARE_WINDOW_MS);

    victims.forEach(busy.pool::start);
    busy.world.runForMs(RECOVERY_MS);
    checkReturn(busy.audit());
    return shortfalls;
  }

  private List<SimulatedHost> victims() {
    List<ReplicaSet> sets = busy.view().shards().sets();
    Stream<SimulatedHost> replicas =
        busy.pool.hosts().stream().filter(host -> sits(host, sets.get(shard)));
    Stream<SimulatedHost> workers =
        busy.pool.hosts().stream().filter(host -> sets.stream().noneMatch(set -> sits(host, set)));
    return Stream.concat(replicas, workers.limit(LOST_WORKERS)).toList();
  }

  private static boolean sits(SimulatedHost host, ReplicaSet set) {
    return set.seats().stream().anyMatch(seat -> seat.address().equals(host.machine().address()));
  }

  /** Gives each lane's part of the live slots over that time, once the world has run so long. */
  private void sampleFor(long ms, Consumer<Map<String, Double>> then) {
    Map<String, Double> used = new HashMap<>();
    long samples = ms / SAMPLE_MS;
    for (long sample = 1; sample <= samples; sample++) {
      busy.world.afterMs(
          sample * SAMPLE_MS,
          () ->
              BusyPool.SHARES
                  .keySet()
                  .forEach(
                      lane ->
                          used.merge(
                              lane,
                              (double) busy.slotsRunning(lane) / LIVE_SLOTS / samples,
                              Double::sum)));
    }
    busy.world.afterMs(ms + 1, () -> then.accept(used));
  }

  private void checkShares(Map<String, Double> used, double leeway) {
    BusyPool.SHARES.forEach(
        (lane, share) -> {
          double error = used.get(lane) / share - 1;
          require(Math.abs(error) <= leeway, OFF_SHARE, lane + " by " + error);
        });
  }

  private void checkAllAreUsed(Map<String, Double> used) {
    double all = used.values().stream().mapToDouble(part -> part).sum();
    require(all >= 0.98, UNFUNDED, all + " of the slots are used");
  }

  /** Live peers hold all that is in reach: a deposit for each slot, and the rounds ahead. */
  private void checkLiveLanesAreFunded(LedgerReport audit) {
    AuditCheck.checkReclaimed(audit, busy.view());
    long escrowMs = heldMs(audit, "worker");
    require(
        audit.unreachableShards().equals(List.of(shard)), NOT_FROZEN, audit.unreachableShards());
    require(busy.view().slots() == LIVE_SLOTS, UNFUNDED, busy.view().slots() + " slots in view");
    require(escrowMs >= DEPOSITS_MS, UNFUNDED, escrowMs + " in escrow");
    require(audit.heldMs() >= AHEAD_MS, UNFUNDED, audit.heldMs() + " held");
  }

  /** The shard's last report may have missed its last few results. */
  private void checkFrozenIsShown(LedgerReport audit) {
    long frozenMs = outOfReachMs(audit) - busy.chargedMs(shard);
    Long shownMs = audit.frozenMs();
    boolean close = shownMs != null && Math.abs(shownMs - frozenMs) <= 0.02 * frozenMs;
    require(close, MISREPORTED, shownMs + " for " + frozenMs);
  }

  private void checkNothingThaws(LedgerReport first, List<LedgerReport> later) {
    LongSummaryStatistics ms =
        later.stream().mapToLong(ShardLoss::outOfReachMs).summaryStatistics();
    require(ms.getMin() == outOfReachMs(first) && ms.getMax() == ms.getMin(), NOT_FROZEN, ms);
  }

  /**
   * A whole pool gets a round each time that it is down to the rounds ahead. If the shards in reach
   * come down to just that, then the mint has replaced what is frozen, and no more.
   */
  private void checkAmountMinted(List<LedgerReport> audits) {
    long leastMs = audits.stream().mapToLong(audit -> heldMs(audit, "owner")).min().orElseThrow();
    require(leastMs >= AHEAD_MS - LEEWAY_MS, UNDER_MINTED, leastMs);
    require(leastMs <= AHEAD_MS + LEEWAY_MS, OVER_MINTED, leastMs);
  }

  private void checkReturn(LedgerReport audit) {
    AuditCheck.checkReclaimed(audit, busy.view());
    require(audit.unreachableShards().isEmpty(), UNBALANCED, audit.unreachableShards());
    require(audit.frozenMs() == null, MISREPORTED, "some after the return");
    require(outOfReachMs(audit) == 0, UNBALANCED, outOfReachMs(audit));
  }

  private static long heldMs(LedgerReport audit, String role) {
    return audit.holders().stream()
        .filter(holder -> holder.role().equals(role))
        .mapToLong(LedgerReport.Holder::heldMs)
        .sum();
  }

  private static long outOfReachMs(LedgerReport audit) {
    return audit.mintedMs() - audit.spentMs() - audit.heldMs();
  }

  private void require(boolean holds, String shortfall, Object figure) {
    if (!holds) {
      shortfalls.add(shortfall + " (" + figure + ")");
    }
  }
}
