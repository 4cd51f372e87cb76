package dev.allot.filestore;

import java.io.IOException;
import java.time.Duration;
import java.util.regex.Pattern;

/**
 * Holds up deletions while a backup copies objects, as its rows may name some that the pool has
 * stopped needing since. A backup takes its lease before its first page. A sweep looks for leases
 * after it has marked, so a backup that it misses has rows that are newer than those marks.
 */
final class BackupLeases {
  private static final String FOLDER = "backups/";
  private static final Pattern KEY = Pattern.compile(FOLDER + "[0-9a-f-]{1,64}");

  /** Clients renew several times as often. */
  static final long LASTS_MS = Duration.ofMinutes(2).toMillis();

  private BackupLeases() {}

  static String keyOf(String lease) {
    return FOLDER + lease;
  }

  static void requireNone(ObjectStore store, long storeTimeMs) throws IOException {
    store.forEach(
        FOLDER,
        lease -> {
          // An operator may well keep backups in a folder of that name.
          if (lease.bytes() != 1 || !KEY.matcher(lease.key()).matches()) {
            return;
          }
          if (lease.writtenAtMs() > storeTimeMs - LASTS_MS) {
            throw new IOException("a backup is copying them");
          }
          // Its client has gone, unless it has just renewed it.
          if (lease.writtenAtMs() < storeTimeMs - LaneSweep.LONGEST_GRACE_MS) {
            store.delete(lease.key());
          }
        });
  }
}
