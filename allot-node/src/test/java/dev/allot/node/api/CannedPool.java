package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.AuditPage;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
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
import dev.allot.api.Result;
import dev.allot.api.ResultPage;
import dev.allot.api.Resume;
import dev.allot.api.Revocation;
import dev.allot.api.Sender;
import dev.allot.api.Setback;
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
import dev.allot.gateway.BackupApi;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.gateway.submit.Caller;
import dev.allot.gateway.task.EntryCalls;
import dev.allot.lane.FileLane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.GossipSummary;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.ShardReadings;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.shard.model.KeptResults;
import dev.allot.shard.model.WaitCounts;
import dev.allot.view.JoinTerms;
import dev.allot.view.View;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A protocol that gives fixed answers and keeps what it was asked. */
final class CannedPool implements PoolApi {
  final BlockingQueue<String> revisions = new LinkedBlockingQueue<>();

  /** How far its date is from this machine's. */
  volatile long aheadMs;

  private static final List<PoolStatus.Borrower> BORROWERS =
      List.of(new PoolStatus.Borrower("a/b", 1.5));
  private static final List<PoolStatus.Trouble> TROUBLES =
      List.of(new PoolStatus.Trouble("p", "h", "cannot start commands"));
  static final Task TASK =
      new Task(
          "t1",
          "k1",
          "a",
          Task.State.SUCCEEDED,
          1,
          1,
          new Result(0, "hi", "p", 1, 2L, 3, 1, null),
          null);
  private static final Peers PEERS =
      new Peers(
          7,
          List.of(
              new Peers.Peer(
                  "p",
                  "127.0.0.1:1",
                  8,
                  "up",
                  List.of(),
                  "",
                  "h",
                  "https://h:2",
                  Map.of("gpu", 2),
                  true,
                  5L,
                  "d",
                  true,
                  6L,
                  4096L)));

  final BlockingQueue<Object> asked = new LinkedBlockingQueue<>();
  final BlockingQueue<Reply<Task>> held = new LinkedBlockingQueue<>();
  final BlockingQueue<Precondition> conditions = new LinkedBlockingQueue<>();
  volatile ApiError foundingFailure;
  String teamHash;
  volatile boolean awaitsResume;
  OutputQuery lastOutputQuery;

  @Override
  public void found(Lanes lanes, String adminTokenHash, int shards, Reply<Peers> reply) {
    asked.add(adminTokenHash);
    if (foundingFailure == null) {
      reply.ok(PEERS);
    } else {
      reply.fail(foundingFailure);
    }
  }

  /** A task's key names the outcome that it gets; "slow" gets none. */
  @Override
  public void submit(TaskBatch batch, Caller caller, Reply<List<Submission>> reply) {
    List<TaskRequest> tasks = batch.tasks();
    asked.add(tasks);
    if (tasks.stream().noneMatch(task -> "slow".equals(task.key()))) {
      reply.ok(tasks.stream().map(task -> outcome(task.key())).toList());
    }
  }

  private static Submission outcome(String key) {
    return switch (String.valueOf(key)) {
      case "conflict" -> failed(key, Submission.Status.CONFLICT, ApiError.Code.CONFLICT);
      case "full" -> failed(key, Submission.Status.REFUSED, ApiError.Code.LANE_FULL);
      case "overloaded" ->
          new Submission(
              null, key, Submission.Status.REFUSED, RpcClient.Failure.OVERLOADED.toError());
      case "unknown" -> failed(key, Submission.Status.UNKNOWN, ApiError.Code.UNAVAILABLE);
      default -> new Submission("t1", key, Submission.Status.ACCEPTED, null);
    };
  }

  private static Submission failed(String key, Submission.Status status, ApiError.Code code) {
    return new Submission(null, key, status, new ApiError(code, "because " + key));
  }

  @Override
  public void task(String id, long waitMs, Reply<Task> reply) {
    asked.add(id + " " + waitMs);
    switch (id.startsWith("slow") ? "slow" : id) {
      case "missing" -> reply.fail(new ApiError(ApiError.Code.NOT_FOUND, "no such task"));
      case "slow" -> held.add(reply);
      default -> reply.ok(TASK);
    }
  }

  @Override
  public void laneOf(Task task, Reply<String> reply) {
    reply.ok(task.lane());
  }

  @Override
  public void cancel(String id, Reply<Task> reply) {
    reply.ok(TASK);
  }

