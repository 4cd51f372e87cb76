package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.gateway.lane.Precondition;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.PoolCalls;

/** Keeps a change that a stalled peer comes to late from undoing those made since. */
final class Revisions {
  static final String PARAMETER = "revision";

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

  private static void requireCaller(PoolCalls pool) {
    if (!pool.callerWaits()) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "the caller has hung up");
    }
  }
}
