package dev.allot.shard.store;

import dev.allot.env.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has an owner's shards append the claims and results of backlogs at the same moments. A commit
 * takes eight packets and five syncs, however little is in it, and those of one turn share them.
 * Any other write leaves at once, with all that waited in its batch. See journal/fewer-packets.md.
 */
public final class SharedCommits {
  /** With fewer writes in the time that one may wait, or less patience, few would meet. */
  private static final int LEAST_THAT_MEET = 2;

  private static final long LEAST_PATIENCE_MS = 5;

  private final Loop loop;

  /** With the number of the batch that was open. */
  private final Map<ShardBatch, Long> waiting = new LinkedHashMap<>();

  private long secondEndsAtMs;
  private int inSecond;
  private int inLastSecond;
  private long lastMs = Long.MIN_VALUE;
  private long nextMs = Long.MAX_VALUE;
  private Loop.@Nullable Timer timer;

  public SharedCommits(Loop loop) {
    this.loop = loop;
  }

  /** Runs the work now. Its writes wait only if some others have gone less than this long ago. */
  public void within(long patienceMs, ShardBatch batch, Runnable work) {
    if (patienceMs < LEAST_PATIENCE_MS || countInSecond() * patienceMs < LEAST_THAT_MEET * 1_000) {
      work.run();
      return;
    }
    batch.withoutHurry(work);
    waiting.put(batch, batch.number());
    long dueMs = Math.max(loop.nowMs(), lastMs + patienceMs);
    if (dueMs < nextMs) {
      nextMs = dueMs;
      if (timer != null) {
        timer.cancel();
      }
      timer = loop.afterMs(dueMs - loop.nowMs(), this::release);
    }
  }

  /** Counts this write, and gives the count of the last whole second. */
  private int countInSecond() {
    if (loop.nowMs() >= secondEndsAtMs) {
      inLastSecond = loop.nowMs() < secondEndsAtMs + 1_000 ? inSecond : 0;
      inSecond = 0;
      secondEndsAtMs = loop.nowMs() + 1_000;
    }
    inSecond++;
    return inLastSecond;
  }

  /** A shard that has closed meanwhile is never appended, whatever its batch says. */
  private void release() {
    timer = null;
    lastMs = loop.nowMs();
    nextMs = Long.MAX_VALUE;
    waiting.forEach(
        (batch, number) -> {
          if (batch.number() == number && batch.used()) {
            batch.use();
          }
        });
    waiting.clear();
  }
}
