package dev.allot.cli.command.task;

import dev.allot.cli.command.CommandHost;
import java.io.IOException;
import java.util.List;

/**
 * A Makefile's {@code $(shell ...)}. Make takes its output whatever its exit code, so as a task it
 * would turn an outage into an empty text.
 */
final class MakeFunction {
  /** Set by examples/make/pool.mk. */
  static final String PID_VARIABLE = "ALLOT_MAKE_PID";

  private MakeFunction() {}

  /** A line of a recipe writes where make does, or to a file. */
  static boolean isCaller(CommandHost host) throws IOException {
    String make = host.variable(PID_VARIABLE).orElse(null);
    return make != null && host.stdio().outputIsReadBy(make);
  }

  /** Returns the exit code. */
  static int runHere(List<String> command, CommandHost host) throws IOException {
    var process = new ProcessBuilder(command).inheritIO();
    process.environment().clear();
    process.environment().putAll(host.environment());
    process.environment().remove(PID_VARIABLE);
    return process.start().onExit().join().exitValue();
  }
}
