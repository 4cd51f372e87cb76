package dev.allot.peer;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.AuditAction;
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
import dev.allot.gateway.BackupApi;
import dev.allot.gateway.Gateway;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.pool.PeerList;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.gateway.submit.Caller;
import dev.allot.gateway.task.EntryCalls;
import dev.allot.lane.FileLane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.view.AuditStamp;
import dev.allot.view.JoinTerms;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands each call to the present incarnation, or says why it cannot be served. */
final class PeerApi implements PoolApi {
  static final ApiError NOT_READY =
      new ApiError(
          ApiError.Code.UNAVAILABLE,
          "this peer is not a member of a pool now; try another, or see what it waits for with `allot status`");

  private final Supplier<Incarnation> present;
  private final Precondition condition;

  PeerApi(Supplier<Incarnation> present) {
    this(present, Precondition.NONE);
  }

  private PeerApi(Supplier<Incarnation> present, Precondition condition) {
    this.present = present;
    this.condition = condition;
  }

  @Override
  public PoolApi onlyIf(Precondition more) {
    return new PeerApi(present, condition.and(more));
  }

  @Override
  public void revision(Reply<Long> reply) {
    serve(reply, Gateway::revision);
  }

  @Override
  public void found(Lanes lanes, String adminTokenHash, int shards, Reply<Peers> reply) {
    run(
        reply,
        once -> {
          LaneTree.validate(lanes);
          present
              .get()
              .membership
              .found(
                  lanes,
                  adminTokenHash,
                  shards,
                  Reply.of(view -> once.ok(new PeerList(view, null, 0).peers()), once::fail));
        });
  }

  @Override
  public void submit(TaskBatch batch, @Nullable Caller caller, Reply<List<Submission>> reply) {
    List<TaskRequest> tasks = batch.tasks();
    if (tasks.isEmpty() && !batch.partsOrDefault().isEmpty()) {
      serve(
          reply,
          (gateway, once) -> gateway.submit(batch, Caller.orAnonymous(caller), condition, once));
      return;
    }
    Duties duties = present.get().duties();
    if (duties == null) {
      reply.ok(all(tasks, Submission.Status.REFUSED, NOT_READY));
    } else {
      duties.keeper.guarded(
          () ->
              present
                  .get()
                  .replies
                  .run(
                      reply,
                      why -> reply.ok(all(tasks, Submission.Status.UNKNOWN, why)),
                      once ->
                          duties
                              .keeper
                              .gateway()
                              .submit(batch, Caller.orAnonymous(caller), condition, once)));
    }
  }

  @Override
  public void task(String id, long waitMs, Reply<Task> reply) {
    serve(reply, (gateway, once) -> gateway.tasks.read(id, waitMs, once));
  }

  @Override
  public void laneOf(Task task, Reply<String> reply) {
    serve(reply, (gateway, once) -> gateway.tasks.laneOf(task, once));
  }

  @Override
  public void cancel(String id, Reply<Task> reply) {
    serve(reply, (gateway, once) -> gateway.cancel(id, condition, once));
  }

  @Override
  public void signalRevision(String id, Reply<String> reply) {
    serve(reply, (gateway, once) -> gateway.runs.revision(id, once));
  }

  @Override
  public void signal(String id, TaskSignal signal, @Nullable String revision, Reply<Task> reply) {
    serve(reply, (gateway, once) -> gateway.signal(id, signal, revision, condition, once));
  }

  @Override
  public void requeue(String id, int attempt, Reply<Task> reply) {
    serve(reply, (gateway, once) -> gateway.requeue(id, attempt, condition, once));
  }

  @Override
  public void enter(String id, ExecRequest request, Sender caller, Reply<EntryCalls.Pass> reply) {
    serve(reply, (gateway, once) -> gateway.enter(id, request, caller, condition, once));
  }

  @Override
  public void addUse(Task task, Reply<Task> reply) {
    serve(reply, (gateway, once) -> gateway.uses.addUse(task, once));
  }

