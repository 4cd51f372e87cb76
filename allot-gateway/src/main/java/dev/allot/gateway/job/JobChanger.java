package dev.allot.gateway.job;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobCancel;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.gateway.call.Gather;
import dev.allot.gateway.call.NewOptions;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.queue.JobLimits;
import dev.allot.shard.record.ChangeScope;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.JobRevision;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import dev.allot.view.AuditStamp;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds, releases, reorders, limits, cancels and closes jobs. A call reads the job with its reruns,
 * compares them with what its caller saw, and has the shards apply the change only to what it has
 * read. It then raises their controls' versions at their home, and is answered once every shard has
 * committed those. So no owner grants a task without a hold, and no late copy of any step changes
 * anything.
 *
 * <p>Its callers must have seen the latest view.
 */
public final class JobChanger {
  public static final ApiError OVERTAKEN =
      new ApiError(
          ApiError.Code.OVERTAKEN,
          "revision: the job has changed since this call began, so it left the later work alone. A try may have been carried out before that; read the job, and repeat the call if it is still meant");

  /** No caller has given a call up, repeated it and sent a new job in less. */
  private static final long PROMPT_MS = 250;

  private static final int MOST_TRIES = 10;
  private static final int CANCEL_PAGING_MS = 2_000;
  private static final long CANCEL_HOLD_MS = 20_000;
  private static final long RECOUNT_PATIENCE_MS = 3_000;
  private static final long LOOK_AGAIN_MS = 20;

  private final Loop loop;
  private final RpcClient rpc;
  private final JobCalls jobs;

  /**
   * Who asks for a change, and on what terms.
   *
   * @param revision the text of what the caller has seen; null to take the job as it is found
   * @param cameAtMs when the call reached this peer, by {@link #nowMs}
   */
  public record Terms(
      @Nullable String revision, long cameAtMs, Recheck recheck, AuditStamp stamp) {}

  public JobChanger(Loop loop, RpcClient rpc, JobCalls jobs) {
    this.loop = loop;
    this.rpc = rpc;
    this.jobs = jobs;
  }

  public long nowMs() {
    return loop.nowMs();
  }

  /** A name that no job has also has a revision. */
  public void revision(String lane, String job, Reply<String> reply) {
    jobs.homes.findLine(
        jobs.lanes(),
        jobs.nameOf(lane, job),
        reply.mapping(line -> JobRevision.of(line).at(loop.wallMs()).text()));
  }

  public void change(JobChange change, Terms terms, Reply<List<Job>> reply) {
    TaskRules.check(change);
    NewOptions.require(change, jobs.level());
    Control call = new Control(change, terms, reply);
    String problem = jobs.lanes().timeLimitProblem(call.name.lane(), change.timeLimitMs());
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
    call.read();
  }

  public void cancel(JobCancel cancel, Terms terms, Reply<List<Job>> reply) {
    NewOptions.require(cancel, jobs.level());
    new Cancel(cancel, terms, reply).read();
  }

  public void close(JobClose close, Terms terms, Reply<List<Job>> reply) {
    TaskRules.checkName("part", close.part());
    Close call = new Close(close, terms, reply);
    if (close.part() == null || call.abandon || terms.revision() != null) {
      call.read();
    } else {
      // A closed part never opens again, so a late copy is harmless.
      call.send(null, call::answer);
    }
  }

  private abstract class Call {
    final JobChange change;
    final JobRef name;
    final Terms terms;
    final Reply<List<Job>> reply;

    /** By id, the highest version that was seen. A home that was restored may be behind a shard. */
    final Map<Long, Long> versions = new TreeMap<>();

    /** Whether the present step has found the job to be past what was read. */
    boolean overtaken;

    @Nullable ApiError error;

    /**
     * Whether the job has moved on since the caller's read. Another try may then have been
     * confirmed, so this one must leave alone whatever comes after its own read.
     */
    boolean stale;

    private final @Nullable JobRevision seen;
    int tries;

