package dev.allot.gateway.rerun;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.Sender;
import dev.allot.api.Task;
import dev.allot.env.Loop;
import dev.allot.gateway.job.JobCalls;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.submit.Senders;
import dev.allot.routing.Router;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRevision;
import dev.allot.task.Reruns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reruns a job, and then the tasks that were cancelled behind it. What is left to do is read from
 * the records each time, so any call is safe to repeat.
 */
public final class ChainRerunner {

  private static final long LOOK_AGAIN_MS = 100;

  private final Loop loop;
  private final Router router;
  private final JobCalls jobs;
  private final Rerunner rerunner;

  /**
   * @param tasks how many the first job's rerun has; null until that is whole
   * @param follower the one to which {@code rerun} belongs, if it is not the first job
   * @param rerun the cursor of a rerun that is half sent
   */
  record Cursor(@Nullable Long tasks, @Nullable JobRef follower, @Nullable String rerun) {}

  public ChainRerunner(Loop loop, Router router, JobCalls jobs, Rerunner rerunner) {
    this.loop = loop;
    this.router = router;
    this.jobs = jobs;
    this.rerunner = rerunner;
  }

  /** The caller must have seen the latest view. */
  public void rerun(
      JobRerun request,
      @Nullable JobRevision seen,
      @Nullable Sender caller,
      Precondition condition,
      Reply<RerunProgress> reply) {
    if (!Boolean.TRUE.equals(request.followers())) {
      rerunner.rerun(request, seen, caller, condition, reply);
      return;
    }
    JobRef first = jobs.nameOf(request.lane(), request.job());
    if (request.as() != null && !request.as().equals(Reruns.nameAfter(request.job()))) {
      throw ApiException.invalid("as: followers wait only for a rerun that has the default name");
    }
    Cursor at =
        request.cursor() == null
            ? new Cursor(null, null, null)
            : Rerunner.parse(request.cursor(), Cursor.class);
    String visible = Senders.visibleTo(caller, request.lane(), router.view().poolConfig());
    Call call = new Call(first, seen, visible, at, caller, condition, reply);
    if (at.tasks() != null) {
      call.plan(at.tasks());
      return;
    }
    rerunner.rerun(
        request.from(at.rerun()),
        seen,
        caller,
        condition,
        Reply.of(
            progress -> {
              if (progress.next() == null) {
                call.plan(progress.tasks());
              } else {
                call.pause(new Cursor(null, null, progress.next()), progress.tasks());
              }
            },
            reply::fail));
  }

  private final class Call {
    private final JobRef first;
    private final @Nullable JobRevision seen;
    private final String visible;
    private final Cursor resumed;
    private final @Nullable Sender caller;
    private final Precondition condition;
    private final Reply<RerunProgress> reply;
    private final long untilMs = loop.nowMs() + Rerunner.WORK_MS;
    private final Set<JobRef> done = new HashSet<>();
    private final Deque<Downstream.Due> left = new ArrayDeque<>();
    private long tasks;
    private boolean advanced;

    Call(
        JobRef first,
        @Nullable JobRevision seen,
        String visible,
        Cursor resumed,
        @Nullable Sender caller,
        Precondition condition,
        Reply<RerunProgress> reply) {
      this.first = first;
      this.seen = seen;
      this.visible = visible;
      this.resumed = resumed;
      this.caller = caller;
      this.condition = condition;
      this.reply = reply;
      advanced = resumed.tasks() == null;
    }

    void pause(Cursor next, long tasksOfFirst) {
      reply.ok(
          new RerunProgress(Reruns.nameAfter(first.job()), tasksOfFirst, Rerunner.textOf(next)));
    }

    void plan(long tasksOfFirst) {
      tasks = tasksOfFirst;
      Downstream downstream = new Downstream(jobs.homes, jobs.lanes(), visible);
      downstream.read(
          List.of(first),
          () -> {
            left.addAll(downstream.due(done));
            if (left.isEmpty()) {
              List<String> leftOut = new ArrayList<>(downstream.leftOut());
              leftOut.addAll(downstream.withUnknownFollowers());
              reply.ok(
                  new RerunProgress(
                      Reruns.nameAfter(first.job()),
                      tasks,
                      null,
                      downstream.reruns(),
                      leftOut.isEmpty() ? null : leftOut));
            } else {
              next();
            }
          },
          reply::fail);
    }

    private void next() {
      if (advanced && loop.nowMs() >= untilMs) {
        pause(new Cursor(tasks, null, null), tasks);
      } else if (left.isEmpty()) {
        plan(tasks);
      } else {
        rerunner.unlessOvertaken(first, seen, reply, _ -> awaitEnd(left.removeFirst(), 0));
      }
    }

    /** A large job takes a while to cancel, and is waited for as long as it gets on. */
    private void awaitEnd(Downstream.Due due, long unfinishedBefore) {
      JobRef follower = due.job();
      jobs.countOne(
          follower,
          Reply.of(
              counted -> {
                long unfinished = counted.stream().mapToLong(Job::unfinished).sum();
                advanced |= unfinished < unfinishedBefore;
                if (counted.isEmpty()) {
                  finish(follower);
                } else if (unfinished == 0 || (!advanced && loop.nowMs() >= untilMs)) {
                  send(due, counted.getFirst());
                } else if (loop.nowMs() >= untilMs) {
                  next();
                } else {
                  loop.afterMs(LOOK_AGAIN_MS, () -> awaitEnd(due, unfinished));
                }
              },
              reply::fail));
    }

    private void send(Downstream.Due due, Job job) {
      JobRef follower = due.job();
      String cursor = follower.equals(resumed.follower()) ? resumed.rerun() : null;
      Consumer<ApiError> onError =
          error ->
              reply.fail(
                  new ApiError(
                      error.code(),
                      "followers: job '%s' in lane %s was not rerun (%s). The reruns before it stand"
                          .formatted(job.job(), job.lane(), error.message())));
      try {
        rerunner.rerun(
            new JobRerun(job.lane(), job.job(), Set.of(Task.State.CANCELLED), null, null, cursor),
            null,
            new Rerunner.Stranded(due.reasons(), () -> advanced = true),
            caller,
            condition,
            Reply.of(
                progress -> {
                  if (progress.next() == null) {
                    finish(follower);
                  } else {
                    pause(new Cursor(tasks, follower, progress.next()), tasks);
                  }
                },
                onError));
      } catch (ApiException e) {
        onError.accept(e.error());
      }
    }

    private void finish(JobRef follower) {
      done.add(follower);
      next();
    }
  }
}
