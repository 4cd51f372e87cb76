package dev.allot.gateway;

import dev.allot.api.AuditPage;
import dev.allot.api.Charges;
import dev.allot.api.Demand;
import dev.allot.api.ExecRequest;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobCancel;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Pause;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.ResultPage;
import dev.allot.api.Resume;
import dev.allot.api.Revocation;
import dev.allot.api.Sender;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.api.Token;
import dev.allot.api.Upgrade;
import dev.allot.api.Usage;
import dev.allot.api.Waits;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.gateway.submit.Caller;
import dev.allot.gateway.task.EntryCalls;
import dev.allot.lane.FileLane;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.view.JoinTerms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that any peer answers, below HTTP and tokens. Call it on the peer's loop. Every call
 * ends in bounded time. A reply may come inside the call.
 */
public interface PoolApi {
  void found(Lanes lanes, String adminTokenHash, int shards, Reply<Peers> reply);

  /**
   * Fails as a whole, storing nothing, if any task is invalid. Here and below, a team's calls
   * narrow the caller to their token.
   */
  void submit(TaskBatch batch, @Nullable Caller caller, Reply<List<Submission>> reply);

  default void submit(List<TaskRequest> tasks, Reply<List<Submission>> reply) {
    submit(TaskBatch.of(tasks), null, reply);
  }

  /** The places of the tasks whose keys belong to different tasks. It stores nothing. */
  void conflicts(List<TaskRequest> tasks, @Nullable Caller caller, Reply<List<Integer>> reply);

  void task(String id, long waitMs, Reply<Task> reply);

  /** The path that a task's lane has now. It differs once a new lane has taken the name. */
  void laneOf(Task task, Reply<String> reply);

  void cancel(String id, Reply<Task> reply);

  /** Changes with each attempt of a running task, and with each signal to it. */
  void signalRevision(String id, Reply<String> reply);

  /**
   * Answers with the task as it was, once its worker has taken the signal. Here and below, a call
   * that names a revision fails as overtaken if it could undo what was done since that was read.
   */
  void signal(String id, TaskSignal signal, @Nullable String revision, Reply<Task> reply);

  /** Answers with the task as it was, once that attempt is being stopped. */
  void requeue(String id, int attempt, Reply<Task> reply);

  /** Answers once the audit log has the entry. Nothing runs until the pass is used. */
  void enter(String id, ExecRequest request, Sender caller, Reply<EntryCalls.Pass> reply);

  /** For a task that the caller has just read. Adds its use so far, if its worker tells that. */
  void addUse(Task task, Reply<Task> reply);

  void why(String id, Reply<Explanation> reply);

  /** The lane whose files the caller may read, or also add to. */
  void fileLane(String lane, boolean write, Reply<FileLane> reply);

  /** A piece of what an attempt printed. */
  void output(String id, OutputQuery query, Reply<Output> reply);

  void results(
      @Nullable String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply);

  default void results(
      @Nullable String lane, @Nullable String after, long waitMs, Reply<ResultPage> reply) {
    results(lane, null, after, waitMs, reply);
  }

  /** A page of tasks in any state. {@code after} is the last page's cursor, for the same query. */
  void tasks(TaskQuery query, @Nullable String after, int limit, Reply<TaskPage> reply);

  /** What tasks were charged, from the day of one moment through that of another. */
  void charges(
      @Nullable String lane, Charges.By by, long sinceMs, long untilMs, Reply<Charges> reply);

  /** The pool's date in milliseconds, which this machine's clock need not agree with. */
  void date(Reply<Long> reply);

  /** Counts the tasks of the jobs of one name, in a lane and the lanes under it. */
  void jobs(@Nullable String lane, String job, Reply<List<Job>> reply);

  /** The same of every job, however many there are. {@code after} is null for the first page. */
  void jobPage(JobQuery query, @Nullable String after, Reply<JobPage> reply);

  /**
   * Cancels what is unfinished of a job, and answers with its counts; with none if it has no tasks.
   */
  void cancelJob(JobCancel cancel, @Nullable String revision, Reply<List<Job>> reply);

  default void cancelJob(
      String lane, String job, @Nullable String revision, Reply<List<Job>> reply) {
    cancelJob(new JobCancel(lane, job), revision, reply);
  }

  default void cancelJob(String lane, String job, Reply<List<Job>> reply) {
    cancelJob(lane, job, null, reply);
  }

  void job(long id, Reply<Job> reply);

  void jobWithSpareId(long id, Reply<Job> reply);

  /** Answers with the job; with none if there is no such job. */
  void closeJob(JobClose close, @Nullable String revision, Reply<List<Job>> reply);

