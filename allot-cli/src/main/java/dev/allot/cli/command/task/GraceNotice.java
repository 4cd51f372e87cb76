package dev.allot.cli.command.task;

import java.io.PrintWriter;
import java.util.Timer;
import java.util.TimerTask;

/** Says what a cancel waits for, unless it is closed within a moment. */
final class GraceNotice implements AutoCloseable {
  private static final long AFTER_MS = 1_000;

  private final Timer timer = new Timer("grace-notice", true);

  GraceNotice(PrintWriter err) {
    timer.schedule(
        new TimerTask() {
          @Override
          public void run() {
            err.println(
                "allot: waiting for the cancel to finish. A running task gets SIGTERM, and SIGKILL"
                    + " after its grace period, by default 10s.");
          }
        },
        AFTER_MS);
  }

  @Override
  public void close() {
    timer.cancel();
  }
}
