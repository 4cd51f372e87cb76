package dev.allot.exec.run;

import dev.allot.api.TaskSignal;
import dev.allot.env.Runner.Phase;
import dev.allot.exec.linux.Descriptor;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What other threads want of a run. They only note it and wake the run's thread, which brings the
 * processes to that state, so none of them waits for a system call that can be slow.
 */
public final class DesiredState {
  private final List<Runnable> askers = new ArrayList<>();
  private final Set<TaskSignal> signals = new LinkedHashSet<>();
  private final int slots;
  private double speed = 1;
  private double knownSpeed = 1;
  private boolean asleep;
  private boolean held = true;
  private @Nullable Runnable atGo;
  private long ceilingBytes = LimitWatch.NO_CEILING;
  private Phase phase = Phase.PREPARING;
  private boolean signalled;

  /** Only for its processes, so it lapses if it has found none. */
  private boolean kill;

  private boolean abandon;
  private boolean terminate;
  private boolean freeze;
  private @Nullable String breach;
  private @Nullable Descriptor alarm;

  DesiredState(int slots) {
    this.slots = slots;
  }

  /** Lets a run begin. If it is ready, that takes no other thread. */
  synchronized void go(double firstSpeed) {
    speed = firstSpeed;
    knownSpeed = firstSpeed;
    held = false;
    if (atGo != null && !killWanted()) {
      atGo.run();
    }
    notifyAll();
  }

  synchronized boolean held() {
    return held;
  }

  /** Returns once the action has run at {@link #go}, or once the run is to be killed. */
  synchronized void awaitGo(Runnable action) throws InterruptedException {
    if (!held && !killWanted()) {
      action.run();
    }
    atGo = action;
    try {
      while (held && !killWanted()) {
        wait();
      }
    } finally {
      atGo = null;
    }
  }

  synchronized Phase phase() {
    return phase;
  }

  synchronized boolean signalled() {
    return signalled;
  }

  synchronized void begin() {
    phase = phase == Phase.PREPARING ? Phase.RUNNING : phase;
  }

  /** No process is left. An order to end that has reached none of the task's own is void. */
  synchronized void end(boolean terminated, boolean killed) {
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      signalled = terminated || killed;
      kill &= killed;
      terminate = false;
    }
  }

  synchronized void killProcesses() {
    kill |= phase != Phase.ENDED;
    wake();
  }

  /** Also gives up what it has yet to deliver. */
  public synchronized void kill() {
    abandon = true;
    wake();
  }

  /** Kills the run for going over a limit. The first reason stands. */
  public synchronized void fail(String reason) {
    if (breach == null) {
      breach = reason;
    }
    kill();
  }

  synchronized void setTerminate(boolean wanted) {
    terminate = wanted && phase != Phase.ENDED;
    wake();
  }

  synchronized void signal(TaskSignal signal) {
    signals.add(signal);
    wake();
  }

  synchronized List<TaskSignal> takeSignals() {
    List<TaskSignal> taken = List.copyOf(signals);
    signals.clear();
    return taken;
  }

  synchronized void setFreeze(boolean wanted) {
    freeze = wanted;
    wake();
  }

  /** Wakes nobody: see {@link RightOfWay}. */
  synchronized void setSpeed(double wanted) {
    speed = wanted;
  }

  synchronized void setAsleep(boolean sleeps) {
    asleep = sleeps;
  }

  synchronized double givenSlots() {
    return freeze ? 0 : slots * speed;
  }

  /** The cores that it would keep from a new task, by the speed that its thread knows of. */
  synchronized int slotsComingFirst() {
    return (speed == 1 || knownSpeed == 1) && !asleep && !freeze ? slots : 0;
  }

  synchronized boolean owesAStepBack() {
    return speed < 1 && slotsComingFirst() > 0;
  }

  synchronized void setCeiling(long bytes) {
    if (bytes != ceilingBytes) {
      ceilingBytes = bytes;
      wake();
    }
  }

  synchronized void measure(Runnable asker) {
    askers.add(asker);
    wake();
  }

  synchronized void wake() {
    knownSpeed = speed;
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
    while (freeze && !killWanted() && !terminate) {
      wait();
    }
    return !killWanted() && !terminate;
  }

  synchronized List<Runnable> takeAskers() {
    List<Runnable> taken = List.copyOf(askers);
    askers.clear();
    return taken;
  }

  /** For the run's thread, which then acts on it. */
  synchronized double speed() {
    knownSpeed = speed;
    return speed;
  }

  public synchronized long ceilingBytes() {
    return ceilingBytes;
  }

  synchronized boolean killWanted() {
    return kill || abandon;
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
