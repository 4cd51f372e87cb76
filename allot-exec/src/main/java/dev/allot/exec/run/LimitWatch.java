package dev.allot.exec.run;

import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellProcesses;
import dev.allot.exec.cell.DeadMansSwitch;
import dev.allot.exec.limit.KillOrder;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks at a task's memory and processes now and then, and more often near its memory ceiling.
 * Neither version of cgroups can hold a task at a ceiling by itself; see journal/memory-ceiling.md.
 */
public final class LimitWatch {
  public static final long NO_CEILING = Long.MAX_VALUE;

  private static final long LEAST_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  static final long USUAL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LONGEST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SLEEPERS_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int REST_PER_LOOK = 20;
  private static final long AWAKE = -1;

  /** About twice what one core can fill. */
  private static final long BYTES_PER_NANO = 4;

  /** The kernel's counts lag by this much, which must not pass for growth. */
  private static final long LAG_BYTES = 8 << 20;

  /** Less is only what it holds, rounded up. Woken for that, it would overshoot again and again. */
  private static final long LEAST_GRANT_BYTES = 2 << 20;

  /** Leaves the page cache some room, so that a task under its ceiling never meets the brake. */
  private static final long CACHE_BYTES = 16 << 20;

  private final Cell cell;
  private final DesiredState desired;
  private final Sleepers sleepers;
  private final @Nullable Integer askedMb;
  private final long processLimit;
  private final boolean survivesOom;
  private final long patienceNanos;
  private long wantedCeilingBytes = NO_CEILING;
  private long ceilingBytes = NO_CEILING;
  private long dueAtNanos = System.nanoTime() + USUAL_PERIOD_NANOS;
  private volatile long peakBytes;
  private long memoryWaitMicros;
  private boolean tripped;
  private long trippedAtNanos;
  private volatile long heldBytes;
  private volatile boolean atCeiling;
  private volatile long sleepsAtCpuMicros = AWAKE;
  private volatile long seenAsleepAtNanos;

  /**
   * @param askedMb the task's own limit of memory, which is kept here if no cgroup does that
   * @param marginBytes how far tasks can pass their ceilings before the kernel kills one
   * @param survivesOom whether its other processes go on when one is killed at its own limit
   */
  public LimitWatch(
      Cell cell,
      DesiredState desired,
      Sleepers sleepers,
      @Nullable Integer askedMb,
      long processLimit,
      long marginBytes,
      boolean survivesOom) {
    this.survivesOom = survivesOom;
    this.askedMb = askedMb;
    patienceNanos = Math.max(USUAL_PERIOD_NANOS, marginBytes / BYTES_PER_NANO);
    this.cell = cell;
    this.desired = desired;
    this.sleepers = sleepers;
    this.processLimit = processLimit;
  }

  /** Returns how long it can be left alone. */
  public long follow(boolean atOnce, boolean seemsAsleep) throws IOException {
    long now = System.nanoTime();
    long wanted = desired.ceilingBytes();
    if (atOnce || wanted != wantedCeilingBytes || now - dueAtNanos >= 0 || stirred()) {
      // Read first, so that the look covers all that the task did up to this count.
      long cpuMicros = seemsAsleep && cell.groups().countsAll() ? cell.groups().cpuMicros() : AWAKE;
      look();
      if (cell.groups().hasBrake() && (wanted != NO_CEILING || ceilingBytes != NO_CEILING)) {
        noteBraking();
      }
      if (wanted != wantedCeilingBytes) {
        setCeiling(wanted);
      }
      atCeiling = heldBytes > ceilingBytes;
      cell.processes().setKillOrder(killOrder());
      long end = System.nanoTime();
      long roomNanos = atCeiling ? Long.MAX_VALUE : (ceilingBytes - heldBytes) / BYTES_PER_NANO;
      long restNanos = Math.min(REST_PER_LOOK * (end - now), LONGEST_PERIOD_NANOS);
      sleepAt(atCeiling ? AWAKE : cpuMicros);
      if (sleepsAtCpuMicros != AWAKE) {
        restNanos = Math.min(roomNanos / 2, SLEEPERS_PERIOD_NANOS);
      }
      // One slow look, as when the peer waited for a CPU, must not leave a ceiling unwatched.
      dueAtNanos =
          end + Math.clamp(roomNanos, LEAST_PERIOD_NANOS, Math.max(USUAL_PERIOD_NANOS, restNanos));
      guard(Math.max(dueAtNanos - end, atCeiling ? 0 : roomNanos));
    }
    return dueAtNanos - now;
  }

  private void sleepAt(long cpuMicros) {
    sleepsAtCpuMicros = cpuMicros;
    seenAsleepAtNanos = System.nanoTime();
    if (cpuMicros == AWAKE) {
      sleepers.remove(this);
    } else {
      sleepers.add(this);
    }
  }

