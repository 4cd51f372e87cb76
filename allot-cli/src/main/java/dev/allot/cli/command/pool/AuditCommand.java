package dev.allot.cli.command.pool;

import dev.allot.api.AuditPage;
import dev.allot.api.AuditQuery;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Show who changed or cancelled what, oldest first.")
public final class AuditCommand extends Subcommand {
  @Option(names = "--lane", paramLabel = "LANE", description = "Only this lane and those under it.")
  @Nullable String lane;

  @Option(
      names = "--by",
      paramLabel = "NAME",
      description =
          "Only what this token did. The admin's is (admin), and the pool key is (operator).")
  @Nullable String by;

  @Option(
      names = "--action",
      paramLabel = "ACTION",
      description = "Only this action, such as job.cancel, or all of a kind, such as token.")
  @Nullable String action;

  @Option(
      names = "--subject",
      paramLabel = "NAME",
      description = "Only what was done to this task, job, token, host or disk.")
  @Nullable String subject;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "How far to look back, or a date such as 2027-01-31. Default: all that is kept.")
  @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "A time ago, or the last day.")
  @Nullable String until;

  @Option(names = "--json", description = "Print each entry as a line of JSON.")
  boolean json;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public Integer call() throws IOException {
    AllotClient client = connection.open(host(), key.file);
    var query = new AuditQuery(lane, by, action, subject);
    var table = new Table("TIME", "BY", "ACTION", "LANE", "SUBJECT", "DETAIL");
    Set<Integer> unreachable = new TreeSet<>();
    String after = null;
    do {
      AuditPage page = client.audit(query, since, until, after);
      for (AuditPage.Entry entry : page.entries()) {
        if (json) {
          printJson(entry);
        } else {
          table.add(
              Text.time(entry.atMs()),
              entry.by(),
              entry.action(),
              entry.lane(),
              entry.subject(),
              entry.detail());
        }
      }
      if (!json) {
        table.print(out());
      }
      unreachable.addAll(page.unreachableShards());
      after = page.next();
    } while (after != null && !out().checkError());
    if (!unreachable.isEmpty()) {
      err().println(Text.leftOut(List.copyOf(unreachable)));
    }
    return unreachable.isEmpty() ? OK : FAILED;
  }
}
