package dev.allot.shard.record;

import dev.allot.api.Since;
import dev.allot.shard.model.JobRef;

/**
 * Keeps a change of a job that stalls on its way to a shard from touching what was sent meanwhile.
 * A prompt one may, or a job with a live sender could never be changed.
 *
 * @param seen what the shard had of the job when that was read: at its home the {@link
 *     JobRecord#contents}, and elsewhere the number of tasks
 * @param untilMs the pool's date until which it also reaches later work
 */
@Since(6)
public record ChangeScope(JobRef job, long seen, long untilMs) {
  public boolean covers(long found, long dateMs) {
    return found == seen || dateMs < untilMs;
  }
}
