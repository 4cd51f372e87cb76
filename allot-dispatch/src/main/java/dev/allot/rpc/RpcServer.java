package dev.allot.rpc;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.dispatch.Dispatcher;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.shard.ShardJobs;
import dev.allot.shard.Tasks;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.NewTask;
import dev.allot.task.TaskRef;
import dev.allot.view.AgreedView;
import dev.allot.view.AuditRecord;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers calls, from this peer's shards and its tasks' output. */
public final class RpcServer {
  private final Router router;
  private final Dispatcher dispatcher;
  private final Runner runner;
  private final Intake intake;
  private final LoadReader loads;
  private final FeedServer feeds;
  private final Map<PeerId, LastSubmit> lastSubmits = new HashMap<>();

  private record LastSubmit(long id, long epoch) {}

  public RpcServer(Loop loop, Router router, Dispatcher dispatcher, Runner runner) {
    this.router = router;
    this.dispatcher = dispatcher;
    this.runner = runner;
    intake =
        new Intake(
            loop,
            () -> router.view().poolConfig().lanes(),
            () -> router.view().level(),
            dispatcher::shard,
            dispatcher::holdsBack);
    feeds = new FeedServer(loop, router, dispatcher);
    loads = new LoadReader(router, dispatcher);
  }

  public LoadReader loads() {
    return loads;
  }

  public long intakeTasks() {
    return intake.heldCost();
  }

  public void viewChanged(View view) {
    lastSubmits.entrySet().removeIf(entry -> removed(entry.getKey(), entry.getValue().epoch()));
  }

  public void receive(PeerId from, CallMessage.Call call) {
    if (call.request() instanceof Request.Submit && !firstDelivery(from, call)) {
      return;
    }
    Shard shard = dispatcher.shard(call.shard());
    Consumer<Response> reply =
        response -> router.send(from, new CallMessage.Answer(call.id(), response));
    if (shard == null || !shard.writable()) {
      reply.accept(notServed(call.shard()));
      return;
    }
    BooleanSupplier mayServe = () -> mayServe(shard, call, reply);
    Runnable serve = () -> serve(shard, from, call, reply);
    List<JobRef> jobs = Rehearsals.jobsOf(call.request(), router.view().poolConfig().lanes());
    if (!jobs.isEmpty()
        || (call.request() instanceof Request.Deliver mail && !mail.letters().isEmpty())) {
      new JobCall(shard, call.request(), jobs, reply, mayServe, serve)
          .join(dispatcher.load()::waitingTasks);
      return;
    }
    Runnable answer =
        () -> {
          if (mayServe.getAsBoolean()) {
            shard.guarded(serve);
          }
        };
    Runnable reads = Rehearsals.of(shard, call.request());
    if (reads == null) {
      answer.run();
    } else {
      shard.coldReads().before(reads, answer);
    }
  }

  /** If not, it answers the call. */
  private boolean mayServe(Shard shard, CallMessage.Call call, Consumer<Response> reply) {
    if (!shard.writable()) {
      reply.accept(notServed(call.shard()));
      return false;
    }
    if (!knowsLanes(call)) {
      reply.accept(
          new Response.NotServed(
              "the peer that serves shard " + call.shard() + " has not heard of the lane yet"));
      return false;
    }
    String obstacle = JobServer.obstacle(shard, call);
    if (obstacle != null) {
      reply.accept(new Response.NotServed(obstacle, router.view().epoch()));
    }
    return obstacle == null;
  }

  public void receive(PeerId from, CallMessage.FindCall find) {
    boolean pending = intake.has(new IntakeLine.CallId(from, find.call()));
    Shard shard = dispatcher.shard(find.shard());
    boolean served = pending || (shard != null && shard.writable());
    Response response = served ? new Response.CallKnown(pending) : notServed(find.shard());
    router.send(from, new CallMessage.Answer(find.id(), response));
  }

  private Response notServed(int shard) {
    return dispatcher.shard(shard) == null
        ? new Response.NotServed("shard " + shard + " of the task store is moving to another peer")
        : Response.NotServed.tooFewReplicas(shard);
  }

