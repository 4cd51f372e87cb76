package dev.allot.shard.result;

import dev.allot.shard.model.FeedPart;

/**
 * A reader's place in one shard's results.
 *
 * @param block the next to read, or {@link FeedPart#OLDEST}
 * @param stamp that of the block before; 0 if it is not known
 * @param idle the reader has not been reading here, as its lanes did not use the shard
 */
public record FeedPosition(int shard, long block, int stamp, boolean idle) {
  public static FeedPosition unread(int shard) {
    return new FeedPosition(shard, FeedPart.OLDEST, 0, true);
  }

  public FeedPosition idling(boolean now) {
    return new FeedPosition(shard, block, stamp, now);
  }
}
