package dev.allot.cli.output;

import dev.allot.client.process.CallingProcess;
import java.io.PrintWriter;
import java.time.Duration;

/** A line that redraws itself on a terminal, and elsewhere prints its changes every few seconds. */
public final class StatusLine implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter err;
  private final boolean onTerminal = onTerminal();
  private final Duration interval = onTerminal ? Duration.ofMillis(100) : Duration.ofSeconds(5);
  private String lastShown = "";
  private long lastShownNs = System.nanoTime();

  public StatusLine(PrintWriter err) {
    this.err = err;
  }

  public static boolean onTerminal() {
    return CallingProcess.current().errorsGoToTerminal();
  }

  synchronized boolean isDue() {
    return System.nanoTime() - lastShownNs >= interval.toNanos();
  }

  public synchronized void show(String line) {
    if (isDue() && (onTerminal || !line.equals(lastShown))) {
      lastShownNs = System.nanoTime();
      lastShown = line;
      String text = Text.printableLines(line);
      err.print(onTerminal ? ERASE_LINE + text : text + "\n");
      err.flush();
    }
  }

  @Override
  public void close() {
    erase();
  }

  /** Removes the line, so that other text can follow. */
  public synchronized void erase() {
    if (onTerminal) {
      err.print(ERASE_LINE);
      err.flush();
    }
  }
}
