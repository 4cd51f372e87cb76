package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.cli.command.Stdio;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Runs commands as a user whose home is a given folder. */
public record Shell(Path home, Map<String, String> variables, String input) {
  public record Outcome(int exitCode, String out, String err) {}

  public Shell(Path home) {
    this(home, Map.of("HOME", home.toString()), "");
  }

  public Shell with(String name, String value) {
    var more = new HashMap<>(variables);
    more.put(name, value);
    return new Shell(home, more, input);
  }

  Shell typing(String text) {
    return new Shell(home, variables, text);
  }

  /** Splits the words at spaces, and adds the rest as they are. */
  public Outcome run(String words, String... rest) {
    String[] arguments =
        Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(rest)).toArray(String[]::new);
    return ThroughResident.run(this, arguments).orElseGet(() -> runHere(arguments));
  }

  private Outcome runHere(String[] arguments) {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    int exitCode =
        new Main(variables, new Stdio(new ByteArrayInputStream(input.getBytes(UTF_8)), out, err))
            .run(arguments);
    return new Outcome(exitCode, out.toString(UTF_8), err.toString(UTF_8));
  }

  /** Returns the output of a command that must succeed. */
  public String ok(String words, String... rest) {
    Outcome outcome = run(words, rest);
    assertThat(outcome.exitCode()).as("%s", outcome).isZero();
    return outcome.out().strip();
  }

  /** Returns the message of a command that must fail. */
  public String fails(String words, String... rest) {
    Outcome outcome = run(words, rest);
    assertThat(outcome.exitCode()).as("%s", outcome).isNotZero();
    assertThat(outcome.err()).startsWith("allot: ").doesNotContain("\tat ");
    return outcome.err();
  }

  public String write(String name, String text) throws IOException {
    return Files.writeString(home.resolve(name), text).toString();
  }
}