  public void receive(PeerId from, CallMessage.ReadFeed read) {
    feeds.read(read, feed -> router.send(from, new CallMessage.Answer(read.id(), feed)));
  }

  public void receive(PeerId from, CallMessage.ReadOutput read) {
    runner.readOutput(
        read.task(),
        read.query(),
        output ->
            router.send(from, new CallMessage.Answer(read.id(), new Response.Printed(output))));
  }

  public void receive(PeerId from, CallMessage.ReadRevision read) {
    var view = router.view();
    Response known = new Response.AtRevision(view.poolConfig().revision(), view.epoch());
    router.send(from, new CallMessage.Answer(read.id(), known));
  }

  public void receive(PeerId from, CallMessage.ReadView read) {
    AgreedView later =
        router.view() instanceof AgreedView own && own.epoch() > read.knownEpoch() ? own : null;
    router.send(from, new CallMessage.Answer(read.id(), new Response.Viewed(later)));
  }

  public void receive(PeerId from, CallMessage.ReadLoad read) {
    router.send(from, new CallMessage.Answer(read.id(), loads.read()));
  }

  /**
   * A refusal promises that nothing was stored, so no copy of a submission may be served besides
   * the one that is answered. One that arrives out of order is dropped too; its sender tries again.
   */
  private boolean firstDelivery(PeerId from, CallMessage.Call call) {
    LastSubmit last = lastSubmits.get(from);
    if (removed(from, call.epoch()) || (last != null && last.id() >= call.id())) {
      return false;
    }
    lastSubmits.put(from, new LastSubmit(call.id(), call.epoch()));
    return true;
  }

  private boolean removed(PeerId peer, long memberInEpoch) {
    return router.view().epoch() >= memberInEpoch && router.view().member(peer) == null;
  }

  private boolean knowsLanes(CallMessage.Call call) {
    LaneTree lanes = router.view().poolConfig().lanes();
    int known = lanes.size();
    return switch (call.request()) {
      case Request.Submit submit ->
          submit.tasks().stream()
              .allMatch(task -> task.lane() < known && meant(lanes.get(task.lane()), task, call));
      case Request.FindKeys find -> find.laneVersion() <= lanes.version();
      case Request.OpenJobs open -> open.laneVersion() <= lanes.version();
      case Request.CloseJob close -> close.laneVersion() <= lanes.version();
      case Request.SetControl set -> set.laneVersion() <= lanes.version();
      case Request.ApplyControl apply -> apply.laneVersion() <= lanes.version();
      case Request.ReadSuccessors read -> read.laneVersion() <= lanes.version();
      case Request.FindJobs find -> find.laneVersion() <= lanes.version();
      case Request.SealJobs seal -> seal.laneVersion() <= lanes.version();
      case Request.ReadTraces read -> read.laneVersion() <= lanes.version();
      case Request.ListJobs list -> list.laneVersion() <= lanes.version();
      case Request.ReadWaits read -> read.laneVersion() <= lanes.version();
      case Request.Deliver mail -> mail.laneVersion() <= lanes.version();
      case Request.ExportJobs export -> export.laneVersion() <= lanes.version();
      case Request.ReadAudit read -> read.laneVersion() <= lanes.version();
      case Request.Retire retire -> retire.laneVersion() <= lanes.version();
      case Request.ListTasks list -> list.epoch() <= router.view().epoch();
      case Request.ReadCharges read -> read.laneVersion() <= lanes.version();
      case Request.CountJobs count -> count.lanes().stream().allMatch(lane -> lane < known);
      case Request.ReadJobIndex read -> read.epoch() <= router.view().epoch();
      case Request.CountListed count -> count.laneVersion() <= lanes.version();
      case Request.CancelJob cancel -> cancel.lane() < known;
      case Request.CountUnfinished count ->
          count.closingAt() == null || count.closingAt() <= router.view().poolConfig().revision();

      default -> true;
    };
  }

  /** Whether this is the lane that the caller means by its id, which a later lane may have got. */
  private boolean meant(Lane lane, NewTask task, CallMessage.Call call) {
    return lane.open()
        ? lane.path().equals(task.spec().lane())
            && lane.shardsOf(requireNonNull(task.spec().key())).contains(call.shard())
        : router.view().epoch() >= call.epoch();
  }

