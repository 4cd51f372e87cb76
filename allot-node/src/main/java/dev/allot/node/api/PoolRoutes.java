package dev.allot.node.api;

import dev.allot.api.ApiException;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.gateway.PoolApi;
import dev.allot.node.http.Access;
import dev.allot.node.http.Request;
import dev.allot.node.http.Response;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import dev.allot.view.ShardTable;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Founding, inspecting and repairing the pool. */
final class PoolRoutes {
  private static final int TOKEN_BYTES = 24;

  private record Founded(String token) {}

  private record Recovery(@Nullable Integer shard, boolean confirm) {}

  private record Notice(String message) {}

  private final PoolCalls pool;
  private final Runnable drain;

  /** Kept between tries: one that timed out may still found the pool, with this token. */
  private @Nullable String foundingToken;

  PoolRoutes(PoolCalls pool, Runnable drain) {
    this.pool = pool;
    this.drain = drain;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/lanes", Access.ADMIN, _ -> pool.<Lanes>json(PoolApi::lanes)),
        Route.put("/v1/lanes", Access.ADMIN, this::setLanes),
        Route.get("/v1/peers", Access.ADMIN, _ -> pool.json(PoolApi::peers, Peers::peers)),
        Route.get(
            "/v1/ledger", Access.ADMIN, _ -> pool.json(PoolApi::ledger, LedgerReport::holders)),
        Route.get("/v1/status", Access.ADMIN, _ -> pool.json(PoolApi::status, PoolStatus::lanes)),
        Route.post("/v1/init", Access.OPERATOR, this::found),
        Route.post("/v1/recover", Access.ADMIN, this::recover),
        Route.post("/v1/drain", Access.ADMIN, _ -> drain()));
  }

  private static Lanes lanesOf(Request request) {
    Lanes lanes = request.json(Lanes.class);
    if (lanes.lanes() == null) {
      throw ApiException.invalid("lanes: missing");
    }
    return lanes;
  }

  private CompletableFuture<Response> setLanes(Request request) {
    Lanes lanes = lanesOf(request);
    return pool.<Lanes>json((api, reply) -> api.setLanes(lanes, reply));
  }

  private CompletableFuture<Response> found(Request request) {
    Lanes lanes = lanesOf(request);
    String token = foundingToken();
    return pool.<Peers>call(
            (api, reply) -> api.found(lanes, Tokens.hash(token), ShardTable.USUAL_COUNT, reply))
        .thenApply(_ -> handOut(token));
  }

  private synchronized String foundingToken() {
    if (foundingToken == null) {
      byte[] secret = new byte[TOKEN_BYTES];
      new SecureRandom().nextBytes(secret);
      foundingToken = "allot_" + HexFormat.of().formatHex(secret);
    }
    return foundingToken;
  }

  private synchronized Response handOut(String token) {
    foundingToken = null;
    return Response.json(new Founded(token));
  }

  private CompletableFuture<Response> recover(Request request) {
    Recovery recovery = request.json(Recovery.class);
    return pool.<String>call(
            (api, reply) -> api.forceRecovery(recovery.shard(), recovery.confirm(), reply))
        .thenApply(message -> Response.json(new Notice(message)));
  }

  private CompletableFuture<Response> drain() {
    drain.run();
    return CompletableFuture.completedFuture(
        Response.json(new Notice("draining; the peer exits once its tasks have finished")));
  }
}
