package dev.allot.filestore;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets a sweep withdraw its {@link DoomedList} before its peer exits. An interrupt would leave a
 * deletion in doubt.
 */
final class SweepExit {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Lock listStands = new ReentrantLock();
  private volatile boolean wanted;

  boolean isWanted() {
    return wanted;
  }

  void check() throws IOException {
    if (wanted) {
      throw new IOException("this peer is leaving");
    }
  }

  <T> void holdOffFor(T item, Parallel.Step<T> work) throws IOException {
    listStands.lock();
    try {
      check();
      work.take(item);
    } finally {
      listStands.unlock();
    }
  }

  /** Returns once no list stands or will, or the store has been too slow for that. */
  void await() {
    wanted = true;
    if (Uninterruptibles.tryLockUninterruptibly(listStands, PATIENCE)) {
      listStands.unlock();
    }
  }
}
