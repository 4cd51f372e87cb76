package dev.allot.rpc;

/**
 * Paces a peer's admissions, so that they take only the time that its loop has left. A loop that
 * runs its timers late is saturated. The rate then falls to that at which tasks finish, as any more
 * would only lengthen the backlog, at the expense of what it waits for.
 */
final class AdmissionRate {
  // Rates are in the units of NewTask.cost, a second.
  private static final double MOST = 250_000;
  private static final double LEAST = 2_500;

  /** On a slow machine the usual least would leave next to no time for starts. */
  private static final double LEAST_WHILE_HELD_BACK = 400;

  /** A loop that finishes fewer tasks than this has no rate of results to protect. */
  private static final double BUSY = 4_000;

  /** The floor, as a multiple of the rate of results, while tasks start as soon as they are in. */
  private static final double GAIN_WHILE_STARVED = 1.5;

  /** Results come in bursts, and the floor would follow their peaks. */
  private static final double SMOOTHING = 0.25;

  /** Bounds one step of the loop. */
  private static final double MAX_CREDIT = 1_000;

  /** Quiet lanes do not wait for credit, and put off the others by this much at most. */
  private static final double MAX_DEBT_S = 0.2;

  private static final long PERIOD_MICROS = 100_000;
  private static final long LATE_MICROS = 5_000;

  /** One pause for garbage collection is no overload. */
  private static final int LATE_PERIODS_BORNE = 1;

  private static final double DECREASE = 0.7;
  private static final double DECREASE_AT_ONCE = 0.25;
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
  private boolean startsHeldBack;
  private int latePeriods;
  private int calmPeriods;

  AdmissionRate(long nowMicros) {
    creditedAtMicros = nowMicros;
    periodBeganMicros = nowMicros;
  }

  double perSecond() {
    return perSecond;
  }

  /**
   * Whether every held call needs credit. If not, a shard may always have one piece on its way to
   * the disks, since a loop is also late on a crowded machine, which holding back does not mend.
   */
  boolean strict() {
    return finishedPerSecond >= BUSY || startsHeldBack;
  }

  /** Whether the rate is held down, and so says how long a line will take. */
  boolean saturated() {
    return strict() && latePeriods > 0 && perSecond < MOST;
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
   * @param heldBack whether starts give way to a saturated loop, whose time new tasks must not take
   */
  void observe(
      long nowMicros, long timerLateMicros, long newResults, boolean starved, boolean heldBack) {
    startsHeldBack = heldBack;
    lateMicros += timerLateMicros;
    timers++;
    if (timerLateMicros > LATE_MICROS && !strict()) {
      // Shards carry on piece by piece, so there is no need to wait for more evidence.
      perSecond = Math.max(LEAST, DECREASE_AT_ONCE * perSecond);
      calmPeriods = 0;
    }
    finished += newResults;
    if (nowMicros - periodBeganMicros >= PERIOD_MICROS) {
      // Holding starts back makes the timers punctual, and new tasks would take all that it saves.
      boolean late = heldBack || lateMicros > LATE_MICROS * timers;
      adjust(late, starved, (nowMicros - periodBeganMicros) / 1e6);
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
      double least = startsHeldBack ? LEAST_WHILE_HELD_BACK : LEAST;
      double floor = Math.max(least, (starved ? GAIN_WHILE_STARVED : 1) * finishedPerSecond);
      perSecond =
          Math.min(MOST, Math.max(floor, DECREASE * Math.min(perSecond, admitted / seconds)));
    }
  }
}
