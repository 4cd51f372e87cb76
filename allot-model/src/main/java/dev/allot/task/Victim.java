package dev.allot.task;

/**
 * A run that could be evicted.
 *
 * @param serving the slots that its lane would cease to be served
 * @param workMs the slot-time that would be thrown away
 */
public record Victim(int shard, long claim, int lane, int slots, float serving, long workMs) {
  /** How long it would have taken so far at full speed. */
  public long ageMs() {
    return workMs / slots;
  }

  public boolean isOfClaimOf(Victim other) {
    return shard == other.shard && claim == other.claim;
  }
}
