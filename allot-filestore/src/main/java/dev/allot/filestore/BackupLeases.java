package dev.allot.filestore;

import java.io.IOException;
import java.time.Duration;

/**
 * Holds up deletions while a backup copies objects, as its rows may name some that the pool has
 * stopped needing since. A backup takes its lease before its first page. A sweep looks for leases
 * after it has marked, so a backup that it misses has rows that are newer than those marks.
 */
final class BackupLeases {
  private static final String FOLDER = "backups/";

  /** Clients renew several times as often. */
  static final long LASTS_MS = Duration.ofMinutes(2).toMillis();

  private BackupLeases() {}

  static String keyOf(String lease) {
    return FOLDER + lease;
  }

  static void requireNone(ObjectStore store, long storeTimeMs) throws IOException {
    for (ObjectStore.Listed lease : store.list(FOLDER)) {
      if (lease.writtenAtMs() > storeTimeMs - LASTS_MS) {
        throw new IOException("a backup is copying them");
      }
      // Its client has gone, unless it has just renewed it.
      if (lease.writtenAtMs() < storeTimeMs - LaneSweep.LONGEST_GRACE_MS) {
        store.delete(lease.key());
      }
    }
  }
}