  @Override
  public void results(String lane, String job, String after, long waitMs, Reply<ResultPage> reply) {
    asked.add(lane + " " + after + " " + waitMs);
    reply.ok(new ResultPage(Collections.nCopies("large".equals(lane) ? 40_000 : 1, TASK), "next"));
  }

  @Override
  public void lanes(Reply<Lanes> reply) {
    reply.ok(new Lanes(Map.of("a", Lanes.Node.of(3))));
  }

  @Override
  public void setLanes(Lanes lanes, boolean force, Reply<Lanes> reply) {
    asked.add(lanes);
    reply.ok(lanes);
  }

  @Override
  public void previewLanes(Lanes lanes, boolean force, Reply<Lanes> reply) {
    if (lanes.lanes().containsKey("slow")) {
      held.add(reply.mapping(_ -> lanes));
    } else {
      reply.ok(lanes);
    }
  }

  @Override
  public void upgrade(Reply<Upgrade> reply) {
    var group = new Upgrade.Group("1.2.3", 5, 6, List.of("h"), List.of("i"));
    reply.ok(new Upgrade(5, 6, List.of(group), "Finish it."));
  }

  @Override
  public void pause(Reply<Pause> reply) {
    var setback = new Setback(Setback.Cause.REFILL, List.of(3), 1L, 2L);
    reply.ok(new Pause(7, List.of(setback), List.of(new Token("ci", "a", null))));
  }

  @Override
  public void resume(Resume wanted, Reply<Pause> reply) {
    pause(reply);
  }

  @Override
  public void finishUpgrade(Reply<Upgrade> reply) {
    upgrade(reply);
  }

  @Override
  public void stops(Reply<Stops> reply) {
    var stop =
        new Stops.Stop("p1", "00000000000000d1", "host1", "host1:7400", "away", true, 1, true);
    reply.ok(new Stops(7, "running", List.of(stop), List.of("It did not come back."), true));
  }

  @Override
  public void planStops(StopRequest.Action action, StopRequest request, Reply<Stops> reply) {
    stops(reply);
  }

  @Override
  public void peers(Reply<Peers> reply) {
    reply.ok(PEERS);
  }

  @Override
  public void cordon(String peer, boolean on, Reply<List<Peers.Peer>> reply) {
    reply.ok(PEERS.peers());
  }

  @Override
  public void noteDrain() {}

  @Override
  public void forget(String disk, Reply<Boolean> reply) {
    reply.ok(true);
  }

  @Override
  public void ledger(Reply<LedgerReport> reply) {
    var holders = List.of(new LedgerReport.Holder("p", "owner", 0, 6));
    reply.ok(new LedgerReport(9, 3, 6, Map.of("a", new LedgerReport.Lane(3)), holders, List.of()));
  }

  @Override
  public void status(Reply<PoolStatus> reply) {
    var lanes = List.of(new PoolStatus.Lane("a/b", 4L, 5L, 2.5, 1L));
    var shards = List.of(new PoolStatus.Shard(0, List.of("p"), true));
    reply.ok(
        new PoolStatus(
            "p",
            true,
            7,
            1,
            8,
            4L,
            lanes,
            shards,
            List.of(),
            1L,
            BORROWERS,
            TROUBLES,
            0,
            PEERS.peers(),
            List.of(),
            "Finish it.",
            List.of(new PoolStatus.Returned("h", "h:1", 1))));
  }

  @Override
  public void forceRecovery(Integer shard, boolean confirmed, Reply<String> reply) {
    reply.ok(shard + " " + confirmed);
  }

  @Override
  public void signalRevision(String id, Reply<String> reply) {
    reply.ok("7");
  }

  @Override
  public void signal(String id, TaskSignal signal, String revision, Reply<Task> reply) {
    revisions.add(String.valueOf(revision));
    reply.ok(TASK);
  }

  @Override
  public void requeue(String id, int attempt, Reply<Task> reply) {
    reply.ok(TASK);
  }

  @Override
  public void enter(String id, ExecRequest request, Sender caller, Reply<EntryCalls.Pass> reply) {
    reply.fail(new ApiError(ApiError.Code.CONFLICT, "id: task " + id + " is not running"));
  }

  @Override
  public void addUse(Task task, Reply<Task> reply) {
    reply.ok(task);
  }

  @Override
  public void fileLane(String lane, boolean write, Reply<FileLane> reply) {
    reply.ok(new FileLane(lane, 1, 1 << 20, 60_000));
  }

