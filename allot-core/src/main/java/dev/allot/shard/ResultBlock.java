package dev.allot.shard;

import dev.allot.api.Task;
import dev.allot.codec.Codec;
import java.util.Arrays;
import java.util.List;

/**
 * Results that were recorded together. A shard's blocks are numbered in order, and form its feed.
 */
public record ResultBlock(long ageMs, List<LanePart> lanes) {

  int bytes() {
    return lanes.stream().mapToInt(part -> part.encoded().length).sum();
  }

  /** One lane's results. They stay encoded, so that an owner can pass them on unread. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record LanePart(int lane, byte[] encoded) {
    static LanePart of(int lane, List<Task> tasks) {
      return new LanePart(lane, Codec.PLAIN.encode(tasks.toArray(Task[]::new)));
    }

    public List<Task> tasks() {
      return Arrays.asList(Codec.PLAIN.decode(encoded, Task[].class));
    }
  }
}
