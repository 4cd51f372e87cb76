package dev.allot.client.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.ExecRequest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The terminal on this process's standard input, as {@code stty} sees it. */
public final class LocalTerminal {
  public static final ExecRequest.WindowSize USUAL_SIZE = new ExecRequest.WindowSize(24, 80);
  private static final Pattern SIZE = Pattern.compile("([1-9]\\d{0,4}) ([1-9]\\d{0,4})");

  private final String settings;

  private LocalTerminal(String settings) {
    this.settings = settings;
  }

  /** Null if the input is no terminal. */
  public static @Nullable LocalTerminal find() throws IOException {
    String settings = stty("-g");
    return settings == null ? null : new LocalTerminal(settings);
  }

  public ExecRequest.WindowSize size() throws IOException {
    Matcher size = SIZE.matcher(String.valueOf(stty("size")));
    return size.matches()
        ? new ExecRequest.WindowSize(
            Integer.parseInt(size.group(1)), Integer.parseInt(size.group(2)))
        : USUAL_SIZE;
  }

  /** Every key, Ctrl-C too, is then read as it is typed, and is not shown. */
  void makeRaw() throws IOException {
    var _ = stty("raw", "-echo", "-iexten");
  }

  void restore() {
    try {
      var _ = stty(settings);
    } catch (IOException _) {
      // The terminal has gone.
    }
  }

  /** Null if it fails. */
  private static @Nullable String stty(String... arguments) throws IOException {
    List<String> words = Stream.concat(Stream.of("stty"), Stream.of(arguments)).toList();
    Process stty =
        new ProcessBuilder(words)
            .redirectInput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (var output = stty.getInputStream()) {
      String said = new String(output.readAllBytes(), UTF_8).strip();
      return stty.waitFor() == 0 ? said : null;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
