package dev.allot.node.api;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.NewAdminToken;
import dev.allot.api.Revocation;
import dev.allot.api.Times;
import dev.allot.api.Token;
import dev.allot.api.WorkerBounds;
import dev.allot.env.Sealer;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import dev.allot.node.desk.WorkerAuthority;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import dev.allot.view.JoinTerms;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tokens. A secret is made here, and only its hash goes further. */
final class TokenRoutes {
  private record NewToken(
      String name,
      @Nullable String lane,
      @Nullable Boolean readOnly,
      @Nullable String expiresIn,
      @Nullable String account,
      @Nullable Bounds worker) {}

  private record Bounds(
      @Nullable List<String> labels,
      @Nullable Integer slots,
      @Nullable Map<String, Integer> devices) {}

  private record Revoked(List<String> joinTokens) {}

  private record Draining(String message) {}

  private record Listing(List<Token> tokens) {}

  private record Rights(boolean mayChange, String lane) {}

  private TokenRoutes() {}

  static List<Route> routes(Sealer sealer) {
    return List.of(
        Route.get("/v1/rights", Access.TEAM, TokenRoutes::rights).evenIfCutOff(),
        Route.get(
            "/v1/tokens",
            Access.ADMIN,
            in -> in.pool().call(PoolApi::tokens).thenApply(TokenRoutes::listing)),
        Route.post("/v1/tokens", Access.ADMIN, in -> add(in, sealer))
            .withQuery(Revisions.PARAMETER),
        Route.delete("/v1/workers/{peer}", Access.ADMIN, TokenRoutes::revokeWorker)
            .withQuery(Revisions.PARAMETER),
        Route.post("/v1/workers/{peer}/drain", Access.ADMIN, TokenRoutes::drainWorker)
            .withQuery("within"),
        Route.delete("/v1/tokens/{name}", Access.ADMIN, TokenRoutes::revoke)
            .withQuery(Revisions.PARAMETER),
        Route.post("/v1/admin-token", Access.ADMIN, TokenRoutes::replaceAdmin)
            .withQuery(Revisions.PARAMETER));
  }

  private static CompletableFuture<ApiResponse> rights(ApiRequest request) {
    return request
        .pool()
        .<Rights>json(
            (api, reply) ->
                reply.ok(
                    api instanceof TeamApi team
                        ? new Rights(!team.readOnly(), team.visible())
                        : new Rights(true, "")));
  }

  private static CompletableFuture<ApiResponse> add(ApiRequest request, Sealer sealer) {
    NewToken body = request.json(NewToken.class);
    if ("".equals(body.lane())) {
      throw ApiException.invalid(
          "lane: must not be empty; leave it out for a read-only token that sees the whole pool");
    }
    Bounds asked = body.worker();
    JoinTerms terms =
        asked == null
            ? null
            : WorkerAuthority.newTerms(
                new WorkerBounds(
                    requireNonNullElse(asked.labels(), List.of()),
                    asked.slots(),
                    requireNonNullElse(asked.devices(), Map.of())),
                sealer);
    return request
        .pool()
        .call(PoolApi::date)
        .thenCompose(nowMs -> add(request, body, terms, nowMs));
  }

  private static CompletableFuture<ApiResponse> add(
      ApiRequest request, NewToken body, @Nullable JoinTerms terms, long nowMs) {
    Token wanted =
        new Token(
            ApiRequest.required(body.name(), "name"),
            requireNonNullElse(body.lane(), ""),
            null,
            body.readOnly(),
            body.expiresIn() == null ? null : endOf(body.expiresIn(), nowMs),
            body.account());
    String secret = Tokens.newToken();
    return Revisions.namedIn(request)
        .<Token>change(
            (api, reply) -> {
              if (terms == null) {
                api.addToken(wanted, Tokens.hash(secret), reply);
              } else {
                api.addJoinToken(wanted, Tokens.hash(secret), terms, reply);
              }
            })
        .thenApply(added -> ApiResponse.json(added.withSecret(secret)));
  }

  private static long endOf(String lifetime, long nowMs) {
    Duration time = Times.parse(lifetime);
    if (time == null || time.isZero()) {
      throw ApiException.invalid("expires_in: must be a time such as 12h or 90d, not " + lifetime);
    }
    return nowMs + time.toMillis();
  }

  private static CompletableFuture<ApiResponse> replaceAdmin(ApiRequest request) {
    String secret = Tokens.newToken();
    return Revisions.namedIn(request)
        .<Revocation>change((api, reply) -> api.replaceAdminToken(Tokens.hash(secret), reply))
        .thenApply(old -> ApiResponse.json(new NewAdminToken(secret, old.silentPeers())));
  }

  private static CompletableFuture<ApiResponse> revoke(ApiRequest request) {
    return Revisions.namedIn(request)
        .<Revocation>change((api, reply) -> api.revokeToken(request.path("name"), reply))
        .thenApply(ApiResponse::json);
  }

  private static CompletableFuture<ApiResponse> revokeWorker(ApiRequest request) {
    return Revisions.namedIn(request)
        .<List<String>>change((api, reply) -> api.revokeWorker(request.path("peer"), reply))
        .thenApply(tokens -> ApiResponse.json(new Revoked(tokens)));
  }

  private static CompletableFuture<ApiResponse> drainWorker(ApiRequest request) {
    Long withinMs = request.query("within") == null ? null : request.durationMs("within", 0);
    return request
        .pool()
        .<Boolean>change((api, reply) -> api.drainWorker(request.path("peer"), withinMs, reply))
        .thenApply(
            _ ->
                ApiResponse.json(
                    new Draining("draining; the worker exits once its tasks have finished")));
  }

  private static ApiResponse listing(List<Token> tokens) {
    return ApiResponse.json(new Listing(tokens));
  }
}
