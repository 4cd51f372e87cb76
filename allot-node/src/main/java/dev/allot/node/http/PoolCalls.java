package dev.allot.node.http;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.lane.Precondition;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Carries a call from an HTTP thread to the protocol loop, and its outcome back. A token may end at
 * any time, so each call has it judged anew, on the loop.
 */
public final class PoolCalls {
  /** Answers with the part of the pool that the caller may use now. */
  interface Judge {
    void admit(PoolApi pool, Reply<PoolApi> allowed);
  }

  private final Executor loop;
  private final PoolApi api;
  private final Judge judge;
  private final BooleanSupplier callerWaits;
  private final Bearer bearer;

  public PoolCalls(Executor loop, PoolApi api) {
    this(loop, api, (pool, allowed) -> allowed.ok(pool), () -> true, Bearer.NONE);
  }

  private PoolCalls(
      Executor loop, PoolApi api, Judge judge, BooleanSupplier callerWaits, Bearer bearer) {
    this.bearer = bearer;
    this.callerWaits = callerWaits;
    this.loop = loop;
    this.api = api;
    this.judge = judge;
  }

  PoolCalls judgedBy(Judge other) {
    return new PoolCalls(loop, api, other, callerWaits, bearer);
  }

  PoolCalls calledBy(BooleanSupplier stillWaits) {
    return new PoolCalls(loop, api, judge, stillWaits, bearer);
  }

  PoolCalls withBearer(Bearer other) {
    return new PoolCalls(loop, api, judge, callerWaits, other);
  }

  public Bearer bearer() {
    return bearer;
  }

  /** False once the caller has hung up. */
  public boolean callerWaits() {
    return callerWaits.getAsBoolean();
  }

  /** See {@link PoolApi#onlyIf}. */
  public PoolCalls onlyIf(Precondition condition) {
    return judgedBy(
        (pool, allowed) -> judge.admit(pool, allowed.mapping(part -> part.onlyIf(condition))));
  }

  /**
   * The answer is withheld if the token has ended by then. The future ends on the loop, so what is
   * chained to it must be quick.
   */
  public <T> CompletableFuture<T> call(BiConsumer<PoolApi, Reply<T>> call) {
    return change(
        (allowed, reply) ->
            call.accept(
                allowed, Reply.of(value -> admit(reply, _ -> reply.ok(value)), reply::fail)));
  }

  /**
   * As {@link #call}, for a change whose answer tells only what it did. That is never withheld, as
   * a refusal would say that nothing was done.
   */
  public <T> CompletableFuture<T> change(BiConsumer<PoolApi, Reply<T>> call) {
    var outcome = new CompletableFuture<T>();
    Reply<T> reply =
        Reply.of(
            outcome::complete, error -> outcome.completeExceptionally(new ApiException(error)));
    loop.execute(() -> admit(reply, allowed -> call.accept(allowed, reply)));
    return outcome;
  }

  private void admit(Reply<?> reply, Consumer<PoolApi> action) {
    Reply<PoolApi> judged =
        Reply.of(allowed -> failing(reply, () -> action.accept(allowed)), reply::fail);
    failing(reply, () -> judge.admit(api, judged));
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
}
