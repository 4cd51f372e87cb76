package dev.allot.cli.output;

import java.io.PrintWriter;

/** A bar that redraws itself on a terminal, and a line every few seconds anywhere else. */
public final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 30;

  private final StatusLine line;
  private final String verb;
  private final long total;

  public ProgressBar(PrintWriter err, String verb, long total) {
    this.line = new StatusLine(err);
    this.verb = verb;
    this.total = total;
  }

  public void show(long done) {
    if (!line.isDue()) {
      return;
    }
    line.show(draw(done, total, Text.count(done) + " of " + Text.count(total) + " " + verb));
  }

  static String draw(long done, long total, String figures) {
    int filled = Math.clamp(BAR_WIDTH * done / Math.max(1, total), 0, BAR_WIDTH);
    String bar = "[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH - filled) + "] ";
    return StatusLine.onTerminal() ? bar + figures : figures;
  }

  /** Removes the bar, so that other text can follow. */
  public void clear() {
    line.close();
  }

  @Override
  public void close() {
    clear();
  }
}
