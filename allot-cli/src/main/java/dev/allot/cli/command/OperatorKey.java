package dev.allot.cli.command;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Lets an operator act with the pool key, which works even when the pool cannot check tokens. */
public final class OperatorKey {
  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The pool key, in place of ALLOT_TOKEN and ALLOT_CA.")
  public @Nullable Path file;
}
