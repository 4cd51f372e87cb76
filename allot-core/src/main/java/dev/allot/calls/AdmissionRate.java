package dev.allot.calls;

/**
 * Paces a peer's admissions, so that they take only the time that its loop has left. A loop that
 * runs its timers late is saturated. The rate then falls to that at which tasks finish, as any more
 * would only lengthen the backlog, at the expense of what it waits for.
 */
final class AdmissionRate {
  // Rates are in the units of NewTask.cost, a second.
  private static final double MOST = 250_000;

  /**
   * A loop that finishes fewer tasks than this is late for other reasons, such as a crowded
   * machine, which holding tasks back does not mend. The fewer, the more it bears, and the more it
   * lets in.
   */
  private static final double BUSY = 10_000;

  /** The floor, as a multiple of the rate of results, while tasks start as soon as they are in. */
  private static final double GAIN_WHILE_STARVED = 1.5;

  /** Results come in bursts, and the floor would follow their peaks. */
  private static final double SMOOTHING = 0.25;

  /** Bounds one step of the loop. */
  private static final double MAX_CREDIT = 2_000;

  /** Quiet lanes do not wait for credit, and put off the others by this much at most. */
  private static final double MAX_DEBT_S = 0.2;

  private static final long PERIOD_MICROS = 100_000;
  private static final double LATE_MICROS_WHEN_BUSY = 5_000;
  private static final double LATE_MICROS_AT_MOST = 50_000;

  /** One pause for garbage collection is no overload. */
  private static final int LATE_PERIODS_BORNE = 2;

  private static final double DECREASE = 0.7;
  private static final double INCREASE_PER_CALM_PERIOD = 0.05;

  private double perSecond = MOST;
  private double credit = MAX_CREDIT;
  private long creditedAtMicros;
  private long periodBeganMicros;
  private long lateMicros;
  private int timers;
  private long admitted;
  private long finished;
  private double finishedPerSecond;
  private int latePeriods;
  private int calmPeriods;

  AdmissionRate(long nowMicros) {
    creditedAtMicros = nowMicros;
    periodBeganMicros = nowMicros;
  }

  double perSecond() {
    return perSecond;
  }

  /** Whether the rate is held down, and so says how long a line will take. */
  boolean saturated() {
    return latePeriods > 0 && perSecond < MOST;
  }

  /** Zero if there is credit now. */
  long microsUntilCredit(long nowMicros) {
    credit = Math.min(MAX_CREDIT, credit + perSecond * (nowMicros - creditedAtMicros) / 1e6);
    creditedAtMicros = nowMicros;
    return credit > 0 ? 0 : 1 + (long) (-credit / perSecond * 1e6);
  }

  void spend(int cost) {
    admitted += cost;
    credit = Math.max(credit - cost, Math.min(-cost, -perSecond * MAX_DEBT_S));
  }

  /**
   * Takes in how late a timer ran, and how many tasks have finished since the last one.
   *
   * @param starved whether some lane whose tasks are held back has none waiting to start
   */
  void observe(long nowMicros, long timerLateMicros, long newResults, boolean starved) {
    lateMicros += timerLateMicros;
    timers++;
    finished += newResults;
    if (nowMicros - periodBeganMicros >= PERIOD_MICROS) {
      double limitMicros =
          Math.clamp(
              LATE_MICROS_WHEN_BUSY * BUSY / (1 + finishedPerSecond),
              LATE_MICROS_WHEN_BUSY,
              LATE_MICROS_AT_MOST);
      adjust(lateMicros > limitMicros * timers, starved, (nowMicros - periodBeganMicros) / 1e6);
      periodBeganMicros = nowMicros;
      lateMicros = 0;
      timers = 0;
      admitted = 0;
      finished = 0;
    }
  }

  private void adjust(boolean late, boolean starved, double seconds) {
    finishedPerSecond += SMOOTHING * (finished / seconds - finishedPerSecond);
    latePeriods = late ? Math.min(latePeriods, LATE_PERIODS_BORNE) + 1 : 0;
    if (!late) {
      calmPeriods += perSecond < MOST ? 1 : 0;
      perSecond = Math.min(MOST, perSecond * (1 + INCREASE_PER_CALM_PERIOD * calmPeriods));
    } else if (perSecond < MOST || latePeriods > LATE_PERIODS_BORNE) {
      calmPeriods = 0;
      double floor =
          Math.max(
              BUSY - finishedPerSecond, (starved ? GAIN_WHILE_STARVED : 1) * finishedPerSecond);
      perSecond =
          Math.min(MOST, Math.max(floor, DECREASE * Math.min(perSecond, admitted / seconds)));
    }
  }
}
