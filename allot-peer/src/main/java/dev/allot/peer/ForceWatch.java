package dev.allot.peer;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.routing.Router;
import dev.allot.view.ReplicaSet;

/**
 * Holds back the answer to a shard's forced recovery until a view has ended its wait. That view
 * pauses the pool, so a resume that came before it would resume nothing.
 */
record ForceWatch(Loop loop, Router router, int shard, Reply<String> reply) {
  private static final long LOOK_MS = 10;
  private static final long PATIENCE_MS = 10_000;

  void answerOnceForced(String loss) {
    look(loss, router.view().shards().set(shard).term(), loop.nowMs());
  }

  private void look(String loss, long term, long sinceMs) {
    ReplicaSet set = router.view().shards().set(shard);
    if (set.term() != term || set.waiting() == null) {
      reply.ok(loss);
    } else if (loop.nowMs() - sinceMs >= PATIENCE_MS) {
      reply.fail(
          new ApiError(
              ApiError.Code.UNAVAILABLE,
              "the voters have not yet agreed to force shard %d, and may still do so; see `allot status`"
                  .formatted(shard)));
    } else {
      loop.afterMs(LOOK_MS, () -> look(loss, term, sinceMs));
    }
  }
}
