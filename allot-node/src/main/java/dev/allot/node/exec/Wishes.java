package dev.allot.node.exec;

import dev.allot.node.exec.linux.Descriptor;
import org.jspecify.annotations.Nullable;

/**
 * What other threads want of a run. They only note it and wake the run's thread, which brings the
 * processes to that state, so none of them waits for a system call that can be slow.
 */
final class Wishes {
  private boolean kill;
  private boolean terminate;
  private boolean freeze;
  private @Nullable String breach;
  private @Nullable Descriptor alarm;

  synchronized void kill() {
    kill = true;
    wake();
  }

  /** Kills the run for going over a limit. The first reason stands. */
  synchronized void fail(String reason) {
    if (breach == null) {
      breach = reason;
    }
    kill();
  }

  synchronized void setTerminate(boolean wanted) {
    terminate = wanted;
    wake();
  }

  synchronized void setFreeze(boolean wanted) {
    freeze = wanted;
    wake();
  }

  synchronized void wake() {
    notifyAll();
    if (alarm != null) {
      alarm.raise();
    }
  }

  /** Sets what the run's thread waits on. It must be taken away before it is closed. */
  synchronized void setAlarm(@Nullable Descriptor event) {
    alarm = event;
  }

  /** Waits while the run is frozen. Returns false if it is not to begin at all. */
  synchronized boolean awaitStart() throws InterruptedException {
    while (freeze && !kill) {
      wait();
    }
    return !kill;
  }

  synchronized boolean killWanted() {
    return kill;
  }

  synchronized boolean terminateWanted() {
    return terminate;
  }

  synchronized boolean freezeWanted() {
    return freeze;
  }

  synchronized @Nullable String breach() {
    return breach;
  }
}