  @Override
  public void fileLane(String lane, boolean write, Reply<FileLane> reply) {
    serve(reply, (gateway, once) -> gateway.fileLane(lane, once));
  }

  @Override
  public void why(String id, Reply<Explanation> reply) {
    serve(reply, (gateway, once) -> gateway.why(id, once));
  }

  @Override
  public void conflicts(
      List<TaskRequest> tasks, @Nullable Caller caller, Reply<List<Integer>> reply) {
    serve(
        reply, (gateway, once) -> gateway.conflicts.find(tasks, Caller.orAnonymous(caller), once));
  }

  @Override
  public void output(String id, OutputQuery query, Reply<Output> reply) {
    serve(reply, (gateway, once) -> gateway.output.read(id, query, once));
  }

  @Override
  public void results(
      @Nullable String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply) {
    serve(
        reply,
        (gateway, once) -> gateway.results(requireNonNullElse(lane, ""), job, after, waitMs, once));
  }

  @Override
  public void tasks(TaskQuery query, @Nullable String after, int limit, Reply<TaskPage> reply) {
    serve(reply, (gateway, once) -> gateway.lister.list(query, after, limit, once));
  }

  @Override
  public void date(Reply<Long> reply) {
    serve(reply, (gateway, once) -> once.ok(gateway.dateMs()));
  }

  @Override
  public void charges(
      @Nullable String lane, Charges.By by, long sinceMs, long untilMs, Reply<Charges> reply) {
    serve(
        reply,
        (gateway, once) ->
            gateway.charges.read(requireNonNullElse(lane, ""), by, sinceMs, untilMs, once));
  }

  @Override
  public void jobs(@Nullable String lane, String job, Reply<List<Job>> reply) {
    serve(reply, (gateway, once) -> gateway.jobs(requireNonNullElse(lane, ""), job, once));
  }

  @Override
  public void jobPage(JobQuery query, @Nullable String after, Reply<JobPage> reply) {
    serve(reply, (gateway, once) -> gateway.jobPage(query, after, once));
  }

  @Override
  public void cancelJob(JobCancel cancel, @Nullable String revision, Reply<List<Job>> reply) {
    serve(reply, (gateway, once) -> gateway.cancelJob(cancel, revision, condition, once));
  }

  @Override
  public void job(long id, Reply<Job> reply) {
    serve(reply, (gateway, once) -> gateway.job(id, once));
  }

  @Override
  public void jobWithSpareId(long id, Reply<Job> reply) {
    serve(reply, (gateway, once) -> gateway.jobWithSpareId(id, once));
  }

  @Override
  public void jobRevision(String lane, String job, Reply<String> reply) {
    serve(reply, (gateway, once) -> gateway.jobRevision(lane, job, condition, once));
  }

  @Override
  public void changeJob(JobChange change, @Nullable String revision, Reply<List<Job>> reply) {
    serve(reply, (gateway, once) -> gateway.changeJob(change, revision, condition, once));
  }

  @Override
  public void closeJob(JobClose close, @Nullable String revision, Reply<List<Job>> reply) {
    serve(reply, (gateway, once) -> gateway.closeJob(close, revision, condition, once));
  }

  @Override
  public void rerunJob(
      JobRerun rerun,
      @Nullable String revision,
      @Nullable Caller caller,
      Reply<RerunProgress> reply) {
    serve(
        reply,
        (gateway, once) ->
            gateway.rerunJob(rerun, revision, Caller.orAnonymous(caller), condition, once));
  }

  @Override
  public void lanes(Reply<Lanes> reply) {
    serve(reply, (gateway, once) -> gateway.lanes.read(once));
  }

  @Override
  public void setLanes(Lanes lanes, boolean force, Reply<Lanes> reply) {
    serve(reply, (gateway, once) -> gateway.lanes.set(lanes, force, condition, once));
  }

  @Override
  public void previewLanes(Lanes lanes, boolean force, Reply<Lanes> reply) {
    serve(reply, (gateway, once) -> gateway.lanes.preview(lanes, force, once));
  }

