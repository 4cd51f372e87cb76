package dev.allot.shard.record;

import dev.allot.shard.job.JobRef;
import dev.allot.shard.job.JobTally;
import java.util.List;
import java.util.Map;

/**
 * Gives up the tasks that a job lacks.
 *
 * @param requests those whose gaps are dropped
 * @param tallies by shard, as read after those requests had opened. Their peers may have died
 *     without saying what they stored.
 */
public record Waiver(JobRef job, List<Long> requests, Map<Integer, JobTally> tallies) {}
