package dev.allot.shard.result;

import dev.allot.api.Task;
import java.util.List;

/** What one step of a listing found on a shard, and where the next begins. */
public record ListedPart(int shard, List<Entry> entries, Bookmark next) {
  /** A task, and the place just after it. */
  public record Entry(Task task, Bookmark after) {}
}
