package dev.allot.cli;

import dev.allot.cli.resident.Resident;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a command by the launcher's own script, with the tests' JVM as the resident. */
final class ThroughResident {
  private static final int NOT_SERVED = 99;
  private static final String SCRIPT =
      "source ../packaging/lib/call-resident.sh; allot_is_short \"${@:3}\" && allot_call \"$@\"; exit "
          + NOT_SERVED;

  /** {@code always} or {@code never}. To run every test twice would take minutes. */
  private static final String WHEN = System.getProperty("allot.resident", "half");

  private static @Nullable Path slot;

  private ThroughResident() {}

  /** Empty if the command is to run the other way. A given command always takes the same way. */
  static Optional<Shell.Outcome> run(Shell shell, String[] arguments) {
    boolean chosen = WHEN.equals("half") ? arguments.length % 2 == 0 : WHEN.equals("always");
    // Only such words pass to a process unchanged, whatever the locale.
    boolean passes =
        Stream.concat(Stream.of(arguments), shell.variables().values().stream())
            .allMatch(word -> word.matches("[\\x01-\\x7f]{0,10000}"));
    return chosen && passes ? serve(shell, arguments) : Optional.empty();
  }

  /** Empty if the resident declines. */
  static Optional<Shell.Outcome> serve(Shell shell, String... arguments) {
    try {
      return call(shell, arguments);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<Shell.Outcome> call(Shell shell, String[] arguments) throws IOException {
    String pid = String.valueOf(ProcessHandle.current().pid());
    var words = new ArrayList<>(List.of("/bin/bash", "-c", SCRIPT, "allot", slot() + "", pid));
    words.addAll(List.of(arguments));
    Path in = Files.writeString(Files.createTempFile("allot", ".in"), shell.input());
    Path out = Files.createTempFile("allot", ".out");
    Path err = Files.createTempFile("allot", ".err");
    try {
      var builder = new ProcessBuilder(words).redirectInput(in.toFile());
      builder.redirectOutput(out.toFile()).redirectError(err.toFile()).environment().clear();
      builder.environment().putAll(shell.variables());
      int code = builder.start().onExit().join().exitValue();
      return code == NOT_SERVED
          ? Optional.empty()
          : Optional.of(new Shell.Outcome(code, text(out), text(err)));
    } finally {
      for (Path file : List.of(in, out, err)) {
        Files.delete(file);
      }
    }
  }

  private static String text(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }

  private static synchronized Path slot() throws IOException {
    if (slot == null) {
      Path folder = Files.createTempDirectory("allot-resident");
      Path calls = folder.resolve("0.calls");
      Path held = Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/3");
      Path lock = Files.createSymbolicLink(folder.resolve("0.lock"), held);
      new ProcessBuilder("mkfifo", calls.toString()).start().onExit().join();
      Stream.of(folder, calls, lock).forEach(file -> file.toFile().deleteOnExit());
      new Resident(calls, () -> true, Long.MAX_VALUE).start();
      slot = folder.resolve("0");
    }
    return slot;
  }
}
