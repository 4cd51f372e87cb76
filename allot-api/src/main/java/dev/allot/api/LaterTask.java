package dev.allot.api;

/**
 * A task that a later request will bring, and that its job lacks until then. It need have no key.
 *
 * @param count how many such tasks its sender will have sent in all
 */
public record LaterTask(TaskRequest task, int count) {
  /** What the pool keeps of one. */
  public record Digest(long value, int count) {}
}
