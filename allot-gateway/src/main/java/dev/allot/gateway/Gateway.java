package dev.allot.gateway;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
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
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.ResultPage;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskSignal;
import dev.allot.api.Upgrade;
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
import dev.allot.gateway.submit.Caller;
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
import dev.allot.shard.record.JobRevision;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one admitted incarnation. Those that need only one of its parts are made on that
 * part. A method may throw an {@link ApiException} in place of failing its reply.
 */
public final class Gateway {
  private final Router router;
  private final Loop loop;
  private final FreshViews fresh;
  private final WholeViews whole;
  private final Submitter submitter;
  private final FeedReader feed;
  private final EntryCalls entries;
  private final JobCalls jobs;
  private final ChainRerunner rerunner;
  private final JobChanger changer;
  private final Forecasts forecasts;
  private final DemandReader demand;
  private final ConfigEditor editor;
  private final LaneReaper reaper;
  private final LaneSpreader spreader;
  private final AuditStamps stamps;

  public final KeyConflicts conflicts;
  public final TaskCalls tasks;
  public final OutputReader output;
  public final RunCalls runs;
  public final UseReader uses;
  public final TaskLister lister;
  public final ChargeReader charges;
  public final Auditor auditor;
  public final UsageReader usage;
  public final WaitsReader waits;
  public final StatusReader status;
  public final PeerCalls peers;
  public final UpgradeCalls upgrades;
  public final StopCalls stops;
  public final LaneCalls lanes;
  public final TokenCalls tokens;
  public final WorkerCalls workers;
  public final AuditReader auditLog;
  public final BackupCalls backups;
  public final RestoreCalls restores;
  public final ResumeCalls resumes;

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
      TaskBatch batch, Caller caller, Precondition condition, Reply<List<Submission>> reply) {
    submitter.submit(batch, caller, null, condition, reply);
  }

  public void cancel(String id, Precondition condition, Reply<Task> reply) {
    condition.check(router.view().poolConfig());
    tasks.cancel(id, stamps.next(condition), reply);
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

  public void results(
      String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply) {
    fresh.withLeaves(lane, reply, _ -> feed.read(lane, job, after, waitMs, reply));
  }

  public long dateMs() {
    return loop.wallMs();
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
      JobCancel cancel, @Nullable String revision, Precondition condition, Reply<List<Job>> reply) {
    long cameAtMs = changer.nowMs();
    inLatestView(
        condition,
        reply,
        () -> changer.cancel(cancel, terms(revision, cameAtMs, condition), reply));
  }

  public void jobRevision(String lane, String job, Precondition condition, Reply<String> reply) {
    inLatestView(condition, reply, () -> changer.revision(lane, job, reply));
  }

  public void changeJob(
      JobChange change, @Nullable String revision, Precondition condition, Reply<List<Job>> reply) {
    long cameAtMs = changer.nowMs();
    inLatestView(
        condition,
        reply,
        () -> changer.change(change, terms(revision, cameAtMs, condition), reply));
  }

  public void closeJob(
      JobClose close, @Nullable String revision, Precondition condition, Reply<List<Job>> reply) {
    long cameAtMs = changer.nowMs();
    inLatestView(
        condition, reply, () -> changer.close(close, terms(revision, cameAtMs, condition), reply));
  }

  public void rerunJob(
      JobRerun rerun,
      @Nullable String revision,
      Caller caller,
      Precondition condition,
      Reply<RerunProgress> reply) {
    JobRevision seen = revision == null ? null : JobRevision.parse(revision);
    inLatestView(
        condition,
        reply,
        () -> rerunner.rerun(rerun, new RerunTerms(seen, caller, condition, false), reply));
  }

  private JobChanger.Terms terms(@Nullable String revision, long cameAtMs, Precondition condition) {
    return new JobChanger.Terms(revision, cameAtMs, recheck(condition), stamps.next(condition));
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

  public void demand(Reply<Demand> reply) {
    whole.then(reply, view -> demand.read(view, reply));
  }

  public void revision(Reply<Long> reply) {
    fresh.then(reply, view -> reply.ok(view.poolConfig().revision()));
  }

  public void drainWorker(
      String peer, @Nullable Long withinMs, Precondition condition, Reply<Boolean> reply) {
    condition.check(router.view().poolConfig());
    workers.drain(peer, withinMs, stamps.next(condition), reply);
  }

  public void finishUpgrade(Precondition condition, Reply<Upgrade> reply) {
    if (router.view().isExcerpt()) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          "ask a stable peer, as this worker serves no API once the upgrade is finished");
    }
    upgrades.finish(condition, reply);
  }
}
