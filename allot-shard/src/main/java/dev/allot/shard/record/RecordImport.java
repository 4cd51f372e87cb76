package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import java.util.List;
import java.util.Map;

/** Makes the record of a job from before data format 5. */
public final class RecordImport {
  /** Names the part that stands for the lanes which a job was to span, and has not reached. */
  static final String OTHER_LANES = "other lanes";

  private static final long REQUEST = 1;

  /**
   * All that the lane's shards have of the job.
   *
   * @param tallies by shard
   * @param lacking tasks that had been declared, some of which may have arrived
   * @param awaited the jobs that its tasks wait for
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
      boolean lacksLanes) {}

  private RecordImport() {}

  /** An earlier owner may have made it already. */
  public static void add(JobHome home, OldJob old) {
    if (home.records.rowNamed(old.name()) != null) {
      return;
    }
    JobRecord record = home.records.create(old.name(), false);
    old.tallies().forEach(record::count);
    record.size = old.size();
    record.doubtful = old.doubtful();
    record.cancelled = old.cancelled();
    record.siblings.addAll(old.siblings());
    if (old.lacksLanes()) {
      record.openPart(OTHER_LANES, 0);
    }
    if (!home.registry.list(record, REQUEST, RecordRow.Stage.OVERDUE, old.lacking())) {
      record.unlisted = old.lacking().size();
    }
    home.waits.settle(record, REQUEST, old.awaited(), true);
    home.records.save(record);
  }

  /** {@code mends} is as in {@link Opening.Rerun}. */
  public static void link(JobHome home, JobRef origin, JobRef rerun, long mends) {
    JobRecord record = requireNonNull(home.records.find(rerun));
    record.origin = origin;
    home.records.save(record);
    if (mends > 0) {
      home.records.mendOrigin(record, mends);
    }
  }
}
