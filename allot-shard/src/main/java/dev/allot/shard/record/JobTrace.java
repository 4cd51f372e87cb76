package dev.allot.shard.record;

import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobTally;

/**
 * What one shard has of a job.
 *
 * @param endedInEra whether any of these tasks got its result since a shard last went back in time
 */
public record JobTrace(JobTally tally, JobControl control, boolean endedInEra) {}
