package dev.allot.shard.record;

import dev.allot.lane.Lane;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers the {@link RestoreChecks} of the homes of jobs. */
public final class JobTraces {
  /** {@code next} is the name to go on from, or null at the end. */
  public record Page(List<JobRef> jobs, @Nullable String next) {}

  private final ShardState state;
  private final JobRows rows;
  private final RestoreChecks checks;

  public JobTraces(ShardState state, JobRows rows, RestoreChecks checks) {
    this.state = state;
    this.rows = rows;
    this.checks = checks;
  }

  public JobTrace of(JobRef job) {
    return new JobTrace(
        rows.tallyOf(job),
        JobRows.control(state.cache.batch, job),
        rows.countsOf(job).stream().anyMatch(row -> row.failedSince(checks.firstBlockOfEra())));
  }

  /**
   * A lane's jobs with that home, or with any if it is null, which have tasks or results here. A
   * job may be in two pages.
   */
  public Page list(int laneId, @Nullable Integer home, String from) {
    if (!state.lanes.has(laneId) || !state.lanes.get(laneId).leaf()) {
      return new Page(List.of(), null);
    }
    Lane lane = state.lanes.get(laneId);
    JobRows.Cursor queues = rows.of(List.of(laneId), null);
    queues.names = new JobRange(from, null);
    Set<JobRef> jobs = new LinkedHashSet<>();
    String last = from;
    while (!queues.done() && last.equals(from)) {
      for (QueueRow row : queues.nextPage()) {
        JobRef job = row.key().jobIn(lane.serial());
        last = JobRange.ORDER.compare(job.job(), last) > 0 ? job.job() : last;
        if (!job.job().isEmpty()
            && job.id() != JobRef.UNRECORDED
            && (home == null || job.homeIn(lane) == home)
            && !JobTally.of(row, state.firstBlock).expired()) {
          jobs.add(job);
        }
      }
    }
    return new Page(List.copyOf(jobs), queues.done() ? null : last);
  }
}
