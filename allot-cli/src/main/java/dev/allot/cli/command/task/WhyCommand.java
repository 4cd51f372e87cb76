package dev.allot.cli.command.task;

import dev.allot.api.Explanation;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "why", description = "Say in a sentence why a task waits.")
public final class WhyCommand extends ReportCommand<Explanation> {
  @Parameters(paramLabel = "ID", description = "The task: its id, or JOB:ITEM.")
  String id;

  @Override
  public Explanation fetch(AllotClient client) {
    return NamedTask.call(client, id, "tasks", client::why);
  }

  @Override
  public void print(Explanation explanation, AllotClient client) {
    out().println(Text.printable(explanation.message()));
  }
}
