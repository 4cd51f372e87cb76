package dev.allot.peer;

import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.PoolApi;

/** Watches for the moment when no task runs in the whole pool, so that no result is on its way. */
final class IdleWatch {
  /** A status leaves out a lane that has only just begun to run, until gossip has brought it. */
  private static final long GOSSIP_MS = 1500;

  /** Longer than a failover. Shards that are silent for this long record nothing anyway. */
  private static final long SILENCE_MS = 6000;

  private final Loop loop;
  private final PoolApi api;
  private final boolean workerOnly;
  private boolean watching;
  private boolean asking;
  private boolean quiet;
  private long busyAtMs;

  IdleWatch(Loop loop, PoolApi api, boolean workerOnly) {
    this.workerOnly = workerOnly;
    this.loop = loop;
    this.api = api;
  }

  /** Each call also asks again, so it must be repeated. */
  boolean hasCome() {
    // No other peer's result needs a worker, and it may make no call.
    if (workerOnly) {
      return true;
    }
    if (!watching) {
      watching = true;
      busyAtMs = loop.nowMs();
    }
    if (!asking) {
      asking = true;
      api.status(Reply.of(this::hear, _ -> asking = false));
    }
    return loop.nowMs() - busyAtMs >= (quiet ? GOSSIP_MS : SILENCE_MS);
  }

  private void hear(PoolStatus status) {
    asking = false;
    if (status.lanes().stream().anyMatch(IdleWatch::busy)) {
      quiet = false;
      busyAtMs = loop.nowMs();
    } else {
      quiet |= status.lanes().stream().allMatch(lane -> lane.running() != null);
    }
  }

  private static boolean busy(PoolStatus.Lane lane) {
    return (lane.running() != null && lane.running() > 0)
        || (lane.suspended() != null && lane.suspended() > 0);
  }
}
