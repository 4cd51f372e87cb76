package dev.allot.cli.output;

import dev.allot.api.ByteSizes;
import dev.allot.files.Packer;
import java.io.PrintWriter;

/** A {@link ProgressBar} for bytes, of transfers that each learn their size as they begin. */
public final class TransferBar implements AutoCloseable {
  private final StatusLine line;
  private final String verb;
  private long doneBytes;
  private long totalBytes;

  public TransferBar(PrintWriter err, String verb) {
    line = new StatusLine(err);
    this.verb = verb;
  }

  /** For one more transfer. */
  public Packer.Progress part() {
    return new Packer.Progress() {
      private long counted;

      @Override
      public void at(long done, long total) {
        synchronized (TransferBar.this) {
          totalBytes += counted == 0 ? total : 0;
          doneBytes += Math.max(0, done - counted);
          counted = Math.max(counted, done);
          if (line.isDue()) {
            line.show(
                ProgressBar.draw(
                    doneBytes,
                    totalBytes,
                    ByteSizes.format(doneBytes)
                        + " of "
                        + ByteSizes.format(totalBytes)
                        + " "
                        + verb));
          }
        }
      }
    };
  }

  @Override
  public void close() {
    line.close();
  }
}
