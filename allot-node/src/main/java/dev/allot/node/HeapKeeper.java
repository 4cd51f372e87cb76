package dev.allot.node;

import dev.allot.env.Loop;

/**
 * Asks for a full collection whenever the heap has doubled.
 *
 * <p>The serial collector sizes the heap only in a full collection, and left alone it runs one only
 * at the heap's limit. Until then garbage piles up in the old generation, and a busy peer keeps the
 * tiny young generation that suits an idle one.
 */
final class HeapKeeper {
  private static final long CHECK_MS = 2000;

  private long sizedBytes = Runtime.getRuntime().totalMemory();

  void start(Loop loop) {
    loop.everyMs(CHECK_MS, this::check);
  }

  private void check() {
    if (Runtime.getRuntime().totalMemory() >= 2 * sizedBytes) {
      System.gc();
      sizedBytes = Runtime.getRuntime().totalMemory();
    }
  }
}
