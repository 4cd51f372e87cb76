package dev.allot.replication;

/**
 * When this incarnation's store last failed to keep what it may have synced. Zero means never.
 *
 * @param erasedEpoch it was damaged, and is now as good as another disk
 * @param reopenedEpoch it was opened again after a failure, and is now as good as a restarted one
 */
public record Lapses(long erasedEpoch, long reopenedEpoch) {
  boolean sameDiskSince(long term) {
    return erasedEpoch < term;
  }

  boolean unbrokenSince(long term) {
    return sameDiskSince(term) && reopenedEpoch < term;
  }
}