    // Until when the present try is prompt, by this peer's clock and by the pool's date.
    private long promptUntilMs;
    private long promptUntilDateMs;

    Call(JobChange change, Terms terms, Reply<List<Job>> reply) {
      this.change = change;
      this.terms = terms;
      this.reply = reply;
      name = jobs.nameOf(change.lane(), change.job());
      seen = terms.revision() == null ? null : JobRevision.parse(terms.revision());
    }

    /** Whether the change undoes nothing that its caller has not seen. */
    abstract boolean isSafe(List<JobRecord> line, JobRevision now, JobRevision then);

    /** Does what comes before the new controls. */
    abstract void act(List<JobRecord> line, Runnable then);

    /** Another change has got in first. That keeps late copies out just as well. */
    void controlOvertaken(JobControl meant, @Nullable JobControl found) {}

    /** What is left to do of the change. */
    JobChange changeOf(JobRecord job) {
      return change;
    }

    /** Whether it would do to tasks that came meanwhile what no earlier try has done. */
    boolean reachesLaterTasks(JobRecord job) {
      return true;
    }

    JobControl nextControl(JobRecord job) {
      return job.control().with(changeOf(job), requireNonNull(versions.get(job.ref.id())));
    }

    void answer() {
      jobs.countOne(name, reply);
    }

    final void read() {
      // A shard whose date is ahead would take every try for late.
      boolean wasPrompt = tries > 0 && loop.nowMs() < promptUntilMs;
      promptUntilMs = loop.nowMs() + JobRevision.SENDING_SLACK_MS;
      promptUntilDateMs = wasPrompt ? Long.MAX_VALUE : loop.wallMs() + JobRevision.SENDING_SLACK_MS;
      overtaken = false;
      error = null;
      if (++tries > MOST_TRIES) {
        reply.fail(
            new ApiError(ApiError.Code.UNAVAILABLE, "others are changing the job; try again"));
      } else {
        jobs.homes.findLine(jobs.lanes(), name, Reply.of(this::compare, reply::fail));
      }
    }

    /**
     * Without a revision, the call's arrival dates it. If it has stalled since, its caller may have
     * gone on unseen, and only one that still waits will repeat it.
     */
    private boolean mayMeetLaterWork(List<JobRecord> line) {
      long stalledMs = loop.nowMs() - terms.cameAtMs();
      Predicate<JobRecord> mayBeLater =
          stalledMs < JobRevision.SENDING_SLACK_MS
              ? job ->
                  job.mayHaveBegunAfter(loop.wallMs() - stalledMs) && job.wasSentWithin(stalledMs)
              : job -> job.wasSentWithin(stalledMs) || mayUndoChangeOf(job);
      return seen == null && stalledMs >= PROMPT_MS && line.stream().anyMatch(mayBeLater);
    }

    /** A control bears no date. */
    boolean mayUndoChangeOf(JobRecord job) {
      return false;
    }

    private void compare(List<JobRecord> line) {
      JobRevision now = JobRevision.of(line).at(loop.wallMs());
      stale = seen != null && !now.standsSince(seen);
      if (seen != null && !isSafe(line, now, seen)) {
        reply.fail(OVERTAKEN);
      } else if (mayMeetLaterWork(line)) {
        reply.fail(
            new ApiError(
                ApiError.Code.UNAVAILABLE,
                "the call was held up, and the job may have changed meanwhile; repeat it, or name a revision"));
      } else if (terms.recheck().passes(reply::fail)) {
        line.forEach(job -> noteVersion(job.ref.id(), job.control().version()));
        goOn(() -> act(line, () -> forEach(line, this::setControl, this::answer)));
      }
    }

    final @Nullable ChangeScope scopeOn(int shard, JobRecord job) {
      long had = shard == name.homeIn(jobs.lanes()) ? job.contents() : job.tasksOn(shard);
      long untilMs = stale && reachesLaterTasks(job) ? 0 : promptUntilDateMs;
      return new ChangeScope(job.ref, had, untilMs);
    }

