package dev.allot.gateway.rerun;

import dev.allot.api.Sender;
import dev.allot.gateway.lane.Precondition;
import dev.allot.shard.record.JobRevision;
import org.jspecify.annotations.Nullable;

/**
 * Who asks for a rerun, and on what terms.
 *
 * @param seen null to take the job as it is found
 */
public record RerunTerms(
    @Nullable JobRevision seen, @Nullable Sender caller, Precondition condition) {
  /** The caller has seen only the first job. */
  RerunTerms forFollower() {
    return new RerunTerms(null, caller, condition);
  }
}
