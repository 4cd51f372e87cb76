package dev.allot.task;

/** How far a worker goes to start a task. Each step allows all that the ones before it do. */
public enum Urgency {
  /** It takes slots that are free. */
  BORROWS,
  /** It takes slots that borrowers have, and their lanes do not pay for. */
  PAYS,
  /** It starts beside any tasks that can be slowed, as its lane should not wait for one to end. */
  CALLS,
  /** No other peer had room. It may take the borrowers' floor. */
  INSISTS,
  /** If it does not fit, the worker keeps for it what comes free, until its owner tries again. */
  GATHERS;

  public boolean atLeast(Urgency other) {
    return compareTo(other) >= 0;
  }
}
