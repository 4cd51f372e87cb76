package dev.allot.cli.output;

import java.io.PrintWriter;
import java.time.Duration;

/** A line that redraws itself on a terminal, and elsewhere prints its changes every few seconds. */
public final class StatusLine implements AutoCloseable {
  /** The launcher says whether standard error is a terminal, as Java cannot tell. */
  public static final boolean ON_TERMINAL = Boolean.getBoolean("allot.terminal");

  private static final Duration INTERVAL =
      ON_TERMINAL ? Duration.ofMillis(100) : Duration.ofSeconds(5);
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter err;
  private String lastShown = "";
  private long lastShownNs = System.nanoTime();

  public StatusLine(PrintWriter err) {
    this.err = err;
  }

  synchronized boolean isDue() {
    return System.nanoTime() - lastShownNs >= INTERVAL.toNanos();
  }

  public synchronized void show(String line) {
    if (isDue() && (ON_TERMINAL || !line.equals(lastShown))) {
      lastShownNs = System.nanoTime();
      lastShown = line;
      String text = Text.printableLines(line);
      err.print(ON_TERMINAL ? ERASE_LINE + text : text + "\n");
      err.flush();
    }
  }

  @Override
  public void close() {
    erase();
  }

  /** Removes the line, so that other text can follow. */
  public synchronized void erase() {
    if (ON_TERMINAL) {
      err.print(ERASE_LINE);
      err.flush();
    }
  }
}