  /** Null if there is no such task. */
  private @Nullable Explanation explain(Shard shard, TaskRef task) {
    Explanation scheduled = dispatcher.explain(shard, task);
    return scheduled == null || scheduled.cause() == Explanation.Cause.FINISHED
        ? scheduled
        : shard.tasks().explainUnfinished(task, scheduled);
  }

  private void serve(Shard shard, PeerId from, CallMessage.Call call, Consumer<Response> reply) {
    Tasks tasks = shard.tasks();
    ShardJobs jobs = shard.jobs();
    Consumer<Response> onceCommitted = answer -> jobs.afterCommit(() -> reply.accept(answer));
    switch (call.request()) {
      case Request.Submit submit ->
          intake.submit(new IntakeLine.CallId(from, call.id()), shard, submit.tasks(), reply);
      case Request.FindKeys find ->
          tasks.findKeys(
              find.keys(),
              places -> reply.accept(new Response.KeysFound(places, jobs.talliesOf(find.jobs()))));
      case Request.CompareKeys compare ->
          tasks.compareKeys(
              compare.keys(),
              compare.digests(),
              compare.accounts(),
              places -> reply.accept(new Response.Conflicts(places)));
      case Request.Read read ->
          tasks.read(read.task(), read.waitMs(), task -> reply.accept(new Response.Found(task)));
      case Request.Cancel cancel ->
          tasks.cancel(
              cancel.task(), cancel.stamp(), task -> reply.accept(new Response.Found(task)));
      case Request.NoteCall(AuditRecord entry) ->
          shard.jobs().auditRows.note(entry, () -> reply.accept(new Response.Noted()));
      case Request.ListTasks list ->
          shard
              .listing()
              .step(
                  list.query(),
                  list.from(),
                  list.limit(),
                  task -> requireNonNull(explain(shard, task)).cause(),
                  part -> reply.accept(new Response.Listed(part)));
      case Request.ReadCharges read ->
          shard.charges().read(read.query(), rows -> reply.accept(new Response.Charged(rows)));
      case Request.CountJobs count ->
          jobs.counts.count(
              count.lanes(),
              count.job(),
              count.from(),
              counted -> reply.accept(new Response.Jobs(counted)));
      case Request.CancelJob cancel ->
          JobServer.cancel(shard, router.view().poolConfig().lanes(), cancel, reply);
      case Request.ReadJobIndex read -> JobServer.readIndex(shard, read, reply);
      case Request.CountListed count ->
          jobs.counts.count(
              count.jobs(), count.asker(), counted -> reply.accept(new Response.Jobs(counted)));
      case Request.OpenJobs open -> JobServer.open(jobs, open, reply);
      case Request.SettleJobs settle -> JobServer.settle(jobs, settle, reply);
      case Request.CloseJob close -> onceCommitted.accept(JobServer.close(jobs, close));
      case Request.SetControl set ->
          onceCommitted.accept(JobServer.setControl(jobs, router.view(), set));
      case Request.ApplyControl apply -> onceCommitted.accept(JobServer.applyControl(jobs, apply));
      case Request.ReadSuccessors read ->
          onceCommitted.accept(JobServer.readSuccessors(jobs, router.view().level(), read));
      case Request.CheckQueues check -> onceCommitted.accept(JobServer.checkQueues(jobs, check));
      case Request.FindJobs find -> onceCommitted.accept(JobServer.find(jobs, find));
      case Request.SealJobs seal -> onceCommitted.accept(JobServer.seal(jobs, seal));
      case Request.ReadWaits read ->
          onceCommitted.accept(JobServer.readWaits(jobs, router.view().level(), read));
      // One that has letters is a JobCall, which serves them in steps.
      case Request.Deliver _ -> reply.accept(new Response.Noted());
      case Request.ExportJobs export ->
          onceCommitted.accept(JobServer.export(jobs, router.view().poolConfig().lanes(), export));
      case Request.ReportPermits permits ->
          shard
              .issuer()
              .receive(permits.report(), more -> reply.accept(new Response.JobPermits(more)));
      case Request.RemindOfPermits reminder -> {
        shard.limits().remindedBy(reminder.issuer(), reminder.round(), reminder.load());
        reply.accept(new Response.Reminded());
      }
      case Request.CountUnfinished count ->
          tasks.countUnfinished(
              count.lanes(), count.closingAt(), lanes -> reply.accept(new Response.Counted(lanes)));
      case Request.Retire retire ->
          tasks.retire(retire.lanes(), gone -> reply.accept(new Response.Retired(gone)));
      case Request.FindLane find ->
          tasks.findLane(find.task(), lane -> reply.accept(new Response.LaneFound(lane)));
      case Request.Audit _ ->
          shard.audit(
              audit -> reply.accept(new Response.Audited(audit, dispatcher.silentShards())));
      case Request.UsageBetween usage ->
          shard
              .coldReads()
              .then(
                  () -> new Response.Used(usage.firstStep(), shard.usageBetween(usage.wallMs())),
                  reply);
      case Request.ReadAudit read ->
          shard
              .auditRows()
              .read(read.filter(), read.from(), part -> reply.accept(new Response.AuditRead(part)));
      case Request.ReadSnapshot read when read.page() == 0 ->
          shard.snapshots().begin(page -> reply.accept(new Response.SnapshotRead(page)));
      case Request.ReadSnapshot read ->
          shard
              .snapshots()
              .read(
                  read.snapshot(),
                  read.page(),
                  page -> reply.accept(new Response.SnapshotRead(page)));
      case Request.ListKept list ->
          shard
              .coldReads()
              .then(
                  () -> new Response.KeptListed(shard.keptRows().page(list.query())),
                  onceCommitted);
      case Request.LoadPage _, Request.SealRestore _ ->
          reply.accept(new Response.Restored(0, 0, Response.Restored.NOT_EMPTY));
      case Request.ReadTallies read ->
          onceCommitted.accept(new Response.Tallied(jobs.talliesOf(read.jobs())));
      case Request.ReadTraces read ->
          onceCommitted.accept(
              new Response.Traces(read.jobs().stream().map(jobs.traces::of).toList()));
      case Request.ListJobs list ->
          shard
              .coldReads()
              .then(
                  () ->
                      new Response.JobsListed(
                          jobs.traces.list(list.lane(), list.home(), list.from())),
                  onceCommitted);
      case Request.ReadUnchecked read ->
          onceCommitted.accept(
              JobServer.find(jobs, new Request.FindJobs(0, read.names(), List.of())));
      case Request.ReadDemand _ -> reply.accept(new Response.Demanded(shard.metrics().demand()));
      case Request.PastWaits past ->
          shard
              .coldReads()
              .then(
                  () ->
                      new Response.WaitedInSteps(
                          shard.pastWaits(past.grain(), past.firstStep(), past.steps())),
                  reply);
      case Request.RecentWaits _ ->
          reply.accept(new Response.Waited(shard.metrics().recentWaits()));
      case Request.ReadWork(int most) ->
          reply.accept(new Response.WorkLeft(shard.metrics().work(most, dispatcher.load()::due)));
      case Request.CountLanes _ ->
          reply.accept(new Response.LanesCounted(shard.id(), shard.metrics().countLanes()));
      case Request.Why why -> {
        Explanation explanation = explain(shard, why.task());
        List<JobRef> awaited =
            explanation != null && explanation.cause() == Explanation.Cause.AFTER_JOB
                ? tasks.awaitedBy(why.task())
                : List.of();
        tasks.read(
            why.task(),
            0,
            task -> reply.accept(new Response.Explained(withSlowing(explanation, task), awaited)));
      }
    }
  }

  /** Slowing may be what made a task fail, as under a timeout of its own. */
  private static @Nullable Explanation withSlowing(@Nullable Explanation why, @Nullable Task task) {
    String slowing = task == null || task.result() == null ? null : task.result().slowing();
    return why == null || slowing == null
        ? why
        : new Explanation(why.cause(), why.message() + " It " + slowing + ".");
  }
}
