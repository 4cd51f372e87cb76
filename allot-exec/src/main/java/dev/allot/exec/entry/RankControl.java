package dev.allot.exec.entry;

import dev.allot.api.Output;

/** A running rank, on this machine or another. The methods are for any thread, and do not block. */
public interface RankControl {
  /** No bytes end the input. The caller bounds what waits, by its listener's {@code tookInput}. */
  void write(byte[] bytes);

  void signal(int number);

  /** Kills it and all that it has started, as its client has gone. */
  void abandon();

  /** Kills its processes, and still passes on what they wrote. */
  void kill();

  /** Says that the stream's reader has left. */
  void closeOutput(Output.Stream stream);

  /** Says that its listener may have room again. */
  void wake();

  boolean isGone();

  /** Of all its processes, once they have gone. */
  long cpuMicros();
}
