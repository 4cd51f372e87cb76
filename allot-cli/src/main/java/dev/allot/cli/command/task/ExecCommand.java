package dev.allot.cli.command.task;

import dev.allot.api.ApiException;
import dev.allot.api.ExecRequest;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.RemoteCommand;
import dev.allot.client.terminal.Foreground;
import dev.allot.client.terminal.LocalTerminal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "exec",
    description = "Run a command inside a running task.",
    customSynopsis = "allot exec [OPTIONS] ID -- COMMAND...",
    footer = {
      "",
      "It exits with the command's code, or with 125 if it could not run it to its end."
    })
public final class ExecCommand extends Subcommand {
  /** As if by SIGPIPE. */
  private static final int READER_LEFT = 141;

  @Parameters(index = "0", paramLabel = "ID", description = "The task: its id, or JOB:ITEM.")
  String id;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "A program and its arguments. No shell reads them.")
  List<String> command;

  @Option(
      names = {"-t", "--tty"},
      description = "Give the command a terminal, as a shell or top needs.")
  boolean tty;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() {
    try {
      RemoteCommand.Exit exit = run();
      if (!exit.reason().isEmpty()) {
        err().println("allot: " + Text.printable(exit.reason()));
      }
      return exit.code();
    } catch (ApiException | CommandException | IOException e) {
      if (Stdio.readerHasLeft(e)) {
        return READER_LEFT;
      }
      err().println("allot: " + Text.printable(String.valueOf(e.getMessage())));
      return ExecRequest.FAILED_CODE;
    }
  }

  private RemoteCommand.Exit run() throws IOException {
    AllotClient client = connection.open(host());
    LocalTerminal terminal = tty ? LocalTerminal.find() : null;
    ExecRequest request =
        tty
            ? new ExecRequest(
                command,
                Map.of("TERM", host().environment().getOrDefault("TERM", "xterm")),
                null,
                terminal == null ? LocalTerminal.USUAL_SIZE : terminal.size())
            : new ExecRequest(command, null, null, null);
    Stdio stdio = host().stdio();
    var foreground = new Foreground(stdio.in(), stdio.out(), stdio.err());
    try (RemoteCommand entered =
        NamedTask.call(client, id, "tasks", task -> client.exec(task, request))) {
      return tty ? foreground.runOn(terminal, entered) : foreground.run(entered);
    }
  }
}
