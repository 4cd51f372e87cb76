package dev.allot.node.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.JobInput;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.files.Parallel;
import dev.allot.filestore.JobFolders;
import dev.allot.filestore.LaneDepot;
import dev.allot.filestore.PeerFiles;
import dev.allot.lane.FileLane;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.node.loop.Threads;
import dev.allot.spec.FileSpec;
import dev.allot.spec.ImageSpec;
import dev.allot.task.TaskRules;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Storing and reading files. The protocol loop only judges the token, and sees none of their bytes.
 */
public final class FileRoutes {
  private static final int THREADS = 32;

  /** The gateway judges these, as a request may also open a job with no task. */
  private static final int MOST_UNKNOWN_JOBS = 100;

  private static final String BYTES = "application/octet-stream";

  private record Missing(List<String> missing) {}

  private interface Work<T> {
    T in(PeerFiles files, FileLane lane) throws IOException;
  }

  private interface Blocking<T> {
    T get() throws IOException;
  }

  private interface Call {
    ApiResponse answer(LaneDepot depot, String digest) throws IOException;
  }

  final @Nullable PeerFiles files;
  private final LaneThreads threads = new LaneThreads(Threads.onDemand("files", THREADS), THREADS);

  /** Answers while the store is away, when all the others may hang in it. */
  private final Executor refuser = Threads.onDemand("files-away", 1);

  /** With no store, every call is refused. */
  public FileRoutes(@Nullable PeerFiles files) {
    this.files = files;
  }

  List<Route> routes() {
    return Stream.of(
            Route.get(
                "/v1/files",
                Access.TEAM,
                in ->
                    inLane(
                        in,
                        laneOf(in),
                        false,
                        (store, lane) -> ApiResponse.json(store.depot(lane).usage()))),
            Route.put(
                    "/v1/files/sets/{digest}",
                    Access.TEAM,
                    in ->
                        call(in, true, (depot, digest) -> missing(depot.putSet(digest, in.body()))))
                .withBodiesUpTo(FileSet.MAX_STORED_BYTES),
            Route.get(
                "/v1/files/sets/{digest}",
                Access.TEAM,
                in -> call(in, false, (depot, digest) -> bytes(depot.set(digest)))),
            Route.put(
                    "/v1/files/pieces/{digest}",
                    Access.TEAM,
                    in ->
                        call(
                            in,
                            true,
                            (depot, digest) -> {
                              depot.putPiece(digest, in.body());
                              return ApiResponse.json(Map.of());
                            }))
                .takingBytes(),
            Route.get(
                "/v1/files/pieces/{digest}",
                Access.TEAM,
                in -> call(in, false, (depot, digest) -> bytes(depot.piece(digest)))))
        .map(route -> route.withQuery("lane"))
        .toList();
  }

  private static ApiResponse missing(List<String> pieces) {
    return ApiResponse.json(HttpResponseStatus.OK.code(), new Missing(pieces), pieces.size());
  }

  private static ApiResponse bytes(byte[] body) {
    return new ApiResponse(HttpResponseStatus.OK.code(), BYTES, () -> body, 1, Map.of());
  }

  private static String laneOf(ApiRequest request) {
    return ApiRequest.required(request.query("lane"), "lane");
  }

  private CompletableFuture<ApiResponse> call(ApiRequest request, boolean write, Call call) {
    String digest = request.path("digest");
    if (!FileRules.isDigest(digest)) {
      throw ApiException.invalid("digest: must be a SHA-256, as 64 small hex digits");
    }
    return inLane(
        request, laneOf(request), write, (store, lane) -> call.answer(store.depot(lane), digest));
  }

  /**
   * A task waits for the jobs whose files it takes, and one that follows an item takes that item's.
   */
  static TaskRequest withWaits(TaskRequest task) {
    List<JobInput> inputs = task.inputFrom();
    if (inputs == null || TaskRules.problem(task) != null) {
      return task;
    }
    Stream<String> implied =
        inputs.stream()
            .map(JobInput::job)
            .distinct()
            .filter(job -> !task.awaitedJobs().contains(job));
    List<String> after =
        Stream.concat(Stream.ofNullable(task.after()).flatMap(List::stream), implied).toList();
    Long item = Task.itemOf(task.job(), task.key(), task.position());
    return task.toBuilder()
        .after(after.isEmpty() ? task.after() : after)
        .inputFrom(
            inputs.stream()
                .map(
                    input ->
                        input.item() == null && input.job().equals(task.afterEach())
                            ? new JobInput(input.job(), input.glob(), item)
                            : input)
                .toList())
        .build();
  }

