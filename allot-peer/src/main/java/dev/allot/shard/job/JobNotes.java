package dev.allot.shard.job;

/**
 * What a shard keeps of a job beside its counts, for the tasks that come after it.
 *
 * @param size the most tasks that a sender has said it has in this lane
 * @param lanes the most lanes that a sender has said it spans
 * @param awaitedAtAgeMs the shard's age when a task last waited for it, or 0 if none has
 */
public record JobNotes(long size, int lanes, long awaitedAtAgeMs) {
  public static final JobNotes NONE = new JobNotes(0, 0, 0);

  public JobNotes merge(JobNotes other) {
    return new JobNotes(
        Math.max(size, other.size),
        Math.max(lanes, other.lanes),
        Math.max(awaitedAtAgeMs, other.awaitedAtAgeMs));
  }
}
