package dev.allot.node.net;

/**
 * The bounds of a link. Patience is counted in ticks of the peer's own loop, so a peer that was
 * paused does not blame its links.
 *
 * @param silentTicks how long sent data may go unanswered before its connection is replaced
 * @param idleTicks how long a link stays open unused
 * @param linkQueueBytes a link with this much unsent drops further messages
 * @param totalQueueBytes shared by all links, so that those that are stuck leave room for the rest
 * @param arrivingBytes for the frames that are on their way in, each of which is decoded into as
 *     much again
 */
record LinkLimits(
    long tickMs,
    int silentTicks,
    int idleTicks,
    long linkQueueBytes,
    long totalQueueBytes,
    long arrivingBytes) {
  static final LinkLimits DEFAULT = new LinkLimits(1000, 6, 120, 64L << 20, 256L << 20);

  LinkLimits(
      long tickMs, int silentTicks, int idleTicks, long linkQueueBytes, long totalQueueBytes) {
    this(
        tickMs,
        silentTicks,
        idleTicks,
        linkQueueBytes,
        totalQueueBytes,
        Runtime.getRuntime().maxMemory() / 3);
  }
}
