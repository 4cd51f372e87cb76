package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of one shard's snapshot.
 *
 * @param rows only a peer can read them
 * @param next the cursor of the next page, or null if this is the last
 * @param objects what its rows name in the file store, if that was asked for
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too large to copy.
public record BackupPage(byte[] rows, @Nullable String next, @Nullable List<BackupObject> objects) {
  /** The count of pages that a shard gives once its restore has finished, so that it needs none. */
  public static final int FINISHED = Integer.MAX_VALUE;

  public BackupPage(byte[] rows, @Nullable String next) {
    this(rows, next, null);
  }
}