  /** Gives each set that these tasks send its {@link FileSpec#nameOf}. */
  CompletableFuture<TaskBatch> withContents(ApiRequest request, TaskBatch batch) {
    Map<String, Set<String>> sets = new TreeMap<>();
    batch.tasks().stream()
        .filter(FileRoutes::sends)
        .forEach(
            task -> sets.computeIfAbsent(task.lane(), _ -> new HashSet<>()).addAll(setsOf(task)));
    if (sets.isEmpty()) {
      return CompletableFuture.completedFuture(batch);
    }
    Map<String, String> names = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            sets.entrySet().stream()
                .map(
                    each ->
                        inLane(
                            request,
                            each.getKey(),
                            false,
                            (store, lane) -> {
                              Parallel.forEach(
                                  List.copyOf(each.getValue()),
                                  set -> {
                                    requireCaller(request);
                                    names.put(set, nameOf(store, lane, set));
                                  });
                              return true;
                            }))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> batch.withTasks(batch.tasks().stream().map(task -> named(task, names)).toList()));
  }

  private static boolean sends(TaskRequest task) {
    return task.send() != null && !task.send().isEmpty() && TaskRules.problem(task) == null;
  }

  private static List<String> setsOf(TaskRequest task) {
    return requireNonNull(FileSpec.of(task)).sets();
  }

  private static TaskRequest named(TaskRequest task, Map<String, String> names) {
    return sends(task)
        ? task.toBuilder().send(setsOf(task).stream().map(names::get).toList()).build()
        : task;
  }

  private static String nameOf(PeerFiles store, FileLane lane, String set) throws IOException {
    try {
      return FileSpec.nameOf(set, store.contentOf(lane, set));
    } catch (ApiException _) {
      // A check for conflicts may name a set that is not stored.
      return set;
    }
  }

  /** See {@link LaneDepot#mendWith}. It asks for one duplicate with each list of sets. */
  CompletableFuture<List<Submission>> mendDuplicates(
      ApiRequest request, List<TaskRequest> tasks, List<Submission> answers) {
    Map<String, Map<List<String>, String>> idsByLane = new TreeMap<>();
    for (int i = 0; i < tasks.size(); i++) {
      String id = answers.get(i).id();
      if (id != null
          && answers.get(i).status() == Submission.Status.DUPLICATE
          && sends(tasks.get(i))) {
        idsByLane
            .computeIfAbsent(tasks.get(i).lane(), _ -> new HashMap<>())
            .put(setsOf(tasks.get(i)), id);
      }
    }
    return CompletableFuture.allOf(
            idsByLane.entrySet().stream()
                .map(
                    ids ->
                        inLane(
                            request,
                            ids.getKey(),
                            false,
                            (store, lane) -> mend(request, store.depot(lane), ids.getValue())))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }

  private static boolean mend(
      ApiRequest request, LaneDepot depot, Map<List<String>, String> idsBySets) throws IOException {
    Map<String, String> resentByFirst = new ConcurrentHashMap<>();
    Parallel.forEach(
        List.copyOf(idsBySets.entrySet()),
        resent -> {
          requireCaller(request);
          Streams.forEachPair(
              setsNeededBy(request, resent.getValue()).stream(),
              resent.getKey().stream(),
              resentByFirst::put);
        });
    Parallel.forEach(
        resentByFirst.entrySet().stream()
            .filter(pair -> !pair.getKey().equals(pair.getValue()))
            .toList(),
        pair -> depot.mendWith(pair.getKey(), pair.getValue()));
    return true;
  }

  private static List<String> setsNeededBy(ApiRequest request, String id) {
    try {
      Task task = request.pool().<Task>call((api, reply) -> api.task(id, 0, reply)).join();
      return requireNonNullElse(
          task.request() == null ? task.send() : task.request().send(), List.of());
    } catch (CompletionException e) {
      if (e.getCause() instanceof ApiException gone
          && gone.error().code() == ApiError.Code.NOT_FOUND) {
        return List.of();
      }
      throw e;
    }
  }

  /** Fails unless the store has all that these tasks are to be given. */
  CompletableFuture<?> requireStored(ApiRequest request, List<TaskRequest> tasks) {
    Map<String, List<FileSpec>> byLane = new TreeMap<>();
    for (int i = 0; i < tasks.size(); i++) {
      for (FileSpec spec : filesOf(tasks.get(i))) {
        String problem = TaskRules.problem(tasks.get(i));
        if (problem != null) {
          throw ApiException.invalid("tasks[" + i + "]." + problem);
        }
        JobFolders.requireApart(spec.inputs());
        if (files == null || !spec.sets().isEmpty() || !spec.inputs().isEmpty()) {
          byLane.computeIfAbsent(tasks.get(i).lane(), _ -> new ArrayList<>()).add(spec);
        }
      }
    }
    Set<String> ownJobs =
        byLane.isEmpty()
            ? Set.of()
            : tasks.stream()
                .flatMap(task -> Stream.ofNullable(task.job()))
                .collect(Collectors.toSet());
    return CompletableFuture.allOf(
        byLane.entrySet().stream()
            .map(
                each ->
                    inLane(
                        request,
                        each.getKey(),
                        true,
                        (store, lane) ->
                            requireStored(request, store, lane, each.getValue(), ownJobs)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static List<FileSpec> filesOf(TaskRequest task) {
    FileSpec own = FileSpec.of(task);
    String layout = ImageSpec.setOf(task.image());
    if (layout == null) {
      return own == null ? List.of() : List.of(own);
    }
    return own == null ? List.of(FileSpec.ofSet(layout)) : List.of(own, FileSpec.ofSet(layout));
  }

  private static boolean requireStored(
      ApiRequest request, PeerFiles store, FileLane lane, List<FileSpec> specs, Set<String> ownJobs)
      throws IOException {
    try {
      Parallel.forEach(
          specs.stream().flatMap(spec -> spec.sets().stream()).distinct().toList(),
          digest -> {
            requireCaller(request);
            store.depot(lane).requireWhole(digest);
          });
    } catch (ApiException e) {
      throw ApiException.invalid("send: " + e.getMessage());
    }
    int unknown = 0;
    for (String job :
        specs.stream()
            .flatMap(spec -> spec.inputs().stream())
            .map(JobInput::job)
            .distinct()
            .toList()) {
      requireCaller(request);
      if (!store.requireOutputs(lane, job)
          && !ownJobs.contains(job)
          && ++unknown > MOST_UNKNOWN_JOBS) {
        throw ApiException.invalid("input_from: lane " + lane.path() + " has no job " + job);
      }
    }
    return true;
  }

  private static void requireCaller(ApiRequest request) throws IOException {
    if (!request.pool().callerWaits()) {
      throw new IOException("the caller has hung up");
    }
  }

  /** The store's copy of a task's output, where its peer has failed to give what was asked for. */
  CompletableFuture<Output> orStored(
      ApiRequest request, String id, OutputQuery query, CompletableFuture<Output> fromPeer) {
    PeerFiles store = files;
    if (store == null) {
      return fromPeer;
    }
    return fromPeer
        .thenApply(piece -> !piece.ended() || piece.offset() <= query.offset())
        .exceptionally(_ -> false)
        .thenCompose(
            served ->
                served
                    ? fromPeer
                    : stored(request, store, id, query)
                        .thenCompose(
                            copy -> copy.map(CompletableFuture::completedFuture).orElse(fromPeer)));
  }

  /** It fails while the store is away, as the peer's answer would say that the output is lost. */
  private CompletableFuture<Optional<Output>> stored(
      ApiRequest request, PeerFiles store, String id, OutputQuery query) {
    return request
        .pool()
        .<Task>call((api, reply) -> api.task(id, 0, reply))
        .thenCompose(
            task ->
                inTurn(
                    request,
                    store,
                    task.lane(),
                    () -> Optional.ofNullable(store.output().read(task, query))));
  }

  private <T> CompletableFuture<T> inLane(
      ApiRequest request, String path, boolean write, Work<T> work) {
    PeerFiles store = files;
    if (store == null) {
      throw ApiException.invalid(
          "files cannot be sent or collected, as this peer has no file store; start every peer with --file-store");
    }
    return request
        .pool()
        .<FileLane>call((api, reply) -> api.fileLane(path, write, reply))
        .thenCompose(lane -> inTurn(request, store, path, () -> work.in(store, lane)));
  }

  private <T> CompletableFuture<T> inTurn(
      ApiRequest request, PeerFiles store, String lane, Blocking<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            requireCaller(request);
            return work.get();
          } catch (IOException e) {
            throw new ApiException(ApiError.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
          }
        },
        store.reachable() ? threads.of(lane) : refuser);
  }
}
