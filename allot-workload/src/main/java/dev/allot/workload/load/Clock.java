package dev.allot.workload.load;

import dev.allot.workload.driver.Driver;

/** The driver's clock, counted from the first submission. */
final class Clock {
  private final Driver driver;
  private long originMicros;
  private boolean stopped;

  Clock(Driver driver) {
    this.driver = driver;
    this.originMicros = driver.nowMicros();
  }

  /** Makes this moment time zero, and returns the driver's time at it. */
  long restart() {
    originMicros = driver.nowMicros();
    return originMicros;
  }

  long now() {
    return driver.nowMicros() - originMicros;
  }

  void at(long micros, Runnable action) {
    driver.afterMicros(Math.max(0, micros - now()), () -> runUnlessStopped(action));
  }

  void afterMs(long delayMs, Runnable action) {
    at(now() + delayMs * 1000, action);
  }

  /** Nothing touches the history once the run is over, so that another thread can judge it. */
  void runUnlessStopped(Runnable action) {
    if (!stopped) {
      action.run();
    }
  }

  void stop() {
    stopped = true;
  }
}
