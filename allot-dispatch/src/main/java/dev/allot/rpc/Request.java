package dev.allot.rpc;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.allot.api.JobChange;
import dev.allot.api.Since;
import dev.allot.api.TaskQuery;
import dev.allot.ledger.Counter;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.KeptResults;
import dev.allot.shard.model.LaneKey;
import dev.allot.shard.model.Letter;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.record.ChangeScope;
import dev.allot.shard.record.JobIndex;
import dev.allot.shard.record.JobRevision;
import dev.allot.shard.record.Opening;
import dev.allot.shard.record.Settlement;
import dev.allot.shard.result.Bookmark;
import dev.allot.shard.usage.ChargeHistory;
import dev.allot.shard.usage.WaitGrain;
import dev.allot.task.TaskRef;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What can be asked of a shard. Each is harmless to repeat. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Request {
  /** Answered with {@link Response.Admissions}. */
  record Submit(List<NewTask> tasks) implements Request {}

  /** Answered with {@link Response.KeysFound}, by an owner that knows this version of the tree. */
  record FindKeys(long laneVersion, List<LaneKey> keys, List<JobRef> jobs) implements Request {}

  /** Each key comes with a task's digest and account. Answered with {@link Response.Conflicts}. */
  record CompareKeys(List<LaneKey> keys, List<Long> digests, List<String> accounts)
      implements Request {}

  /** Answered with {@link Response.Found}. */
  record Read(TaskRef task, long waitMs) implements Request {}

  /** Answered with {@link Response.Found}. */
  record Cancel(TaskRef task, AuditStamp stamp) implements Request {}

  /**
   * An entry of the audit log for a call that stores nothing. Answered with {@link Response.Noted}.
   */
  @Since(6)
  record NoteCall(AuditRecord entry) implements Request {}

  /** Answered with {@link Response.Explained}. */
  record Why(TaskRef task) implements Request {}

  /**
   * Answered with {@link Response.Listed}, by one that is the owner in this view or a later one.
   */
  record ListTasks(long epoch, TaskQuery query, Bookmark from, int limit) implements Request {}

  /** Answered with {@link Response.Charged}, by an owner that knows this version of the tree. */
  record ReadCharges(long laneVersion, ChargeHistory.Query query) implements Request {}

  /** Answered with {@link Response.Jobs}. */
  record CountJobs(List<Integer> lanes, @Nullable String job, String from) implements Request {}

  /**
   * Answered with {@link Response.JobsIndexed}, by one that is the owner in this view or a later
   * one.
   *
   * @param asker the lane whose bulk work it is
   */
  @Since(7)
  record ReadJobIndex(long epoch, String asker, JobIndex.Query query) implements Request {}

  /** Answered with {@link Response.Jobs}, by an owner that knows this version of the tree. */
  @Since(7)
  record CountListed(long laneVersion, String asker, List<JobRef> jobs) implements Request {}

  /**
   * Answered with {@link Response.Jobs} or {@link Response.Overtaken}, or with {@link
   * Response.Noted} if a full disk has left some tasks waiting.
   *
   * @param versions by id, the jobs of the name that it may cancel, with their latest controls
   * @param onlyWaiting true if it spares the tasks that have started
   * @param tasks with that, the only ones that it may cancel
   * @param pagingMs how long the shard need go through parked queues. Null unless the caller goes
   *     on to close the job's control, which cancels the rest.
   */
  record CancelJob(
      int lane,
      String job,
      AuditStamp stamp,
      @Since(6) @Nullable Map<Long, Long> versions,
      @Since(6) @Nullable ChangeScope scope,
      @Since(8) @Nullable Boolean onlyWaiting,
      @Since(8) @Nullable List<TaskRef> tasks,
      @Since(8) @Nullable Integer pagingMs)
      implements Request {}

  /** Answered with {@link Response.JobPermits}. */
  record ReportPermits(JobPermitReport report) implements Request {}

  /**
   * Asks for a {@link ReportPermits} to this shard. Answered with {@link Response.Reminded}.
   *
   * @param load the jobs whose parked queues it is to bring back and report
   */
  record RemindOfPermits(
      int issuer, @Since(7) @Nullable Long round, @Since(8) @Nullable List<JobRef> load)
      implements Request {}

  /**
   * Answered with {@link Response.Counted}.
   *
   * @param closingAt the lanes take no task while the pool is at this revision, so the counts hold
   */
  record CountUnfinished(List<Integer> lanes, @Since(6) @Nullable Long closingAt)
      implements Request {}

  /** Answered with {@link Response.Retired}, by an owner that knows this version of the tree. */
  record Retire(long laneVersion, List<Integer> lanes) implements Request {}

  /** Answered with {@link Response.LaneFound}. */
  record FindLane(TaskRef task) implements Request {}

  /** Answered with {@link Response.Audited}. */
  record Audit() implements Request {}

  /** The steps from each of these times to the next. Answered with {@link Response.Used}. */
  record UsageBetween(int firstStep, List<Long> wallMs) implements Request {
    public static final long NOW = Long.MAX_VALUE;
  }

  /** Answered with {@link Response.Waited}. */
  record RecentWaits() implements Request {}

  /** Answered with {@link Response.WaitedInSteps}. */
  record PastWaits(WaitGrain grain, long firstStep, int steps) implements Request {}

  /** Answered with {@link Response.Demanded}. */
  record ReadDemand() implements Request {}

  /** Answered with {@link Response.LanesCounted}. */
  record CountLanes() implements Request {}

  /** Answered with {@link Response.WorkLeft}. */
  record ReadWork(int mostQueues) implements Request {}

  /** Answered with {@link Response.AuditRead}, by an owner that knows this version of the tree. */
  record ReadAudit(long laneVersion, AuditFilter filter, AuditStamp from) implements Request {}

  /** Page 0 begins a new snapshot. Answered with {@link Response.SnapshotRead}. */
  record ReadSnapshot(long snapshot, int page) implements Request {}

  /** Answered with {@link Response.KeptListed}. */
  @Since(7)
  record ListKept(KeptResults.Query query) implements Request {}

  /** Answered with {@link Response.Restored}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record LoadPage(long backup, byte[] page) implements Request {}

  /** Gives the counters that cross the shard's border. Answered with {@link Response.Restored}. */
  record SealRestore(long backup, List<Counter> border) implements Request {}

  /** Only level 5 sent it. Answered with {@link Response.Tallied}. */
  record ReadTallies(List<JobRef> jobs) implements Request {}

  /** Answered with {@link Response.Traces}, by an owner that knows this version of the tree. */
  @Since(6)
  record ReadTraces(long laneVersion, List<JobRef> jobs) implements Request {}

  /** Answered with {@link Response.JobsListed}, by an owner that knows this version of the tree. */
  @Since(6)
  record ListJobs(long laneVersion, int lane, int home, String from) implements Request {}

  /** Answered with {@link Response.Records}, even while those are being checked. */
  record ReadUnchecked(List<JobRef> names) implements Request {}

  // The calls to a job's home. One with a version of the tree needs an owner that knows it.

  /**
   * Answered with {@link Response.JobsOpened}.
   *
   * @param local whether the request is one task for this very shard, whose commit can cover both
   */
  record OpenJobs(long laneVersion, long request, List<Opening> jobs, boolean local)
      implements Request {}

  /** Answered with {@link Response.Noted}. */
  record SettleJobs(long request, List<Settlement> jobs) implements Request {}

  /**
   * Answered with {@link Response.Noted} or {@link Response.Overtaken}.
   *
   * @param expected the revision that the job must have, apart from its reruns
   */
  record CloseJob(
      long laneVersion,
      JobRef name,
      @Nullable String part,
      boolean abandon,
      AuditStamp stamp,
      @Since(6) @Nullable JobRevision expected)
      implements Request {}

  /** To the job's home. Answered with {@link Response.Controlled}. */
  record SetControl(
      long laneVersion,
      JobRef job,
      long expected,
      JobControl next,
      JobChange asked,
      AuditStamp stamp,
      @Since(6) @Nullable ChangeScope scope)
      implements Request {}

  /** To a shard of the job's lane. Answered with {@link Response.Controlled}. */
  record ApplyControl(long laneVersion, JobRef job, JobControl control) implements Request {}

  /** Answered with {@link Response.Overtaken} if the job has more queues there. */
  @Since(8)
  record CheckQueues(JobRef job, int most) implements Request {}

  /** Answered with {@link Response.Records}. */
  record FindJobs(long laneVersion, List<JobRef> names, List<Long> ids) implements Request {}

  /** Answered with {@link Response.Records}, as they are once sealed. */
  @Since(7)
  record SealJobs(long laneVersion, List<JobRef> jobs) implements Request {}

  /** Answered with {@link Response.SuccessorsRead}. */
  record ReadSuccessors(long laneVersion, List<JobRef> names) implements Request {}

  /**
   * Answered with {@link Response.WaitsRead}.
   *
   * @param after by their places in {@code names}, where earlier answers ended
   */
  record ReadWaits(
      long laneVersion, List<JobRef> names, @Since(8) @Nullable Map<Integer, JobRef> after)
      implements Request {}

  /** Answered with {@link Response.Noted}. */
  record Deliver(long laneVersion, int from, List<Letter> letters) implements Request {}

  /**
   * Asks for jobs from before data format 5: one in several lanes, or else a page of one lane's
   * that have this home. Answered with {@link Response.Exported}.
   */
  record ExportJobs(
      long laneVersion, List<Integer> lanes, @Nullable String job, String from, int home)
      implements Request {}
}
