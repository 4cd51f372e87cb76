package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.lane.Precondition;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.PoolCalls;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a change that a stalled peer comes to late from undoing those made since. */
final class Revisions {
  static final String PARAMETER = "revision";

  /** A number for the pool, and text for a job or a task. */
  record Revision(Object revision) {}

  private Revisions() {}

  /**
   * The pool, for a change that applies only to the revision that the request names, if any, and
   * only while its caller waits.
   */
  static PoolCalls namedIn(ApiRequest request) {
    Long revision = request.number(PARAMETER, 0, Long.MAX_VALUE);
    PoolCalls pool = request.pool();
    Precondition named = revision == null ? Precondition.NONE : Precondition.revisionIs(revision);
    return pool.onlyIf(named.and(_ -> requireCaller(pool)));
  }

  /** The pool, for a change that goes on only while its caller waits. */
  static PoolCalls whileCallerWaits(ApiRequest request) {
    PoolCalls pool = request.pool();
    return pool.onlyIf(_ -> requireCaller(pool));
  }

  /**
   * The pool, once the answering peer has shown that id and epoch, where they are given. It is for
   * calls that must work while the pool can agree on no revision.
   */
  static CompletableFuture<PoolCalls> ifStatusShows(
      ApiRequest request, @Nullable String peer, @Nullable Long epoch) {
    PoolCalls pool = request.pool();
    if (peer == null && epoch == null) {
      return CompletableFuture.completedFuture(pool);
    }
    return pool.call(PoolApi::status)
        .thenApply(
            status -> {
              if ((peer != null && !peer.equals(status.peer()))
                  || (epoch != null && epoch != status.epoch())) {
                throw new ApiException(
                    ApiError.Code.OVERTAKEN,
                    "peer: this is %s in epoch %d, which the call was not meant for; repeat it if it is still meant"
                        .formatted(status.peer(), status.epoch()));
              }
              requireCaller(pool);
              return pool;
            });
  }

  private static void requireCaller(PoolCalls pool) {
    if (!pool.callerWaits()) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "the caller has hung up");
    }
  }
}
