package dev.allot.gateway.job;

import dev.allot.api.AuditAction;
import dev.allot.api.AuditQuery;
import dev.allot.env.Countdown;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.Shard;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.shard.job.StoredItems;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.JobTrace;
import dev.allot.shard.record.JobTraces;
import dev.allot.shard.record.RecordRow;
import dev.allot.shard.record.RestoreChecks;
import dev.allot.shard.upgrade.LaneImport;
import dev.allot.shard.upgrade.OldRows;
import dev.allot.task.TaskId;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the calls to other shards that a shard needs for its jobs, for as long as it is open. */
public final class JobErrands {
  private static final long ASK_AGAIN_MS = 250;

  private final Router router;
  private final RpcClient rpc;

  public JobErrands(Router router, RpcClient rpc) {
    this.router = router;
    this.rpc = rpc;
  }

  /** Call it in the turn in which this peer opens the shard. */
  public void serve(Shard shard) {
    shard
        .jobs()
        .mail
        .sendBy(
            (to, letters, onAnswer) ->
                call(
                    shard,
                    to,
                    new Request.Deliver(lanes().version(), shard.id(), letters),
                    Response.Noted.class,
                    answer -> onAnswer.accept(answer != null)));
    shard
        .limits()
        .reportBy(
            (home, report, onAnswer) ->
                call(
                    shard,
                    home,
                    new Request.ReportPermits(report),
                    Response.JobPermits.class,
                    permits -> onAnswer.accept(permits == null ? null : permits.more())));
    shard
        .issuer()
        .remindWith(
            other ->
                rpc.call(
                    other,
                    new Request.RemindOfPermits(
                        shard.id(),
                        shard.issuer().stored.round(),
                        shard.issuer().stored.takeJobsToLoad(other)),
                    0,
                    Response.Reminded.class,
                    _ -> {},
                    _ -> shard.scope().afterMicros(0, () -> shard.issuer().passOver(other))));

    shard.issuer().stored.readFrom((job, then) -> readItems(shard, job, then));
    shard.jobs().restoreChecks.askBy(sourceOfChecks(shard));
    for (int lane : shard.jobs().lanesToImport()) {
      shard.scope().afterMicros(0, () -> shard.guarded(() -> startImport(shard, lane)));
    }
  }

  private void readItems(Shard issuer, JobRef job, Consumer<StoredItems.@Nullable Sent> then) {
    if (!job.livesIn(lanes())) {
      then.accept(null);
      return;
    }
    StoredItems.Sent unrecorded =
        new StoredItems.Sent(Long.MIN_VALUE, Long.MAX_VALUE, lanes().get(job.lane()).shards());
    call(
        issuer,
        job.homeIn(lanes()),
        new Request.ReadUnchecked(List.of(job)),
        Response.Records.class,
        found -> {
          if (found == null || found.rows().isEmpty()) {
            then.accept(found == null ? null : unrecorded);
          } else {
            spreadLimit(issuer, new JobRecord(found.rows().getFirst()), then);
          }
        });
  }

  /** A shard that has yet to hear of a limit which was set later would report no turns. */
  private void spreadLimit(Shard issuer, JobRecord job, Consumer<StoredItems.@Nullable Sent> then) {
    StoredItems.Sent sent = job.items();
    List<Integer> due = job.control().maxRunning() == null ? List.of() : sent.shards();
    List<Integer> away = new ArrayList<>();
    Countdown answers = new Countdown(due.size(), () -> then.accept(away.isEmpty() ? sent : null));
    for (int shard : due) {
      call(
          issuer,
          shard,
          new Request.ApplyControl(lanes().version(), job.ref, job.control()),
          Response.Controlled.class,
          answer -> {
            if (answer == null) {
              away.add(shard);
            }
            answers.done();
          });
    }
  }

  private LaneTree lanes() {
    return router.view().poolConfig().lanes();
  }

  /** The answer is null if there is none, and is dropped if the shard has closed. */
  private <R extends Response> void call(
      Shard from, int to, Request request, Class<R> type, Consumer<@Nullable R> onAnswer) {
    Consumer<Runnable> inTerm = action -> from.scope().guard(() -> from.guarded(action)).run();
    rpc.call(
        to,
        request,
        0,
        type,
        answer -> inTerm.accept(() -> onAnswer.accept(answer)),
        _ -> inTerm.accept(() -> onAnswer.accept(null)));
  }

