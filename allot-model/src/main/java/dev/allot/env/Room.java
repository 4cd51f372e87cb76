package dev.allot.env;

/** How much room a store has left. Each step gives up more, so that the rest can go on. */
public enum Room {
  AMPLE,

  /** No new tasks are taken. Those that wait still run. */
  LOW,

  /** No task starts either, which leaves the rest of the disk to expiry. */
  SHORT,

  /** Nothing expires either, until a compaction has given back what deletions took. */
  SCARCE,

  /** The store lives on its reserve, which is for cancels and for running tasks to finish. */
  RESERVE,
  /** Running tasks get no more allowance, which leaves the rest of the reserve to cancels. */
  LAST_OF_RESERVE,

  /** Nothing can be written. */
  NONE;

  /** The most that a store on a disk of this size wants free before it takes new tasks. */
  public static long mostMarginBytes(long totalBytes) {
    return Math.clamp(totalBytes / 10, 64L << 20, 2048L << 20);
  }

  public boolean atLeast(Room other) {
    return compareTo(other) <= 0;
  }
}
