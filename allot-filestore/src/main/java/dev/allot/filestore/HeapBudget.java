package dev.allot.filestore;

import dev.allot.api.FileSet;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the lists of files that are in the heap at once, by the size of their JSON. A list takes
 * several times that. No lane gets over half, and a short list never waits.
 */
final class HeapBudget {
  private static final int SHORT_BYTES = 64 << 10;

  private final long totalBytes;
  private final Map<Long, Long> heldByLane = new HashMap<>();
  private long heldBytes;

  HeapBudget(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  static HeapBudget partOfHeap(int parts) {
    return new HeapBudget(Runtime.getRuntime().maxMemory() / parts);
  }

  /** What one list holds. */
  final class Share implements AutoCloseable {
    private final long lane;
    private long bytes;

    private Share(long lane) {
      this.lane = lane;
    }

    /**
     * For a list that is still growing. It asks only once, so that two never wait for each other.
     * It may overdraw the budget by its own size, or it would wait for all of its lane's uploads.
     */
    void growTo(long listBytes) throws InterruptedIOException {
      if (bytes == 0 && listBytes > SHORT_BYTES) {
        synchronized (HeapBudget.this) {
          resize(listBytes);
          long most = Math.min(FileSet.MAX_BYTES, totalBytes / 2);
          add(lane, most - bytes);
          bytes = most;
        }
      }
    }

    void resize(long listBytes) throws InterruptedIOException {
      long next = listBytes <= SHORT_BYTES ? 0 : Math.min(listBytes, totalBytes / 2);
      synchronized (HeapBudget.this) {
        try {
          while (next > bytes && !fits(lane, next - bytes)) {
            HeapBudget.this.wait();
          }
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted");
        }
        add(lane, next - bytes);
      }
      bytes = next;
    }

    @Override
    public void close() {
      add(lane, -bytes);
      bytes = 0;
    }
  }

  /** Waits for room. */
  Share take(long lane, long listBytes) throws InterruptedIOException {
    var share = new Share(lane);
    share.resize(listBytes);
    return share;
  }

  private boolean fits(long lane, long more) {
    return heldBytes + more <= totalBytes
        && heldByLane.getOrDefault(lane, 0L) + more <= totalBytes / 2;
  }

  private synchronized void add(long lane, long bytes) {
    heldBytes += bytes;
    heldByLane.merge(lane, bytes, Long::sum);
    notifyAll();
  }
}
