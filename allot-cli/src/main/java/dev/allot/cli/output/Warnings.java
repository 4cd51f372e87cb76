package dev.allot.cli.output;

import java.io.PrintWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Prints each warning once. */
public final class Warnings implements Consumer<String> {
  private final PrintWriter err;
  private final Set<String> said = new HashSet<>();

  public Warnings(PrintWriter err) {
    this.err = err;
  }

  @Override
  public void accept(String warning) {
    if (said.add(warning)) {
      err.println("allot: " + Text.printable(warning));
    }
  }
}
