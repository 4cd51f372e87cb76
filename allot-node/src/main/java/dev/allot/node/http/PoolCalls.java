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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries a call from an HTTP thread to the protocol loop, and its outcome back. */
public final class PoolCalls {
  private final Executor loop;
  private final PoolApi api;
  private final @Nullable String unconfirmedToken;

  public PoolCalls(Executor loop, PoolApi api) {
    this(loop, api, null);
  }

  private PoolCalls(Executor loop, PoolApi api, @Nullable String unconfirmedToken) {
    this.loop = loop;
    this.api = api;
    this.unconfirmedToken = unconfirmedToken;
  }

  /** The future ends on the loop, so what is chained to it must be quick. */
  public <T> CompletableFuture<T> call(BiConsumer<PoolApi, Reply<T>> call) {
    var outcome = new CompletableFuture<T>();
    Reply<T> reply =
        Reply.of(
            outcome::complete, error -> outcome.completeExceptionally(new ApiException(error)));
    Consumer<PoolApi> make = allowed -> failing(reply, () -> call.accept(allowed, reply));
    loop.execute(
        () -> {
          if (unconfirmedToken == null) {
            make.accept(api);
          } else {
            failing(reply, () -> api.forTeam(unconfirmedToken, Reply.of(make, reply::fail)));
          }
        });
    return outcome;
  }

  private static void failing(Reply<?> reply, Runnable call) {
    try {
      call.run();
    } catch (ApiException e) {
      reply.fail(e.error());
    }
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

  /** As {@link #forTeam}, but each call looks the token up on its own trip to the loop. */
  PoolCalls forLikelyTeam(String tokenHash) {
    return new PoolCalls(loop, api, tokenHash);
  }

  CompletableFuture<PoolCalls> forTeam(String tokenHash) {
    return this.<PoolApi>call((pool, reply) -> pool.forTeam(tokenHash, reply))
        .thenApply(team -> new PoolCalls(loop, team));
  }
}
