package dev.allot.env;

/** The peer's single thread of control, and its clocks. No promise rests on either clock. */
public interface Loop {
  /** Monotonic time. It keeps running while the process is paused. */
  long nowMicros();

  /** Time of day, for records that people read. It may jump. */
  long wallMicros();

  /** The CPU time that this thread has used. */
  long cpuMicros();

  Timer afterMicros(long delayMicros, Runnable action);

  /** Runs the action once the input at hand is handled, so that its effects can be batched. */
  void atEndOfTurn(Runnable action);

  default long nowMs() {
    return nowMicros() / 1000;
  }

  default long wallMs() {
    return wallMicros() / 1000;
  }

  default Timer afterMs(long delayMs, Runnable action) {
    return afterMicros(delayMs * 1000, action);
  }

  /** Repeats the action for as long as the loop lives. Ticks missed in a pause are not made up. */
  default void everyMs(long periodMs, Runnable action) {
    afterMs(
        periodMs,
        () -> {
          everyMs(periodMs, action);
          action.run();
        });
  }

  /** An action that has not run yet. */
  interface Timer {
    void cancel();
  }
}
