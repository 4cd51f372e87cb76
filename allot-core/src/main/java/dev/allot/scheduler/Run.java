package dev.allot.scheduler;

import dev.allot.env.PeerId;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;

/** What an owner believes of a claim that is with a worker. Only the allowance is stored. */
public final class Run {
  final TaskRef task;
  final long claim;
  final PeerId worker;
  final int slots;
  final boolean pinned;
  final long openedAtMs;
  long allowanceMs;
  State state = State.RUNNING;

  /** What it had used at {@link #sinceMs}. */
  long usedMs;

  long sinceMs;

  /** The grade that its worker was last told. */
  Standing.Grade told = Standing.Grade.PAID;

  /** Its worker may have missed a renewal. */
  boolean stale;

  boolean missedTopUp;

  /** Its use is no longer reckoned from its grant. */
  boolean corrected;

  enum State {
    RUNNING,
    /** It runs, though it is called, because suspending it would free too little memory. */
    STUCK,
    SUSPENDED,
    /** It will probably end in no result: its worker is suspect, or it was cancelled. */
    SILENT
  }

  public Run(TaskRef task, long claim, PeerId worker, int slots, boolean pinned, long nowMs) {
    this.task = task;
    this.claim = claim;
    this.worker = worker;
    this.slots = slots;
    this.pinned = pinned;
    openedAtMs = nowMs;
    sinceMs = nowMs;
  }

  public TaskRef task() {
    return task;
  }

  public long claim() {
    return claim;
  }

  public PeerId worker() {
    return worker;
  }

  /** Whether its worker has stopped it for want of allowance that it was sent. */
  public boolean missedTopUp() {
    return missedTopUp;
  }

  boolean running() {
    return state == State.RUNNING || state == State.STUCK;
  }

  long usedMs(long nowMs) {
    return usedMs + (running() ? (nowMs - sinceMs) * slots : 0);
  }
}
