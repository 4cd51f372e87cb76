package dev.allot.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Task;
import dev.allot.files.Parallel;
import dev.allot.filestore.BackupStore;
import dev.allot.filestore.PeerFiles;
import dev.allot.filestore.StoredOutput;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.node.loop.Threads;
import dev.allot.view.View;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Moves the file store's objects into a backup, and back. */
final class BackupFileRoutes {
  private static final int THREADS = 16;
  private static final long PATIENCE_SECONDS = 60;
  private static final long LEASE_PATIENCE_SECONDS = 5;

  /** The list of a job of a million tasks is the largest. */
  private static final int MOST_OBJECT_BYTES = 256 << 20;

  private static final int MOST_KEYS = 100;
  private static final int MOST_SMALL_BYTES = 32 << 10;
  private static final Pattern LEASE = Pattern.compile("[0-9a-f-]{1,64}");
  private static final Pattern OUTPUT =
      Pattern.compile("/output/([^.]+)\\.([0-9]+)_(?:([0-9]+)\\.(std...)|(.+))$");

  private record Compared(String pool, Map<String, String> digests) {}

  private record Missing(List<String> missing) {}

  private record Wanted(List<String> keys) {}

  private record Small(String pool, Map<String, String> objects) {}

  private record Filled(String pool) {}

  private interface Work {
    ApiResponse answer() throws IOException;
  }

  private final @Nullable PeerFiles files;
  private final @Nullable BackupStore store;
  private final PageObjects pages = new PageObjects();
  private final Executor threads = Threads.onDemand("backup-files", THREADS);

  BackupFileRoutes(@Nullable PeerFiles files) {
    this.files = files;
    store = files == null ? null : files.forBackups();
  }

  List<Route> routes() {
    return List.of(
        Route.put("/v1/backup/leases/{lease}", Access.ADMIN, in -> lease(in, true)),
        Route.delete("/v1/backup/leases/{lease}", Access.ADMIN, in -> lease(in, false)),
        Route.post("/v1/backup/objects/missing", Access.ADMIN, this::missing),
        Route.post("/v1/backup/objects/small", Access.ADMIN, this::small),
        Route.put("/v1/backup/objects/small", Access.ADMIN, this::putSmall),
        Route.post("/v1/backup/objects/filled", Access.ADMIN, this::filled),
        Route.put("/v1/backup/objects", Access.ADMIN, this::put)
            .withQuery("key", "pool")
            .takingBytes()
            .withBodiesUpTo(MOST_OBJECT_BYTES),
        Route.get("/v1/backup/objects", Access.ADMIN, this::get).withQuery("key"));
  }

  CompletableFuture<ApiResponse> withObjects(ApiRequest request, BackupPage page) {
    return latestView(request)
        .thenCompose(
            view ->
                inTurn(
                    request,
                    () ->
                        ApiResponse.json(
                            HttpResponseStatus.OK.code(),
                            pages.describe(
                                page,
                                request.query("after"),
                                view.poolConfig().lanes(),
                                storeOf(view),
                                ids -> tasksOf(request, ids)),
                            Integer.MAX_VALUE)));
  }

  /** Those that the pool still has. */
  private static List<Task> tasksOf(ApiRequest request, Set<String> ids) {
    List<Task> tasks = new ArrayList<>();
    for (List<String> some : Iterables.partition(ids, MOST_KEYS)) {
      List<CompletableFuture<Task>> asked =
          some.stream()
              .map(id -> request.pool().<Task>call((api, reply) -> api.task(id, 0, reply)))
              .toList();
      for (CompletableFuture<Task> answer : asked) {
        try {
          tasks.add(answer.join());
        } catch (CompletionException e) {
          if (!(e.getCause() instanceof ApiException refusal)
              || refusal.error().code() != ApiError.Code.NOT_FOUND) {
            throw e;
          }
        }
      }
    }
    return tasks;
  }

  /** A caller that says nothing of files counts on the pool to keep them, as 0.8.0 did. */
  static CompletableFuture<?> requireNoStore(ApiRequest request) {
    return request
        .pool()
        .<BackupHead>call((api, reply) -> api.backups().head(reply))
        .thenAccept(
            head -> {
              if (head.hasFileStore() != null) {
                throw ApiException.invalid(
                    "files: the pool no longer keeps a backup's files, so the backup must hold them; upgrade the client, or over HTTP give files=true and copy the pages' objects, or files=false to go without");
              }
            });
  }

