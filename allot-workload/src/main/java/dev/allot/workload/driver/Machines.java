package dev.allot.workload.driver;

import java.util.List;

/**
 * The acts from which faults are made. Those for one peer take effect in the order of the calls. An
 * act that cannot be done must fail the run.
 */
public interface Machines {
  /**
   * Peers that are cut off from all others, though not from each other or from the load.
   *
   * @param oneWay only what they send is lost
   */
  record Split(List<Integer> peers, boolean oneWay) {}

  /** The voter that proposes, and then the owners of these lanes' shards, a lane at a time. */
  default List<Integer> peersWithDuties(List<String> lanes) {
    throw new UnsupportedOperationException("only the simulator can aim a fault");
  }

  /** Starts a stopped peer on its disk, or a new peer if the number has not been used. */
  void start(int peer);

  /** Ends the process without warning. */
  void kill(int peer);

  /** Asks the peer to leave cleanly, and calls back once its process has ended. */
  void leave(int peer, Runnable onLeft);

  void pause(int peer);

  void resume(int peer);

  /** Empties the disk of a stopped peer. */
  void wipeDisk(int peer);

  /** Keeps a copy of the disk as it is now, under a number that is used once in a run. */
  void copyDisk(int peer, int copy);

  /** Puts a copy back on a stopped peer. */
  void restoreDisk(int peer, int copy);

  /** Replaces the splits in force. They may overlap, and an empty list heals the network. */
  void setSplits(List<Split> splits);

  /** Delays all gossip by this much from now on, also on peers started later. */
  void setGossipLag(long lagMs);

  /** Makes each of the peer's syncs take this much longer, also after a restart. */
  void setDiskDelay(int peer, long delayMs);

  /** Delays what the peer sends to other peers, and drops that fraction of its packets. */
  void setNetworkDelay(int peer, long delayMs, double loss);

  /** Sets how far the peer's wall clock is from true time, also after a restart. */
  void setClockOffset(int peer, long offsetMs);
}
