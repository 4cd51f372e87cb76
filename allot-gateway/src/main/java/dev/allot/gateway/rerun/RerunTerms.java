package dev.allot.gateway.rerun;

import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.submit.Caller;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.JobRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who asks for a rerun, and on what terms.
 *
 * @param seen null to take the job as it is found
 * @param ofFollower whether {@code seen} is of another job, which this one follows
 */
public record RerunTerms(
    @Nullable JobRevision seen, Caller caller, Precondition condition, boolean ofFollower) {
  RerunTerms forFollower() {
    return new RerunTerms(seen, caller, condition, true);
  }

  /** {@code line} is the job and its reruns, as they are at that date. */
  boolean allow(List<JobRecord> line, long dateMs) {
    return seen == null
        || (ofFollower
            ? line.stream().noneMatch(job -> seen.precedesCancelOf(job, dateMs))
            : JobRevision.of(line).wasOnlyRerunSince(seen));
  }
}
