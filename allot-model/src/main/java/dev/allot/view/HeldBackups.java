package dev.allot.view;

import dev.allot.api.Since;

/**
 * The backups whose files the store keeps, by random ids. The pool remembers them, and not the
 * store, which may be away or full.
 *
 * @param count how many have been read
 * @param newest the last that was read to its end. Its client may yet have failed.
 * @param saved the last that its client has on a disk, or 0
 */
@Since(6)
public record HeldBackups(long count, long newest, long saved) {
  public static final HeldBackups NONE = new HeldBackups(0, 0, 0);

  HeldBackups withNewest(long id) {
    return new HeldBackups(count + 1, id, saved);
  }

  HeldBackups withNewestSaved() {
    return new HeldBackups(count, newest, newest);
  }
}
