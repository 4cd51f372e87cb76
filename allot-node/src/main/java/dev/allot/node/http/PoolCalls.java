package dev.allot.node.http;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Carries a call from an HTTP thread to the protocol loop, and its outcome back. */
public final class PoolCalls {
  private final Executor loop;
  private final PoolApi api;

  public PoolCalls(Executor loop, PoolApi api) {
    this.loop = loop;
    this.api = api;
  }

  /** The future ends on the loop, so what is chained to it must be quick. */
  public <T> CompletableFuture<T> call(BiConsumer<PoolApi, Reply<T>> call) {
    var outcome = new CompletableFuture<T>();
    Reply<T> reply =
        Reply.of(
            outcome::complete, error -> outcome.completeExceptionally(new ApiException(error)));
    loop.execute(
        () -> {
          try {
            call.accept(api, reply);
          } catch (ApiException e) {
            outcome.completeExceptionally(e);
          }
        });
    return outcome;
  }

  public <T> CompletableFuture<ApiResponse> json(BiConsumer<PoolApi, Reply<T>> call) {
    return call(call).thenApply(ApiResponse::json);
  }

  /** For a reply that may hold many records. */
  public <T> CompletableFuture<ApiResponse> json(
      BiConsumer<PoolApi, Reply<T>> call, Function<T, Collection<?>> records) {
    int ok = HttpResponseStatus.OK.code();
    return call(call).thenApply(value -> ApiResponse.json(ok, value, records.apply(value).size()));
  }

  /** For a reply whose records cost too much even to count on the loop. */
  public <T> CompletableFuture<ApiResponse> largeJson(BiConsumer<PoolApi, Reply<T>> call) {
    int ok = HttpResponseStatus.OK.code();
    return call(call).thenApply(value -> ApiResponse.json(ok, value, Integer.MAX_VALUE));
  }

  /** False for the admin and the operator. */
  boolean limited() {
    return api instanceof TeamApi;
  }

  CompletableFuture<PoolCalls> forTeam(String tokenHash) {
    return this.<PoolApi>call((pool, reply) -> pool.forTeam(tokenHash, reply))
        .thenApply(team -> new PoolCalls(loop, team));
  }
}
