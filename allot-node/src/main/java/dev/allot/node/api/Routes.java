package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Demand;
import dev.allot.env.Sealer;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The whole table of routes. {@code docs/openapi.yaml} describes it, and a test compares them. */
public final class Routes {
  /** It is a 503, so that a client goes on to its next URL. */
  public static final ApiError NO_API =
      new ApiError(
          ApiError.Code.UNAVAILABLE,
          "this peer is a worker, and serves no API; use the URLs of the stable peers");

  private record Probe(String status) {}

  private record Keys(List<String> keys) {}

  private Routes() {}

  /** The functions must be quick, and safe to call on any thread. */
  public static List<Route> all(
      Metrics metrics,
      BooleanSupplier ready,
      BiFunction<String, String, @Nullable String> ownerHint,
      Consumer<@Nullable Duration> drain,
      Supplier<List<String>> keyIds,
      Supplier<List<String>> poolSecrets,
      Sealer sealer,
      FileRoutes files,
      ImageTags images,
      ExecRoutes exec) {
    Secrets secrets = new Secrets(poolSecrets, sealer);
    List<Route> routes =
        new ArrayList<>(new TaskRoutes(secrets, ownerHint, files, images).routes());
    routes.addAll(exec.routes());
    routes.addAll(files.routes());
    routes.addAll(new ListingRoutes(secrets).routes());
    routes.addAll(new PoolRoutes(drain).routes());
    routes.addAll(JobRoutes.routes());
    routes.addAll(TokenRoutes.routes(sealer));
    var backupFiles = new BackupFileRoutes(files.files);
    routes.addAll(BackupRoutes.routes(backupFiles, sealer));
    routes.addAll(backupFiles.routes());
    routes.add(
        Route.get(
                "/v1/keys",
                Access.TEAM,
                in -> {
                  Keys keys = new Keys(keyIds.get());
                  return in.pool().<Keys>json((_, reply) -> reply.ok(keys));
                })
            .ifCutOffFor(Access.ADMIN));
    routes.add(Route.get("/healthz", Access.ANYONE, _ -> health()));
    routes.add(Route.get("/readyz", Access.ANYONE, _ -> readiness(ready)));
    routes.add(
        Route.get(
                "/metrics",
                Access.TEAM,
                in ->
                    in.pool()
                        .call(PoolApi::readings)
                        .thenCompose(
                            peer ->
                                demandFor(peer, in)
                                    .thenApply(demand -> metrics.page(peer, demand))))
            .evenIfCutOff());
    return routes;
  }

  /** All that a worker serves. It can check no token, so it asks for none. */
  public static List<Route> ofWorker(
      Metrics metrics,
      BooleanSupplier ready,
      Supplier<CompletableFuture<List<String>>> waitingFor) {
    Route.Handler explained =
        _ ->
            ready.getAsBoolean()
                ? readiness(() -> true)
                : waitingFor
                    .get()
                    .thenApply(why -> "this worker is not ready. " + String.join(" ", why))
                    .thenApply(
                        why -> ApiResponse.error(new ApiError(ApiError.Code.UNAVAILABLE, why)));
    return List.of(
        Route.get("/healthz", Access.ANYONE, _ -> health()),
        Route.get("/readyz", Access.ANYONE, explained),
        Route.get(
            "/metrics",
            Access.ANYONE,
            _ -> CompletableFuture.completedFuture(metrics.pageOfWorker(ready.getAsBoolean()))));
  }

  /** For a worker with the pool key. The caller names it, as workers may share a URL. */
  public static Route keysOfWorker(Supplier<String> self, Supplier<List<String>> keyIds) {
    Route.Handler answer =
        in -> {
          if (!self.get().equals(in.query("peer"))) {
            throw new ApiException(
                ApiError.Code.CONFLICT,
                "peer: another worker answers here. Try again if it has just restarted; otherwise correct its --http-name");
          }
          return CompletableFuture.completedFuture(ApiResponse.json(new Keys(keyIds.get())));
        };
    return Route.get("/v1/keys", Access.ANYONE, answer).withQuery("peer");
  }

  /** One peer exports the pool's demand. A slow shard must not cost it its other metrics. */
  private static CompletableFuture<Optional<Demand>> demandFor(PeerReadings peer, ApiRequest in) {
    if (peer.shards().stream().noneMatch(shard -> shard.shard() == 0)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return in.pool()
        .call(PoolApi::demand)
        .thenApply(demand -> Optional.of(demand).filter(_ -> demand.unreachableShards().isEmpty()))
        .orTimeout(2, TimeUnit.SECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  /** The header lets a benchmark measure how far machines' clocks are apart. */
  private static CompletableFuture<ApiResponse> health() {
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    return CompletableFuture.completedFuture(
        ApiResponse.json(new Probe("ok")).withHeader("Allot-Time-Micros", Long.toString(micros)));
  }

  private static CompletableFuture<ApiResponse> readiness(BooleanSupplier ready) {
    if (!ready.getAsBoolean()) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          "this peer is not a caught-up member of a pool; `allot status` says what it waits for");
    }
    return CompletableFuture.completedFuture(ApiResponse.json(new Probe("ready")));
  }
}
