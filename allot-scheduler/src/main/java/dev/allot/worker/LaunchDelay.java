package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.env.Runner;
import dev.allot.task.OwnerMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * How long an urgent task would wait for this worker: for its protocol thread, and for its launch.
 * Owners compare that with other workers' figures. A slow worker is sent no urgent task by which it
 * could show that it has recovered, so it rehearses.
 */
final class LaunchDelay {
  /** A sound machine takes up to this long, if it must build a cell. */
  private static final double QUICK_MS = 25;

  /** By then a runner knows whether a launch was quick. */
  private static final long LOOK_AFTER_MS = 60;

  private static final int MOST_WATCHED = 16;

  /** Stalls come and go, so bad news counts for more than good. */
  private static final double RISES_BY = 0.5;

  private static final double FALLS_BY = 0.25;

  private static final long MOST_REHEARSAL_GAP_MS = 8_000;

  private final Loop loop;
  private final Runner runner;
  private final Runnable onNews;
  private final List<Runner.Run> watched = new ArrayList<>();
  private double launchMs = OwnerMessage.Spare.UNPROVEN_MS;
  private double stallMs;
  private long sampledAtMs;
  private long rehearsalGapMs;
  private boolean rehearsing;
  private boolean looking;

  LaunchDelay(Loop loop, Runner runner, Runnable onNews) {
    this.loop = loop;
    this.runner = runner;
    this.onNews = onNews;
    sampledAtMs = loop.nowMs();
  }

  /** 0 if it is as quick as any. */
  int ms() {
    double underWayMs = 0;
    for (var runs = watched.iterator(); runs.hasNext(); ) {
      Runner.Launching launching = runs.next().launching();
      if (launching.over()) {
        runs.remove();
        sample(launching.ownMicros());
      } else {
        underWayMs = Math.max(underWayMs, launching.ownMicros() / 1e3);
      }
    }
    double ms = stallMs + Math.max(launchMs, underWayMs);
    return ms < QUICK_MS ? 0 : (int) Math.min(ms, OwnerMessage.Spare.MOST_DELAY_MS);
  }

  /** Takes a run whose launch depends on nothing but this machine. */
  void watch(Runner.Run run) {
    if (watched.size() < MOST_WATCHED) {
      watched.add(run);
    }
    if (!looking) {
      looking = true;
      loop.afterMs(
          LOOK_AFTER_MS,
          () -> {
            looking = false;
            onNews.run();
          });
    }
  }

  void timerWasLate(long byMs) {
    stallMs = smoothed(stallMs, (double) byMs);
  }

  /** As after a time out of touch, in which its tasks have piled up and its cells have expired. */
  void doubt() {
    launchMs = Math.max(launchMs, OwnerMessage.Spare.UNPROVEN_MS);
    rehearsalGapMs = 0;
  }

  void rehearseIfDue() {
    if (ms() > 0
        && launchMs >= QUICK_MS / 2
        && !rehearsing
        && loop.nowMs() - sampledAtMs >= rehearsalGapMs) {
      rehearsing = true;
      runner.rehearse(
          micros -> {
            rehearsing = false;
            sample(micros);
            boolean quick = micros / 1e3 < QUICK_MS / 2;
            launchMs = quick ? launchMs / 2 : launchMs;
            rehearsalGapMs =
                quick ? 0 : Math.clamp(2 * rehearsalGapMs, Worker.REVIEW_MS, MOST_REHEARSAL_GAP_MS);
          });
    }
  }

  private void sample(long micros) {
    launchMs = smoothed(launchMs, micros / 1e3);
    sampledAtMs = loop.nowMs();
  }

  private static double smoothed(double beforeMs, double ms) {
    double boundedMs = Math.min(ms, OwnerMessage.Spare.MOST_DELAY_MS);
    return beforeMs + (boundedMs - beforeMs) * (boundedMs > beforeMs ? RISES_BY : FALLS_BY);
  }
}
