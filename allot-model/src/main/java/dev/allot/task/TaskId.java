package dev.allot.task;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names a task in the pool. Its text says where the task is stored, so no index is needed. */
public record TaskId(int shard, TaskRef ref) {
  private static final int RADIX = 36;
  private static final Pattern TEXT =
      Pattern.compile("([0-9a-z]{1,2})-([0-9a-z]{1,12})-([0-9a-z]{1,12})");

  /** Null if no task could have this id. */
  public static @Nullable TaskId parse(String text) {
    var parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    TaskRef ref =
        new TaskRef(Long.parseLong(parts.group(2), RADIX), Long.parseLong(parts.group(3), RADIX));
    return new TaskId(Integer.parseInt(parts.group(1), RADIX), ref);
  }

  @Override
  public String toString() {
    return Integer.toString(shard, RADIX)
        + "-"
        + Long.toString(ref.queue(), RADIX)
        + "-"
        + Long.toString(ref.index(), RADIX);
  }
}
