package dev.allot.meter;

import dev.allot.env.PeerId;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;
import org.jspecify.annotations.Nullable;

/** What an owner believes of a claim that is with a worker. Only the allowance is stored. */
public final class Run {
  final TaskRef task;
  final long claim;
  final PeerId worker;
  final int slots;
  final Shape shape;
  final long openedAtMs;

  long allowanceMs;
  State state = State.RUNNING;
  double speed = 1;
  double pace = 1;
  boolean toldOfGain;
  boolean inTheWay;

  /** What it had used at {@link #sinceMs}. */
  double usedMs;

  long sinceMs;

  /** What its worker was last told; null if that is not known. */
  @Nullable Standing told;

  boolean missedTopUp;

  /** The slots that it was charged for when it fell silent. */
  double silentSlots;

  /** What it had used by then, for as long as that still counts. */
  double keptMs;

  boolean writtenOff;

  /** What its worker said that it had used in all; null until it has ended there. */
  @Nullable Long meteredMs;

  enum State {
    RUNNING,
    SUSPENDED,
    /** It will probably end in no result: its worker is suspect, or it was cancelled. */
    SILENT
  }

  public Run(TaskRef task, long claim, PeerId worker, int slots, Shape shape, long nowMs) {
    this.task = task;
    this.claim = claim;
    this.worker = worker;
    this.slots = slots;
    this.shape = shape;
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

  /** Whether its worker waits for allowance, which may have been sent already. */
  public boolean missedTopUp() {
    return missedTopUp;
  }

  public int slots() {
    return slots;
  }

  public Shape shape() {
    return shape;
  }

  public long openedAtMs() {
    return openedAtMs;
  }

  /** All that its worker may spend on it. */
  public long allowanceMs() {
    return allowanceMs;
  }

  /** What its worker was last told; null if that is not known. */
  public @Nullable Standing told() {
    return told;
  }

  public boolean silent() {
    return state == State.SILENT;
  }

  /** Call it once its worker has been sent all the allowance that it has. */
  public void renewed() {
    missedTopUp = false;
  }

  /** The slots that it is given. */
  double givenSlots() {
    return state == State.RUNNING ? slots * speed : 0;
  }

  /** The slots that it is charged for beyond those, as slowing does not hold it back. */
  double gainedSlots() {
    return state == State.RUNNING ? slots * (pace - speed) : 0;
  }

  public boolean atFullSpeed() {
    return state == State.RUNNING && speed == 1;
  }

  /** As {@link #usedMs(long)}, but a silent run is taken to go on while its allowance lasts. */
  double presumedMs(long atMs) {
    if (writtenOff) {
      return 0;
    }
    return state == State.SILENT
        ? Math.min(usedMs + (atMs - sinceMs) * silentSlots, Math.max(usedMs, (double) allowanceMs))
        : usedMs(atMs);
  }

  public double usedMs(long nowMs) {
    return usedMs + (nowMs - sinceMs) * (givenSlots() + gainedSlots());
  }
}