  default void closeJob(JobClose close, Reply<List<Job>> reply) {
    closeJob(close, null, reply);
  }

  /** Changes with all that is done to the job or its reruns. */
  void jobRevision(String lane, String job, Reply<String> reply);

  /** Answers with the job, once the change is in force on every shard. */
  void changeJob(JobChange change, @Nullable String revision, Reply<List<Job>> reply);

  void rerunJob(
      JobRerun rerun,
      @Nullable String revision,
      @Nullable Caller caller,
      Reply<RerunProgress> reply);

  default void rerunJob(JobRerun rerun, @Nullable Caller caller, Reply<RerunProgress> reply) {
    rerunJob(rerun, null, caller, reply);
  }

  void usage(long sinceMs, int steps, Reply<Usage> reply);

  void waits(Reply<Waits> reply);

  /** The waits of a lane and those under it, with their history. */
  void waitsSince(@Nullable String lane, long sinceMs, Reply<Waits> reply);

  /** A page of the audit log. {@code after} is the last page's cursor, for the same filter. */
  void audit(AuditFilter filter, @Nullable String after, Reply<AuditPage> reply);

  /** Throws {@link dev.allot.api.ApiException} for any token but the admin's. */
  BackupApi backups();

  void demand(Reply<Demand> reply);

  /** Sends no message, so that every peer of a large pool can be asked often. */
  void readings(Reply<PeerReadings> reply);

  /** The count of changes to lanes, tokens and cordons. */
  void revision(Reply<Long> reply);

  /** These calls, but those that change anything act only while this holds. */
  PoolApi onlyIf(Precondition condition);

  void tokens(Reply<List<Token>> reply);

  /** The caller makes the secret, and gives only its hex SHA-256. */
  void addToken(Token wanted, String hash, Reply<Token> reply);

  void addJoinToken(Token wanted, String hash, JoinTerms terms, Reply<Token> reply);

  /** Ends the credentials of the workers that go by this name. Answers with their join tokens. */
  void revokeWorker(String peer, Reply<List<String>> reply);

  /** For a worker, from level 7 on. Any other peer is asked itself. */
  void drainWorker(String peer, @Nullable Long withinMs, Reply<Boolean> reply);

  void revokeToken(String name, Reply<Revocation> reply);

  /** Ends the admin token, and puts the one with this hash in its place. */
  void replaceAdminToken(String hash, Reply<Revocation> reply);

  /** Answers with these calls as far as a token allows them, or fails as unauthorized. */
  void forTeam(String tokenHash, Reply<PoolApi> reply);

  void lanes(Reply<Lanes> reply);

  /** Unless forced, fails as a conflict if it would remove a lane that has tasks or tokens. */
  void setLanes(Lanes lanes, boolean force, Reply<Lanes> reply);

  default void setLanes(Lanes lanes, Reply<Lanes> reply) {
    setLanes(lanes, false, reply);
  }

  /** Answers as {@link #setLanes} would, and changes nothing. */
  void previewLanes(Lanes lanes, boolean force, Reply<Lanes> reply);

  void upgrade(Reply<Upgrade> reply);

  /** Raises the agreed level for good. It fails as a conflict if a member cannot speak the next. */
  void finishUpgrade(Reply<Upgrade> reply);

  void pause(Reply<Pause> reply);

  /** Ends the pause that the request names, and answers with what is left of any. */
  void resume(Resume wanted, Reply<Pause> reply);

  void peers(Reply<Peers> reply);

  void stops(Reply<Stops> reply);

  /** Only that of the peer with this disk, which itself answers until it exits. */
  default void stopOf(String disk, Reply<Stops> reply) {
    stops(reply.mapping(all -> all.of(disk)));
  }

  /** Answers once the pool has the request, and does not wait for any peer to stop. */
  void planStops(StopRequest.Action action, StopRequest request, Reply<Stops> reply);

  /** Keeps new tasks from a peer or a host's peers, or lets them in again. Answers with them. */
  void cordon(String peer, boolean on, Reply<List<Peers.Peer>> reply);

  /** Declares the disk with this id lost. No member may have it. */
  void forget(String disk, Reply<Boolean> reply);

  /** Enters a drain of this peer in the audit log. */
  void noteDrain();

  void ledger(Reply<LedgerReport> reply);

  /** Answers even when the peer is not ready, to say what it waits for. */
  void status(Reply<PoolStatus> reply);

  /**
   * The operator's word, for one shard or, if it is null, for membership. Answers with what could
   * be lost, and acts only if confirmed.
   */
  void forceRecovery(@Nullable Integer shard, boolean confirmed, Reply<String> reply);
}
