package dev.allot.cli.command;

import dev.allot.client.AllotClient;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that asks the pool one thing, and prints it for people or as JSON. */
public abstract class ReportCommand<T> extends Subcommand {
  @Option(names = "--json", description = "Print JSON, as the HTTP interface does.")
  protected boolean json;

  @Mixin protected final ConnectionOptions connection = new ConnectionOptions();

  public abstract T fetch(AllotClient client);

  public abstract void print(T report, AllotClient client);

  public int exitCode(T report) {
    return OK;
  }

  public AllotClient connect() throws IOException {
    return connection.open(host());
  }

  @Override
  public boolean canShareJvm() {
    return true;
  }

  @Override
  public final Integer call() throws IOException {
    AllotClient client = connect();
    T report = fetch(client);
    if (json) {
      printJson(report);
    } else {
      print(report, client);
    }
    return exitCode(report);
  }
}
