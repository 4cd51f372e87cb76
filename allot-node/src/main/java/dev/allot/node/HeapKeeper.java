package dev.allot.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.allot.env.Loop;
import dev.allot.env.Store;
import dev.allot.node.loop.Threads;
import java.lang.management.ManagementFactory;

/**
 * Keeps the heap small on a peer with no replica, and roomy on one that has some.
 *
 * <p>The serial collector sizes the heap only in a full collection, and left alone it runs one only
 * at the heap's limit. Until then garbage piles up in the old generation, and the young one stays
 * tiny. A peer with replicas would fill it twice a second, and one start in a hundred would meet a
 * pause. So this asks for a full collection at the first replica, and whenever the heap has
 * doubled.
 */
final class HeapKeeper {
  private static final long CHECK_MS = 2000;
  private static final int LEAST_FREE_PERCENT = 70;
  private static final int MOST_FREE_PERCENT = 90;

  private final Store store;
  private boolean holdsReplicas;
  private volatile long sizedBytes = Runtime.getRuntime().totalMemory();

  HeapKeeper(Store store) {
    this.store = store;
  }

  void start(Loop loop) {
    check();
    loop.everyMs(CHECK_MS, this::check);
  }

  private void check() {
    if (!holdsReplicas && store.exists()) {
      holdsReplicas = true;
      // The first use of the management interface is too slow for the protocol's thread.
      Threads.onDemand("heap", 1).execute(this::makeRoom);
    } else if (Runtime.getRuntime().totalMemory() >= 2 * sizedBytes) {
      resize();
    }
  }

  private void makeRoom() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    jvm.setVMOption("MaxHeapFreeRatio", Integer.toString(MOST_FREE_PERCENT));
    jvm.setVMOption("MinHeapFreeRatio", Integer.toString(LEAST_FREE_PERCENT));
    resize();
  }

  private void resize() {
    System.gc();
    sizedBytes = Runtime.getRuntime().totalMemory();
  }
}
