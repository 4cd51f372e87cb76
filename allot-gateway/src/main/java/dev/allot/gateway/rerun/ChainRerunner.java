package dev.allot.gateway.rerun;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.Task;
import dev.allot.env.Loop;
import dev.allot.gateway.job.JobCalls;
import dev.allot.gateway.job.JobChanger;
import dev.allot.gateway.task.TaskLister;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.JobRevision;
import dev.allot.task.Reruns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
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
  private final JobCalls jobs;
  private final TaskLister lister;
  private final Rerunner rerunner;

  /**
   * @param tasks how many the first job's rerun has; null until that is whole
   * @param follower the one to which {@code rerun} belongs, if it is not the first job
   * @param rerun the cursor of a rerun that is half sent
   */
  record Cursor(@Nullable Long tasks, @Nullable JobRef follower, @Nullable String rerun) {}

  public ChainRerunner(Loop loop, JobCalls jobs, TaskLister lister, Rerunner rerunner) {
    this.loop = loop;
    this.jobs = jobs;
    this.lister = lister;
    this.rerunner = rerunner;
  }

  /** The caller must have seen the latest view. */
  public void rerun(JobRerun request, RerunTerms terms, Reply<RerunProgress> reply) {
    if (!Boolean.TRUE.equals(request.followers())) {
      rerunner.rerun(request, terms, reply);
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
    String visible = terms.caller().visible();
    Call call = new Call(first, visible, at, terms, reply);
    if (at.tasks() != null) {
      call.plan(at.tasks());
      return;
    }
    rerunner.rerun(
        request.from(at.rerun()),
        terms,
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
    private final String visible;
    private final Cursor resumed;
    private final RerunTerms terms;
    private final Reply<RerunProgress> reply;
    private final long untilMs = loop.nowMs() + Rerunner.WORK_MS;
    private final Set<JobRef> done = new HashSet<>();
    private final Deque<Downstream.Due> left = new ArrayDeque<>();
    private final OldFollowers old;
    private final Set<JobRef> putOff = new HashSet<>();
    private SetMultimap<String, JobRef> yetToRerun = ImmutableSetMultimap.of();
    private final List<String> leftOut = new ArrayList<>();
    private long tasks;
    private boolean advanced;

    Call(
        JobRef first,
        String visible,
        Cursor resumed,
        RerunTerms terms,
        Reply<RerunProgress> reply) {
      this.first = first;
      this.visible = visible;
      this.resumed = resumed;
      this.terms = terms;
      this.reply = reply;
      advanced = resumed.tasks() == null;
      old = new OldFollowers(loop, lister, jobs.lanes(), visible);
    }

    void pause(Cursor next, long tasksOfFirst) {
      reply.ok(
          new RerunProgress(Reruns.nameAfter(first.job()), tasksOfFirst, Rerunner.textOf(next)));
    }

    void plan(long tasksOfFirst) {
      tasks = tasksOfFirst;
      Downstream downstream = new Downstream(jobs.homes, jobs.lanes(), visible, old);
      downstream.read(
          List.of(first),
          () -> {
            List<String> unknown = old.complete() ? List.of() : downstream.withUnknownFollowers();
            if (!unknown.isEmpty() && !old.searched()) {
              old.search(() -> plan(tasksOfFirst), reply::fail);
              return;
            }
            List<Downstream.Due> due = new ArrayList<>(downstream.due(done));
            // Those before it were put off, and must not take up every call.
            Collections.rotate(
                due,
                -Math.max(0, Iterables.indexOf(due, one -> one.job().equals(resumed.follower()))));
            left.addAll(due);
            // Jobs that were extended may each have waited for the other.
            boolean stuck = due.stream().map(Downstream.Due::job).allMatch(putOff::contains);
            yetToRerun = downstream.yetToRerun(stuck ? List.of() : due);
            if (left.isEmpty()) {
              leftOut.addAll(downstream.leftOut());
              leftOut.addAll(unknown);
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
        rerunner.unlessOvertaken(first, terms, reply, this::goOnUnlessRerunAgain);
      }
    }

    /** Whoever has rerun the job's rerun since may have meant to leave the followers out. */
    private void goOnUnlessRerunAgain(List<JobRecord> line) {
      JobRevision seen = terms.seen();
      if (seen != null
          && line.size() > 2
          && line.getLast().id != seen.lastId()
          && !done.contains(line.getLast().origin())) {
        reply.fail(JobChanger.OVERTAKEN);
      } else {
        awaitEnd(left.removeFirst(), 0);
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
      putOff.remove(follower);
      Consumer<ApiError> onError =
          error -> {
            String what =
                "job '%s' in lane %s was not rerun (%s)"
                    .formatted(job.job(), job.lane(), error.message());
            // No repeat of the call would get past this one.
            if (error.code() == ApiError.Code.INVALID) {
              leftOut.add(what);
              finish(follower);
            } else {
              reply.fail(
                  new ApiError(
                      error.code(), "followers: " + what + ". The reruns before it stand"));
            }
          };
      try {
        rerunner.rerun(
            new JobRerun(job.lane(), job.job(), Set.of(Task.State.CANCELLED), null, null, cursor),
            new Rerunner.Stranded(
                due.reasons(),
                due.absentFrom(),
                task -> putsOff(follower, task),
                () -> advanced = true),
            terms.forFollower(),
            Reply.of(
                progress -> {
                  if (putOff.contains(follower)) {
                    next();
                  } else if (progress.next() == null) {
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

    /** Until a job has its rerun, a clean-up or a handler would take it for ended and failed. */
    private boolean putsOff(JobRef follower, Task task) {
      if (requireNonNull(task.request()).awaitedJobs().stream()
          .flatMap(name -> yetToRerun.get(name).stream())
          .anyMatch(job -> !job.equals(follower) && !done.contains(job))) {
        putOff.add(follower);
      }
      return putOff.contains(follower);
    }

    private void finish(JobRef follower) {
      putOff.clear();
      done.add(follower);
      next();
    }
  }
}
