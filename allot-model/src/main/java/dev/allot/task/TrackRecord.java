package dev.allot.task;

import dev.allot.api.Since;

/** How a lane's commands have lately fared, which tells a worker what a failure would mean. */
@Since(7)
public enum TrackRecord {
  /** They succeed or last, so a quick failure speaks against the worker. */
  WORKS,

  /** They fail on others, and most workers fail commands, so no machine is to blame. */
  FAILS_ANYWHERE
}
