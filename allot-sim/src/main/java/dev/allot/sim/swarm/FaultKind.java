package dev.allot.sim.swarm;

/** What can go wrong in a storm. */
enum FaultKind {
  CRASH,
  SILENT_DEATH,
  POWER_CUT,
  PAUSE,
  SPLIT,
  ONE_WAY_SPLIT,
  BAD_WEATHER,
  SLOW_NETWORK,
  GOSSIP_LAG,
  /** Some peers hear of new views late, and of all else on time. */
  VIEW_LAG,
  CLOCK_JUMP,
  SLOW_DISK,
  FULL_DISK,
  EMPTY_DISK,
  OLD_DISK,
  DAMAGED_DISK,
  /** A machine dies for good, and a new one joins. */
  REPLACEMENT,
  /** Peers drain, and each disk is wiped the moment that its peer says it is drained. */
  LEAVE,
  /** Peers get SIGTERM: they end their tasks, each within its grace period, and then exit. */
  SHUTDOWN,
  JOIN,
  /** Peers lose power, and come back at each other's addresses, some of them late. */
  NEW_ADDRESSES,
  BROKEN_LINK
}
