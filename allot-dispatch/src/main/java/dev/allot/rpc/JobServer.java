package dev.allot.rpc;

import com.google.common.collect.Lists;
import dev.allot.api.AuditAction;
import dev.allot.api.JobChange;
import dev.allot.api.Times;
import dev.allot.env.Countdown;
import dev.allot.lane.LaneTree;
import dev.allot.shard.Shard;
import dev.allot.shard.ShardJobs;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobIndex;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.JobRevision;
import dev.allot.shard.record.Opening;
import dev.allot.shard.record.Settlement;
import dev.allot.shard.record.Successors;
import dev.allot.shard.record.WaitGraph;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the calls about jobs' records. */
final class JobServer {
  /** Of jobs' waits or successors. Below level 8 a caller does not ask for the rest. */
  private static final int ROWS_PER_ANSWER = 2_000;

  private JobServer() {}

  /** Why the shard cannot serve the call yet, or null. */
  static @Nullable String obstacle(Shard shard, CallMessage.Call call) {
    ShardJobs jobs = shard.jobs();
    boolean hasRecords =
        switch (call.request()) {
          case Request.OpenJobs open ->
              hasLanesOf(jobs, Lists.transform(open.jobs(), Opening::name));

          case Request.CloseJob close -> jobs.hasRecordOf(close.name().lane(), null);
          case Request.CancelJob cancel -> jobs.hasRecordOf(cancel.lane(), cancel.job());
          case Request.FindJobs find ->
              // A follower does not wait for a job that is found to have succeeded.
              (find.ids().isEmpty() || jobs.restoreChecks.done())
                  && find.names().stream()
                      .allMatch(
                          job ->
                              jobs.restoreChecks.allowsVerdicts(job.lane())
                                  && jobs.hasRecordOf(job.lane(), job.job()));
          case Request.SealJobs seal ->
              hasLanesOf(jobs, seal.jobs())
                  && seal.jobs().stream()
                      .allMatch(job -> jobs.restoreChecks.allowsVerdicts(job.lane()));
          case Request.ReadSuccessors read -> hasLanesOf(jobs, read.names());
          case Request.ReadWaits read -> hasLanesOf(jobs, read.names());
          case Request.CountJobs count ->
              count.lanes().stream().allMatch(lane -> jobs.hasRecordOf(lane, count.job()));
          case Request.ReadJobIndex read ->
              read.query().lanes() == null
                  ? jobs.hasAllRecords()
                  : read.query().lanes().stream().allMatch(lane -> jobs.hasRecordOf(lane, null));
          case Request.CountListed count -> hasLanesOf(jobs, count.jobs());
          default -> true;
        };
    if (!hasRecords && !jobs.lanesToImport().isEmpty() && !jobs.hasRoomToImport(false)) {
      return "shard "
          + shard.id()
          + " has a full disk, and must import the jobs of an earlier release; free some space, or name one job";
    }
    if (!hasRecords) {
      return "shard "
          + shard.id()
          + " must hear from its lanes' other shards after a restore, a recovery or an upgrade; see `allot status`";
    }
    // It could be a late copy of one that an earlier owner has seen settled.
    if (call.request() instanceof Request.OpenJobs && call.epoch() < shard.openedInEpoch()) {
      return "shard " + shard.id() + " has just moved";
    }
    return call.request() instanceof Request.Deliver mail
            && !mail.letters().stream().allMatch(jobs::canTake)
        ? "shard " + shard.id() + " cannot take letters now"
        : null;
  }

  private static boolean hasLanesOf(ShardJobs jobs, List<JobRef> names) {
    return names.stream().allMatch(job -> jobs.hasRecordOf(job.lane(), null));
  }

