package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Tasks that run at most once, and have their slots but no allowance yet. A crash loses only a task
 * that has been given allowance, so the worker asks for it as late as it can: once the outcome of
 * the last such task in those slots has been recorded.
 */
final class Reservations {
  /** After this long, the shard is out of reach, and the slot is better used by another. */
  private static final long KEEP_MS = 2_000;

  /** A gang's first member starts last, and would cost an attempt by giving up on a slow mate. */
  private static final long KEEP_FOR_MATES_MS = 15_000;

  private final Loop loop;
  private final ShardLinks links;
  private final int slots;
  private final Consumer<Execution> giveBack;
  private final Set<Execution> reserved = new LinkedHashSet<>();

  /** Those that have asked, until their outcomes are recorded. */
  private final List<Execution> atRisk = new ArrayList<>();

  Reservations(Loop loop, ShardLinks links, int slots, Consumer<Execution> giveBack) {
    this.loop = loop;
    this.links = links;
    this.slots = slots;
    this.giveBack = giveBack;
  }

  void add(Execution execution) {
    reserved.add(execution);
  }

  boolean remove(Execution execution) {
    return !reserved.isEmpty() && reserved.remove(execution);
  }

  void askForAllowance() {
    atRisk.removeIf(each -> !links.to(each.shard).knows(each.assignment.claim()));
    for (Execution execution : reserved) {
      if (!execution.asked && mayAsk(execution)) {
        execution.asked = true;
        atRisk.add(execution);
        links.report(links.to(execution.shard), execution.progress());
      }
    }
  }

  void giveBackOverdue() {
    giveBack(
        each ->
            loop.nowMs() - each.arrivedAtMs
                >= (each.inGang() && !each.assignment.idles() ? KEEP_FOR_MATES_MS : KEEP_MS));
  }

  void giveBack(Predicate<Execution> which) {
    List<Execution> gone = reserved.stream().filter(which).toList();
    gone.forEach(reserved::remove);
    gone.forEach(giveBack);
  }

  /** A lender starts beside the borrowers, and then more tasks than slots really run. */
  private boolean mayAsk(Execution execution) {
    int others =
        links.executions().stream()
            .filter(each -> each.started() && !each.cameWithoutAllowance())
            .mapToInt(Execution::slots)
            .sum();
    return atRisk.stream().mapToInt(Execution::slots).sum() + execution.slots() <= slots - others
        || atRisk.stream()
            .allMatch(each -> links.to(each.shard).executions.containsKey(each.assignment.claim()));
  }
}
