package dev.allot.gateway.task;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import dev.allot.api.ApiException;
import dev.allot.codec.Codec;
import java.io.UncheckedIOException;
import java.util.Base64;

/**
 * A place in the result feed, as text. It is the next block of each shard, so it means the same at
 * every peer and through every failover.
 */
final class FeedCursor {
  private FeedCursor() {}

  static String of(long[] blocks) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Codec.PLAIN.encode(blocks));
  }

  static long[] parse(String cursor, int shards) {
    try {
      long[] blocks = Codec.PLAIN.decode(Base64.getUrlDecoder().decode(cursor), long[].class);
      checkArgument(blocks != null && blocks.length == shards && Longs.min(blocks) >= 0);
      return blocks;
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw ApiException.invalid("after: not a cursor of this pool");
    }
  }
}
