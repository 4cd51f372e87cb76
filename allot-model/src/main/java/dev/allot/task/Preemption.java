package dev.allot.task;

/** Whether a run may be evicted for the sake of the shares. */
public enum Preemption {
  FORBIDDEN,
  ALLOWED,
  /** It has been told to end, and is in its grace period. */
  UNDER_WAY
}
