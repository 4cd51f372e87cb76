package dev.allot.shard.record;

import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobTally;

/**
 * What one shard has of a job.
 *
 * @param failedInEra whether any of these tasks ended without success since a shard last went back
 *     in time
 */
public record JobTrace(JobTally tally, JobControl control, boolean failedInEra) {}
