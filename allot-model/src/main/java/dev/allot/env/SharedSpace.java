package dev.allot.env;

/**
 * A fixed amount of memory that many users draw on, shared by dynamic thresholds (Choudhury and
 * Hahne): a user may take more only while it holds less than is free. So one user gets half, each
 * of n greedy users gets 1/(n + 1), and a newcomer always finds room.
 */
public final class SharedSpace {
  private final long capacityBytes;
  private long usedBytes;

  public SharedSpace(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Whether a user that holds this much may take one more item, of any size. */
  public boolean admits(long heldBytes) {
    return heldBytes < capacityBytes - usedBytes;
  }

  /** Counts bytes in, or if negative out. */
  public void add(long bytes) {
    usedBytes += bytes;
  }
}
