package dev.allot.cli.output;

import dev.allot.api.LedgerReport;
import java.io.PrintWriter;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** A ledger audit for people. */
public final class LedgerText {
  private LedgerText() {}

  public static boolean isConserved(LedgerReport ledger) {
    return ledger.spentMs() + ledger.heldMs() <= ledger.mintedMs();
  }

  public static void print(LedgerReport ledger, PrintWriter out) {
    LongFunction<String> counted = ms -> figure(ms, !ledger.unreachableShards().isEmpty());
    var table = new Table("", ">SLOT-SECONDS");
    table.add("minted", Text.seconds(ledger.mintedMs()));
    table.add("spent", counted.apply(ledger.spentMs()));
    new TreeMap<>(ledger.lanes())
        .forEach(
            (lane, account) ->
                table.add("  by " + lane, figure(account.spentMs(), account.partial() != null)));
    if (ledger.writtenOffMs() != null) {
      table.add("  of which written off", counted.apply(ledger.writtenOffMs()));
    }
    table.add("held", counted.apply(ledger.heldMs()));
    ledger.holders().stream()
        .collect(
            Collectors.groupingBy(
                LedgerReport.Holder::role,
                TreeMap::new,
                Collectors.summingLong(LedgerReport.Holder::heldMs)))
        .forEach((role, heldMs) -> table.add("  by " + role + "s", counted.apply(heldMs)));
    if (ledger.frozenMs() != null) {
      table.add("frozen", Text.seconds(ledger.frozenMs()));
    }
    table.print(out);

    long unaccountedMs = ledger.mintedMs() - ledger.spentMs() - ledger.heldMs();
    if (!isConserved(ledger)) {
      out.println(
          "VIOLATION: spent + held exceeds minted by " + Text.seconds(-unaccountedMs) + ".");
    } else if (!ledger.unreachableShards().isEmpty()) {
      out.println("Not a full audit: more may be spent and held than is shown.");
    } else if (unaccountedMs == 0) {
      out.println("Conserved: spent + held = minted.");
    } else {
      out.println(
          "Conserved: spent + held is " + Text.seconds(unaccountedMs) + " short of minted.");
    }
    if (!ledger.unreachableShards().isEmpty()) {
      out.println(Text.leftOut(ledger.unreachableShards()));
    }
  }

  private static String figure(long ms, boolean partial) {
    if (!partial) {
      return Text.seconds(ms);
    }
    return ms == 0 ? Text.UNKNOWN : "at least " + Text.seconds(ms);
  }
}
