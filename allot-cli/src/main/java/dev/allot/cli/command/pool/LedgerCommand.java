package dev.allot.cli.command.pool;

import dev.allot.api.LedgerReport;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.LedgerText;
import dev.allot.client.AllotClient;
import picocli.CommandLine.Command;

@Command(name = "ledger", description = "Audit the ledger: what was minted, spent and is held.")
public final class LedgerCommand extends ReportCommand<LedgerReport> {
  @Override
  public LedgerReport fetch(AllotClient client) {
    return client.ledger();
  }

  @Override
  public void print(LedgerReport ledger, AllotClient client) {
    LedgerText.print(ledger, out());
  }
}
