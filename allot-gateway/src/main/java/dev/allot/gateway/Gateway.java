package dev.allot.gateway;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.AuditPage;
import dev.allot.api.Charges;
import dev.allot.api.Demand;
import dev.allot.api.ExecRequest;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.ResultPage;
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
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.gateway.backup.BackupCalls;
import dev.allot.gateway.backup.RestoreCalls;
import dev.allot.gateway.backup.ResumeCalls;
import dev.allot.gateway.call.CallNotes;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.WholeViews;
import dev.allot.gateway.forecast.Forecasts;
import dev.allot.gateway.job.JobCalls;
import dev.allot.gateway.job.JobChanger;
import dev.allot.gateway.job.Recheck;
import dev.allot.gateway.lane.AuditStamps;
import dev.allot.gateway.lane.ConfigEditor;
import dev.allot.gateway.lane.LaneCalls;
import dev.allot.gateway.lane.LaneReaper;
import dev.allot.gateway.lane.LaneSpreader;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.lane.RevisionWatch;
import dev.allot.gateway.pool.AuditReader;
import dev.allot.gateway.pool.Auditor;
import dev.allot.gateway.pool.ChargeReader;
import dev.allot.gateway.pool.DemandReader;
import dev.allot.gateway.pool.PeerCalls;
import dev.allot.gateway.pool.StatusReader;
import dev.allot.gateway.pool.StopCalls;
import dev.allot.gateway.pool.UpgradeCalls;
import dev.allot.gateway.pool.UsageReader;
import dev.allot.gateway.pool.WaitsReader;
import dev.allot.gateway.pool.WorkerCalls;
import dev.allot.gateway.rerun.ChainRerunner;
import dev.allot.gateway.rerun.RerunTerms;
import dev.allot.gateway.rerun.Rerunner;
import dev.allot.gateway.submit.KeyConflicts;
import dev.allot.gateway.submit.Submitter;
import dev.allot.gateway.task.EntryCalls;
import dev.allot.gateway.task.FeedReader;
import dev.allot.gateway.task.OutputReader;
import dev.allot.gateway.task.RunCalls;
import dev.allot.gateway.task.TaskCalls;
import dev.allot.gateway.task.TaskLister;
import dev.allot.gateway.task.UseReader;
import dev.allot.lane.FileLane;
import dev.allot.lane.Lane;
import dev.allot.membership.Membership;
import dev.allot.routing.Router;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.Shard;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.shard.record.JobRevision;
import dev.allot.view.JoinTerms;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one admitted incarnation. A method may throw an {@link ApiException} in place of
 * failing its reply.
 */
public final class Gateway {
  private final Router router;
  private final Loop loop;
  private final FreshViews fresh;
  private final WholeViews whole;
  private final Submitter submitter;
  private final KeyConflicts conflicts;
  private final TaskCalls tasks;
  private final FeedReader feed;
  private final OutputReader output;
  private final RunCalls runs;
  private final EntryCalls entries;
  private final UseReader uses;
  private final TaskLister lister;
  private final ChargeReader charges;
  private final JobCalls jobs;
  private final ChainRerunner rerunner;
  private final JobChanger changer;
  private final Forecasts forecasts;
  private final Auditor auditor;
  private final UsageReader usage;
  private final WaitsReader waits;
  private final DemandReader demand;
  private final StatusReader status;
  private final PeerCalls peers;
  private final UpgradeCalls upgrades;
  private final StopCalls stops;
  private final ConfigEditor editor;
  private final LaneReaper reaper;
  private final LaneSpreader spreader;
  private final LaneCalls lanes;
  private final TokenCalls tokens;
  private final WorkerCalls workers;
  private final AuditStamps stamps;
  private final AuditReader auditLog;
  private final BackupCalls backups;
  private final RestoreCalls restores;
  private final ResumeCalls resumes;

