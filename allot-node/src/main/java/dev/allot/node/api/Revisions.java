package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.gateway.lane.Precondition;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.PoolCalls;
import org.jspecify.annotations.Nullable;

/** Keeps a change that a stalled peer comes to late from undoing those made since. */
final class Revisions {
  static final String PARAMETER = "revision";

  record Revision(long revision) {}

  private Revisions() {}

  /**
   * The pool, for a change that applies only to the revision that the request names, if any, and
   * only while its caller waits.
   */
  static PoolCalls namedIn(ApiRequest request) {
    Long revision = numberIn(request);
    PoolCalls pool = request.pool();
    Precondition named = revision == null ? Precondition.NONE : Precondition.revisionIs(revision);
    return pool.onlyIf(named.and(_ -> requireCaller(pool)));
  }

  static @Nullable Long numberIn(ApiRequest request) {
    return request.number(PARAMETER, 0, Long.MAX_VALUE);
  }

  /** The pool, for a change that goes on only while its caller waits. */
  static PoolCalls whileCallerWaits(ApiRequest request) {
    PoolCalls pool = request.pool();
    return pool.onlyIf(_ -> requireCaller(pool));
  }

  private static void requireCaller(PoolCalls pool) {
    if (!pool.callerWaits()) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "the caller has hung up");
    }
  }
}
