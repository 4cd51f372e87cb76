package dev.allot.shard.model;

import java.util.List;

/**
 * A stretch of one shard's results, in the lanes asked for.
 *
 * @param stamp that of the block before the next
 */
public record FeedPart(
    int shard, long nextBlock, int stamp, List<ResultBlock.LaneResults> results, Status status) {
  /** The position before every result that is kept. */
  public static final long OLDEST = 0;

  public enum Status {
    AT_END,
    /** Further results follow this stretch. */
    MORE,
    /** The results asked for are no longer kept. */
    EXPIRED,
    /** The reader has seen results that the shard does not have, and never will. */
    DIVERGED
  }
}