  public Gateway(
      Context context,
      Router router,
      RpcClient rpc,
      Membership membership,
      IntFunction<@Nullable Shard> ownShards,
      AuditStamps stamps) {
    this.router = router;
    this.stamps = stamps;
    loop = context.loop();
    fresh = new FreshViews(context.loop(), router, membership);
    whole = new WholeViews(context, router, rpc);
    conflicts = new KeyConflicts(rpc, fresh);
    tasks = new TaskCalls(context.loop(), router, rpc);
    feed = new FeedReader(context.loop(), router, rpc, fresh);
    output = new OutputReader(whole, rpc, tasks);
    var notes = new CallNotes(context.self(), context.loop(), router, rpc);
    runs = new RunCalls(rpc, tasks, notes);
    uses = new UseReader(router, rpc);
    entries = new EntryCalls(rpc, fresh, tasks, runs);
    lister = new TaskLister(context.loop(), router, rpc, fresh);
    charges = new ChargeReader(context.loop(), router, rpc, fresh);
    jobs = new JobCalls(context.loop(), router, rpc, fresh, stamps);
    forecasts = new Forecasts(context.loop(), router, rpc, whole);
    submitter = new Submitter(context, router, rpc, fresh);
    rerunner =
        new ChainRerunner(
            context.loop(),
            router,
            jobs,
            lister,
            new Rerunner(context, jobs, lister, submitter, conflicts));
    changer = new JobChanger(context.loop(), rpc, jobs);
    auditor = new Auditor(context.loop(), router, rpc, fresh);
    usage = new UsageReader(context.loop(), router, rpc);
    demand = new DemandReader(context.loop(), router, rpc);
    waits = new WaitsReader(context.loop(), router, rpc, fresh);
    editor = new ConfigEditor(context, membership, fresh, stamps, router.view());
    auditLog = new AuditReader(context.loop(), rpc, fresh);
    backups = new BackupCalls(context, router, rpc, fresh, membership);
    restores = new RestoreCalls(context.loop(), router, rpc, fresh, whole, editor);
    resumes = new ResumeCalls(fresh, editor, TokenCalls::tokensOf);
    peers = new PeerCalls(context.loop(), whole, membership, editor);
    upgrades = new UpgradeCalls(fresh, whole, editor);
    stops = new StopCalls(context.loop(), rpc, fresh, whole, membership, stamps);
    status = new StatusReader(context, router, rpc, whole, peers);
    reaper = new LaneReaper(context, router, rpc, editor);
    spreader = new LaneSpreader(context, router, ownShards, editor);
    RevisionWatch watch = new RevisionWatch(context.loop(), whole, rpc);
    lanes = new LaneCalls(context.random(), router, rpc, fresh, editor, watch);
    tokens = new TokenCalls(context.loop(), router, fresh, editor, watch);
    workers = new WorkerCalls(whole, peers, editor, rpc, notes);
  }

  public void viewChanged(View view) {
    editor.viewChanged(view);
    reaper.viewChanged();
    spreader.viewChanged();
  }

  public void submit(
      TaskBatch batch,
      @Nullable Sender caller,
      Precondition condition,
      Reply<List<Submission>> reply) {
    submitter.submit(batch, caller, null, condition, reply);
  }

  public void conflicts(
      List<TaskRequest> tasks, @Nullable Sender caller, Reply<List<Integer>> reply) {
    conflicts.find(tasks, caller, reply);
  }

  public void task(String id, long waitMs, Reply<Task> reply) {
    tasks.read(id, waitMs, reply);
  }

  public void laneOf(Task task, Reply<String> reply) {
    tasks.laneOf(task, reply);
  }

  public void cancel(String id, Precondition condition, Reply<Task> reply) {
    condition.check(router.view().poolConfig());
    tasks.cancel(id, stamps.next(condition), reply);
  }

  public void signalRevision(String id, Reply<String> reply) {
    runs.revision(id, reply);
  }

  public void signal(
      String id,
      TaskSignal signal,
      @Nullable String revision,
      Precondition condition,
      Reply<Task> reply) {
    runs.signal(id, signal, revision, recheck(condition), stamps.next(condition), reply);
  }

  public void requeue(String id, int attempt, Precondition condition, Reply<Task> reply) {
    condition.check(router.view().poolConfig());
    runs.requeue(id, attempt, stamps.next(condition), reply);
  }

  public void addUse(Task task, Reply<Task> reply) {
    uses.addUse(task, reply);
  }

