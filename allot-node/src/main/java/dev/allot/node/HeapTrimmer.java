package dev.allot.node;

import dev.allot.env.Loop;
import java.lang.management.ManagementFactory;

/**
 * Asks for a full collection once the heap is mostly garbage. The parallel collector would rather
 * grow to its limit, so a busy peer with a few MiB alive would come to hold 2 GiB.
 */
final class HeapTrimmer {
  private static final long CHECK_EVERY_MS = 5_000;

  /**
   * Twice the young generation, so that a collection is minutes from the last even at full rate.
   */
  private static final long SLACK_BYTES = 256 << 20;

  private long liveBytes;

  static void start(Loop loop) {
    loop.everyMs(CHECK_EVERY_MS, new HeapTrimmer()::check);
  }

  private void check() {
    if (usedBytes() > 2 * liveBytes + SLACK_BYTES && collectsOnlyWhenFull()) {
      System.gc();
      liveBytes = usedBytes();
    }
  }

  /** The others clean the old generation as it runs, and would stop the loop for a full one. */
  private static boolean collectsOnlyWhenFull() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .anyMatch(collector -> collector.getName().contains("MarkSweep"));
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
