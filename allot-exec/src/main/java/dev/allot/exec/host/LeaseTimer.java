package dev.allot.exec.host;

import com.google.common.base.Ticker;
import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The lease of a peer's commands, as a timer of the kernel that the peer shares with its janitor.
 * The timer is readable for just as long as the lease has lapsed, so a renewal is one system call
 * that wakes nobody. See journal/task-lease.md.
 */
public final class LeaseTimer implements AutoCloseable {
  /** Killing cannot be undone, so a peer with no freezer has this long to stop its tasks itself. */
  private static final long KILL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final boolean freezes;
  private @Nullable Descriptor timer;
  private boolean granted;
  private long endsAtNanos;

  /** The start and end of the last lapse that is over. */
  private long lapsedAtNanos = System.nanoTime();

  private long renewedAtNanos = lapsedAtNanos;

  private long inTouchUntilNanos;
  private long outOfTouchNanos;

  /**
   * @param freezes false if the janitor has no freezer, and so kills
   */
  public LeaseTimer(boolean freezes) {
    this.freezes = freezes;
  }

  /** Until the first call, it never lapses. */
  public synchronized void renew(long forNanos) {
    long now = System.nanoTime();
    outOfTouchNanos = now - inTouchNanos(now);
    inTouchUntilNanos = now + forNanos;
    if (lapsed(now)) {
      if (freezes && forNanos == 0) {
        return;
      }
      lapsedAtNanos = endsAtNanos;
      renewedAtNanos = now;
    }
    granted = true;
    endsAtNanos = now + forNanos + (freezes ? 0 : KILL_DELAY_NANOS);
    set();
  }

  /** A clock that runs only while the peer is in touch with its pool. */
  public Ticker inTouch() {
    return new Ticker() {
      @Override
      public long read() {
        synchronized (LeaseTimer.this) {
          return inTouchNanos(System.nanoTime());
        }
      }
    };
  }

  private long inTouchNanos(long now) {
    return now - outOfTouchNanos - (granted ? Math.max(0, now - inTouchUntilNanos) : 0);
  }

  private boolean lapsed(long now) {
    return granted && now - endsAtNanos >= 0;
  }

  private void set() {
    if (timer != null && granted) {
      timer.expireIn(endsAtNanos - System.nanoTime());
    }
  }

  /** How much of the time since that moment its latest lapse has taken. */
  public synchronized long lapsedNanosSince(long sinceNanos) {
    long now = System.nanoTime();
    return lapsed(now)
        ? Math.min(now - endsAtNanos, now - sinceNanos)
        : Math.clamp(renewedAtNanos - sinceNanos, 0, renewedAtNanos - lapsedAtNanos);
  }

  /** It is made at first use, as a host may be unable to run commands at all. */
  synchronized Descriptor descriptor() throws IOException {
    if (timer == null) {
      timer = Descriptor.timer();
      set();
    }
    return timer;
  }

  @Override
  public synchronized void close() {
    if (timer != null) {
      timer.close();
      timer = null;
    }
  }
}