  @Override
  public void upgrade(Reply<Upgrade> reply) {
    serve(reply, (gateway, once) -> gateway.upgrades.status(once));
  }

  @Override
  public void pause(Reply<Pause> reply) {
    serve(reply, (gateway, once) -> gateway.resumes.show(once));
  }

  @Override
  public void resume(Resume wanted, Reply<Pause> reply) {
    serve(reply, (gateway, once) -> gateway.resumes.resume(wanted, condition, once));
  }

  @Override
  public void finishUpgrade(Reply<Upgrade> reply) {
    serve(reply, (gateway, once) -> gateway.finishUpgrade(condition, once));
  }

  @Override
  public void stopOf(String disk, Reply<Stops> reply) {
    Stops farewell = present.get().farewell;
    if (farewell != null && farewell.of(disk).equals(farewell)) {
      reply.ok(farewell);
    } else {
      PoolApi.super.stopOf(disk, reply);
    }
  }

  @Override
  public void stops(Reply<Stops> reply) {
    serve(reply, (gateway, once) -> gateway.stops.list(once));
  }

  @Override
  public void planStops(StopRequest.Action action, StopRequest request, Reply<Stops> reply) {
    serve(reply, (gateway, once) -> gateway.stops.plan(action, request, condition, once));
  }

  @Override
  public void peers(Reply<Peers> reply) {
    serve(reply, (gateway, once) -> gateway.peers.list(once));
  }

  @Override
  public void cordon(String peer, boolean on, Reply<List<Peers.Peer>> reply) {
    serve(reply, (gateway, once) -> gateway.peers.cordon(peer, on, condition, once));
  }

  @Override
  public void noteDrain() {
    Incarnation life = present.get();
    if (!life.drainNoted) {
      life.drainNoted = true;
      note(AuditAction.PEER_DRAIN, life.config.host());
    }
  }

  void note(AuditAction action, String subject) {
    Incarnation life = present.get();
    Duties duties = life.duties();
    if (duties != null) {
      duties.keeper.notes.ofPool(life.stamps.next(condition), action, subject);
    }
  }

  @Override
  public void forget(String disk, Reply<Boolean> reply) {
    serve(reply, (gateway, once) -> gateway.peers.forget(disk, condition, once));
  }

  @Override
  public void ledger(Reply<LedgerReport> reply) {
    serve(reply, (gateway, once) -> gateway.auditor.audit(once));
  }

  @Override
  public void usage(long sinceMs, int steps, Reply<Usage> reply) {
    serve(reply, (gateway, once) -> gateway.usage.read(sinceMs, steps, once));
  }

  @Override
  public void demand(Reply<Demand> reply) {
    serve(reply, Gateway::demand);
  }

  @Override
  public void audit(AuditFilter filter, @Nullable String after, Reply<AuditPage> reply) {
    serve(reply, (gateway, once) -> gateway.auditLog.read(filter, after, once));
  }

  @Override
  public BackupApi backups() {
    return new PeerBackups(this, present, condition);
  }

  @Override
  public void waitsSince(@Nullable String lane, long sinceMs, Reply<Waits> reply) {
    serve(
        reply,
        (gateway, once) -> gateway.waits.readSince(requireNonNullElse(lane, ""), sinceMs, once));
  }

  @Override
  public void waits(Reply<Waits> reply) {
    serve(reply, (gateway, once) -> gateway.waits.read(once));
  }

  @Override
  public void readings(Reply<PeerReadings> reply) {
    Incarnation life = present.get();
    Duties duties = life.duties();
    int waitingFor = life.waitingFor().size();
    if (duties == null) {
      reply.ok(PeerReadings.outside(waitingFor));
    } else {
      serve(reply, (_, once) -> once.ok(duties.readings(waitingFor)));
    }
  }

  @Override
  public void tokens(Reply<List<Token>> reply) {
    serve(reply, (gateway, once) -> gateway.tokens.list(once));
  }

