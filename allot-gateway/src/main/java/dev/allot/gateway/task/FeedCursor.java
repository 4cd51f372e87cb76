package dev.allot.gateway.task;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import dev.allot.api.ApiException;
import dev.allot.codec.Codec;
import dev.allot.shard.model.FeedPart;
import dev.allot.shard.result.FeedPosition;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A place in the result feed. It has a position in each shard, so it means the same at every peer
 * and through every failover.
 *
 * @param sinceMs see {@link dev.allot.shard.result.FeedQuery}
 */
record FeedCursor(List<FeedPosition> positions, long sinceMs) {
  /** The reader takes whatever is still kept. */
  static final long NO_DATE = Long.MAX_VALUE;

  static FeedCursor start(int shards) {
    return new FeedCursor(
        IntStream.range(0, shards).mapToObj(FeedPosition::unread).toList(), NO_DATE);
  }

  /** Each shard's block, then each one's stamp with a bit for idle, and then the date. */
  String text() {
    int shards = positions.size();
    long[] numbers = new long[2 * shards + 1];
    for (FeedPosition at : positions) {
      numbers[at.shard()] = at.block();
      numbers[shards + at.shard()] = 2L * at.stamp() + (at.idle() ? 1 : 0);
    }
    numbers[2 * shards] = Math.max(0, sinceMs);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Codec.PLAIN.encode(numbers));
  }

  static FeedCursor parse(String text, int shards) {
    try {
      long[] numbers = Codec.PLAIN.decode(Base64.getUrlDecoder().decode(text), long[].class);
      checkArgument(numbers != null && numbers.length == 2 * shards + 1);
      checkArgument(Longs.min(numbers) >= 0);
      return new FeedCursor(
          IntStream.range(0, shards)
              .mapToObj(shard -> position(shard, numbers[shard], numbers[shards + shard]))
              .toList(),
          numbers[2 * shards]);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw ApiException.invalid("after: not a cursor of this pool");
    }
  }

  private static FeedPosition position(int shard, long block, long mark) {
    return new FeedPosition(
        shard, block, (int) (mark / 2), mark % 2 == 1 || block == FeedPart.OLDEST);
  }
}
