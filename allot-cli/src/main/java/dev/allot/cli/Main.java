package dev.allot.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code allot}. */
@Command(
    name = "allot",
    mixinStandardHelpOptions = true,
    description = "Shares a pool of machines among teams by weight.")
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }
}