  private static CompletableFuture<View> latestView(ApiRequest request) {
    return request.pool().call((api, reply) -> api.backups().latestView(reply));
  }

  /** Null if the pool has none. */
  private @Nullable BackupStore storeOf(View view) throws IOException {
    if (store == null && view.poolConfig().hasFileStore() != null) {
      throw new IOException("this peer was started without --file-store");
    }
    return store;
  }

  private CompletableFuture<ApiResponse> lease(ApiRequest request, boolean take) {
    String lease = request.path("lease");
    if (!LEASE.matcher(lease).matches()) {
      throw ApiException.invalid("lease: must be up to 64 small hex digits and dashes");
    }
    ApiResponse done = ApiResponse.json(Map.of());
    return asAdmin(
            request,
            () -> {
              if (store != null && take) {
                store.lease(lease);
              } else if (store != null) {
                store.release(lease);
              }
              return done;
            })
        // A backup that names no object must not wait for a store that hangs.
        .completeOnTimeout(done, LEASE_PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private CompletableFuture<ApiResponse> missing(ApiRequest request) {
    Compared asked = request.json(Compared.class);
    String pool = ApiRequest.required(asked.pool(), "pool");
    if (ApiRequest.required(asked.digests(), "digests").size() > MOST_KEYS) {
      throw ApiException.invalid("digests: at most " + MOST_KEYS);
    }
    asked.digests().keySet().forEach(BackupStore::requireKey);
    return asAdmin(
        request, () -> ApiResponse.json(new Missing(target().missing(pool, asked.digests()))));
  }

  private CompletableFuture<ApiResponse> put(ApiRequest request) {
    String key = keyIn(request);
    String pool = ApiRequest.required(request.query("pool"), "pool");
    return asAdmin(
        request,
        () -> {
          target().put(pool, Map.of(key, request.body()));
          return ApiResponse.json(Map.of());
        });
  }

  private CompletableFuture<ApiResponse> putSmall(ApiRequest request) {
    Small sent = request.json(Small.class);
    String pool = ApiRequest.required(sent.pool(), "pool");
    if (ApiRequest.required(sent.objects(), "objects").size() > MOST_KEYS) {
      throw ApiException.invalid("objects: at most " + MOST_KEYS);
    }
    sent.objects().keySet().forEach(BackupStore::requireKey);
    return asAdmin(
        request,
        () -> {
          target()
              .put(
                  pool,
                  Map.copyOf(
                      Maps.transformValues(
                          sent.objects(), text -> BackupRoutes.bytesOf(text, "objects"))));
          return ApiResponse.json(Map.of());
        });
  }

  private CompletableFuture<ApiResponse> filled(ApiRequest request) {
    String pool = ApiRequest.required(request.json(Filled.class).pool(), "pool");
    return asAdmin(
        request,
        () -> {
          target().filled(pool);
          return ApiResponse.json(Map.of());
        });
  }

  /** For a restore by a program for 0.9.0, which has put its objects and does not say so. */
  CompletableFuture<ApiResponse> endFilling(ApiRequest request, ApiResponse done) {
    return inTurn(
            request,
            () -> {
              if (store != null) {
                store.endFilling();
              }
              return done;
            })
        // A restore without files needs no store.
        .exceptionally(_ -> done)
        .completeOnTimeout(done, LEASE_PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private CompletableFuture<ApiResponse> small(ApiRequest request) {
    List<String> keys = ApiRequest.required(request.json(Wanted.class).keys(), "keys");
    if (keys.isEmpty() || keys.size() > MOST_KEYS) {
      throw ApiException.invalid("keys: must be from 1 to " + MOST_KEYS);
    }
    keys.forEach(key -> BackupStore.requireKey(ApiRequest.required(key, "keys")));
    return asAdmin(
        request,
        () -> {
          Map<String, byte[]> found = new ConcurrentHashMap<>();
          Parallel.forEach(
              keys,
              key -> {
                boolean small = store != null && store.hasWithin(key, MOST_SMALL_BYTES);
                byte[] bytes = small ? find(request, key) : null;
                if (bytes != null && bytes.length <= MOST_SMALL_BYTES) {
                  found.put(key, bytes);
                }
              });
          return ApiResponse.json(
              HttpResponseStatus.OK.code(), Map.of("objects", found), Integer.MAX_VALUE);
        });
  }

  private BackupStore target() {
    if (store == null) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "this peer has no file store; start every peer with --file-store");
    }
    return store;
  }

  private CompletableFuture<ApiResponse> get(ApiRequest request) {
    String key = keyIn(request);
    return asAdmin(
        request,
        () -> {
          byte[] bytes = find(request, key);
          if (bytes == null) {
            throw new ApiException(
                ApiError.Code.NOT_FOUND, "key: the pool has no sound copy of it");
          }
          return new ApiResponse(
              HttpResponseStatus.OK.code(), "application/octet-stream", () -> bytes, 1, Map.of());
        });
  }

  private byte @Nullable [] find(ApiRequest request, String key) throws IOException {
    BackupStore own = store != null ? store : storeOf(latestView(request).join());
    byte[] stored = own == null ? null : own.get(key);
    Matcher name = OUTPUT.matcher(key);
    if (!name.find() || (stored != null && name.group(5) != null)) {
      return stored;
    }
    Task task = Iterables.getFirst(tasksOf(request, Set.of(name.group(1))), null);
    if (task == null || !Long.toString(task.acceptedAtMs()).equals(name.group(2))) {
      return stored;
    }
    if (name.group(5) == null) {
      // A stored copy may only point to another object, or be of a run that a restore has undone.
      var stream = Output.Stream.valueOf(name.group(4).toUpperCase(Locale.ROOT));
      List<Output> pieces =
          read(request, task, Integer.parseInt(name.group(3)), stream, stored != null);
      return pieces.isEmpty() ? null : StoredOutput.objectOf(pieces, false);
    }
    for (Output.Stream stream : Output.Stream.values()) {
      LongOutput whole = task.result() == null ? null : task.result().longOutput(stream);
      if (whole != null && name.group(5).equals(whole.digest())) {
        byte[] kept =
            StoredOutput.objectOf(read(request, task, task.attempts(), stream, false), true);
        return BackupStore.fits(key, kept) ? kept : null;
      }
    }
    return null;
  }

  /**
   * All that is kept of a stream, from the store or else from its peer. Empty if neither has it.
   */
  private List<Output> read(
      ApiRequest request, Task task, int attempt, Output.Stream stream, boolean fromStore)
      throws IOException {
    List<Output> pieces = new ArrayList<>();
    while (pieces.isEmpty() || !pieces.getLast().ended()) {
      var query = OutputQuery.of(attempt, stream, pieces.isEmpty() ? 0 : pieces.getLast().end());
      Output piece =
          fromStore
              ? requireNonNull(files).output().readThrough(requireNonNull(store), task, query)
              : orNull(request.pool().call((api, reply) -> api.output(task.id(), query, reply)));
      if (piece == null && fromStore) {
        return read(request, task, attempt, stream, false);
      }
      // Where the peer is gone, the pool answers with the result's tail.
      boolean onlyTail = piece != null && piece.ended() && piece.offset() > query.offset();
      // A result that has lost its output reads as empty, but an earlier attempt's never does.
      boolean mayBeLost = pieces.isEmpty() && attempt == task.attempts();
      if (piece == null
          || onlyTail
          || (piece.bytes().length == 0 && (mayBeLost || !piece.ended()))) {
        return List.of();
      }
      pieces.add(piece);
    }
    return pieces;
  }

  private static <T> @Nullable T orNull(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof ApiException) {
        return null;
      }
      throw e;
    }
  }

