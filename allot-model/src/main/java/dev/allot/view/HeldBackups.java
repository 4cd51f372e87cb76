package dev.allot.view;

import dev.allot.api.Since;

/**
 * The backups of 0.8.0, by random ids. They hold no files, so the store keeps theirs until a backup
 * that does has been saved.
 *
 * @param count how many have been read
 * @param newest the last that was read to its end. Its client may yet have failed.
 * @param saved the last that its client has on a disk, or 0
 */
@Since(6)
public record HeldBackups(long count, long newest, long saved) {
  public static final HeldBackups NONE = new HeldBackups(0, 0, 0);

  public boolean any() {
    return newest != 0;
  }

  HeldBackups withNewest(long id) {
    return new HeldBackups(count + 1, id, saved);
  }

  HeldBackups withNewestSaved() {
    return new HeldBackups(count, newest, newest);
  }
}
