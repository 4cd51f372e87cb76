package dev.allot.replication.state;

/**
 * When this store last failed to keep what it may have synced. Zero means never.
 *
 * @param damagedEpoch it was damaged, and what is left of it vouches for no earlier term
 * @param reopenedEpoch it was opened again after a failure, and is now as good as a restarted one
 * @param faultedEpoch it failed in any way, and may lack what it had been given but had not synced
 */
public record Lapses(long damagedEpoch, long reopenedEpoch, long faultedEpoch) {
  public boolean sameDiskSince(long term) {
    return damagedEpoch < term;
  }

  public boolean unbrokenSince(long term) {
    return sameDiskSince(term) && reopenedEpoch < term;
  }

  public boolean faultlessSince(long term) {
    return unbrokenSince(term) && faultedEpoch < term;
  }
}
