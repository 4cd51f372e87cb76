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
  private static final long WARY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Otherwise it waits for this part of its life, up to the same, since its slots idle. */
  private static final int LIFE_PER_WAIT = 100;

  private static final Set<Integer> SIGNALLED_CODES =
      Set.of(128 + Linux.SIGHUP, 128 + Linux.SIGKILL, 128 + Linux.SIGTERM);

  private volatile boolean peerStopping;

  /** The peer itself has had a signal. That may be meant for it alone. */
  public void expect() {
    peerStopping = true;
  }

  /** For a command that its peer did not end. It may block for a moment. */
  boolean struck(Zygote witness, int code, long beganAtNanos, long lifeNanos)
      throws InterruptedException {
    boolean signalled = SIGNALLED_CODES.contains(code);
    long waitMs =
        TimeUnit.NANOSECONDS.toMillis(
            signalled || peerStopping
                ? WARY_NANOS
                : Math.min(WARY_NANOS, lifeNanos / LIFE_PER_WAIT));
    if (waitMs > 0) {
      Thread.sleep(waitMs);
    }
    Long heardAtNanos = witness.toldToEndAtNanos();
    if (peerStopping) {
      // It takes no more tasks, so erring on this side cannot make one go round in circles.
      return signalled || heardAtNanos != null;
    }
    return heardAtNanos != null && heardAtNanos - beganAtNanos > 0;
  }
}
