package dev.allot.cli.command.task;

import dev.allot.api.Output;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Copies what one attempt printed, byte for byte and a piece at a time. */
final class OutputCopier {
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final AllotClient client;
  private final OutputStream out;
  private final PrintWriter err;

  OutputCopier(AllotClient client, OutputStream out, PrintWriter err) {
    this.client = client;
    this.out = out;
    this.err = err;
  }

  /** Copies what there is by now or, when following, all until the attempt ends. */
  void copy(String id, int attempt, boolean follow) throws IOException {
    long offset = 0;
    while (true) {
      Output piece = client.output(id, attempt, offset);
      if (piece.offset() > offset) {
        err.println("\n[allot: " + Text.count(piece.offset() - offset, "byte") + " cut]");
      }
      out.write(piece.bytes());
      out.flush();
      offset = piece.offset() + piece.bytes().length;
      boolean caughtUp = piece.bytes().length == 0;
      if (piece.ended() || (caughtUp && !follow)) {
        return;
      }
      if (caughtUp) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }
}
