package dev.allot.api;

/** Why a task is in its state, as a sentence and as a word for programs. */
public record Explanation(Cause cause, String message) {

  /** The first of these that applies is given. */
  public enum Cause {
    FINISHED,
    RUNNING,
    SUSPENDED,
    SHARD_UNREACHABLE,
    HELD,
    BEGIN_TIME,
    AFTER_JOB,
    JOB_LIMIT,
    RETRY_PAUSE,
    PAUSED,
    FILE_STORE,
    NO_ELIGIBLE_PEER,
    CAPPED,
    NO_ALLOWANCE,
    NO_ROOM,
    OVER_SHARE,
    BEHIND_OTHERS,
    NEXT_IN_LINE
  }
}
