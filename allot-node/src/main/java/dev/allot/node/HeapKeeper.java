package dev.allot.node;

import dev.allot.env.Loop;
import dev.allot.env.Store;

/**
 * Asks for a full collection when the peer first holds a replica, and whenever the heap has
 * doubled.
 *
 * <p>The serial collector sizes the heap only in a full collection, and left alone it runs one only
 * at the heap's limit. Until then garbage piles up in the old generation, and a peer keeps the tiny
 * young generation that suits an idle one. With replicas it would fill that twice a second, and one
 * start in a hundred would meet a pause.
 */
final class HeapKeeper {
  private static final long CHECK_MS = 2000;

  private final Store store;
  private long sizedBytes = Runtime.getRuntime().totalMemory();
  private boolean sizedForReplicas;

  HeapKeeper(Store store) {
    this.store = store;
  }

  void start(Loop loop) {
    check();
    loop.everyMs(CHECK_MS, this::check);
  }

  private void check() {
    if (!sizedForReplicas && store.exists()) {
      sizedForReplicas = true;
      resize();
    } else if (Runtime.getRuntime().totalMemory() >= 2 * sizedBytes) {
      resize();
    }
  }

  private void resize() {
    System.gc();
    sizedBytes = Runtime.getRuntime().totalMemory();
  }
}