  public void enter(
      String id,
      ExecRequest request,
      Sender caller,
      Precondition condition,
      Reply<EntryCalls.Pass> reply) {
    entries.enter(id, request, caller, recheck(condition), stamps.next(condition), reply);
  }

  public void fileLane(String path, Reply<FileLane> reply) {
    // A fresher view could give the path to another team than the one whose token was judged.
    PoolConfig poolConfig = router.view().poolConfig();
    Lane lane = poolConfig.lanes().leaf(path);
    if (lane != null) {
      reply.ok(FileLane.of(lane, poolConfig.lanes(), poolConfig.retentionMs()));
      return;
    }
    fresh.then(
        reply,
        view ->
            reply.fail(
                view.poolConfig().lanes().leaf(path) == null
                    ? new ApiError(
                        ApiError.Code.INVALID,
                        "lane: there is no lane '" + path + "' that holds tasks")
                    : new ApiError(
                        ApiError.Code.UNAVAILABLE, "this peer has only now heard of the lane")));
  }

  public void why(String id, Reply<Explanation> reply) {
    tasks.why(id, jobs, reply);
  }

  public void output(String id, OutputQuery query, Reply<Output> reply) {
    output.read(id, query, reply);
  }

  public void results(
      String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply) {
    fresh.withLeaves(lane, reply, _ -> feed.read(lane, job, after, waitMs, reply));
  }

  public void tasks(TaskQuery query, @Nullable String after, int limit, Reply<TaskPage> reply) {
    lister.list(query, after, limit, reply);
  }

  public long dateMs() {
    return loop.wallMs();
  }

  public void charges(
      String lane, Charges.By by, long sinceMs, long untilMs, Reply<Charges> reply) {
    charges.read(lane, by, sinceMs, untilMs, reply);
  }

  public void jobs(String lane, String job, Reply<List<Job>> reply) {
    jobs.count(lane, job, Reply.of(counted -> forecasts.addTo(counted, reply::ok), reply::fail));
  }

  public void jobPage(JobQuery query, @Nullable String after, Reply<JobPage> reply) {
    jobs.page(
        query,
        after,
        Reply.of(
            page -> forecasts.addTo(page.jobs(), all -> reply.ok(new JobPage(all, page.next()))),
            reply::fail));
  }

  public void job(long id, Reply<Job> reply) {
    jobs.withId(
        id,
        false,
        Reply.of(
            job -> forecasts.addTo(List.of(job), all -> reply.ok(all.getFirst())), reply::fail));
  }

  public void jobWithSpareId(long id, Reply<Job> reply) {
    jobs.withId(id, true, reply);
  }

  public void cancelJob(
      String lane,
      String job,
      @Nullable String revision,
      Precondition condition,
      Reply<List<Job>> reply) {
    inLatestView(
        condition, reply, () -> changer.cancel(lane, job, terms(revision, condition), reply));
  }

  public void jobRevision(String lane, String job, Precondition condition, Reply<String> reply) {
    inLatestView(condition, reply, () -> changer.revision(lane, job, reply));
  }

  public void changeJob(
      JobChange change, @Nullable String revision, Precondition condition, Reply<List<Job>> reply) {
    inLatestView(condition, reply, () -> changer.change(change, terms(revision, condition), reply));
  }

  public void closeJob(
      JobClose close, @Nullable String revision, Precondition condition, Reply<List<Job>> reply) {
    inLatestView(condition, reply, () -> changer.close(close, terms(revision, condition), reply));
  }

  public void rerunJob(
      JobRerun rerun,
      @Nullable String revision,
      @Nullable Sender caller,
      Precondition condition,
      Reply<RerunProgress> reply) {
    JobRevision seen = revision == null ? null : JobRevision.parse(revision);
    inLatestView(
        condition,
        reply,
        () -> rerunner.rerun(rerun, new RerunTerms(seen, caller, condition, false), reply));
  }

  private JobChanger.Terms terms(@Nullable String revision, Precondition condition) {
    return new JobChanger.Terms(revision, recheck(condition), stamps.next(condition));
  }

