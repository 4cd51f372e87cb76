package dev.allot.gateway.job;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.Loop;
import dev.allot.gateway.Gather;
import dev.allot.gateway.submit.Admissibility;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.job.After;
import dev.allot.shard.job.JobRef;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes the {@link JobPlan} of a request. */
public final class JobPlanner {
  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final ProgressReader progress;
  private final JobCalls jobs;
  private final JobRenewal renewal;
  private final Set<JobRef> toTidy = new LinkedHashSet<>();
  private boolean tidying;

  public JobPlanner(
      Loop loop, Router router, RpcClient rpc, ProgressReader progress, JobCalls jobs) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.progress = progress;
    this.jobs = jobs;
    renewal = new JobRenewal(loop, router, rpc, progress);
  }

  /** The caller differs from the tasks' senders when the admin runs their tasks again. */
  public void plan(
      List<TaskRequest> tasks, @Nullable Sender caller, LaneTree lanes, Reply<JobPlan> reply) {
    String callersLane =
        RequestJobs.tokensLane(tasks.getFirst().sentBy(caller), router.view().charter());
    RequestJobs sent = new RequestJobs(tasks, lanes, callersLane);
    renewal.renew(
        sent,
        error -> {
          if (error == null) {
            plan(sent, reply);
          } else {
            reply.fail(error);
          }
        });
  }

  /** Notes that a job has taken a new task, which was sent no earlier than this. */
  public void accepted(JobRef job, long sentAtMs) {
    renewal.accepted(job, sentAtMs);
  }

  /** Has the jobs expect what the request could not store, before its sender hears of that. */
  public void end(
      DeclaredTasks declared,
      JobPlan plan,
      List<Submission> answers,
      LaneTree lanes,
      Runnable then) {
    new Gather<>(rpc, Response.Noted.class, _ -> {})
        .atOnce(
            ArrivalCheck.questions(
                declared.unstored(answers, lanes, plan), Request.NoteExpected::new),
            0,
            _ -> {
              toTidy.addAll(declared.jobs(lanes));
              tidy();
              then.run();
            });
  }

  /** Readers would strike off what has arrived too, but a job may have none for long. */
  private void tidy() {
    if (tidying || toTidy.isEmpty()) {
      return;
    }
    tidying = true;
    List<JobRef> due = List.copyOf(toTidy);
    toTidy.clear();
    long beganAtMs = loop.nowMs();
    progress.tidy(
        router.view().charter().lanes(),
        due,
        // Each call takes a commit, so slow disks get as long a rest.
        () ->
            loop.afterMs(
                loop.nowMs() - beganAtMs,
                () -> {
                  tidying = false;
                  tidy();
                }));
  }

  private void plan(RequestJobs sent, Reply<JobPlan> reply) {
    List<TaskRequest> tasks = sent.tasks();
    if (tasks.stream().allMatch(task -> task.afterOrDefault().isEmpty())) {
      List<Integer> all = IntStream.range(0, tasks.size()).boxed().toList();
      List<After> none = Collections.nCopies(tasks.size(), After.NOTHING);
      reply.ok(new JobPlan(sent::notesOf, none, Map.of(), List.of(all)));
      return;
    }
    Reply<AfterResolver.Resolved> next =
        Reply.of(resolved -> planUnlessInvalid(sent, resolved, reply), reply::fail);
    new AfterResolver(sent, router.view().charter(), progress, jobs, next).start();
  }

  /** A resend must get its id, even if the job that it waited for has expired since. */
  private void planUnlessInvalid(
      RequestJobs sent, AfterResolver.Resolved resolved, Reply<JobPlan> reply) {
    Map.Entry<Integer, String> problem = resolved.problems().firstEntry();
    Admissibility.mayHoldAny(
        rpc,
        sent.lanes(),
        resolved.problems().keySet().stream().map(sent.tasks()::get).toList(),
        resent -> {
          if (problem == null || resent) {
            reply.ok(
                new JobPlan(
                    sent::notesOf,
                    resolved.afters(),
                    resolved.problems(),
                    sent.stages(resolved.afters())));
          } else {
            String cause = "tasks[" + problem.getKey() + "]." + problem.getValue();
            reply.fail(new ApiError(ApiError.Code.INVALID, cause));
          }
        });
  }
}
