package dev.allot.workload.driver;

/**
 * A founded pool and a clock. The load is single-threaded: it calls these methods on one thread,
 * and every timer and answer must come back on that thread.
 *
 * <p>Peers are numbered from 0 in the order of the workload's groups. A number names a machine, and
 * outlives the incarnations that run on it.
 */
public interface Driver {
  /** True time, which no clock fault moves. Run records are stamped on the same scale. */
  long nowMicros();

  void afterMicros(long delayMicros, Runnable action);

  PeerCalls peer(int peer);

  /** The peer's listen address, as the list of members shows it. */
  String address(int peer);

  /** Asked for only when a fault needs them, so a driver that can make none may throw. */
  Machines machines();
}
