package dev.allot.shard.result;

import dev.allot.task.TaskRef;

/**
 * Where a listing of a shard's tasks goes on. It names stored things, so any owner can take it up.
 * A listing follows a task's life, so one that finishes meanwhile is not missed.
 */
public record Bookmark(Stage stage, long at, long passed, long floor) {
  public static final Bookmark START = new Bookmark(Stage.UNFINISHED, 0, 0, 0);
  public static final Bookmark END = new Bookmark(Stage.END, 0, 0, 0);

  public enum Stage {
    /** At a queue and an index in it, both rising. A search for a key is at a lane. */
    UNFINISHED,
    /**
     * At a lane, rising. The wanted results of those before it are from the floor up to a block.
     */
    NARROWING,
    /** At a block of results, falling to the floor, and past some of its tasks. */
    FINISHED,
    END
  }

  public static Bookmark unfinished(long queue, long index) {
    return new Bookmark(Stage.UNFINISHED, queue, index, 0);
  }

  public static Bookmark after(TaskRef task) {
    return unfinished(task.queue(), task.index() + 1);
  }

  public static Bookmark narrowing(long lane, long toBlock, long floor) {
    return new Bookmark(Stage.NARROWING, lane, toBlock, floor);
  }

  public static Bookmark finished(long block, long passed, long floor) {
    return new Bookmark(Stage.FINISHED, block, passed, floor);
  }
}
