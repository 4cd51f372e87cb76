package dev.allot.shard.model;

/** What has become of the item that a task waits for. */
public enum ItemEnding {
  SUCCEEDED,
  SKIPPED,
  FAILED,
  MISSING
}
