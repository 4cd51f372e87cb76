package dev.allot.shard;

import dev.allot.api.Task;
import java.util.List;

/**
 * Results that were recorded together. A shard's blocks are numbered in order, and form its feed.
 */
public record ResultBlock(long ageMs, List<Entry> entries) {

  /** A finished task, and the id of its lane. */
  public record Entry(int lane, Task task) {}
}
