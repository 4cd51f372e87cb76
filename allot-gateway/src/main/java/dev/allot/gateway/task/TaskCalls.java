package dev.allot.gateway.task;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.env.Loop;
import dev.allot.gateway.call.OwnerGates;
import dev.allot.gateway.job.JobCalls;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.claim.Cancellations;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import dev.allot.view.AuditStamp;
import java.util.List;
import java.util.function.Consumer;

/** The calls about one task. */
public final class TaskCalls {
  /** A long wait is made of several calls, so that an owner that is gone is noticed. */
  private static final long MAX_HOLD_MS = 5_000;

  private static final int MAX_BYTES_OF_TASK = 256 << 10;
  private static final int BYTES_PER_MS_OF_REST = 1 << 10;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final OwnerGates gates;

  public TaskCalls(Loop loop, Router router, RpcClient rpc) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    gates = new OwnerGates(router);
  }

  public void read(String text, long waitMs, Reply<Task> reply) {
    TaskId id = parse(text);
    long untilMs = loop.nowMs() + waitMs;
    // A result is dear to read, and a wait is not, so only this first look takes room at a gate.
    gates
        .of(router.ownerOf(id.shard()))
        .pass(
            List.of(id.shard(), id.ref().queue()),
            MAX_BYTES_OF_TASK,
            release -> look(id, 0, untilMs, release, reply));
  }

  /** A large request takes its owner milliseconds to decode, so its readers are paced. */
  private void afterRestFrom(Task task, Runnable release) {
    int bytes = task.request() == null ? 0 : TaskRules.size(task.request());
    if (bytes > MAX_BYTES_OF_TASK) {
      loop.afterMs(bytes / BYTES_PER_MS_OF_REST, release);
    } else {
      release.run();
    }
  }

  private void look(TaskId id, long holdMs, long untilMs, Runnable onAnswer, Reply<Task> reply) {
    find(
        id,
        new Request.Read(id.ref(), holdMs),
        holdMs,
        Reply.of(
            task -> {
              afterRestFrom(task, onAnswer);
              long leftMs = untilMs - loop.nowMs();
              if (task.result() == null && leftMs > 0) {
                look(id, Math.min(leftMs, MAX_HOLD_MS), untilMs, () -> {}, reply);
              } else {
                reply.ok(task);
              }
            },
            error -> {
              onAnswer.run();
              reply.fail(error);
            }));
  }

  /** Answers with the result, unless a long grace period keeps the task running. */
  public void cancel(String text, AuditStamp stamp, Reply<Task> reply) {
    TaskId id = parse(text);
    long untilMs = loop.nowMs() + Cancellations.ANSWER_UNSTOPPED_MS;
    Consumer<Task> awaitEnd =
        task -> {
          if (task.result() != null) {
            reply.ok(task);
          } else {
            look(id, 0, untilMs, () -> {}, reply);
          }
        };
    find(
        id,
        new Request.Cancel(id.ref(), stamp),
        Cancellations.WORKER_PATIENCE_MS,
        Reply.of(awaitEnd, reply::fail));
  }

  public void laneOf(Task task, Reply<String> reply) {
    if (!router.view().poolConfig().lanes().passedOn(task.lane())) {
      reply.ok(task.lane());
      return;
    }
    TaskId id = parse(task.id());
    rpc.call(
        id.shard(),
        new Request.FindLane(id.ref()),
        0,
        Response.LaneFound.class,
        found -> {
          LaneTree lanes = router.view().poolConfig().lanes();
          if (found.lane() == null) {
            reply.fail(notFound(task.id()));
          } else if (lanes.has(found.lane())) {
            reply.ok(lanes.get(found.lane()).path());
          } else {
            reply.fail(
                new ApiError(
                    ApiError.Code.UNAVAILABLE, "this peer has not heard of the task's lane yet"));
          }
        },
        failure -> reply.fail(failure.toError()));
  }

  public void why(String text, JobCalls jobs, Reply<Explanation> reply) {
    TaskId id = parse(text);
    rpc.call(
        id.shard(),
        new Request.Why(id.ref()),
        0,
        Response.Explained.class,
        answer -> {
          if (answer.explanation() == null) {
            reply.fail(notFound(text));
          } else {
            jobs.explain(answer.explanation(), answer.awaited(), reply);
          }
        },
        failure ->
            reply.ok(
                new Explanation(
                    Explanation.Cause.SHARD_UNREACHABLE,
                    "Its shard, "
                        + id.shard()
                        + ", is out of reach: "
                        + failure.reason()
                        + ". If this lasts, see `allot status`.")));
  }

  private static ApiError notFound(String id) {
    return new ApiError(
        ApiError.Code.NOT_FOUND, "id: there is no task '" + id + "', or its result has expired");
  }

  private void find(TaskId id, Request request, long holdMs, Reply<Task> reply) {
    rpc.call(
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
