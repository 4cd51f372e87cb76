package dev.allot.node.api;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.files.Parallel;
import dev.allot.filestore.BackupStore;
import dev.allot.filestore.PeerFiles;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.node.loop.Threads;
import dev.allot.view.View;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

  private record Compared(String pool, Map<String, String> digests) {}

  private record Missing(List<String> missing) {}

  private record Wanted(List<String> keys) {}

  private record Small(String pool, Map<String, String> objects) {}

  private record Filled(String pool) {}

  private interface Work<T> {
    T answer() throws IOException;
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

  CompletableFuture<BackupPage> withObjects(ApiRequest request, BackupPage page) {
    return latestView(request)
        .thenCompose(
            view ->
                inTurn(
                    request,
                    () ->
                        pages.describe(
                            page,
                            request.query("after"),
                            view.poolConfig().lanes(),
                            storeOf(view),
                            ids -> BackupLookup.tasksOf(request, ids))));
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

  static CompletableFuture<View> latestView(ApiRequest request) {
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
          BackupLookup lookup = lookup(request, store, MOST_SMALL_BYTES);
          Parallel.forEach(
              keys,
              key -> {
                try {
                  byte[] bytes = lookup.find(key);
                  if (bytes != null) {
                    found.put(key, bytes);
                  }
                } catch (IOException _) {
                  // It is then asked for alone, which gives the cause.
                }
              });
          List<String> dropped = List.of();
          if (lookup.anyDenied()) {
            View after = latestView(request).join();
            // Throws if there is a store that this peer could not ask.
            var _ = storeOf(after);
            dropped = lookup.dropped(after);
          }
          return ApiResponse.json(
              HttpResponseStatus.OK.code(),
              Map.of("objects", found, "dropped", dropped),
              Integer.MAX_VALUE);
        });
  }

  private BackupLookup lookup(ApiRequest request, @Nullable BackupStore own, long mostBytes) {
    return new BackupLookup(request, own, files == null ? null : files.output(), mostBytes);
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
          BackupStore own = store != null ? store : storeOf(latestView(request).join());
          byte[] bytes = lookup(request, own, Long.MAX_VALUE).find(key);
          if (bytes == null) {
            throw new ApiException(
                ApiError.Code.NOT_FOUND, "key: the pool has no sound copy of it");
          }
          return new ApiResponse(
              HttpResponseStatus.OK.code(), "application/octet-stream", () -> bytes, 1, Map.of());
        });
  }

  private static String keyIn(ApiRequest request) {
    return BackupStore.requireKey(ApiRequest.required(request.query("key"), "key"));
  }

  /** A call to the pool is what judges the token. */
  private CompletableFuture<ApiResponse> asAdmin(ApiRequest request, Work<ApiResponse> work) {
    return request
        .pool()
        .<Boolean>call((_, reply) -> reply.ok(true))
        .thenCompose(_ -> inTurn(request, work));
  }

  private <T> CompletableFuture<T> inTurn(ApiRequest request, Work<T> work) {
    var answer = new CompletableFuture<T>();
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
