package dev.allot.cli.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.Json;
import dev.allot.cli.output.Text;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command of {@code allot}. Results go to standard output, and all else to standard error. */
@Command(sortOptions = false, abbreviateSynopsis = true)
public abstract class Subcommand implements Callable<Integer> {
  protected static final int OK = 0;
  protected static final int FAILED = 1;

  @Spec protected CommandSpec spec;

  /**
   * Whether a resident JVM may run this, given its options. It then learns of its process only from
   * {@link #host} and {@code CallingProcess}, and its output passes through the launcher.
   */
  public boolean canShareJvm() {
    return false;
  }

  protected final CommandHost host() {
    return (CommandHost) spec.root().userObject();
  }

  protected final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  protected final PrintWriter err() {
    return spec.commandLine().getErr();
  }

  /** Prints a value on one line, as the HTTP interface spells it. */
  protected final void printJson(Object value) throws IOException {
    out().println(asJson(value));
  }

  protected static String asJson(Object value) throws IOException {
    // JSON escapes only some control characters, and reads the rest the same when they are.
    return Text.printable(JsonOutput.MAPPER.writeValueAsString(value));
  }

  protected final ParameterException usage(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  private static final class JsonOutput {
    static final ObjectMapper MAPPER = Json.builder().build();
  }
}
