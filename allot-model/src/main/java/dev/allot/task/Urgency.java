package dev.allot.task;

/** How far a worker goes to start a task. Each step allows all that the ones before it do. */
public enum Urgency {
  /** It takes slots that are free. */
  BORROWS,
  /** Its lane is owed the start, so borrowers count only for the memory that they hold. */
  PAYS,
  /** It starts beside any tasks that can be slowed, as its lane should not wait for one to end. */
  CALLS,
  /** Its decider has weighed whom it slows, and expects them to keep some speed. */
  WEIGHED,
  /** Its decider has found no better place. It may leave the borrowers no speed. */
  INSISTS;

  public boolean atLeast(Urgency other) {
    return compareTo(other) >= 0;
  }
}
