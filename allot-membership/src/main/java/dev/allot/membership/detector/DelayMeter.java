package dev.allot.membership.detector;

import static dev.allot.membership.detector.Sluggishness.UNKNOWN;

import dev.allot.env.Loop;
import dev.allot.membership.message.MembershipMessage.Delays;
import java.util.Arrays;

/**
 * Measures how long a stable peer stalls and syncs. Each figure is what four of the last five
 * seconds reached, so a few pauses or bursts of writes do not move it.
 */
public final class DelayMeter {
  private static final int SECONDS = 5;

  /** A stall is seen only if a timer falls due in it. A peer with no seat is worth fewer. */
  private static final long LONGEST_GAP_MS = 100;

  private static final long LONGEST_GAP_UNSEATED_MS = 1000;

  /** Its multiples spread evenly, so that the timer keeps step with no cycle of stalls. */
  private static final double GOLDEN_RATIO = 0.6180339887;

  /** A thread that gets this much of a core is late from its work, as its successor would be. */
  private static final double MOST_BUSY = 0.6;

  /** Less than it takes to be found silent. */
  private static final long LONG_STEP_MS = 50;

  private final Loop loop;
  private final Window stalls = new Window();
  private final Window syncs = new Window();
  private final Window coreWaits = new Window();
  private boolean started;
  private boolean seated;
  private double phase;
  private long secondBeganMs;
  private long cpuThenMicros;
  private long coreWaitThenMicros;
  private long longestStallMs;
  private long dueAtMs = Long.MAX_VALUE;
  private long cpuWhenSetMicros;
  private long lateFromWorkAtMs = Long.MIN_VALUE / 2;
  private long syncedMs;
  private long syncCount;
  private Delays delays = new Delays(UNKNOWN, UNKNOWN, UNKNOWN);

  private static final class Window {
    private final long[] ms = new long[SECONDS];
    private long count;

    void add(long sampleMs) {
      ms[(int) (count++ % SECONDS)] = sampleMs;
    }

    long steadyMs() {
      return count < SECONDS ? UNKNOWN : Arrays.stream(ms).sorted().toArray()[1];
    }
  }

  public DelayMeter(Loop loop) {
    this.loop = loop;
  }

  Delays delays() {
    return delays;
  }

  public void synced(long tookMs) {
    syncedMs += Math.max(0, tookMs);
    syncCount++;
  }

  /** Call it about once a second. */
  void endSecond(boolean hasSeats) {
    seated = hasSeats;
    long cpuMicros = loop.cpuMicros();
    long coreWaitMicros = loop.coreWaitMicros();
    if (started) {
      boolean busy = cpuMicros - cpuThenMicros > MOST_BUSY * 1000 * (loop.nowMs() - secondBeganMs);
      stalls.add(busy ? 0 : longestStallMs);
      if (syncCount > 0) {
        syncs.add(syncedMs / syncCount);
      } else if (!hasSeats) {
        syncs.count = 0;
      }
      coreWaits.add((coreWaitMicros - coreWaitThenMicros) / 1000);
      delays = new Delays(stalls.steadyMs(), syncs.steadyMs(), coreWaits.steadyMs());
    } else {
      started = true;
      setTimer();
    }
    secondBeganMs = loop.nowMs();
    cpuThenMicros = cpuMicros;
    coreWaitThenMicros = coreWaitMicros;
    longestStallMs = 0;
    syncedMs = 0;
    syncCount = 0;
  }

  /** Lateness that the thread's own work could explain is no stall. */
  private void setTimer() {
    phase = (phase + GOLDEN_RATIO) % 1;
    long gapMs = 1 + (long) (phase * (seated ? LONGEST_GAP_MS : LONGEST_GAP_UNSEATED_MS));
    dueAtMs = loop.nowMs() + gapMs;
    cpuWhenSetMicros = loop.cpuMicros();
    loop.afterMs(
        gapMs,
        () -> {
          noteLateness();
          setTimer();
        });
  }

  private void noteLateness() {
    long lateMs = loop.nowMs() - dueAtMs;
    long workedMs = (loop.cpuMicros() - cpuWhenSetMicros) / 1000;
    longestStallMs = Math.max(longestStallMs, lateMs - workedMs);
    if (lateMs > 0 && workedMs >= Math.max(LONG_STEP_MS, MOST_BUSY * lateMs)) {
      lateFromWorkAtMs = loop.nowMs();
    }
  }

  /** Whether its own work has held the thread up within this time. */
  boolean wasLateFromWork(long withinMs) {
    if (loop.nowMs() > dueAtMs) {
      noteLateness();
    }
    return loop.nowMs() - lateFromWorkAtMs <= withinMs;
  }
}