    final void noteVersion(long id, long version) {
      versions.merge(id, version, Math::max);
    }

    /** Takes a step for all these jobs at once. */
    final <T> void forEach(List<T> line, Step<T> step, Runnable then) {
      Countdown ends = new Countdown(line.size(), () -> goOn(then));
      for (int i = 0; i < line.size(); i++) {
        step.take(line.get(i), terms.stamp().plus(4 * i % AuditStamp.IDS_PER_CALL), ends::done);
      }
    }

    final void goOn(Runnable then) {
      if (!name.livesIn(jobs.lanes())) {
        reply.ok(List.of());
      } else if (overtaken) {
        read();
      } else if (error != null) {
        reply.fail(error);
      } else {
        then.run();
      }
    }

    private void setControl(JobRecord job, AuditStamp stamp, Runnable done) {
      JobControl next = nextControl(job);
      int home = name.homeIn(jobs.lanes());
      // After a cancel or a close, the new control is only a fence.
      ChangeScope scope = this instanceof Control ? scopeOn(home, job) : null;
      rpc.call(
          home,
          new Request.SetControl(
              jobs.lanes().version(),
              job.ref,
              job.control().version(),
              next,
              changeOf(job),
              stamp,
              scope),
          0,
          Response.Controlled.class,
          answer -> {
            if (!next.equals(answer.control())) {
              controlOvertaken(next, answer.control());
            }
            if (overtaken || answer.control() == null) {
              done.run();
            } else {
              spread(job.ref, answer.control(), answer, done);
            }
          },
          failure -> {
            error = failure.toError();
            done.run();
          });
    }

    private void spread(JobRef job, JobControl control, Response.Controlled atHome, Runnable done) {
      Request request = new Request.ApplyControl(atHome.laneVersion(), job, control);
      Consumer<Response.Controlled> onAnswer =
          answer -> {
            if (answer.control() != null && !control.equals(answer.control())) {
              noteVersion(job.id(), answer.control().version());
              controlOvertaken(control, answer.control());
            }
          };
      new Gather<>(rpc, Response.Controlled.class, onAnswer)
          .atOnce(
              atHome.shards().stream().map(shard -> new Gather.Question(shard, request)).toList(),
              0,
              away -> {
                if (!away.isEmpty()) {
                  error =
                      new ApiError(
                          ApiError.Code.UNAVAILABLE,
                          "the change stands, but may not be in force everywhere yet: "
                              + Outage.ofShards(away));
                }
                done.run();
              });
    }
  }

  private interface Step<T> {
    void take(T job, AuditStamp stamp, Runnable done);
  }

  private final class Control extends Call {
    Control(JobChange change, Terms terms, Reply<List<Job>> reply) {
      super(change, terms, reply);
    }

    @Override
    boolean isSafe(List<JobRecord> line, JobRevision now, JobRevision then) {
      // A release would also lift the holds of tasks that were sent since.
      boolean mayLiftMore =
          Boolean.FALSE.equals(change.held())
              && !now.gainedNothingSince(then)
              && line.stream().anyMatch(JobRecord::mayHoldTasks);
      return now.standsSince(then)
          || (!mayLiftMore && line.stream().allMatch(job -> job.control().has(change)));
    }

    @Override
    void act(List<JobRecord> line, Runnable then) {
      if (line.isEmpty()) {
        error =
            new ApiError(
                ApiError.Code.NOT_FOUND,
                "job: there is no job '%s' in lane %s".formatted(change.job(), change.lane()));
      }
      boolean limits = change.maxRunning() != null && change.maxRunning() > 0 && jobs.level() >= 8;
      forEach(limits ? line : List.of(), (job, _, done) -> checkQueues(job, done), then);
    }

