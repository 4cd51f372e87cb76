package dev.allot.rpc;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.allot.api.ApiError;
import dev.allot.api.Charges;
import dev.allot.api.Explanation;
import dev.allot.api.PoolStatus;
import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.dispatch.SilentShard;
import dev.allot.env.Address;
import dev.allot.env.Runner;
import dev.allot.shard.ShardAudit;
import dev.allot.shard.audit.AuditRows;
import dev.allot.shard.backup.ShardSnapshots;
import dev.allot.shard.model.FeedPart;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.KeptResults;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.queue.QueueWork;
import dev.allot.shard.queue.Unfinished;
import dev.allot.shard.record.JobCounts;
import dev.allot.shard.record.JobIndex;
import dev.allot.shard.record.JobTrace;
import dev.allot.shard.record.JobTraces;
import dev.allot.shard.record.Opening;
import dev.allot.shard.record.RecordRow;
import dev.allot.shard.record.Successors;
import dev.allot.shard.result.ListedPart;
import dev.allot.shard.upgrade.OldRows;
import dev.allot.shard.usage.LaneCount;
import dev.allot.shard.usage.LaneDemand;
import dev.allot.shard.usage.LaneUsage;
import dev.allot.shard.usage.LaneWaits;
import dev.allot.shard.usage.StepWaits;
import dev.allot.view.AgreedView;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answers to calls. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Response {
  /**
   * This attempt did nothing, and never will.
   *
   * @param epoch that of a view which the caller should fetch if it is behind, or 0. A worker-only
   *     peer is not otherwise told of every view.
   */
  record NotServed(String reason, long epoch) implements Response {
    public NotServed(String reason) {
      this(reason, 0);
    }

    static NotServed tooFewReplicas(int shard) {
      return new NotServed(
          "fewer than 3 replicas of shard "
              + shard
              + " are reachable, so the task store cannot keep 3 copies");
    }
  }

  /** As {@link NotServed}, but another attempt now would only add to the load. */
  record Overloaded() implements Response {}

  /** Whether the owner has the call that was asked about, and has yet to answer it. */
  record CallKnown(boolean pending) implements Response {}

  /** In the order of the tasks. */
  record Admissions(List<Admitted> tasks, @Since(8) @Nullable Long tookMicros)
      implements Response {}

  /** The places of the keys that the shard may have accepted, and its tallies of the jobs. */
  record KeysFound(List<Integer> places, List<JobTally> tallies) implements Response {}

  /** The places of the keys that were accepted with another digest. */
  record Conflicts(List<Integer> places) implements Response {}

  /** Null if the task surely does not exist. */
  record Found(@Nullable Task task) implements Response {}

  /** Null if the task does not exist. {@code awaited} are the jobs that it waits for. */
  record Explained(@Nullable Explanation explanation, List<JobRef> awaited) implements Response {}

  /** One step of a listing. */
  record Listed(ListedPart part) implements Response {}

  /** The shard's part of each row. */
  record Charged(List<Charges.Row> rows) implements Response {}

  record Jobs(JobCounts.Counted counted) implements Response {}

  @Since(7)
  record JobsIndexed(JobIndex.Part part) implements Response {}

  /** In the order of the jobs. */
  record JobsOpened(List<Opening.Answer> jobs) implements Response {}

  /** Leaves out the jobs that have none. */
  record Records(List<RecordRow> rows, @Since(6) @Nullable Long homesAgeMs) implements Response {}

  /** For each job in order, the names of those that it waits for. */
  record WaitsRead(List<List<JobRef>> awaited, @Since(8) @Nullable Map<Integer, JobRef> moreAfter)
      implements Response {}

  /** Leaves out the jobs that have no record. */
  record SuccessorsRead(List<Successors.Node> jobs, @Since(8) @Nullable Integer namesRead)
      implements Response {}

  record Exported(OldRows.Shares shares) implements Response {}

  /**
   * The control that is in force there, or null if the job is gone, and the shards of its lane in
   * that version of the tree.
   */
  record Controlled(@Nullable JobControl control, List<Integer> shards, long laneVersion)
      implements Response {}

  record Noted() implements Response {}

  /**
   * The call did nothing, as the job is past what it names.
   *
   * @param versions by id, the controls that the shard has of jobs of that name
   */
  @Since(6)
  record Overtaken(Map<Long, Long> versions) implements Response {}

  record AuditRead(AuditRows.Part part) implements Response {}

  /** Null if the snapshot is gone. */
  record SnapshotRead(ShardSnapshots.@Nullable Read read) implements Response {}

  @Since(7)
  record KeptListed(KeptResults.Page page) implements Response {}

  /** How many pages the shard has, or what it needs minted, unless it refuses. */
  record Restored(int pages, long toMintMs, @Nullable ApiError refusal) implements Response {
    public static final ApiError NOT_EMPTY =
        new ApiError(
            ApiError.Code.CONFLICT,
            "the shard has opened with rows from one of its own disks, and keeps those; a restore never overwrites any");
  }

  /** In the order of the jobs. */
  record Tallied(List<JobTally> tallies) implements Response {}

  @Since(6)
  record Traces(List<JobTrace> traces) implements Response {}

  @Since(6)
  record JobsListed(JobTraces.Page page) implements Response {}

  /** For each part of the report, the permits that are added to those that it keeps. */
  @JsonTypeName("Permits")
  record JobPermits(List<Integer> more) implements Response {}

  record Reminded() implements Response {}

  /** Leaves out lanes that have no unfinished task. */
  record Counted(List<Unfinished> lanes) implements Response {}

  /** The removed lanes of which the shard holds nothing any more. */
  record Retired(List<Integer> lanes) implements Response {}

  record AtRevision(long revision, @Since(6) @Nullable Long epoch) implements Response {}

  /** Null if the caller's is as new. */
  record Viewed(@Nullable AgreedView view) implements Response {}

  /** The id of the task's lane, or null if the task does not exist. */
  record LaneFound(@Nullable Integer lane) implements Response {}

  /** The shard's committed ledger, and what its owner last heard of shards that are lost. */
  record Audited(ShardAudit audit, @Nullable List<SilentShard> silent) implements Response {}

  /** Leaves out lanes that were neither due nor given anything. */
  record Used(int firstStep, List<LaneUsage> lanes) implements Response {}

  /** Leaves out lanes in which nothing has lately started. */
  record Demanded(List<LaneDemand> lanes) implements Response {}

  record Waited(List<LaneWaits> lanes) implements Response {}

  record WaitedInSteps(List<StepWaits> steps) implements Response {}

  /** Leaves out lanes that have no task here. */
  record LanesCounted(int shard, List<LaneCount> lanes) implements Response {}

  record WorkLeft(List<QueueWork> queues) implements Response {}

  /** Shards that are in neither list have nothing new. */
  record Feed(List<FeedPart> parts, List<Integer> notOwned) implements Response {}

  /** Each leaf's load, and the shards that some owner serves. */
  record Loads(
      List<PoolStatus.Lane> lanes, List<Integer> serving, List<PoolStatus.Trouble> troubles)
      implements Response {}

  /** Null if the worker has done what it was asked. */
  record RunTold(@Nullable ApiError refusal) implements Response {}

  /** The ticket of the attempt's next signal. */
  @Since(6)
  record SignalsCounted(long ticket) implements Response {}

  /** With a refusal, the other parts mean nothing. */
  @Since(7)
  record RunEntered(@Nullable ApiError refusal, String ticket, int lane, Address address)
      implements Response {}

  /** Null unless the attempt's command is running there. */
  @Since(7)
  record UseRead(Task.@Nullable Use use) implements Response {}

  /** Whether the program has taken it. A peer that has none answers {@link NotServed}. */
  @Since(8)
  record NoticeSent(boolean taken) implements Response {}

  /** Null if the worker has no such output. */
  record Printed(Runner.@Nullable Output output) implements Response {}
}
