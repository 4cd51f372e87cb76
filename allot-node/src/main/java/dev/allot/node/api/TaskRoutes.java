package dev.allot.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.OpenPart;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.submit.Caller;
import dev.allot.gateway.task.PageResults;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Bearer;
import dev.allot.node.http.PoolCalls;
import dev.allot.node.http.Route;
import dev.allot.task.TaskRules;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Submitting tasks and reading what became of them. */
final class TaskRoutes {

  /** A longer wait is cut to this, so that calls whose clients have gone do not pile up. */
  private static final long MAX_WAIT_MS = TimeUnit.MINUTES.toMillis(5);

  /** The error is that of the task which decides the HTTP status. */
  private record Outcomes(List<Submission> tasks, @Nullable ApiError error) {}

  private record Requeue(@Nullable Integer attempt) {}

  private record Conflicts(List<Integer> conflicts) {}

  private final Secrets secrets;
  private final FileRoutes files;
  private final ImageTags images;
  private final BiFunction<String, String, @Nullable String> ownerHint;
  private final FloodedLanes flooded = new FloodedLanes();

  TaskRoutes(
      Secrets secrets,
      BiFunction<String, String, @Nullable String> ownerHint,
      FileRoutes files,
      ImageTags images) {
    this.images = images;
    this.files = files;
    this.ownerHint = ownerHint;
    this.secrets = secrets;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/tasks", Access.TEAM, this::submit),
        Route.post("/v1/conflicts", Access.TEAM, this::conflicts),
        Route.get("/v1/results", Access.TEAM, this::results)
            .withQuery("lane", "job", "after", "wait"),
        Route.get("/v1/tasks/{id}", Access.TEAM, this::task).withQuery("wait"),
        Route.post("/v1/tasks/{id}/cancel", Access.TEAM, this::cancel),
        Route.post("/v1/tasks/{id}/signal", Access.TEAM, this::signal)
            .withQuery(Revisions.PARAMETER),
        Route.get("/v1/tasks/{id}/revision", Access.TEAM, TaskRoutes::revision),
        Route.post("/v1/tasks/{id}/requeue", Access.TEAM, this::requeue),
        Route.get("/v1/tasks/{id}/why", Access.TEAM, TaskRoutes::why),
        Route.get("/v1/tasks/{id}/output", Access.TEAM, this::output)
            .withQuery("attempt", "stream", "offset", "wait", "reader", "ahead", "raw"));
  }

  private record Sent(TaskBatch batch, Caller caller) {}

  private Sent sentIn(ApiRequest request) {
    TaskBatch batch = request.json(TaskBatch.class);
    List<TaskRequest> tasks = ApiRequest.required(batch.tasks(), "tasks");
    TaskRules.checkCount(tasks.size());

    for (int i = 0; i < tasks.size(); i++) {
      if (tasks.get(i).lane() == null) {
        throw ApiException.invalid("tasks[" + i + "].lane: missing");
      }
    }
    for (int i = 0; i < batch.partsOrDefault().size(); i++) {
      OpenPart part = batch.partsOrDefault().get(i);
      ApiRequest.required(part.lane(), "parts[" + i + "].lane");
      ApiRequest.required(part.job(), "parts[" + i + "].job");
      ApiRequest.required(part.part(), "parts[" + i + "].part");
    }

    Bearer bearer = request.pool().bearer();
    List<TaskRequest> opened =
        IntStream.range(0, tasks.size())
            .mapToObj(i -> secrets.open(tasks.get(i), i))
            .map(bearer::withheldFrom)
            .map(FileRoutes::withWaits)
            .toList();
    return new Sent(
        batch.withTasks(opened),
        bearer.caller().withSealsAt(place -> Secrets.isSealed(tasks.get(place))));
  }

  private CompletableFuture<ApiResponse> submit(ApiRequest request) {
    flooded.check(request);
    Sent sent = sentIn(request);
    TaskBatch batch = sent.batch();
    List<TaskRequest> tasks = batch.tasks();
    var timing = new ServerTiming(request);
    return files
        .requireStored(request, tasks)
        .thenCompose(_ -> files.withContents(request, batch))
        .thenCompose(named -> images.resolve(request, named))
        .thenCompose(
            resolved -> {
              timing.handedOver();
              return request
                  .pool()
                  .<List<Submission>>change(
                      (api, reply) -> {
                        api.submit(resolved, sent.caller().timedBy(timing.begin()), reply);
                      });
            })
        .thenCompose(answers -> files.mendDuplicates(request, tasks, answers))
        .thenApply(
            answers -> {
              if (!tasks.isEmpty()) {
                flooded.answered(tasks.getFirst().lane(), answers);
              }
              return tasks.size() == 1
                  ? namingOwner(tasks.getFirst().lane(), answers)
                  : outcomes(answers);
            })
        .thenApply(timing::addTo)
        .exceptionallyCompose(
            failure ->
                timing.begun() ? CompletableFuture.failedFuture(failure) : refuse(tasks, failure));
  }

  /** A bare 503 would leave the sender in doubt, as a proxy's does. */
  private static CompletableFuture<ApiResponse> refuse(List<TaskRequest> tasks, Throwable failure) {
    return !tasks.isEmpty()
            && failure.getCause() instanceof ApiException e
            && e.error().code() == ApiError.Code.UNAVAILABLE
        ? CompletableFuture.completedFuture(outcomes(Submission.refusals(tasks, e.error())))
        : CompletableFuture.failedFuture(failure);
  }

  /** Several tasks would have several owners, so only a single one gains by going there. */
  private ApiResponse namingOwner(String lane, List<Submission> answers) {
    Submission only = answers.getFirst();
    String hint =
        only.id() == null || only.key() == null ? null : ownerHint.apply(lane, only.key());
    return hint == null ? outcomes(answers) : outcomes(answers).withHeader("Allot-Owner", hint);
  }

  private CompletableFuture<ApiResponse> conflicts(ApiRequest request) {
    int ok = HttpResponseStatus.OK.code();
    Sent sent = sentIn(request);
    TaskBatch asked = sent.batch();
    if (asked.array() != null) {
      throw ApiException.invalid("array: only a submission takes one");
    }
    return files
        .withContents(request, asked)
        .thenCompose(
            batch ->
                request
                    .pool()
                    .<List<Integer>>call(
                        (api, reply) -> api.conflicts(batch.tasks(), sent.caller(), reply)))
        .thenApply(places -> ApiResponse.json(ok, new Conflicts(places), places.size()));
  }

  /** The highest status wins, so anything worth sending again outranks a conflict. */
  private static ApiResponse outcomes(List<Submission> tasks) {
    int status = HttpResponseStatus.OK.code();
    ApiError summary = null;
    for (int i = 0; i < tasks.size(); i++) {
      ApiError error = tasks.get(i).error();
      if (error != null && error.code().httpStatus() > status) {
        status = error.code().httpStatus();
        String place = "tasks[" + i + "]";
        boolean placed = error.message().startsWith(place);
        summary = placed ? error : new ApiError(error.code(), place + ": " + error.message());
      }
    }
    return ApiResponse.json(status, new Outcomes(tasks, summary), tasks.size());
  }

  private CompletableFuture<ApiResponse> task(ApiRequest request) {
    long waitMs = waitMs(request);
    return TaskNames.idIn(request)
        .thenCompose(id -> show(request.pool(), (api, reply) -> read(api, id, waitMs, reply)));
  }

  /** Those who wait for a result have no use for the figures, and may be many. */
  private static void read(PoolApi api, String id, long waitMs, Reply<Task> reply) {
    Consumer<Task> measure =
        task -> {
          if (waitMs == 0 && task.state() == Task.State.RUNNING) {
            api.addUse(task, reply);
          } else {
            reply.ok(task);
          }
        };
    api.task(id, waitMs, Reply.of(measure, reply::fail));
  }

  private CompletableFuture<ApiResponse> cancel(ApiRequest request) {
    return TaskNames.idIn(request)
        .thenCompose(
            id -> show(TaskNames.poolToChange(request), (api, reply) -> api.cancel(id, reply)));
  }

  private CompletableFuture<ApiResponse> signal(ApiRequest request) {
    TaskSignal signal = request.json(TaskSignal.class);
    ApiRequest.required(signal.signal(), "signal");
    String revision = request.query(Revisions.PARAMETER);
    return TaskNames.idIn(request)
        .thenCompose(
            id ->
                show(
                    Revisions.whileCallerWaits(request),
                    (api, reply) -> api.signal(id, signal, revision, reply)));
  }

  private static CompletableFuture<ApiResponse> revision(ApiRequest request) {
    return TaskNames.idIn(request)
        .thenCompose(
            id -> request.pool().<String>call((api, reply) -> api.signalRevision(id, reply)))
        .thenApply(revision -> ApiResponse.json(new Revisions.Revision(revision)));
  }

  private CompletableFuture<ApiResponse> requeue(ApiRequest request) {
    int attempt = ApiRequest.required(request.json(Requeue.class).attempt(), "attempt");
    if (attempt < 1) {
      throw ApiException.invalid("attempt: must be at least 1");
    }
    return TaskNames.idIn(request)
        .thenCompose(
            id ->
                show(
                    TaskNames.poolToChange(request),
                    (api, reply) -> api.requeue(id, attempt, reply)));
  }

  private CompletableFuture<ApiResponse> show(
      PoolCalls pool, BiConsumer<PoolApi, Reply<Task>> call) {
    return pool.call(call).thenApply(task -> ApiResponse.json(secrets.seal(task)));
  }

  private static CompletableFuture<ApiResponse> why(ApiRequest request) {
    return TaskNames.idIn(request)
        .thenCompose(id -> request.pool().<Explanation>json((api, reply) -> api.why(id, reply)));
  }

  private CompletableFuture<ApiResponse> output(ApiRequest request) {
    Long asked = request.number("attempt", 1, Integer.MAX_VALUE);
    Integer attempt = asked == null ? null : Math.toIntExact(asked);
    long offset = requireNonNullElse(request.number("offset", 0, Long.MAX_VALUE), 0L);
    Output.Stream stream =
        isSecond(request, "stream", "stdout", "stderr")
            ? Output.Stream.STDERR
            : Output.Stream.STDOUT;
    long ahead = requireNonNullElse(request.number("ahead", 0, Integer.MAX_VALUE), 0L);
    var query =
        new OutputQuery(
            attempt, stream, offset, waitMs(request), request.flag("reader"), (int) ahead);
    boolean raw = request.flag("raw");
    return TaskNames.idIn(request)
        .thenCompose(
            id ->
                files.orStored(
                    request,
                    id,
                    query,
                    request.pool().<Output>call((api, reply) -> api.output(id, query, reply))))
        .thenApply(piece -> raw ? asBytes(piece) : ApiResponse.json(piece));
  }

  private static ApiResponse asBytes(Output piece) {
    var headers = new LinkedHashMap<String, String>();
    headers.put("Allot-Attempt", String.valueOf(piece.attempt()));
    headers.put("Allot-Offset", String.valueOf(piece.offset()));
    if (piece.file() != null) {
      headers.put("Allot-File", URLEncoder.encode(piece.file(), UTF_8).replace("+", "%20"));
    }
    // Last, so that a client can tell that no header was cut off.
    headers.put("Allot-Ended", String.valueOf(piece.ended()));
    return new ApiResponse(
        HttpResponseStatus.OK.code(), "application/octet-stream", piece::bytes, 1, headers);
  }

  /** Reads a parameter that has two values, of which the first is the default. */
  private static boolean isSecond(ApiRequest request, String name, String first, String second) {
    String value = requireNonNullElse(request.query(name), first);
    if (!value.equals(first) && !value.equals(second)) {
      throw ApiException.invalid(name + ": must be " + first + " or " + second);
    }
    return value.equals(second);
  }

  private CompletableFuture<ApiResponse> results(ApiRequest request) {
    String lane = request.query("lane");
    String job = request.query("job");
    String after = request.query("after");
    long waitMs = waitMs(request);
    return request
        .pool()
        .<ResultPage>call((api, reply) -> api.results(lane, job, after, waitMs, reply))
        .thenApply(
            page ->
                ApiResponse.json(
                    HttpResponseStatus.OK.code(), sealed(page), PageResults.weigh(page.tasks())));
  }

  /** The work is done as the page is written, which is off the loop. */
  private ResultPage sealed(ResultPage page) {
    List<Task> tasks = Lists.transform(page.tasks(), secrets::seal);
    return new ResultPage(tasks, page.next(), page.unreachableShards(), page.more());
  }

  private static long waitMs(ApiRequest request) {
    return Math.min(request.durationMs("wait", 0), MAX_WAIT_MS);
  }
}
