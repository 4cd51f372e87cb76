package dev.allot.testkit;

/** An exception escaped from a simulated process, which would have stopped a real one. */
public final class ProcessFailure extends RuntimeException {
  ProcessFailure(Machine machine, long atMicros, Throwable cause) {
    super(machine + " failed at " + atMicros / 1e6 + " s: " + cause, cause);
  }
}
