package dev.allot.exec.output;

import dev.allot.api.Output;
import dev.allot.env.Runner;

/** The two streams of a running command. */
public record RunOutput(Runner.Launch launch, OutputLog stdout, OutputLog stderr) {
  /** The end of a lease is noticed a little late. */
  private static final long MOST_HELD_BACK_MS = OutputLog.READER_LEASE.plusSeconds(5).toMillis();

  OutputLog of(Output.Stream stream) {
    return stream == Output.Stream.STDOUT ? stdout : stderr;
  }

  public void beforeGap(Runnable action) {
    stdout.beforeGap(action);
    stderr.beforeGap(action);
  }

  /** Bounded, or a slow reader would lift the task's time limit. */
  public long heldBackMs() {
    return Math.min(stdout.heldBackMs() + stderr.heldBackMs(), MOST_HELD_BACK_MS);
  }

  /** For a command that has ended or is being killed, whose pipes must be read to their ends. */
  public void release() {
    stdout.release();
    stderr.release();
  }
}
