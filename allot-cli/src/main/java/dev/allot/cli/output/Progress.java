package dev.allot.cli.output;

import java.io.PrintWriter;
import java.time.Duration;

/** A bar that redraws itself on a terminal, and a line every few seconds anywhere else. */
public final class Progress implements AutoCloseable {
  /** The launcher says whether standard error is a terminal, as Java cannot tell. */
  private static final boolean ON_TERMINAL = Boolean.getBoolean("allot.terminal");

  private static final Duration INTERVAL =
      ON_TERMINAL ? Duration.ofMillis(100) : Duration.ofSeconds(5);
  private static final int BAR_WIDTH = 30;
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter err;
  private final String verb;
  private final long total;
  private long lastShownNs = System.nanoTime();

  public Progress(PrintWriter err, String verb, long total) {
    this.err = err;
    this.verb = verb;
    this.total = total;
  }

  public void show(long done) {
    if (System.nanoTime() - lastShownNs < INTERVAL.toNanos()) {
      return;
    }
    lastShownNs = System.nanoTime();
    String figures = Text.count(done) + " of " + Text.count(total) + " " + verb;
    if (ON_TERMINAL) {
      int filled = Math.clamp(BAR_WIDTH * done / Math.max(1, total), 0, BAR_WIDTH);
      err.print(
          ERASE_LINE + "[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH - filled) + "] " + figures);
    } else {
      err.println(figures);
    }
    err.flush();
  }

  /** Removes the bar, so that other text can follow. */
  public void clear() {
    if (ON_TERMINAL) {
      err.print(ERASE_LINE);
      err.flush();
    }
  }

  @Override
  public void close() {
    clear();
  }
}