  private boolean stirred() throws IOException {
    long sleepsAt = sleepsAtCpuMicros;
    long now = System.nanoTime();
    boolean still = sleepsAt == AWAKE || cell.groups().cpuMicros() == sleepsAt;
    if (still) {
      seenAsleepAtNanos = now;
    }
    return !still;
  }

  /** Any thread may call it. */
  void wakeIfStirred() {
    try {
      if (stirred()) {
        desired.wake();
      }
    } catch (IOException _) {
      // Its own thread meets the same fault, or has ended and closed the counter.
      desired.wake();
    }
  }

  /** The part of a wait for which the peer meant to leave the task unwatched, or saw it sleep. */
  long meantNanos(long fromNanos, long waitNanos) {
    return sleepsAtCpuMicros == AWAKE
        ? waitNanos
        : Math.min(waitNanos, Math.max(0, seenAsleepAtNanos - fromNanos) + USUAL_PERIOD_NANOS);
  }

  private KillOrder killOrder() {
    if (ceilingBytes == NO_CEILING) {
      return KillOrder.USUAL;
    }
    return atCeiling ? KillOrder.PAST_CEILING : KillOrder.UNDER_CEILING;
  }

  /** Version 1 kills one process, and says so first. The others must not take their next step. */
  public void onShortage() throws IOException {
    if (cell.groups().reachedOwnMemoryLimit() && !survivesOom) {
      cell.groups().setFrozen(true);
      desired.kill();
    } else {
      // Whose process the kernel picks shows only afterwards.
      dueAtNanos = System.nanoTime() + LEAST_PERIOD_NANOS;
    }
  }

  /** Has the task frozen if the peer stays away until it could have used up the margin. */
  private void guard(long safeNanos) throws IOException {
    DeadMansSwitch guard = cell.deadMansSwitch();
    if (guard != null) {
      if (guard.tripped()) {
        tripped = true;
        trippedAtNanos = guard.ranOutAtNanos();
      }
      if (ceilingBytes == NO_CEILING) {
        guard.disarm();
      } else {
        guard.arm(safeNanos + patienceNanos);
      }
    }
  }

  /** The brake holds a task only past its ceiling, so only for as long as the peer is late. */
  private void noteBraking() {
    long beforeMicros = memoryWaitMicros;
    memoryWaitMicros = cell.groups().memoryWaitMicros();
    if (heldBytes > ceilingBytes && memoryWaitMicros > beforeMicros) {
      tripped = true;
      trippedAtNanos =
          System.nanoTime() - TimeUnit.MICROSECONDS.toNanos(memoryWaitMicros - beforeMicros);
    }
  }

  /** Whether the task was frozen or braked in the peer's absence. It answers once. */
  public boolean takeTripped() {
    boolean answer = tripped;
    tripped = false;
    return answer;
  }

  public long trippedAtNanos() {
    return trippedAtNanos;
  }

  private void look() throws IOException {
    CellProcesses.Sample sample = cell.processes().sample();
    heldBytes = sample.memoryBytes();
    peakBytes = Math.max(peakBytes, sample.memoryBytes());
    if (sample.threads() > processLimit) {
      desired.fail(CommandRun.overProcesses(processLimit));
    } else if (askedMb != null && cell.processes().holdsUnlimited(sample, (long) askedMb << 20)) {
      desired.fail("killed for lack of memory; its limit is " + askedMb + " MiB");
    } else if ((cell.groups().ranOutOfMemory()
            && !(survivesOom && cell.groups().reachedOwnMemoryLimit()))
        || cell.groups().ranOutOfProcesses()) {
      // The rest of the task must not go on as if nothing had happened.
      desired.kill();
    }
  }

  /** It may keep what it holds, but no series of low ceilings lets it creep upwards. */
  private void setCeiling(long wantedBytes) throws IOException {
    wantedCeilingBytes = wantedBytes;
    if (heldBytes > ceilingBytes && wantedBytes - heldBytes < LEAST_GRANT_BYTES) {
      return;
    }
    ceilingBytes = Math.max(wantedBytes, Math.min(ceilingBytes, heldBytes + LAG_BYTES));
    cell.groups().brakeAt(ceilingBytes == NO_CEILING ? NO_CEILING : ceilingBytes + CACHE_BYTES);
  }

  public void end() throws IOException {
    sleepAt(AWAKE);
    heldBytes = 0;
    atCeiling = false;
    if (ceilingBytes != NO_CEILING) {
      ceilingBytes = NO_CEILING;
      guard(0);
      cell.processes().setKillOrder(killOrder());
    }
  }

  void resume(long earlierPeakBytes) {
    peakBytes = earlierPeakBytes;
  }

  public long peakBytes() {
    return peakBytes;
  }

  /** Any thread may ask. */
  public long heldBytes() {
    return heldBytes;
  }

  /** Any thread may ask. */
  public boolean atCeiling() {
    return atCeiling;
  }
}
