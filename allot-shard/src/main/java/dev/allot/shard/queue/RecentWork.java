package dev.allot.shard.queue;

/** How many of a queue's tasks have lately been at work, going by those that ended. */
final class RecentWork {
  private static final double MEMORY_MS = 3_000;

  private long beganAtMs;
  private long latestMs;
  private double workMs;

  void add(long moreMs, long nowMs) {
    beganAtMs = beganAtMs == 0 ? nowMs - moreMs : beganAtMs;
    workMs = workMs * remembered(nowMs - latestMs) + (double) moreMs;
    latestMs = nowMs;
  }

  double tasks(long nowMs) {
    double overMs = MEMORY_MS * (1 - remembered(nowMs - beganAtMs));
    return workMs * remembered(nowMs - latestMs) / Math.max(1, overMs);
  }

  private static double remembered(long afterMs) {
    return afterMs <= 0 ? 1 : StrictMath.exp((double) -afterMs / MEMORY_MS);
  }
}