  @Override
  public void addToken(Token wanted, String hash, Reply<Token> reply) {
    serve(reply, (gateway, once) -> gateway.tokens.add(wanted, hash, condition, once));
  }

  @Override
  public void addJoinToken(Token wanted, String hash, JoinTerms terms, Reply<Token> reply) {
    serve(
        reply,
        (gateway, once) -> gateway.tokens.addForWorkers(wanted, hash, terms, condition, once));
  }

  @Override
  public void revokeWorker(String peer, Reply<List<String>> reply) {
    serve(reply, (gateway, once) -> gateway.workers.revoke(peer, condition, once));
  }

  @Override
  public void drainWorker(String peer, @Nullable Long withinMs, Reply<Boolean> reply) {
    serve(reply, (gateway, once) -> gateway.drainWorker(peer, withinMs, condition, once));
  }

  @Override
  public void revokeToken(String name, Reply<Revocation> reply) {
    serve(reply, (gateway, once) -> gateway.tokens.revoke(name, condition, once));
  }

  @Override
  public void replaceAdminToken(String hash, Reply<Revocation> reply) {
    serve(reply, (gateway, once) -> gateway.tokens.replaceAdmin(hash, condition, once));
  }

  @Override
  public void forTeam(String tokenHash, Reply<PoolApi> reply) {
    serve(reply, (gateway, once) -> gateway.tokens.admit(tokenHash, this, once));
  }

  @Override
  public void status(Reply<PoolStatus> reply) {
    Incarnation life = present.get();
    List<String> waitingFor = life.waitingFor();
    if (life.duties() == null) {
      reply.ok(
          new PoolStatus(
              life.context.self().toString(), false, 0, 0, 0, List.of(), List.of(), waitingFor));
    } else {
      serve(reply, (gateway, once) -> gateway.status.status(life.caughtUp(), waitingFor, once));
    }
  }

  @Override
  public void forceRecovery(@Nullable Integer shard, boolean confirmed, Reply<String> reply) {
    Incarnation life = present.get();
    AuditStamp stamp = life.stamps.next(condition);
    Duties duties = life.duties();
    String otherRelease = life.otherRelease();
    if (otherRelease != null) {
      reply.fail(new ApiError(ApiError.Code.CONFLICT, otherRelease));
    } else if (shard == null) {
      run(reply, once -> life.membership.forceRecovery(confirmed, stamp, once));
    } else if (duties != null
        && duties.router.view().poolConfig().awaitsBackup(shard)
        && duties.router.view().shards().set(shard).waiting() == null) {
      String loss = "Shard " + shard + " waits for `allot restore`. Without that, it starts empty.";
      if (confirmed) {
        serve(
            reply,
            (gateway, once) -> gateway.restores.abandon(shard, condition, once.mapping(_ -> loss)));
      } else {
        reply.ok(loss);
      }
    } else if (confirmed && duties != null) {
      run(
          reply,
          once -> {
            var watch = new ForceWatch(life.context.loop(), duties.router, shard, once);
            life.replication.forceRecovery(
                shard, true, stamp, Reply.of(watch::answerOnceForced, once::fail));
          });
    } else {
      run(reply, once -> life.replication.forceRecovery(shard, confirmed, stamp, once));
    }
  }

  <T> void serve(Reply<T> reply, BiConsumer<Gateway, Reply<T>> call) {
    Duties duties = present.get().duties();
    if (duties == null) {
      reply.fail(NOT_READY);
    } else {
      duties.keeper.guarded(() -> run(reply, once -> call.accept(duties.keeper.gateway(), once)));
    }
  }

  <T> void run(Reply<T> reply, Consumer<Reply<T>> call) {
    present.get().replies.run(reply, reply::fail, call);
  }

  private static List<Submission> all(
      List<TaskRequest> tasks, Submission.Status status, ApiError why) {
    return tasks.stream().map(task -> new Submission(null, task.key(), status, why)).toList();
  }
}
