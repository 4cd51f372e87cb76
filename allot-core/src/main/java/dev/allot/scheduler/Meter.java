package dev.allot.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.ledger.Purse;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Standing;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One partition's runs, and how much of their allowance they have used. The owner's clock gives an
 * estimate, which each word from a worker corrects.
 */
public final class Meter {
  private static final double SMOOTHING_MS = 2_000;

  /** Keeps tasks that end at once from counting as no slots at all. */
  private static final double LEAST_EFFICIENCY = 0.02;

  private static final double CONGESTED_BELOW = 0.75;

  /** Distance alone makes the usual transit up to this many times the quickest, a local one. */
  private static final double DISTANCE = 3;

  private static final double HICCUP_MS = 25;

  /** A worker that is busy with short tasks holds each for about this long on purpose. */
  private static final double HELD_MS = 20;

  /** The window: claims in transit may be this many, and what ends in {@link #MAX_TRANSIT_MS}. */
  private static final int FREE_TRANSIT_SLOTS = 8;

  private static final double MAX_TRANSIT_MS = 1_000;

  /** Ticks in about a second, which is the longest that a task waits to be let in. */
  private static final int TICKS_UNSEEN = 4;

  private final Loop loop;
  private final Map<Long, Run> runs = new LinkedHashMap<>();
  private final Multiset<PeerId> slotsByWorker = HashMultiset.create();

  /** The running slots at each worker, of all the partitions that share the count. */
  private Multiset<PeerId> ownersSlots = HashMultiset.create();

  private final long[] endedSlotsByTick = new long[TICKS_UNSEEN + 1];
  private long runningSlots;
  private long suspendedSlots;
  private long pinnedSlots;
  private long stuckRuns;
  private long allowanceMs;
  private long usedMs;
  private long meteredAtMs;

  // Sums that fade: slot-time metered, the part of it that ended runs had not used, and their
  // slots.
  private double recentMs;
  private double recentTransitMs;
  private double recentEndedSlots;
  private double servedInTickMs;
  private double queuedInTickMs;
  private long queuedForMs;
  private double meanServingSlots;
  private double efficiency = 1;
  private double windowSlots;
  private double quickestTransitMs = Double.POSITIVE_INFINITY;

  public Meter(Loop loop) {
    this.loop = loop;
    meteredAtMs = loop.nowMs();
  }

  /** A new owner inherits runs that are older than its meter, and guesses until it hears. */
  public void open(Run run, long givenMs, long ageMs) {
    run.allowanceMs = givenMs;
    run.usedMs =
        Math.clamp(ageMs * run.slots, 0, Math.max(0, givenMs - run.slots * Purse.DEPOSIT_MS));
    runs.put(run.claim, run);
    slotsByWorker.add(run.worker, run.slots);
    count(run, 1);
  }

  public void close(long claim) {
    Run run = requireNonNull(runs.remove(claim));
    slotsByWorker.remove(run.worker, run.slots);
    count(run, -1);
  }

  public void told(long claim, Standing.Grade grade) {
    run(claim).told = grade;
  }

  public void toppedUp(long claim, long givenMs) {
    Run run = run(claim);
    allowanceMs += givenMs - run.allowanceMs;
    run.allowanceMs = givenMs;
  }

  /** Takes a worker's own count. */
  public void progress(OwnerMessage.Progress news) {
    Run run = run(news.claim());
    run.missedTopUp = news.spent();
    if (run.state != Run.State.SILENT) {
      Run.State running = news.stuck() ? Run.State.STUCK : Run.State.RUNNING;
      change(run, news.suspended() ? Run.State.SUSPENDED : running, news.usedMs());
    }
  }

  public void silence(long claim, boolean silent) {
    Run run = run(claim);
    if (silent != (run.state == Run.State.SILENT)) {
      change(run, silent ? Run.State.SILENT : Run.State.RUNNING, run.usedMs(loop.nowMs()));
    }
  }

  /** Call it before the run is closed, with what its worker metered. */
  public void ended(long claim, long ranMs) {
    Run run = run(claim);
    double transitMs = (double) Math.max(0, run.usedMs(loop.nowMs()) - ranMs);
    // A word from its worker has already taken some of the transit out.
    if (!run.corrected && transitMs > 0) {
      quickestTransitMs = Math.min(quickestTransitMs, transitMs / run.slots);
    }
    recentTransitMs += transitMs;
    servedInTickMs -= transitMs;
    recentEndedSlots += run.slots;
    queuedInTickMs += transitMs - (usualTransitMs() + HELD_MS) * run.slots;
    endedSlotsByTick[0] += run.slots;
  }

  public boolean suspended(long claim) {
    return run(claim).state == Run.State.SUSPENDED;
  }

  /** The slots of all claims that are with workers. */
  public long claimedSlots() {
    return slotsByWorker.size();
  }

  public long suspendedSlots() {
    return suspendedSlots;
  }

  /** The slots that really run: claims spend some of their time on the way to and from workers. */
  public double servingSlots() {
    return runningSlots * efficiency;
  }

