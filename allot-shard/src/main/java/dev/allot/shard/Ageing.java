package dev.allot.shard;

import dev.allot.env.Loop;
import dev.allot.replication.ShardLog;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import java.util.List;

/**
 * Adds the time in which a shard is served to its age. An idle owner would never learn that it is
 * cut off, so the age runs only a little ahead of the last time that the replicas confirmed it.
 */
final class Ageing {
  /** A longer gap between two ticks is a pause, or a jump of the clock. */
  private static final long LONGEST_TICK_MS = 1_000;

  private static final long MOST_UNCONFIRMED_MS = 60_000;
  private static final int UNCONFIRMED_PARTS_OF_RETENTION = 20;

  private final ShardState state;
  private final ShardBatch batch;
  private final ShardLog log;
  private final Loop loop;
  private long tickedAtMs;
  private long confirmedAgeMs;
  private boolean confirming;

  Ageing(ShardState state, ShardBatch batch, ShardLog log, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.log = log;
    this.loop = loop;
    tickedAtMs = loop.nowMs();
    confirmedAgeMs = state.ageMs;
  }

  void tick(long retentionMs) {
    long elapsedMs = Math.min(loop.nowMs() - tickedAtMs, LONGEST_TICK_MS);
    tickedAtMs = loop.nowMs();
    if (!batch.writable()) {
      return;
    }
    long leadMs =
        Math.clamp(
            retentionMs / UNCONFIRMED_PARTS_OF_RETENTION, LONGEST_TICK_MS, MOST_UNCONFIRMED_MS);
    state.ageMs += Math.clamp(confirmedAgeMs + leadMs - state.ageMs, 0, elapsedMs);
    if (!confirming && state.ageMs - confirmedAgeMs >= leadMs / 2) {
      confirming = true;
      long askedAtAgeMs = state.ageMs;
      log.append(
          List.of(),
          () -> {
            confirming = false;
            confirmedAgeMs = askedAtAgeMs;
          });
    }
  }
}
