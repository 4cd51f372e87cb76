package dev.allot.node.api;

import dev.allot.gateway.lane.Precondition;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.PoolCalls;

/** Keeps a change that a stalled peer comes to late from undoing those made since. */
final class Revisions {
  static final String PARAMETER = "revision";

  private Revisions() {}

  /** The pool, for a change that applies only to the revision that the request names, if any. */
  static PoolCalls namedIn(ApiRequest request) {
    Long revision = request.number(PARAMETER, 0, Long.MAX_VALUE);
    return request
        .pool()
        .onlyIf(revision == null ? Precondition.NONE : Precondition.revisionIs(revision));
  }
}
