package dev.allot.exec.limit;

/**
 * Chooses a task's CPU weight from what it has had, and counts the time that it went without.
 *
 * <p>Linux honours weights only within a core, and leaves tasks on the cores where they landed. So
 * a task at full speed is preferred many times over, for as long as it asks for no more than its
 * slots. All others weigh their slots times their speed, more when behind and less when ahead. See
 * journal/cpu-weights.md.
 */
public final class CpuShare {
  /** In shares of cgroup v1. Version 2 can tell a fortieth of it. See {@link WeightScale}. */
  private static final double SLOT_WEIGHT = 400;

  private static final double PREFERENCE = 32;
  private static final double MOST_CORRECTION = 3;
  private static final double MEMORY_SECONDS = 0.5;

  /** The kernel shows CPU time in steps of 10 ms for each process. */
  private static final double NOISE_SECONDS = 0.05;

  private static final double TOLERANCE = 1.05;

  /** A task that is awake is looked at this often. */
  public static final long USUAL_SPAN_MS = 100;

  private final int slots;
  private final double cores;
  private boolean preferred = true;
  private boolean ending;
  private double excessSeconds;

  /** From -1, far ahead of its due, to 1. */
  private double lag;

  private boolean slowedInSpan;
  private boolean wasAsleep;
  private double lostSeconds;
  private double keptSeconds;
  private double unsureSeconds;

  /**
   * @param coresPerSlot at most 1
   */
  public CpuShare(int slots, double coresPerSlot) {
    this.slots = slots;
    cores = slots * coresPerSlot;
  }

  /** A slowed task that lands on a lender's core may get next to nothing, and never save. */
  public boolean comesFirst(double speed) {
    return preferred && (speed == 1 || (ending && lag > 0));
  }

  public void toldToEnd() {
    ending = true;
  }

  /** False if it would make no difference how many of these threads are runnable. */
  public boolean dependsOnRunnable(long threads, double speed) {
    return speed < 1 || !preferred || threads > mostRunnable();
  }

  private int mostRunnable() {
    return (preferred ? 2 : 1) * slots;
  }

  public double weight(double speed) {
    return SLOT_WEIGHT
        * slots
        * (comesFirst(speed) ? PREFERENCE : speed * Math.pow(MOST_CORRECTION, lag));
  }

  /** For its birth and death, when it holds locks of the kernel that other launches wait for. */
  public double fullWeight() {
    return SLOT_WEIGHT * slots * PREFERENCE;
  }

  /**
   * Takes in what happened since the last call.
   *
   * @param runnable how many of its threads have or want a CPU now
   */
  public void observe(double seconds, double cpuSeconds, int runnable, double speed) {
    double excess = excessSeconds + cpuSeconds - TOLERANCE * cores * seconds;
    excessSeconds = Math.clamp(excess, 0, MEMORY_SECONDS * slots);
    preferred = excessSeconds <= NOISE_SECONDS * slots && runnable <= mostRunnable();

    double dueCores = cores * speed;
    double scaleSeconds = Math.max(NOISE_SECONDS, dueCores * MEMORY_SECONDS);
    lag = Math.clamp(lag + (dueCores * seconds - cpuSeconds) / scaleSeconds, -1, 1);

    if (slowedInSpan || speed < 1) {
      // One glance stands for the whole span, so errors of both signs must be left to cancel.
      double progress = cpuSeconds / Math.clamp(runnable, 1, slots);
      double wanted = runnable > 0 ? awakeSeconds(seconds, progress) : 0;
      double lost = wanted - Math.min(progress, seconds + NOISE_SECONDS);
      lostSeconds = Math.max(lostSeconds + lost, keptSeconds - MEMORY_SECONDS);
      keptSeconds = Math.max(keptSeconds, lostSeconds);
      // At worst its threads took turns to wait for a CPU, and each held up all the others.
      int others = Math.clamp(runnable, 1, slots) - 1;
      unsureSeconds += Math.clamp(others * lost, 0, Math.max(0, seconds - lost));
    }
    slowedInSpan = false;
    wasAsleep = runnable == 0 && cpuSeconds == 0;
  }

  /**
   * A sleeper is seldom looked at, and on average woke halfway through the span. Half a usual span
   * will be missed when it goes back to sleep.
   */
  private double awakeSeconds(double seconds, double progress) {
    double guess = Math.max(progress, (seconds + USUAL_SPAN_MS / 1e3) / 2);
    return wasAsleep ? Math.min(seconds, guess) : seconds;
  }

  /** A spell of slowing may be over by the next look. */
  public void hasSpeed(double speed) {
    slowedInSpan |= speed < 1;
  }

  /** The last figures may be this much older than their span, so the next may cover more. */
  public void allowFor(double seconds) {
    excessSeconds -= cores * seconds;
  }

  /** How much sooner it would have got this far, had its slots been whole. */
  public long keptFromCpuMs() {
    return Math.round(keptSeconds * 1000);
  }

  /** How much sooner still, if its threads work in lock step. */
  public long unsureMs() {
    return Math.round(unsureSeconds * 1000);
  }
}
