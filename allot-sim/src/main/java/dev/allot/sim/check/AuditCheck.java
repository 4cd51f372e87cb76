package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.CONSERVATION;
import static dev.allot.sim.check.Promise.RECOVERY;
import static java.util.Objects.requireNonNull;

import dev.allot.api.LedgerReport;
import dev.allot.api.Task;
import dev.allot.view.View;
import dev.allot.workload.format.LanePaths;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Judges the ledger's audits, as any client can get them. */
public final class AuditCheck {
  private AuditCheck() {}

  /** What must hold of an audit at any time, even one that misses some shards. */
  public static void check(LedgerReport audit) {
    CONSERVATION.require(
        audit.spentMs() + audit.heldMs() <= audit.mintedMs(), "more than was minted: %s", audit);
    for (LedgerReport.Holder holder : audit.holders()) {
      CONSERVATION.require(holder.heldMs() >= 0, "a negative balance: %s", holder);
    }
  }

  /** What must also hold once the pool is whole, with this view. */
  public static void checkReclaimed(LedgerReport audit, View view) {
    check(audit);
    Set<String> members =
        view.members().stream().map(member -> member.id().toString()).collect(Collectors.toSet());
    for (LedgerReport.Holder holder : audit.holders()) {
      RECOVERY.require(
          holder.heldMs() == 0 || members.contains(holder.peer()),
          "removed, but holds: %s",
          holder);
    }
  }

  /** What must also hold once the pool is healed and every task has its result. */
  public static void checkAtRest(LedgerReport audit, List<Task> outcomes) {
    check(audit);
    Map<String, Long> chargedByLane = new TreeMap<>();
    for (Task task : outcomes) {
      for (String lane = task.lane(); !lane.isEmpty(); lane = LanePaths.parent(lane)) {
        chargedByLane.merge(lane, requireNonNull(task.result()).chargedMs(), Long::sum);
      }
    }
    Map<String, Long> spentByName = new TreeMap<>();
    audit
        .lanes()
        .forEach(
            (path, lane) ->
                spentByName.merge(path.replaceAll("~\\d+", ""), lane.spentMs(), Long::sum));
    chargedByLane.forEach(
        (lane, chargedMs) -> {
          long spentMs = spentByName.getOrDefault(lane, 0L);
          CONSERVATION.require(
              spentMs == chargedMs,
              "%s spent %d on results that cost %d",
              lane,
              spentMs,
              chargedMs);
        });
    long chargedMs =
        outcomes.stream().mapToLong(task -> requireNonNull(task.result()).chargedMs()).sum();
    CONSERVATION.require(
        audit.spentMs() == chargedMs,
        "%d spent on results that cost %d",
        audit.spentMs(),
        chargedMs);
    RECOVERY.require(
        workersHoldNothing(audit), "an idle worker holds allowance: %s", audit.holders());
  }

  public static boolean workersHoldNothing(LedgerReport audit) {
    return audit.holders().stream()
        .allMatch(holder -> holder.shard() != null || holder.heldMs() == 0);
  }
}