  private Recheck recheck(Precondition condition) {
    return new Recheck(() -> condition.check(router.view().poolConfig()));
  }

  /** In that view, a lane's path may be another team's. */
  private void inLatestView(Precondition condition, Reply<?> reply, Runnable change) {
    fresh.then(
        reply,
        view -> {
          condition.check(view.poolConfig());
          change.run();
        });
  }

  public void ledger(Reply<LedgerReport> reply) {
    auditor.audit(reply);
  }

  public void usage(long sinceMs, int steps, Reply<Usage> reply) {
    usage.read(sinceMs, steps, reply);
  }

  public void demand(Reply<Demand> reply) {
    whole.then(reply, view -> demand.read(view, reply));
  }

  public void audit(AuditFilter filter, @Nullable String after, Reply<AuditPage> reply) {
    auditLog.read(filter, after, reply);
  }

  public BackupCalls backups() {
    return backups;
  }

  public ResumeCalls resumes() {
    return resumes;
  }

  public RestoreCalls restores() {
    return restores;
  }

  public void waitsSince(String lane, long sinceMs, Reply<Waits> reply) {
    waits.readSince(lane, sinceMs, reply);
  }

  public void waits(Reply<Waits> reply) {
    waits.read(reply);
  }

  public void lanes(Reply<Lanes> reply) {
    lanes.read(reply);
  }

  public void setLanes(Lanes wanted, boolean force, Precondition condition, Reply<Lanes> reply) {
    lanes.set(wanted, force, condition, reply);
  }

  public void previewLanes(Lanes wanted, boolean force, Reply<Lanes> reply) {
    lanes.preview(wanted, force, reply);
  }

  public void revision(Reply<Long> reply) {
    fresh.then(reply, view -> reply.ok(view.poolConfig().revision()));
  }

  public void tokens(Reply<List<Token>> reply) {
    tokens.list(reply);
  }

  public void addToken(Token wanted, String hash, Precondition condition, Reply<Token> reply) {
    tokens.add(wanted, hash, condition, reply);
  }

  public void addJoinToken(
      Token wanted, String hash, JoinTerms terms, Precondition condition, Reply<Token> reply) {
    tokens.addForWorkers(wanted, hash, terms, condition, reply);
  }

  public void revokeWorker(String peer, Precondition condition, Reply<List<String>> reply) {
    workers.revoke(peer, condition, reply);
  }

  public void drainWorker(
      String peer, @Nullable Long withinMs, Precondition condition, Reply<Boolean> reply) {
    condition.check(router.view().poolConfig());
    workers.drain(peer, withinMs, stamps.next(condition), reply);
  }

  public void revokeToken(String name, Precondition condition, Reply<Revocation> reply) {
    tokens.revoke(name, condition, reply);
  }

  public void replaceAdminToken(String hash, Precondition condition, Reply<Revocation> reply) {
    tokens.replaceAdmin(hash, condition, reply);
  }

  public void admit(String tokenHash, PoolApi pool, Reply<PoolApi> reply) {
    tokens.admit(tokenHash, pool, reply);
  }

  public void status(boolean ready, List<String> waitingFor, Reply<PoolStatus> reply) {
    status.status(ready, waitingFor, reply);
  }

  public void upgrade(Reply<Upgrade> reply) {
    upgrades.status(reply);
  }

  public void finishUpgrade(Precondition condition, Reply<Upgrade> reply) {
    if (router.view().isExcerpt()) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          "ask a stable peer, as this worker serves no API once the upgrade is finished");
    }
    upgrades.finish(condition, reply);
  }

  public void stops(Reply<Stops> reply) {
    stops.list(reply);
  }

  public void planStops(
      StopRequest.Action action, StopRequest request, Precondition condition, Reply<Stops> reply) {
    stops.plan(action, request, condition, reply);
  }

  public void peers(Reply<Peers> reply) {
    peers.list(reply);
  }

  public void cordon(
      String peer, boolean on, Precondition condition, Reply<List<Peers.Peer>> reply) {
    peers.cordon(peer, on, condition, reply);
  }

  public void forget(String disk, Precondition condition, Reply<Boolean> reply) {
    peers.forget(disk, condition, reply);
  }
}