  /** What open runs have used, and will be charged if they end in a result. */
  public long usedMs() {
    advance();
    return usedMs;
  }

  /** What workers still hold. */
  public long unspentMs() {
    return allowanceMs - usedMs();
  }

  /** The oldest first. */
  Collection<Run> runs() {
    return runs.values();
  }

  /** Moves its runs into another count of the slots at each worker. */
  void countIn(Multiset<PeerId> slots) {
    for (Run run : runs.values()) {
      if (run.running()) {
        ownersSlots.remove(run.worker, run.slots);
        slots.add(run.worker, run.slots);
      }
    }
    ownersSlots = slots;
  }

  int ownersSlotsAt(PeerId worker) {
    return ownersSlots.count(worker);
  }

  int slotsAt(PeerId worker) {
    return slotsByWorker.count(worker);
  }

  boolean stuck() {
    return stuckRuns > 0;
  }

  long pinnedSlots() {
    return pinnedSlots;
  }

  /** The slots that really ran, as a mean over the last tick. */
  double meanServingSlots() {
    return meanServingSlots;
  }

  double efficiency() {
    return efficiency;
  }

  /** The slots of the claims that are not silent. */
  long activeSlots() {
    return runningSlots + suspendedSlots;
  }

  /** Whether claims spend much of their time in queues inside the peers. Distance is no queue. */
  boolean congested() {
    return efficiency < CONGESTED_BELOW && recentTransitMs > usualTransitMs() * recentEndedSlots;
  }

  /** Whether it is congested beyond doubt: by no cold start, and by no flood that has passed. */
  boolean longCongested() {
    return queuedForMs >= SMOOTHING_MS && congested();
  }

  /** Whether more claims would only lengthen those queues. */
  boolean windowFull() {
    return transitSlots() > windowSlots + FREE_TRANSIT_SLOTS;
  }

  /** The slots of the runs that ended so lately that their successors may still be on their way. */
  long justEndedSlots() {
    return Arrays.stream(endedSlotsByTick).sum();
  }

  double meanRunMs() {
    return recentMs * efficiency / recentEndedSlots;
  }

  void tick(long elapsedMs) {
    advance();
    if (runningSlots > 0 || recentEndedSlots >= 1) {
      efficiency = Math.clamp(1 - recentTransitMs / (recentMs + 1), LEAST_EFFICIENCY, 1);
    } else {
      efficiency = 1;
    }
    if (elapsedMs > 0) {
      // More transit may come to light in a tick than was metered in it, and is carried over.
      meanServingSlots = Math.max(0, servedInTickMs) / elapsedMs;
      servedInTickMs = runningSlots > 0 ? Math.min(0, servedInTickMs) : 0;
    }
    // A tick in which nothing ended says nothing.
    queuedForMs = queuedInTickMs < 0 ? 0 : queuedForMs + (queuedInTickMs > 0 ? elapsedMs : 0);
    queuedInTickMs = 0;
    System.arraycopy(endedSlotsByTick, 0, endedSlotsByTick, 1, TICKS_UNSEEN);
    endedSlotsByTick[0] = 0;
    windowSlots = recentEndedSlots * MAX_TRANSIT_MS / SMOOTHING_MS;
    double kept = Math.max(0, 1 - elapsedMs / SMOOTHING_MS);
    recentMs *= kept;
    recentTransitMs *= kept;
    recentEndedSlots *= kept;
  }

  private double usualTransitMs() {
    return DISTANCE * quickestTransitMs + HICCUP_MS;
  }

  private double transitSlots() {
    return runningSlots - servingSlots();
  }

  private Run run(long claim) {
    return requireNonNull(runs.get(claim));
  }

  private void change(Run run, Run.State state, long ranMs) {
    count(run, -1);
    run.usedMs = ranMs;
    run.sinceMs = meteredAtMs;
    run.stale |= state != run.state || run.missedTopUp || state == Run.State.SUSPENDED;
    run.state = state;
    run.corrected = true;
    count(run, 1);
  }

  private void count(Run run, long sign) {
    advance();
    runningSlots += run.running() ? sign * run.slots : 0;
    stuckRuns += run.state == Run.State.STUCK ? sign : 0;
    if (run.running()) {
      ownersSlots.setCount(run.worker, (int) (ownersSlots.count(run.worker) + sign * run.slots));
    }
    suspendedSlots += run.state == Run.State.SUSPENDED ? sign * run.slots : 0;
    pinnedSlots += run.pinned ? sign * run.slots : 0;
    allowanceMs += sign * run.allowanceMs;
    usedMs += run.state == Run.State.SILENT ? 0 : sign * run.usedMs(meteredAtMs);
  }

  private void advance() {
    long nowMs = loop.nowMs();
    long moreMs = runningSlots * (nowMs - meteredAtMs);
    usedMs += moreMs;
    recentMs += (double) moreMs;
    servedInTickMs += (double) moreMs;
    meteredAtMs = nowMs;
  }
}
