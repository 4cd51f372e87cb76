package dev.allot.shard.job;

import dev.allot.api.Job;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.QueueTimes;

/**
 * Some of a job's tasks, as a listing shows them.
 *
 * @param suspended of those that are with workers, as are the {@code slowed}
 */
public record JobCount(
    JobRef job,
    Job counts,
    QueueTimes times,
    long suspended,
    long slowed,
    long held,
    JobTally tally) {

  public JobCount plus(JobCount other) {
    return new JobCount(
        job,
        counts.plus(other.counts),
        tally.tasks() == 0
            ? other.times
            : other.tally.tasks() == 0 ? times : times.plus(other.times),
        suspended + other.suspended,
        slowed + other.slowed,
        held + other.held,
        tally.plus(other.tally));
  }
}
