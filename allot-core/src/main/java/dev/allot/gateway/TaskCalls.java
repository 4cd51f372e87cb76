package dev.allot.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Output;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.calls.CallMessage;
import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.shard.Cancellations;
import dev.allot.shard.Tasks;
import dev.allot.task.TaskId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The calls about one task or one job. */
final class TaskCalls {
  /** A long wait is made of several calls, so that an owner that is gone is noticed. */
  private static final long MAX_HOLD_MS = 5_000;

  private static final long CANCEL_JOB_HOLD_MS = 20_000;
  private static final long OUTPUT_TIMEOUT_MS = 5_000;

  private final Loop loop;
  private final Router router;
  private final Caller caller;

  TaskCalls(Loop loop, Router router, Caller caller) {
    this.loop = loop;
    this.router = router;
    this.caller = caller;
  }

  void read(String text, long waitMs, Reply<Task> reply) {
    TaskId id = parse(text);
    long holdMs = Math.clamp(waitMs, 0, MAX_HOLD_MS);
    long untilMs = loop.nowMs() + waitMs;
    find(
        id,
        new Request.Read(id.ref(), holdMs),
        holdMs,
        Reply.of(
            task -> {
              if (task.result() == null && loop.nowMs() < untilMs) {
                read(text, untilMs - loop.nowMs(), reply);
              } else {
                reply.ok(task);
              }
            },
            reply::fail));
  }

  void cancel(String text, Reply<Task> reply) {
    TaskId id = parse(text);
    find(id, new Request.Cancel(id.ref()), Cancellations.WORKER_PATIENCE_MS, reply);
  }

  void why(String text, Reply<Explanation> reply) {
    TaskId id = parse(text);
    caller.call(
        id.shard(),
        new Request.Why(id.ref()),
        0,
        Response.Explained.class,
        answer -> {
          if (answer.explanation() == null) {
            reply.fail(notFound(text));
          } else {
            reply.ok(answer.explanation());
          }
        },
        failure ->
            reply.ok(
                new Explanation(
                    Explanation.Cause.SHARD_UNREACHABLE,
                    "Its shard, " + id.shard() + ", is out of reach: " + failure.reason() + ".")));
  }

  void output(String text, @Nullable Integer attempt, long offset, Reply<Output> reply) {
    read(
        text,
        0,
        Reply.of(
            task -> {
              int wanted = requireNonNullElse(attempt, task.attempts());
              if (wanted < 1 || wanted > task.attempts()) {
                reply.fail(
                    new ApiError(
                        ApiError.Code.NOT_FOUND,
                        "attempt: task " + text + " has had " + task.attempts() + " attempts"));
              } else {
                fetchOutput(task, wanted, Math.max(0, offset), reply);
              }
            },
            reply::fail));
  }

  void jobs(List<Lane> leaves, @Nullable String job, Reply<List<Job>> reply) {
    Map<Integer, List<Integer>> lanesByShard = new TreeMap<>();
    leaves.forEach(
        leaf ->
            leaf.shards()
                .forEach(
                    shard ->
                        lanesByShard
                            .computeIfAbsent(shard, _ -> new ArrayList<>())
                            .add(leaf.id())));
    Map<Integer, Request> requests = new LinkedHashMap<>();
    lanesByShard.forEach((shard, lanes) -> requests.put(shard, new Request.CountJobs(lanes, job)));
    sumJobs(requests, 0, job == null, reply);
  }

  void cancelJob(Lane leaf, String job, Reply<List<Job>> reply) {
    Map<Integer, Request> requests = new LinkedHashMap<>();
    leaf.shards().forEach(shard -> requests.put(shard, new Request.CancelJob(leaf.id(), job)));
    sumJobs(requests, CANCEL_JOB_HOLD_MS, false, reply);
  }

  static ApiError notFound(String id) {
    return new ApiError(
        ApiError.Code.NOT_FOUND, "id: there is no task '" + id + "', or its result has expired");
  }

  private void sumJobs(
      Map<Integer, Request> requests, long holdMs, boolean everyJob, Reply<List<Job>> reply) {
    Gather.from(
        caller,
        requests,
        holdMs,
        Response.Jobs.class,
        gather -> {
          if (!gather.unreachable().isEmpty()) {
            reply.fail(
                new ApiError(
                    ApiError.Code.UNAVAILABLE,
                    "shards " + gather.unreachable() + " did not answer"));
            return;
          }
          if (everyJob
              && gather.answers().stream()
                  .anyMatch(answer -> answer.jobs().size() > Tasks.MAX_JOBS_LISTED)) {
            reply.fail(
                new ApiError(
                    ApiError.Code.TOO_LARGE,
                    "job: there are too many jobs to list; name one, or a narrower lane"));
            return;
          }
          Map<String, Job> sums = new TreeMap<>();
          gather
              .answers()
              .forEach(
                  answer ->
                      answer
                          .jobs()
                          .forEach(
                              job -> sums.merge(job.lane() + " " + job.job(), job, Job::plus)));
          reply.ok(List.copyOf(sums.values()));
        });
  }

  private void fetchOutput(Task task, int attempt, long offset, Reply<Output> reply) {
    String ranOn =
        task.peers() != null
            ? task.peers().get(attempt - 1)
            : requireNonNull(requireNonNull(task.result()).peer());
    PeerId worker = new PeerId(HexFormat.fromHexDigitsToLong(ranOn));
    if (router.view().member(worker) == null) {
      answerWithoutWorker(task, attempt, offset, reply);
      return;
    }
    caller.ask(
        worker,
        id -> new CallMessage.ReadOutput(id, task.id(), attempt, offset),
        OUTPUT_TIMEOUT_MS,
        response -> {
          if (!(response instanceof Response.Printed printed)) {
            reply.fail(
                new ApiError(
                    ApiError.Code.UNAVAILABLE,
                    "peer " + worker + ", which has the output, did not answer"));
          } else if (printed.output() != null) {
            Runner.Output piece = printed.output();
            reply.ok(new Output(attempt, piece.offset(), piece.bytes(), piece.ended()));
          } else {
            answerWithoutWorker(task, attempt, offset, reply);
          }
        });
  }

  /** The result's tail is all that is left once the worker's copy is gone. */
  private static void answerWithoutWorker(
      Task task, int attempt, long offset, Reply<Output> reply) {
    boolean latest = attempt == task.attempts();
    if (latest && task.state() == Task.State.RUNNING) {
      reply.ok(new Output(attempt, offset, new byte[0], false));
    } else if (latest && task.result() != null && offset == 0) {
      reply.ok(new Output(attempt, 0, task.result().output().getBytes(UTF_8), true));
    } else {
      reply.fail(
          new ApiError(
              ApiError.Code.NOT_FOUND,
              "attempt: the output of attempt "
                  + attempt
                  + " has expired, or is gone with its peer"));
    }
  }

  private void find(TaskId id, Request request, long holdMs, Reply<Task> reply) {
    caller.call(
        id.shard(),
        request,
        holdMs,
        Response.Found.class,
        found -> {
          if (found.task() == null) {
            reply.fail(notFound(id.toString()));
          } else {
            reply.ok(found.task());
          }
        },
        failure -> reply.fail(failure.toError()));
  }

  private TaskId parse(String text) {
    TaskId id = TaskId.parse(text);
    if (id == null || id.shard() >= router.view().shards().count()) {
      throw new ApiException(notFound(text));
    }
    return id;
  }
}
