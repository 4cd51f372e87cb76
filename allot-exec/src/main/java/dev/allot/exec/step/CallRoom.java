package dev.allot.exec.step;

import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import java.util.concurrent.Semaphore;

/**
 * Bounds one job's open calls of srun, each of which takes a descriptor. A running step's own call
 * comes after those of all waiting steps, so a large farm may borrow from what all jobs share.
 */
final class CallRoom {
  private static final int OWN = 1024;
  private static final long LOOK_MS = 100;
  private static final Semaphore SHARED =
      new Semaphore(Math.clamp(Kernel.softLimit(Linux.RLIMIT_NOFILE) / 4, 0, 1 << 17));

  private int open;

  synchronized void take() throws InterruptedException {
    while (open >= OWN && !SHARED.tryAcquire()) {
      wait(LOOK_MS);
    }
    open++;
  }

  synchronized void giveBack() {
    if (--open >= OWN) {
      SHARED.release();
    }
    notifyAll();
  }
}
