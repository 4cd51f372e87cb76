package dev.allot.node.api;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.api.DeflatedPage;
import dev.allot.env.Sealer;
import dev.allot.gateway.backup.SavedConfig;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.node.loop.Threads;
import dev.allot.shard.backup.BackupCodec;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Saving a pool, and restoring it. */
final class BackupRoutes {
  private record Saved(@Nullable Boolean withFiles) {}

  private record Found(String state) {}

  private record Refill(String state, List<Integer> shards) {}

  private record Page(String rows) {}

  private record Finish(@Nullable Boolean leavesStore) {}

  private record Named(String backup) {}

  private record Loaded(int pages, @Nullable Set<String> missingKeys) {}

  private BackupRoutes() {}

  static List<Route> routes(BackupFileRoutes files, Sealer sealer) {
    // Not those of the files, which a store that hangs may hold.
    Executor threads = Threads.onDemand("backup-pages", 8);
    return List.of(
        Route.get(
            "/v1/backup",
            Access.ADMIN,
            in -> in.pool().<BackupHead>largeJson((api, reply) -> api.backups().head(reply))),
        Route.get("/v1/backup/{pool}/shards/{shard}", Access.ADMIN, in -> page(in, files, threads))
            .withQuery("after", "files", "deflated"),
        Route.post("/v1/backup/saved", Access.ADMIN, BackupRoutes::saved),
        Route.post("/v1/restore", Access.OPERATOR, BackupRoutes::found).withQuery("taken_at_ms"),
        Route.post("/v1/refill", Access.ADMIN, BackupRoutes::refill).withQuery("taken_at_ms"),
        Route.post(
            "/v1/restore/{backup}/shards/{shard}", Access.ADMIN, in -> load(in, sealer, threads)),
        Route.post("/v1/restore/{backup}/finish", Access.ADMIN, in -> finish(in, files)));
  }

  private static CompletableFuture<ApiResponse> page(
      ApiRequest request, BackupFileRoutes files, Executor threads) {
    String pool = request.path("pool");
    int shard = shardIn(request);
    String after = PageObjects.plain(request.query("after"));
    CompletableFuture<?> allowed =
        request.query("files") == null
            ? BackupFileRoutes.requireNoStore(request)
            : CompletableFuture.completedFuture(null);
    boolean withFiles = request.flag("files");
    boolean deflated = request.flag("deflated");
    return allowed
        .thenCompose(
            _ ->
                request
                    .pool()
                    .<BackupPage>call(
                        (api, reply) -> api.backups().page(pool, shard, after, reply)))
        .thenCompose(
            page ->
                withFiles
                    ? files.withObjects(request, page)
                    : CompletableFuture.completedFuture(page))
        .thenApplyAsync(
            page ->
                ApiResponse.json(
                    HttpResponseStatus.OK.code(),
                    deflated ? DeflatedPage.of(page) : page,
                    Integer.MAX_VALUE),
            threads);
  }

  private static CompletableFuture<ApiResponse> saved(ApiRequest request) {
    boolean withFiles = Boolean.TRUE.equals(request.json(Saved.class).withFiles());
    return request
        .pool()
        .<Boolean>change(
            (api, reply) -> {
              if (withFiles) {
                api.backups().savedWithFiles(reply);
              } else {
                reply.ok(true);
              }
            })
        .thenApply(_ -> ApiResponse.json(Map.of()));
  }

  private static CompletableFuture<ApiResponse> found(ApiRequest request) {
    byte[] state = stateOf(request, request.json(Found.class).state());
    return request
        .pool()
        .<String>change((api, reply) -> api.backups().found(state, reply))
        .thenApply(BackupRoutes::named);
  }

  private static CompletableFuture<ApiResponse> refill(ApiRequest request) {
    Refill refill = request.json(Refill.class);
    byte[] state = stateOf(request, refill.state());
    if (ApiRequest.required(refill.shards(), "shards").isEmpty()) {
      throw ApiException.invalid("shards: must not be empty");
    }
    return request
        .pool()
        .<String>change((api, reply) -> api.backups().refill(state, refill.shards(), reply))
        .thenApply(BackupRoutes::named);
  }

  private static CompletableFuture<ApiResponse> load(
      ApiRequest request, Sealer sealer, Executor threads) {
    int shard = shardIn(request);
    byte[] rows = bytesOf(request.json(Page.class).rows(), "rows");
    return request
        .pool()
        .<Integer>change(
            (api, reply) -> api.backups().load(request.path("backup"), shard, rows, reply))
        .thenApplyAsync(
            pages -> {
              Set<String> missing = PageSecrets.missingKeys(rows, sealer);
              return ApiResponse.json(new Loaded(pages, missing.isEmpty() ? null : missing));
            },
            threads);
  }

  private static CompletableFuture<ApiResponse> finish(ApiRequest request, BackupFileRoutes files) {
    String backup = request.path("backup");
    boolean leavesStore =
        request.body().length > 0 && Boolean.TRUE.equals(request.json(Finish.class).leavesStore());
    return request
        .pool()
        .<Boolean>change((api, reply) -> api.backups().finish(backup, reply))
        .thenCompose(
            _ ->
                leavesStore
                    ? CompletableFuture.completedFuture(named(backup))
                    : files.endFilling(request, named(backup)));
  }

  private static ApiResponse named(String backup) {
    return ApiResponse.json(new Named(backup));
  }

  private static int shardIn(ApiRequest request) {
    return requireNonNull(request.number("shard", 0, Integer.MAX_VALUE)).intValue();
  }

  private static byte[] stateOf(ApiRequest request, @Nullable String base64) {
    byte[] state = bytesOf(base64, "state");
    Long atMs = request.number("taken_at_ms", 0, Long.MAX_VALUE);
    return atMs == null ? state : BackupCodec.encode(SavedConfig.decode(state).begunAt(atMs));
  }

  static byte[] bytesOf(@Nullable String base64, String field) {
    try {
      return Base64.getDecoder().decode(ApiRequest.required(base64, field));
    } catch (IllegalArgumentException _) {
      throw ApiException.invalid(field + ": must be base64");
    }
  }
}