  @Override
  public void why(String id, Reply<Explanation> reply) {
    reply.ok(new Explanation(Explanation.Cause.OVER_SHARE, "over its share"));
  }

  @Override
  public void conflicts(List<TaskRequest> tasks, Caller caller, Reply<List<Integer>> reply) {
    reply.ok(List.of(0));
  }

  @Override
  public void output(String id, OutputQuery query, Reply<Output> reply) {
    lastOutputQuery = query;
    asked.add(query.attempt() + " " + query.offset());
    reply.ok(new Output(1, query.offset(), new byte[] {-1, 0}, true));
  }

  /** Two lanes have the key "twice:1", and none has "missing:1". */
  @Override
  public void tasks(TaskQuery query, String after, int limit, Reply<TaskPage> reply) {
    asked.add(List.of(query, limit));
    Task other = new Task("t2", "k", "b", Task.State.WAITING, 0, 0, null, null);
    List<Task> found =
        switch (String.valueOf(query.key())) {
          case "twice:1" -> List.of(TASK, other);
          case "ending:1" -> List.of(TASK, TASK);
          case "missing:1" -> List.of();
          default -> List.of(TASK);
        };
    reply.ok(after == null ? new TaskPage(List.of(), "on", null) : new TaskPage(found, null, null));
  }

  @Override
  public void date(Reply<Long> reply) {
    reply.ok(System.currentTimeMillis() + aheadMs);
  }

  @Override
  public void charges(
      String lane, Charges.By by, long sinceMs, long untilMs, Reply<Charges> reply) {
    asked.add(List.of(by, sinceMs, untilMs));
    reply.ok(new Charges(0, 1, List.of(new Charges.Row("a", "j", null, 1, 2, 3)), List.of()));
  }

  @Override
  public void jobs(String lane, String job, Reply<List<Job>> reply) {
    reply.ok(List.of(new Job("a", "j", 1, 2, 3, 4, 5, 6)));
  }

  @Override
  public void jobPage(JobQuery query, String after, Reply<JobPage> reply) {
    jobs(query.lane(), null, reply.mapping(jobs -> new JobPage(jobs, after == null ? "k" : null)));
  }

  @Override
  public void jobWithSpareId(long id, Reply<Job> reply) {
    job(id, reply);
  }

  @Override
  public void job(long id, Reply<Job> reply) {
    reply.ok(new Job("a", "j", 1, 2, 3, 4, 5, 6));
  }

  @Override
  public void jobRevision(String lane, String job, Reply<String> reply) {
    reply.ok("7");
  }

  @Override
  public void changeJob(JobChange change, String revision, Reply<List<Job>> reply) {
    cancelJob(change.lane(), change.job(), revision, reply);
  }

  @Override
  public void closeJob(JobClose close, String revision, Reply<List<Job>> reply) {
    revisions.add(String.valueOf(revision));
    asked.add(close);
    reply.ok(List.of());
  }

  @Override
  public void rerunJob(JobRerun rerun, String revision, Caller caller, Reply<RerunProgress> reply) {
    revisions.add(String.valueOf(revision));
    asked.add(rerun);
    reply.ok(new RerunProgress("j.rerun-1", 1, "next"));
  }

  @Override
  public void cancelJob(JobCancel cancel, String revision, Reply<List<Job>> reply) {
    String lane = cancel.lane();
    String job = cancel.job();
    revisions.add(String.valueOf(revision));
    jobs(lane, job, reply);
  }

  @Override
  public void usage(long sinceMs, int steps, Reply<Usage> reply) {
    asked.add(sinceMs + " " + steps);
    reply.ok(
        new Usage(
            0,
            1,
            List.of(new Usage.Lane("a", List.of(2L), List.of(3L), false, List.of(0L), List.of(0L))),
            List.of()));
  }

  @Override
  public void demand(Reply<Demand> reply) {
    var wide =
        new Demand.OfShape(8, 1024, List.of("ssd"), Map.of("gpu", 2), "ann", false, 3, false, 0);
    reply.ok(new Demand(List.of(wide), List.of()));
  }

  @Override
  public void audit(AuditFilter filter, String after, Reply<AuditPage> reply) {
    reply.ok(
        new AuditPage(
            List.of(new AuditPage.Entry(1, "ci", "job.hold", "a", "j", null)), null, List.of()));
  }

  @Override
  public BackupApi backups() {
    return new BackupApi() {
      @Override
      public void head(Reply<BackupHead> reply) {
        reply.ok(new BackupHead("1", 1, 1, new byte[1], "mark", "hold", true));
      }

      @Override
      public void latestView(Reply<View> reply) {
        reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, "no view"));
      }

