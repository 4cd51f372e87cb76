package dev.allot.shard.result;

import java.util.List;

/**
 * A stretch of one shard's results, in the lanes asked for.
 *
 * @param expired the results asked for are no longer kept
 * @param more further results follow this stretch
 */
public record FeedPart(
    int shard,
    long nextBlock,
    List<ResultBlock.LaneResults> results,
    boolean expired,
    boolean more) {
  /** The position before every result that is kept. */
  public static final long OLDEST = 0;
}
