package dev.allot.workload.history;

import dev.allot.api.LedgerReport;
import dev.allot.workload.report.Violation.Promise;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The ledger audits of a run. They are too large to keep, so each is checked as it comes. */
public final class Audits {
  private final Findings findings = new Findings();
  private @Nullable LedgerReport opening;
  private @Nullable LedgerReport closing;

  public void saw(LedgerReport audit, long now) {
    if (audit.spentMs() + audit.heldMs() > audit.mintedMs()) {
      findings.add(
          Promise.CONSERVATION, "spent and held exceed minted", () -> describe(audit, now));
    }
    for (LedgerReport.Holder holder : audit.holders()) {
      if (holder.heldMs() < 0) {
        findings.add(
            Promise.CONSERVATION,
            "a balance is negative",
            () -> holder + " at " + History.seconds(now));
      }
    }
    long heldMs = audit.holders().stream().mapToLong(LedgerReport.Holder::heldMs).sum();
    if (heldMs != audit.heldMs()) {
      findings.add(
          Promise.CONSERVATION,
          "the holders' balances do not add up to held",
          () -> describe(audit, now) + "; the holders have " + heldMs);
    }
  }

  /** Two sides of a split can each look sound, and yet together have more than was minted. */
  public void sawBothSides(LedgerReport one, LedgerReport other, int shards, long now) {
    Set<Integer> missedByEither = new HashSet<>(one.unreachableShards());
    missedByEither.addAll(other.unreachableShards());
    if (missedByEither.size() < shards) {
      return; // Both count some shard, so their sum means nothing.
    }
    long total = one.spentMs() + one.heldMs() + other.spentMs() + other.heldMs();
    if (total > Math.max(one.mintedMs(), other.mintedMs())) {
      findings.add(
          Promise.CONSERVATION,
          "the sides of a split together exceed minted",
          () -> describe(one, now) + "; the other side " + describe(other, now));
    }
  }

  /** The whole audit before the first submission. A pool may have done work before. */
  public void open(LedgerReport audit) {
    opening = audit;
  }

  /** The whole audit after the last result. */
  public void close(LedgerReport audit, long now) {
    closing = audit;
    if (audit.spentMs() + audit.heldMs() < audit.mintedMs()) {
      findings.add(
          Promise.CONSERVATION,
          "minted allowance is neither spent nor held at the end",
          () -> describe(audit, now));
    }
  }

  public boolean closed() {
    return closing != null;
  }

  /** What the ledger charged a lane between the opening and the closing audit. */
  public long spentMs(String lane) {
    return spentMs(closing, lane) - spentMs(opening, lane);
  }

  public Findings findings() {
    return findings;
  }

  private static long spentMs(@Nullable LedgerReport audit, String lane) {
    LedgerReport.Lane account = audit == null ? null : audit.lanes().get(lane);
    return account == null ? 0 : account.spentMs();
  }

  private static String describe(LedgerReport audit, long now) {
    return "at %s: minted %s, spent %s, held %s, shards out of reach %s"
        .formatted(
            History.seconds(now),
            audit.mintedMs(),
            audit.spentMs(),
            audit.heldMs(),
            audit.unreachableShards());
  }
}