    /** A shard keeps all of a limited job's queues in memory, to find its next item. */
    private void checkQueues(JobRecord job, Runnable done) {
      var check = new Request.CheckQueues(job.ref, JobLimits.MOST_QUEUES_PER_LANE);
      Consumer<Response> onAnswer =
          answer -> {
            if (answer instanceof Response.Overtaken) {
              error =
                  new ApiError(
                      ApiError.Code.CONFLICT,
                      "max_running: the job could not keep its order, as a shard has over %s among its tasks; hold it, or send it again with the limit"
                          .formatted(JobLimits.MOST_QUEUES));
            }
          };
      new Gather<>(rpc, Response.class, onAnswer)
          .atOnce(
              jobs.lanes().get(name.lane()).shards().stream()
                  .filter(shard -> job.tasksOn(shard) > check.most())
                  .map(shard -> new Gather.Question(shard, check))
                  .toList(),
              0,
              away -> {
                if (!away.isEmpty()) {
                  error = new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(away));
                }
                done.run();
              });
    }

    @Override
    JobChange changeOf(JobRecord job) {
      return stale && Boolean.FALSE.equals(change.held()) && !job.mayHoldTasks()
          ? new JobChange(
              change.lane(),
              change.job(),
              null,
              change.priority(),
              change.timeLimitMs(),
              change.maxRunning())
          : change;
    }

    @Override
    boolean reachesLaterTasks(JobRecord job) {
      return Boolean.FALSE.equals(changeOf(job).held());
    }

    @Override
    boolean mayUndoChangeOf(JobRecord job) {
      return job.control().version() > 0 && !job.control().has(change);
    }

