package dev.allot.cli.local;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Polls for what another process does. */
final class Waiting {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private Waiting() {}

  /** Returns whether the condition came true in time. */
  static boolean until(BooleanSupplier condition, Duration limit) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNs > limit.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }
}
