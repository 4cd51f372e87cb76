package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.node.http.Access;
import dev.allot.node.http.Request;
import dev.allot.node.http.Response;
import dev.allot.node.http.Route;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Submitting tasks and reading what became of them. */
final class TaskRoutes {
  private static final int MAX_TASKS = 10_000;

  /** A longer wait is cut to this, so that calls whose clients have gone do not pile up. */
  private static final long MAX_WAIT_MS = TimeUnit.MINUTES.toMillis(5);

  private record Batch(@Nullable List<TaskRequest> tasks) {}

  /** The error is that of the task which decides the HTTP status. */
  private record Outcomes(List<Submission> tasks, @Nullable ApiError error) {}

  private final PoolCalls pool;

  TaskRoutes(PoolCalls pool) {
    this.pool = pool;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/tasks", Access.ADMIN, this::submit),
        Route.get("/v1/results", Access.ADMIN, this::results).withQuery("lane", "after", "wait"),
        Route.get("/v1/tasks/{id}", Access.ADMIN, this::task).withQuery("wait"),
        Route.post("/v1/tasks/{id}/cancel", Access.ADMIN, this::cancel));
  }

  private CompletableFuture<Response> submit(Request request) {
    List<TaskRequest> tasks = request.json(Batch.class).tasks();
    if (tasks == null) {
      throw ApiException.invalid("tasks: missing");
    }
    if (tasks.size() > MAX_TASKS) {
      throw ApiException.invalid(
          "tasks: a request takes at most %d, not %d".formatted(MAX_TASKS, tasks.size()));
    }
    for (int i = 0; i < tasks.size(); i++) {
      if (tasks.get(i).lane() == null) {
        throw ApiException.invalid("tasks[" + i + "].lane: missing");
      }
    }
    return pool.<List<Submission>>call((api, reply) -> api.submit(tasks, reply))
        .thenApply(TaskRoutes::outcomes);
  }

  /** The highest status wins, so anything worth sending again outranks a conflict. */
  private static Response outcomes(List<Submission> tasks) {
    int status = HttpResponseStatus.OK.code();
    ApiError summary = null;
    for (int i = 0; i < tasks.size(); i++) {
      ApiError error = tasks.get(i).error();
      if (error != null && error.code().httpStatus() > status) {
        status = error.code().httpStatus();
        summary = new ApiError(error.code(), "tasks[" + i + "]: " + error.message());
      }
    }
    return Response.json(status, new Outcomes(tasks, summary), tasks.size());
  }

  private CompletableFuture<Response> task(Request request) {
    long waitMs = waitMs(request);
    return pool.<Task>json((api, reply) -> api.task(request.path("id"), waitMs, reply));
  }

  private CompletableFuture<Response> cancel(Request request) {
    return pool.<Task>json((api, reply) -> api.cancel(request.path("id"), reply));
  }

  private CompletableFuture<Response> results(Request request) {
    long waitMs = waitMs(request);
    return pool.json(
        (api, reply) -> api.results(request.query("lane"), request.query("after"), waitMs, reply),
        ResultPage::tasks);
  }

  private static long waitMs(Request request) {
    return Math.min(request.durationMs("wait"), MAX_WAIT_MS);
  }
}
