package dev.allot.env;

import org.jspecify.annotations.Nullable;

/**
 * Carries one run, and then its outcome, to the peer's next process. No method blocks, and what one
 * has saved outlasts a crash from the moment that it returns.
 */
public interface RunHandle {
  /** The run's progress as of now, in at most a kilobyte. With null, the run ends with the peer. */
  void save(byte @Nullable [] progress);

  void saveOutcome(byte[] outcome);

  /** Whether the next process would find the run alive, if this one ended now. */
  boolean holds();

  /** Whether commands have entered it. They would end with this process, and it would go on. */
  boolean visited();

  /** While it is sealed, the run cannot begin what would make {@link #holds} false. */
  void seal(boolean wanted);

  /** Leaves nothing to the next process. */
  void release();
}