    @Override
    void controlOvertaken(JobControl meant, @Nullable JobControl found) {
      overtaken = true;
    }
  }

  private final class Cancel extends Call {
    private final boolean onlyWaiting;
    private final @Nullable List<TaskId> only;

    Cancel(JobCancel cancel, Terms terms, Reply<List<Job>> reply) {
      super(new JobChange(cancel.lane(), cancel.job(), null, null), terms, reply);
      onlyWaiting = Boolean.TRUE.equals(cancel.onlyWaiting());
      List<String> ids = cancel.tasks();
      only =
          ids == null
              ? null
              : ids.stream()
                  .filter(Objects::nonNull)
                  .map(TaskId::parse)
                  .filter(Objects::nonNull)
                  .toList();
      if (ids != null
          && (!onlyWaiting
              || ids.size() > JobCancel.MOST_TASKS
              || requireNonNull(only).size() < ids.size())) {
        throw ApiException.invalid(
            "tasks: goes with only_waiting, and takes at most %d ids of tasks"
                .formatted(JobCancel.MOST_TASKS));
      }
    }

    @Override
    boolean isSafe(List<JobRecord> line, JobRevision now, JobRevision then) {
      // A task that an earlier try has spared may wait by now.
      return now.standsSince(then) || (!onlyWaiting && now.gainedNothingSince(then));
    }

    /** Its caller may have repeated it, and gone on, while a proxy held it. */
    private boolean mayRepeatAnEarlierCancel(List<JobRecord> line) {
      return terms.revision() == null
          && line.stream()
              .dropWhile(job -> job.control().cancelledIn() == null)
              .anyMatch(job -> job.control().cancelledIn() == null && !job.state().ended());
    }

    @Override
    void act(List<JobRecord> line, Runnable then) {
      if (mayRepeatAnEarlierCancel(line)) {
        reply.fail(
            new ApiError(
                ApiError.Code.OVERTAKEN,
                "revision: needed, as the job was cancelled and then rerun, and this may be a late copy of that cancel; read it from GET /v1/jobs/revision, or cancel the rerun by its own name"));
      } else if (line.isEmpty()) {
        // A job whose record was lost may still have tasks.
        forEach(List.of(name), (job, stamp, done) -> cancel(job, null, stamp, done), then);
      } else {
        forEach(line, (job, stamp, done) -> cancel(job.ref, job, stamp, done), then);
      }
    }

    @Override
    JobControl nextControl(JobRecord job) {
      if (onlyWaiting) {
        return super.nextControl(job);
      }
      // A rerun that is cut short must take the rest later, or its job could never be mended.
      boolean forGood = job.origin() == null;
      return super.nextControl(job).asCancel(loop.wallMs(), forGood);
    }

    /** The shards may have left parked queues to that mark. */
    @Override
    void controlOvertaken(JobControl meant, @Nullable JobControl found) {
      overtaken |=
          jobs.level() >= 8 && meant.closed() != null && found != null && found.closed() == null;
    }

    private void cancel(JobRef job, @Nullable JobRecord record, AuditStamp stamp, Runnable done) {
      boolean forGood = jobs.level() >= 8 && record != null && record.origin() == null;
      int pagingMs = tries == 1 ? CANCEL_PAGING_MS : 0;
      Map<Long, Long> allowed = new TreeMap<>(versions);
      IntFunction<Request> request =
          shard ->
              new Request.CancelJob(
                  job.lane(),
                  job.job(),
                  stamp,
                  allowed,
                  record == null ? null : scopeOn(shard, record),
                  onlyWaiting ? true : null,
                  only == null
                      ? null
                      : only.stream().filter(id -> id.shard() == shard).map(TaskId::ref).toList(),
                  forGood && !onlyWaiting ? Integer.valueOf(pagingMs) : null);
      Consumer<Response> onAnswer =
          answer -> {
            if (answer instanceof Response.Overtaken later) {
              later.versions().forEach(this::noteVersion);
              overtaken = true;
            } else if (answer instanceof Response.Noted) {
              error =
                  new ApiError(
                      ApiError.Code.CONFLICT,
                      "job: some of its tasks still wait, as a disk is too full to cancel so many one by one; cancel the whole job");
            }
          };
      new Gather<>(rpc, Response.class, onAnswer)
          .atOnce(
              jobs.lanes().get(job.lane()).shards().stream()
                  .map(shard -> new Gather.Question(shard, request.apply(shard)))
                  .toList(),
              CANCEL_HOLD_MS,
              away -> {
                if (!away.isEmpty()) {
                  error = new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(away));
                }
                done.run();
              });
    }
  }

  private final class Close extends Call {
    final boolean abandon;
    private final @Nullable String part;

    Close(JobClose close, Terms terms, Reply<List<Job>> reply) {
      super(new JobChange(close.lane(), close.job(), null, null), terms, reply);
      abandon = Boolean.TRUE.equals(close.abandon());
      part = close.part();
    }

    @Override
    boolean isSafe(List<JobRecord> line, JobRevision now, JobRevision then) {
      return now.allowsClose(abandon, then)
          || (!line.isEmpty() && line.getFirst().isClosed(abandon));
    }

    @Override
    void act(List<JobRecord> line, Runnable then) {
      send(JobRevision.of(line.stream().limit(1).toList()), then);
    }

    void send(@Nullable JobRevision expected, Runnable then) {
      rpc.call(
          name.homeIn(jobs.lanes()),
          new Request.CloseJob(
              jobs.lanes().version(), name, part, abandon, terms.stamp(), expected),
          0,
          Response.class,
          answer -> {
            overtaken = answer instanceof Response.Overtaken;
            goOn(then);
          },
          failure -> reply.fail(failure.toError()));
    }

    @Override
    void answer() {
      awaitRecount(loop.nowMs() + RECOUNT_PATIENCE_MS);
    }

    /** So that a closed job reads as whole, unless a shard is away. */
    private void awaitRecount(long untilMs) {
      Consumer<Map<JobRef, JobRecord>> onFound =
          found -> {
            if (loop.nowMs() < untilMs && found.values().stream().anyMatch(JobRecord::recounting)) {
              loop.afterMs(LOOK_AGAIN_MS, () -> awaitRecount(untilMs));
            } else {
              super.answer();
            }
          };
      jobs.homes.find(jobs.lanes(), List.of(name), Reply.of(onFound, reply::fail));
    }
  }
}
