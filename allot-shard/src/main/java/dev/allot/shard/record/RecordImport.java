package dev.allot.shard.record;

import dev.allot.api.Job;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Makes the record of a job from before data format 5. */
public final class RecordImport {
  /** Names the part that stands for the lanes which a job was to span, and has not reached. */
  static final String OTHER_LANES = "other lanes";

  private static final long REQUEST = 1;
  private static final long FOLLOWERS_ASK_WITHIN_MS = Duration.ofDays(1).toMillis();

  /**
   * All that the lane's shards have of the job.
   *
   * @param tallies by shard
   * @param lacking tasks that had been declared, some of which may have arrived
   * @param awaited the jobs that its tasks wait for
   * @param followed whether other tasks may wait for it
   */
  public record OldJob(
      JobRef name,
      Map<Integer, JobTally> tallies,
      long size,
      long doubtful,
      boolean cancelled,
      List<DeclaredTask> lacking,
      List<JobRef> awaited,
      List<JobRef> siblings,
      boolean lacksLanes,
      boolean followed) {}

  private RecordImport() {}

  /** An earlier owner may have made it already. */
  public static void add(JobHome home, OldJob old) {
    if (home.records.rowNamed(old.name()) != null) {
      return;
    }
    JobRecord record = home.records.create(old.name(), false);
    old.tallies().forEach(record::count);
    record.sentAtAgeMs += old.followed() ? FOLLOWERS_ASK_WITHIN_MS : 0;
    record.size = old.size();
    record.doubtful = old.doubtful();
    record.cancelled = old.cancelled();
    record.siblings.all.addAll(old.siblings());
    if (old.lacksLanes()) {
      record.parts.keepOpen(OTHER_LANES, 0);
    }
    home.registry.listOverdue(record, REQUEST, old.lacking());
    home.waits.settle(record, REQUEST, old.awaited(), true);
    home.records.save(record);
  }

  /**
   * A followed job is dated ahead, as its followers are entered only when their own shards open. If
   * it has not succeeded they are cancelled, whether or not they find it.
   */
  static boolean awaitsFollowers(JobRecord record, long ageMs) {
    return record.sentAtAgeMs > ageMs && record.state() == Job.State.SUCCEEDED;
  }

  /** {@code mends} is as in {@link Opening.Rerun}. */
  public static void link(JobHome home, JobRef origin, JobRef rerun, long mends) {
    JobRecord record = home.records.find(rerun);
    if (record == null) {
      // It has expired while the import waited for room.
      return;
    }
    record.origin = origin;
    home.records.save(record);
    if (mends > 0) {
      home.records.mendOrigin(record, mends, null);
    }
  }
}
