package dev.allot.node.api;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Demand;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Pause;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Resume;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Upgrade;
import dev.allot.api.Usage;
import dev.allot.api.Waits;
import dev.allot.gateway.PoolApi;
import dev.allot.node.api.Revisions.Revision;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import dev.allot.view.ShardTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Founding, inspecting and repairing the pool. */
final class PoolRoutes {
  private static final int MAX_SHARDS = 1024;
  private static final long DEFAULT_USAGE_MS = TimeUnit.HOURS.toMillis(1);
  private static final long DEFAULT_WAITS_MS = TimeUnit.MINUTES.toMillis(10);

  private record Founded(String token) {}

  private record Recovery(
      @Nullable Integer shard, boolean confirm, @Nullable String peer, @Nullable Long epoch) {}

  private record Drain(@Nullable String peer) {}

  private record Named(String peer) {}

  private record Lost(String disk) {}

  private record Changed(List<Peers.Peer> peers) {}

  private record Notice(String message) {}

  private final Consumer<@Nullable Duration> drain;

  /** Kept between tries: one that timed out may still found the pool, with this token. */
  private @Nullable String foundingToken;

  PoolRoutes(Consumer<@Nullable Duration> drain) {
    this.drain = drain;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/lanes", Access.TEAM, in -> in.pool().<Lanes>json(PoolApi::lanes)),
        Route.put("/v1/lanes", Access.ADMIN, PoolRoutes::setLanes)
            .withQuery("force", Revisions.PARAMETER),
        Route.get(
            "/v1/revision",
            Access.ADMIN,
            in ->
                in.pool()
                    .<Revision>json((api, reply) -> api.revision(reply.mapping(Revision::new)))),
        Route.post("/v1/lanes/preview", Access.TEAM, PoolRoutes::previewLanes)
            .withQuery("force")
            .asCostly(),
        Route.get("/v1/peers", Access.TEAM, in -> in.pool().json(PoolApi::peers, Peers::peers))
            .evenIfCutOff(),
        Route.get("/v1/targets", Access.TEAM, PoolRoutes::scrapeTargets).evenIfCutOff(),
        Route.get(
                "/v1/ledger",
                Access.TEAM,
                in -> in.pool().json(PoolApi::ledger, LedgerReport::holders))
            .ifCutOffFor(Access.ADMIN),
        Route.get(
                "/v1/status", Access.TEAM, in -> in.pool().json(PoolApi::status, PoolStatus::lanes))
            .evenIfCutOff(),
        Route.get("/v1/usage", Access.TEAM, PoolRoutes::usage)
            .ifCutOffFor(Access.ADMIN)
            .withQuery("since", "steps"),
        Route.get("/v1/demand", Access.TEAM, in -> in.pool().json(PoolApi::demand, Demand::shapes)),
        Route.get("/v1/waits", Access.TEAM, PoolRoutes::waits).withQuery("since", "lane"),
        Route.get("/v1/upgrade", Access.TEAM, in -> in.pool().<Upgrade>largeJson(PoolApi::upgrade)),
        Route.post("/v1/upgrade/finish", Access.ADMIN, PoolRoutes::finishUpgrade)
            .withQuery(Revisions.PARAMETER),
        Route.post("/v1/init", Access.OPERATOR, this::found).withQuery("shards"),
        Route.post("/v1/recover", Access.ADMIN, PoolRoutes::recover),
        Route.get("/v1/resume", Access.ADMIN, in -> in.pool().<Pause>largeJson(PoolApi::pause)),
        Route.post("/v1/resume", Access.ADMIN, PoolRoutes::resume).withQuery(Revisions.PARAMETER),
        Route.post("/v1/cordon", Access.ADMIN, in -> cordon(in, true))
            .withQuery(Revisions.PARAMETER),
        Route.post("/v1/uncordon", Access.ADMIN, in -> cordon(in, false))
            .withQuery(Revisions.PARAMETER),
        Route.post("/v1/forget", Access.ADMIN, PoolRoutes::forget).withQuery(Revisions.PARAMETER),
        Route.get("/v1/stops", Access.TEAM, PoolRoutes::stops).withQuery("disk"),
        Route.post("/v1/restart", Access.ADMIN, in -> planStops(in, StopRequest.Action.RESTART)),
        Route.post("/v1/stop", Access.ADMIN, in -> planStops(in, StopRequest.Action.STOP)),
        Route.post(
            "/v1/stops/cancel", Access.ADMIN, in -> planStops(in, StopRequest.Action.CANCEL)),
        Route.post("/v1/drain", Access.ADMIN, this::drain).withQuery("within"));
  }

  private static Lanes lanesOf(ApiRequest request) {
    Lanes lanes = request.json(Lanes.class);
    ApiRequest.required(lanes.lanes(), "lanes");
    return lanes;
  }

  private static CompletableFuture<ApiResponse> setLanes(ApiRequest request) {
    Lanes lanes = lanesOf(request);
    boolean force = request.flag("force");
    return Revisions.namedIn(request)
        .<Lanes>change((api, reply) -> api.setLanes(lanes, force, reply))
        .thenApply(ApiResponse::json);
  }

  private static CompletableFuture<ApiResponse> previewLanes(ApiRequest request) {
    Lanes lanes = lanesOf(request);
    boolean force = request.flag("force");
    return request.pool().<Lanes>json((api, reply) -> api.previewLanes(lanes, force, reply));
  }

  private static CompletableFuture<ApiResponse> scrapeTargets(ApiRequest request) {
    return request
        .pool()
        .<List<ScrapeTargets.Group>>largeJson(
            (api, reply) -> api.peers(reply.mapping(ScrapeTargets::of)));
  }

  private static CompletableFuture<ApiResponse> usage(ApiRequest request) {
    long sinceMs = request.durationMs("since", DEFAULT_USAGE_MS);
    int steps = requireNonNullElse(request.number("steps", 1, Usage.MAX_STEPS), 1L).intValue();
    return request.pool().json((api, reply) -> api.usage(sinceMs, steps, reply), Usage::lanes);
  }

  private static CompletableFuture<ApiResponse> waits(ApiRequest request) {
    String lane = request.query("lane");
    if (lane == null && request.query("since") == null) {
      return request.pool().json(PoolApi::waits, Waits::lanes);
    }
    long sinceMs = request.durationMs("since", DEFAULT_WAITS_MS);
    return request.pool().json((api, reply) -> api.waitsSince(lane, sinceMs, reply), Waits::lanes);
  }

  private CompletableFuture<ApiResponse> found(ApiRequest request) {
    Lanes lanes = lanesOf(request);
    Long asked = request.number("shards", 1, MAX_SHARDS);
    int shards = asked == null ? ShardTable.USUAL_COUNT : asked.intValue();
    String token = foundingToken();
    return request
        .pool()
        .<Peers>change((api, reply) -> api.found(lanes, Tokens.hash(token), shards, reply))
        .thenApply(_ -> handOut(token));
  }

  private synchronized String foundingToken() {
    if (foundingToken == null) {
      foundingToken = Tokens.newToken();
    }
    return foundingToken;
  }

  private synchronized ApiResponse handOut(String token) {
    foundingToken = null;
    return ApiResponse.json(new Founded(token));
  }

  private static CompletableFuture<ApiResponse> finishUpgrade(ApiRequest request) {
    return Revisions.namedIn(request)
        .<Upgrade>change(PoolApi::finishUpgrade)
        .thenApply(ApiResponse::json);
  }

  private static CompletableFuture<ApiResponse> recover(ApiRequest request) {
    Recovery recovery = request.json(Recovery.class);
    return Revisions.ifStatusShows(request, recovery.peer(), recovery.epoch())
        .thenCompose(
            pool ->
                pool.<String>change(
                    (api, reply) -> api.forceRecovery(recovery.shard(), recovery.confirm(), reply)))
        .thenApply(message -> ApiResponse.json(new Notice(message)));
  }

  private static CompletableFuture<ApiResponse> resume(ApiRequest request) {
    Resume wanted = request.json(Resume.class);
    return Revisions.namedIn(request)
        .<Pause>change((api, reply) -> api.resume(wanted, reply))
        .thenApply(ApiResponse::json);
  }

  private static CompletableFuture<ApiResponse> cordon(ApiRequest request, boolean on) {
    String peer = request.json(Named.class).peer();
    ApiRequest.required(peer, "peer");
    return Revisions.namedIn(request)
        .<List<Peers.Peer>>change((api, reply) -> api.cordon(peer, on, reply))
        .thenApply(peers -> ApiResponse.json(new Changed(peers)));
  }

  private static CompletableFuture<ApiResponse> forget(ApiRequest request) {
    String disk = request.json(Lost.class).disk();
    ApiRequest.required(disk, "disk");
    return Revisions.namedIn(request)
        .<Boolean>change((api, reply) -> api.forget(disk, reply))
        .thenApply(_ -> ApiResponse.json(new Notice("the disk is forgotten")));
  }

  private static CompletableFuture<ApiResponse> stops(ApiRequest request) {
    String disk = request.query("disk");
    return disk == null
        ? request.pool().json(PoolApi::stops, Stops::stops)
        : request.pool().<Stops>json((api, reply) -> api.stopOf(disk, reply));
  }

  private static CompletableFuture<ApiResponse> planStops(
      ApiRequest request, StopRequest.Action action) {
    StopRequest wanted = request.json(StopRequest.class);
    return request
        .pool()
        .<Stops>change((api, reply) -> api.planStops(action, wanted, reply))
        .thenApply(ApiResponse::json);
  }

  private CompletableFuture<ApiResponse> drain(ApiRequest request) {
    Duration within =
        request.query("within") == null ? null : Duration.ofMillis(request.durationMs("within", 0));
    var notice =
        new Notice(
            "draining; the peer exits once its tasks have finished. GET /v1/tasks?state=running&host=HOST lists them");
    String peer = request.bodyBytes() == 0 ? null : request.json(Drain.class).peer();
    BiConsumer<PoolApi, Reply<ApiResponse>> begin =
        (api, reply) -> {
          api.noteDrain();
          drain.accept(within);
          reply.ok(ApiResponse.json(notice));
        };
    return Revisions.ifStatusShows(request, peer, null).thenCompose(pool -> pool.change(begin));
  }
}
