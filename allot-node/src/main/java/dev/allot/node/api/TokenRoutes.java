package dev.allot.node.api;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.NewAdminToken;
import dev.allot.api.Revocation;
import dev.allot.api.Times;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tokens. A secret is made here, and only its hash goes further. */
final class TokenRoutes {
  private record NewToken(
      String name,
      @Nullable String lane,
      @Nullable Boolean readOnly,
      @Nullable String expiresIn,
      @Nullable String account) {}

  private record Listing(List<Token> tokens) {}

  private record Rights(boolean mayChange) {}

  private TokenRoutes() {}

  static List<Route> routes() {
    return List.of(
        Route.get("/v1/rights", Access.TEAM, TokenRoutes::rights).evenIfCutOff(),
        Route.get(
            "/v1/tokens",
            Access.ADMIN,
            in -> in.pool().call(PoolApi::tokens).thenApply(TokenRoutes::listing)),
        Route.post("/v1/tokens", Access.ADMIN, TokenRoutes::add).withQuery(Revisions.PARAMETER),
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
                reply.ok(new Rights(!(api instanceof TeamApi team && team.readOnly()))));
  }

  private static CompletableFuture<ApiResponse> add(ApiRequest request) {
    NewToken body = request.json(NewToken.class);
    if ("".equals(body.lane())) {
      throw ApiException.invalid(
          "lane: must not be empty; leave it out for a read-only token that sees the whole pool");
    }
    return request.pool().call(PoolApi::date).thenCompose(nowMs -> add(request, body, nowMs));
  }

  private static CompletableFuture<ApiResponse> add(ApiRequest request, NewToken body, long nowMs) {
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
        .<Token>change((api, reply) -> api.addToken(wanted, Tokens.hash(secret), reply))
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

  private static ApiResponse listing(List<Token> tokens) {
    return ApiResponse.json(new Listing(tokens));
  }
}
