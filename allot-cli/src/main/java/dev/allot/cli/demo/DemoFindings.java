package dev.allot.cli.demo;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.cli.output.LaneShares;
import dev.allot.cli.output.LedgerText;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints what the demo's results show. */
record DemoFindings(List<Task> results, PrintWriter out) {
  void printShares(Lanes lanes, long fromMs, long toMs) {
    Map<String, Long> serviceMs =
        results.stream()
            .collect(
                Collectors.groupingBy(
                    Task::lane,
                    Collectors.summingLong(task -> overlapMs(resultOf(task), fromMs, toMs))));
    double totalMs = serviceMs.values().stream().mapToLong(Long::longValue).sum();

    out.println(
        "\nShares over "
            + Text.decimal((toMs - fromMs) / 1000.0)
            + " s in which both teams had work waiting:");
    var table = new Table("TEAM", ">WEIGHT", ">DUE", ">RECEIVED", ">SLOT-SECONDS");
    for (LaneShares.Share share : LaneShares.of(lanes).values()) {
      long ms = serviceMs.getOrDefault(share.path(), 0L);
      table.add(
          share.path(),
          Text.weight(share.node().weight()),
          Text.percent(share.fraction()),
          Text.percent(ms / totalMs),
          Text.seconds(ms));
    }
    table.print(out);
  }

  /** Returns whether each task succeeded, once. */
  boolean printResults(Set<String> accepted) {
    Set<String> finished = results.stream().map(Task::id).collect(Collectors.toSet());
    long succeeded = results.stream().filter(task -> task.state() == Task.State.SUCCEEDED).count();
    long missing = accepted.stream().filter(id -> !finished.contains(id)).count();
    int duplicates = results.size() - finished.size();
    var table = new Table("", ">TASKS");
    table.add("accepted", Text.count(accepted.size()));
    table.add("succeeded", Text.count(succeeded));
    table.add(
        "placed again after the crash",
        Text.count(results.stream().filter(task -> task.attempts() > 1).count()));
    table.add("without a result", Text.count(missing));
    table.add("with two results", Text.count(duplicates));
    out.println("\nResults:");
    table.print(out);
    return missing == 0 && duplicates == 0 && succeeded == accepted.size();
  }

  /** Returns whether it balances, and has spent what the results were charged. */
  boolean printLedger(LedgerReport ledger) {
    out.println("\nThe ledger, merged from the peers that are left:");
    LedgerText.print(ledger, out);
    long chargedMs = results.stream().mapToLong(task -> resultOf(task).chargedMs()).sum();
    boolean agrees = chargedMs == ledger.spentMs();
    out.printf(
        "The results' charges add up to %s, which %s what was spent.%n",
        Text.seconds(chargedMs), agrees ? "equals" : "DIFFERS FROM");
    return agrees && LedgerText.isConserved(ledger);
  }

  private static long overlapMs(Result run, long fromMs, long toMs) {
    long startMs = requireNonNullElse(run.startedAtMs(), run.finishedAtMs());
    return Math.max(0, Math.min(run.finishedAtMs(), toMs) - Math.max(startMs, fromMs));
  }

  private static Result resultOf(Task task) {
    return requireNonNull(task.result());
  }
}
