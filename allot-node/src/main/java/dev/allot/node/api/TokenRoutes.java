package dev.allot.node.api;

import dev.allot.api.Reply;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.node.http.Access;
import dev.allot.node.http.Request;
import dev.allot.node.http.Response;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Teams' tokens. A secret is made here, and only its hash goes further. */
final class TokenRoutes {
  private record NewToken(String name, String lane) {}

  private record Listing(List<Token> tokens) {}

  private TokenRoutes() {}

  static List<Route> routes() {
    return List.of(
        Route.get("/v1/tokens", Access.ADMIN, request -> list(request, PoolApi::tokens)),
        Route.post("/v1/tokens", Access.ADMIN, TokenRoutes::add),
        Route.delete("/v1/tokens/{name}", Access.ADMIN, TokenRoutes::revoke));
  }

  private static CompletableFuture<Response> add(Request request) {
    NewToken wanted = request.json(NewToken.class);
    String name = Request.required(wanted.name(), "name");
    String lane = Request.required(wanted.lane(), "lane");
    String secret = Tokens.newToken();
    String hash = Tokens.hash(secret);
    return request
        .pool()
        .<Token>call((api, reply) -> api.addToken(name, lane, hash, reply))
        .thenApply(added -> Response.json(new Token(added.name(), added.lane(), secret)));
  }

  private static CompletableFuture<Response> revoke(Request request) {
    return list(request, (api, reply) -> api.revokeToken(request.path("name"), reply));
  }

  private static CompletableFuture<Response> list(
      Request request, BiConsumer<PoolApi, Reply<List<Token>>> call) {
    return request.pool().call(call).thenApply(tokens -> Response.json(new Listing(tokens)));
  }
}