  private static String keyIn(ApiRequest request) {
    return BackupStore.requireKey(ApiRequest.required(request.query("key"), "key"));
  }

  /** A call to the pool is what judges the token. */
  private CompletableFuture<ApiResponse> asAdmin(ApiRequest request, Work work) {
    return request
        .pool()
        .<Boolean>call((_, reply) -> reply.ok(true))
        .thenCompose(_ -> inTurn(request, work));
  }

  private CompletableFuture<ApiResponse> inTurn(ApiRequest request, Work work) {
    var answer = new CompletableFuture<ApiResponse>();
    threads.execute(
        () -> {
          try {
            if (!answer.isDone() && request.pool().callerWaits()) {
              answer.complete(work.answer());
            }
          } catch (IOException e) {
            answer.completeExceptionally(
                away(e instanceof FileSystemException ? e.toString() : e.getMessage()));
          } catch (RuntimeException e) {
            answer.completeExceptionally(e);
          }
        });
    return answer
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
        .exceptionallyCompose(
            e ->
                CompletableFuture.failedFuture(
                    e instanceof TimeoutException ? away("it does not answer") : e));
  }

  private static ApiException away(@Nullable String cause) {
    return new ApiException(
        ApiError.Code.UNAVAILABLE,
        "the file store is away: " + cause + "; give --without-files to go on without it");
  }
}