  private RestoreChecks.Source sourceOfChecks(Shard home) {
    return new RestoreChecks.Source() {
      @Override
      public void jobs(int shard, int lane, String from, Consumer<JobTraces.Page> then) {
        // A lane's jobs have no records until it is imported.
        if (home.jobs().lanesToImport().contains(lane)) {
          then.accept(new JobTraces.Page(List.of(), null));
          return;
        }
        insist(
            home,
            shard,
            new Request.ListJobs(lanes().version(), lane, home.id(), from),
            Response.JobsListed.class,
            answer -> then.accept(answer.page()));
      }

      @Override
      public void repeatCancels(int shard, int lane, Runnable then) {
        AuditQuery query =
            new AuditQuery(lanes().get(lane).path(), null, AuditAction.TASK_CANCEL.word(), null);
        repeatCancelsFrom(
            home,
            shard,
            new AuditFilter(query, 0, Long.MAX_VALUE, true),
            new AuditStamp("", 0, 0),
            then);
      }

      @Override
      public void traces(int shard, List<JobRef> jobs, Consumer<List<JobTrace>> then) {
        insist(
            home,
            shard,
            new Request.ReadTraces(lanes().version(), jobs),
            Response.Traces.class,
            answer -> then.accept(answer.traces()));
      }

      @Override
      public void records(int shard, List<JobRef> names, Consumer<List<RecordRow>> then) {
        insist(
            home,
            shard,
            new Request.ReadUnchecked(names),
            Response.Records.class,
            answer -> then.accept(answer.rows()));
      }
    };
  }

  private void repeatCancelsFrom(
      Shard home, int shard, AuditFilter filter, AuditStamp from, Runnable then) {
    insist(
        home,
        shard,
        new Request.ReadAudit(lanes().version(), filter, from),
        Response.AuditRead.class,
        answer -> {
          for (AuditRecord entry : answer.part().records()) {
            TaskId id = TaskId.parse(entry.subject());
            if (id != null && id.shard() == home.id()) {
              home.tasks().cancel(id.ref(), entry.stamp(), _ -> {});
            }
          }
          AuditStamp horizon = answer.part().horizon();
          if (horizon == null) {
            home.jobs().afterCommit(then);
          } else {
            repeatCancelsFrom(home, shard, filter, horizon.plus(1), then);
          }
        });
  }

  private void startImport(Shard shard, int id) {
    LaneImport.Source source =
        new LaneImport.Source() {
          @Override
          public void page(Lane lane, String from, Consumer<List<OldRows.Shares>> then) {
            if (shard.jobs().hasRoomToImport(from.isEmpty())) {
              export(shard, List.of(lane), null, from, then);
            } else {
              shard.scope().afterMs(ASK_AGAIN_MS, () -> page(lane, from, then));
            }
          }

          @Override
          public void named(List<Lane> lanes, String job, Consumer<List<OldRows.Shares>> then) {
            export(shard, lanes, job, "", then);
          }
        };
    shard.jobs().startImport(lanes(), id, source);
  }

  private void export(
      Shard home,
      List<Lane> leaves,
      @Nullable String job,
      String from,
      Consumer<List<OldRows.Shares>> then) {
    List<OldRows.Shares> pages = new ArrayList<>();
    Map<Integer, List<Integer>> byShard = Gather.byShard(leaves);
    Countdown answers = new Countdown(byShard.size(), () -> then.accept(pages));
    byShard.forEach(
        (shard, ids) ->
            insist(
                home,
                shard,
                new Request.ExportJobs(lanes().version(), ids, job, from, home.id()),
                Response.Exported.class,
                page -> {
                  pages.add(page.shares());
                  answers.done();
                }));
  }

  private <R extends Response> void insist(
      Shard home, int shard, Request request, Class<R> type, Consumer<R> then) {
    call(
        home,
        shard,
        request,
        type,
        answer -> {
          if (answer != null) {
            then.accept(answer);
          } else {
            home.scope().afterMs(ASK_AGAIN_MS, () -> insist(home, shard, request, type, then));
          }
        });
  }
}
