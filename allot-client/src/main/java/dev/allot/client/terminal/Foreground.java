package dev.allot.client.terminal;

import dev.allot.api.TaskSignal;
import dev.allot.client.RemoteCommand;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a command inside a task as if it were this process, with its signals and its terminal. */
public record Foreground(InputStream in, OutputStream out, OutputStream err) {
  /** The JVM keeps SIGQUIT and SIGUSR2 to itself. */
  private static final List<String> PASSED_ON = List.of("HUP", "INT", "TERM", "USR1");

  public RemoteCommand.Exit run(RemoteCommand command) throws IOException {
    try (var traps = new SignalTraps()) {
      PASSED_ON.forEach(name -> traps.trap(name, () -> passOn(command, name)));
      return command.run(in, out, err);
    }
  }

  /**
   * For a command that has a terminal. The keys make its signals there. Any that this process gets
   * ends it, since an interactive shell would ignore them.
   */
  public RemoteCommand.Exit runOn(@Nullable LocalTerminal terminal, RemoteCommand command)
      throws IOException {
    if (terminal == null) {
      return command.run(in, out, err);
    }
    var restorer = new Thread(terminal::restore, "restore-terminal");
    Runtime.getRuntime().addShutdownHook(restorer);
    try (var traps = new SignalTraps()) {
      traps.trap("WINCH", () -> resize(terminal, command));
      terminal.makeRaw();
      return command.run(in, out, err);
    } finally {
      terminal.restore();
      Runtime.getRuntime().removeShutdownHook(restorer);
    }
  }

  /** A command that has not begun could not act on it, and its user would be stuck. */
  private static void passOn(RemoteCommand command, String name) {
    if (command.hasBegun()) {
      command.signal(name);
    } else {
      System.exit(128 + new TaskSignal(name, null).number());
    }
  }

  /** One at a time, so that the last size that is read is the last that is sent. */
  private static synchronized void resize(LocalTerminal terminal, RemoteCommand command) {
    try {
      command.resize(terminal.size());
    } catch (IOException _) {
      // The terminal has gone.
    }
  }
}