  static void open(ShardJobs jobs, Request.OpenJobs open, Consumer<Response> reply) {
    if (open.jobs().stream().anyMatch(job -> jobs.home.registry.isBusy(open.request(), job))) {
      reply.accept(new Response.Overloaded());
      return;
    }
    List<Opening.Answer> answers =
        open.jobs().stream().map(job -> open(jobs, open.request(), job)).toList();
    Countdown waits = new Countdown(answers.size(), () -> answer(jobs, open, answers, reply));
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).refusal() == null) {
        jobs.home.registry.addOtherWaits(open.request(), open.jobs().get(i), waits::done);
      } else {
        waits.done();
      }
    }
  }

  private static void answer(
      ShardJobs jobs,
      Request.OpenJobs open,
      List<Opening.Answer> answers,
      Consumer<Response> reply) {
    Response response = new Response.JobsOpened(answers);
    if (open.local()
        && answers.stream()
            .allMatch(
                job -> job.tallies().isEmpty() && !job.mayCloseCycle() && job.refusal() == null)) {
      reply.accept(response);
    } else {
      jobs.afterCommit(() -> reply.accept(response));
    }
  }

  private static Opening.Answer open(ShardJobs jobs, long request, Opening job) {
    Opening.Rerun rerun = job.rerun();
    Opening.Answer answer = jobs.home.registry.open(request, job);
    // A large rerun comes in many requests, between which its part stays open.
    if (rerun != null
        && job.parts().stream().noneMatch(part -> answer.partsBefore().contains(part.part()))
        && answer.refusal() == null
        && !job.tasks().isEmpty()) {
      jobs.auditRows.add(
          rerun.stamp(),
          AuditAction.JOB_RERUN,
          rerun.origin().lane(),
          rerun.origin().job(),
          "as " + job.name().job());
    }
    return answer;
  }

  static void settle(ShardJobs jobs, Request.SettleJobs settle, Consumer<Response> reply) {
    boolean routine = true;
    for (Settlement job : settle.jobs()) {
      routine &= jobs.home.registry.settle(settle.request(), job);
    }
    if (routine) {
      reply.accept(new Response.Noted());
    } else {
      jobs.afterCommit(() -> reply.accept(new Response.Noted()));
    }
  }

  static void readIndex(Shard shard, Request.ReadJobIndex read, Consumer<Response> reply) {
    JobIndex index = shard.jobs().home.records.index;
    Runnable step =
        () -> index.list(read.query(), part -> reply.accept(new Response.JobsIndexed(part)));
    shard.scope().inBulk(read.asker(), () -> shard.guarded(step));
  }

  static Response close(ShardJobs jobs, Request.CloseJob close) {
    JobRecord record = jobs.home.records.named(close.name());
    JobRevision expected = close.expected();
    if (record != null) {
      record.readAtAgeMs = jobs.ageMs();
    }
    if (expected != null
        && !JobRevision.of(record == null ? List.of() : List.of(record))
            .allowsClose(close.abandon(), expected)) {
      return new Response.Overtaken(Map.of());
    }
    if (close.part() == null && record != null && !record.isClosed(close.abandon())) {
      jobs.auditRows.add(
          close.stamp(),
          AuditAction.JOB_CLOSE,
          close.name().lane(),
          close.name().job(),
          close.abandon() ? "as failed" : "");
    }
    jobs.home.registry.close(close.name(), close.part(), close.abandon());
    return new Response.Noted();
  }

  static void cancel(
      Shard shard, LaneTree lanes, Request.CancelJob cancel, Consumer<Response> reply) {
    ShardJobs jobs = shard.jobs();
    JobRef name = JobRef.named(lanes.get(cancel.lane()), cancel.job());
    Map<Long, Long> found = jobs.cancellable(name);
    Map<Long, Long> allowed = cancel.versions();
    boolean changedSince =
        allowed != null
            && found.entrySet().stream()
                .anyMatch(job -> job.getValue() > allowed.getOrDefault(job.getKey(), -1L));
    if (changedSince || (!found.isEmpty() && jobs.hasOutgrown(cancel.scope()))) {
      jobs.afterCommit(() -> reply.accept(new Response.Overtaken(found)));
      return;
    }
    Runnable answer =
        () ->
            jobs.counts.count(
                List.of(name.lane()),
                name.job(),
                "",
                counted -> reply.accept(new Response.Jobs(counted)));
    if (cancel.onlyWaiting() != null) {
      shard
          .tasks()
          .cancelWaiting(
              name,
              cancel.tasks(),
              cancel.stamp(),
              all -> {
                if (all) {
                  answer.run();
                } else {
                  reply.accept(new Response.Noted());
                }
              });
      return;
    }
    // Each shard that it changes notes the cancel, as it may be the only one to get it.
    if (!found.isEmpty()) {
      jobs.auditRows.add(cancel.stamp(), AuditAction.JOB_CANCEL, name.lane(), name.job(), "");
    }
    jobs.home.registry.cancel(name);
    shard.tasks().cancelJob(name.lane(), name.job(), cancel.pagingMs(), answer);
  }

  static Response setControl(ShardJobs jobs, View view, Request.SetControl set) {
    JobRef job = set.job();
    JobRecord before = jobs.home.records.named(job);
    JobControl control =
        before != null && jobs.hasOutgrown(set.scope())
            ? before.control()
            : jobs.home.setControl(job, set.expected(), set.next());
    if (before != null && control != null && !control.equals(before.control())) {
      audit(jobs, before, set);
    }
    return new Response.Controlled(
        control, jobs.home.shardsOf(job), view.poolConfig().lanes().version());
  }

  private static void audit(ShardJobs jobs, JobRecord before, Request.SetControl set) {
    JobRef job = set.job();
    JobChange asked = set.asked();
    if (asked.held() != null && (asked.held() ? !before.control().held() : before.mayHoldTasks())) {
      jobs.auditRows.add(
          set.stamp(),
          asked.held() ? AuditAction.JOB_HOLD : AuditAction.JOB_RELEASE,
          job.lane(),
          job.job(),
          "");
    }
    if (asked.priority() != null && !asked.priority().equals(before.control().priority())) {
      jobs.auditRows.add(
          set.stamp().plus(1),
          AuditAction.JOB_PRIORITY,
          job.lane(),
          job.job(),
          "to " + asked.priority());
    }
    List<String> limits = new ArrayList<>();
    if (asked.timeLimitMs() != null
        && !asked.timeLimitMs().equals(before.control().timeLimitMs())) {
      limits.add(
          "time limit " + (asked.timeLimitMs() == 0 ? "none" : Times.format(asked.timeLimitMs())));
    }
    if (asked.maxRunning() != null && !asked.maxRunning().equals(before.control().maxRunning())) {
      limits.add("max running " + (asked.maxRunning() == 0 ? "none" : asked.maxRunning()));
    }
    if (!limits.isEmpty()) {
      jobs.auditRows.add(
          set.stamp().plus(2),
          AuditAction.JOB_LIMIT,
          job.lane(),
          job.job(),
          String.join(", ", limits));
    }
  }

  static Response applyControl(ShardJobs jobs, Request.ApplyControl apply) {
    return new Response.Controlled(
        jobs.controls.apply(apply.job(), apply.control()), List.of(), apply.laneVersion());
  }

  static Response checkQueues(ShardJobs jobs, Request.CheckQueues check) {
    return jobs.countQueuesOf(check.job()) > check.most()
        ? new Response.Overtaken(Map.of())
        : new Response.Noted();
  }

  static Response find(ShardJobs jobs, Request.FindJobs find) {
    return new Response.Records(
        Stream.concat(
                find.names().stream().map(jobs.home.records::rowNamed),
                find.ids().stream().map(jobs.home.records::rowWithId))
            .filter(Objects::nonNull)
            .toList(),
        jobs.ageMs());
  }

  static Response seal(ShardJobs jobs, Request.SealJobs seal) {
    return new Response.Records(
        seal.jobs().stream().map(jobs.home.registry::seal).filter(Objects::nonNull).toList(),
        jobs.ageMs());
  }

  static Response readWaits(ShardJobs jobs, int level, Request.ReadWaits read) {
    int each =
        level >= 8
            ? Math.ceilDiv(ROWS_PER_ANSWER, Math.max(1, read.names().size()))
            : Integer.MAX_VALUE;
    List<List<JobRef>> awaited = new ArrayList<>();
    Map<Integer, JobRef> moreAfter = new TreeMap<>();
    for (JobRef name : read.names()) {
      JobRef after = read.after() == null ? null : read.after().get(awaited.size());
      WaitGraph.Page page = jobs.home.waits.awaitedBy(name, after, each);
      if (page.moreAfter() != null) {
        moreAfter.put(awaited.size(), page.moreAfter());
      }
      awaited.add(page.jobs());
    }
    return new Response.WaitsRead(awaited, moreAfter.isEmpty() ? null : moreAfter);
  }

  static Response readSuccessors(ShardJobs jobs, int level, Request.ReadSuccessors read) {
    List<Successors.Node> nodes = new ArrayList<>();
    for (int i = 0, rows = 0; i < read.names().size(); i++) {
      if (rows >= ROWS_PER_ANSWER && level >= 8) {
        return new Response.SuccessorsRead(nodes, i);
      }
      Successors.Node node = jobs.home.successors.read(read.names().get(i));
      if (node != null) {
        nodes.add(node);
        rows += node.successors().size();
      }
    }
    return new Response.SuccessorsRead(nodes, null);
  }

  static Response export(ShardJobs jobs, LaneTree lanes, Request.ExportJobs export) {
    return new Response.Exported(
        export.job() != null
            ? jobs.oldRows.named(export.lanes(), export.job())
            : jobs.oldRows.page(
                lanes.get(export.lanes().getFirst()), export.from(), export.home()));
  }
}
