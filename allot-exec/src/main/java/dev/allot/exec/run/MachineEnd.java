package dev.allot.exec.run;

import dev.allot.exec.host.Zygote;
import dev.allot.exec.linux.Linux;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells a command's own end from its machine's. What ends a machine or an allocation signals every
 * process, in any order, and a command may answer that with any exit code. The zygote is the
 * witness, as no task can reach it. See journal/machine-end.md.
 */
public final class MachineEnd {
  /** How long a command's end waits for the witness, if anything hints at a signal. */
  static final long WARY_MS = 1_000;

  /** Otherwise it waits for this part of its life, up to the same, since its slots idle. */
  private static final int LIFE_PER_WAIT = 100;

  private static final Set<Integer> SIGNALLED_CODES =
      Set.of(128 + Linux.SIGHUP, 128 + Linux.SIGKILL, 128 + Linux.SIGTERM);

  private volatile boolean peerStopping;

  /** The peer itself has had a signal. That may be meant for it alone. */
  public void expect() {
    peerStopping = true;
  }

  /** Whether a command that exits with this must wait {@link #WARY_MS} for the witness. */
  static boolean hintsAtSignal(int code) {
    return SIGNALLED_CODES.contains(code);
  }

  /** The wait of any other command. */
  void awaitWitness(long lifeNanos) throws InterruptedException {
    long partMs = TimeUnit.NANOSECONDS.toMillis(lifeNanos / LIFE_PER_WAIT);
    long waitMs = peerStopping ? WARY_MS : Math.min(WARY_MS, partMs);
    if (waitMs > 0) {
      Thread.sleep(waitMs);
    }
  }

  /** For a command that its peer did not end. */
  boolean struck(Zygote witness, int code, long beganAtNanos) {
    Long heardAtNanos = witness.toldToEndAtNanos();
    if (peerStopping) {
      // It takes no more tasks, so erring on this side cannot make one go round in circles.
      return hintsAtSignal(code) || heardAtNanos != null;
    }
    return heardAtNanos != null && heardAtNanos - beganAtNanos > 0;
  }
}
