package dev.allot.shard;

import java.util.List;

/**
 * A stretch of one shard's results.
 *
 * @param blocks encoded {@link ResultBlock}s, which the owner passes on unread
 * @param expired the results asked for are no longer kept
 */
public record FeedPart(int shard, long nextBlock, List<byte[]> blocks, boolean expired) {
  /** The position before every result that is kept. */
  public static final long OLDEST = 0;
}