      @Override
      public void savedWithFiles(Reply<Boolean> reply) {
        reply.ok(true);
      }

      @Override
      public void page(String pool, int shard, String after, Reply<BackupPage> reply) {
        reply.ok(new BackupPage(new byte[1], "1"));
      }

      @Override
      public void keptResults(int shard, KeptResults.Query query, Reply<KeptResults.Page> reply) {
        reply.ok(new KeptResults.Page(List.of(), null));
      }

      @Override
      public void found(byte[] state, Reply<String> reply) {
        reply.ok("1");
      }

      @Override
      public void refill(byte[] state, List<Integer> shards, Reply<String> reply) {
        reply.ok("1");
      }

      @Override
      public void load(String backup, int shard, byte[] rows, Reply<Integer> reply) {
        reply.ok(1);
      }

      @Override
      public void finish(String backup, Reply<Boolean> reply) {
        reply.ok(true);
      }
    };
  }

  @Override
  public void waits(Reply<Waits> reply) {
    reply.ok(new Waits(List.of(new Waits.Lane("a", 5, 2, 64)), List.of(), null));
  }

  @Override
  public void waitsSince(String lane, long sinceMs, Reply<Waits> reply) {
    var history = new Waits.History(0, 60_000, List.of(new Waits.Step(5, 2L, 64L)));
    reply.ok(new Waits(List.of(new Waits.Lane("a", 5, 2, 64)), List.of(), history));
  }

  @Override
  public void readings(Reply<PeerReadings> reply) {
    var leaves = LaneTree.of(new Lanes(Map.of("a", Lanes.Node.of(3))), 1).leavesWithin("");
    var waits =
        new WaitCounts(LongStream.generate(() -> 1).limit(WaitCounts.BUCKETS).toArray(), 1_500);
    var lane =
        new ShardReadings.LanePart(
            "a/b", 1.5, 1, 5, 2_500, 2_000, 1_000, waits, 0, 0, Map.of("launch", 1_500L));
    var tasks = new ShardReadings.TaskCounts(1, 9, 1, 9, 0);
    var shard = new ShardReadings(0, true, true, 7, 6_000, 0, tasks, List.of(lane));
    reply.ok(
        new PeerReadings(
            true,
            0,
            new PeerReadings.Pool(
                7,
                1,
                0,
                8,
                1,
                7_000,
                leaves,
                PEERS.peers().stream().map(peer -> new PeerReadings.Gone(peer, false)).toList(),
                false),
            List.of(shard),
            0,
            new GossipSummary(4L, List.of(new GossipSummary.LaneUse("a/b", 0, 4, 1.5)), TROUBLES)));
  }

  @Override
  public void revision(Reply<Long> reply) {
    reply.ok(0L);
  }

  @Override
  public PoolApi onlyIf(Precondition condition) {
    conditions.add(condition);
    return this;
  }

  @Override
  public void tokens(Reply<List<Token>> reply) {
    reply.ok(List.of(new Token("ci", "a", null)));
  }

  @Override
  public void addToken(Token wanted, String hash, Reply<Token> reply) {
    teamHash = hash;
    reply.ok(wanted);
  }

  @Override
  public void addJoinToken(Token wanted, String hash, JoinTerms terms, Reply<Token> reply) {
    reply.ok(wanted);
  }

  @Override
  public void revokeWorker(String peer, Reply<List<String>> reply) {
    reply.ok(List.of("fleet"));
  }

  @Override
  public void drainWorker(String peer, @Nullable Long withinMs, Reply<Boolean> reply) {
    reply.ok(true);
  }

  @Override
  public void revokeToken(String name, Reply<Revocation> reply) {
    teamHash = null;
    reply.ok(new Revocation(List.of(), List.of("far")));
  }

  @Override
  public void replaceAdminToken(String hash, Reply<Revocation> reply) {
    asked.add(hash);
    reply.ok(new Revocation(List.of(), List.of("far")));
  }

  @Override
  public void forTeam(String tokenHash, Reply<PoolApi> reply) {
    if (tokenHash.equals(teamHash)) {
      reply.ok(new TeamApi(this, "b", false, new Sender("bea", null), awaitsResume));
    } else {
      reply.fail(new ApiError(ApiError.Code.UNAUTHORIZED, "the token is wrong"));
    }
  }
}
