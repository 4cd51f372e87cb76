package dev.allot.meter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.ledger.Purse;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One lane part's runs, and how much of their allowance they have used. The owner's clock and their
 * last known paces give an estimate, which each word from a worker corrects.
 */
public final class Meter {

  /** A gain that is learnt all at once is counted over about this time. */
  private static final double GAIN_SPREAD_MS = 5_000;

  /** A charge may exceed what was given by this much, as both are whole milliseconds. */
  private static final double ROUNDED_MS = 2;

  private static final double ROUNDING = 1e-6;

  /**
   * A silent run's work counts for this long still. Most suspects are back by then, and their
   * lanes' lags would leap twice.
   */
  private static final long SILENCE_OVERLOOKED_MS = 3_000;

  private final Loop loop;
  private final Map<Long, Run> runs = new LinkedHashMap<>();
  private final Multiset<PeerId> slotsByWorker = HashMultiset.create();
  private final Multiset<Shape> activeByShape = LinkedHashMultiset.create();
  private final Set<Run> latelySilent = new LinkedHashSet<>();
  private final Transit transit = new Transit();
  private final TaskLengths lengths = new TaskLengths();
  private final EvictionMeter evictions = new EvictionMeter();

  private ObjLongConsumer<Shape> onClaimed = (_, _) -> {};
  private long runningSlots;
  private long suspendedSlots;
  private long neverSlowedSlots;
  private long runsInTheWay;
  private int lender = -1;
  private double givenSlots;
  private double gainedSlots;

  /** What runs gained that ended before their workers had told of it. */
  private double untoldGainMs;

  private long allowanceMs;
  private double usedMs;
  private long meteredAtMs;
  private long changes;
  private long endedRuns;
  private long endedAtWallMs;

  public Meter(Loop loop) {
    this.loop = loop;
    meteredAtMs = loop.nowMs();
  }

  /** A new owner inherits runs that are older than its meter, and guesses until it hears. */
  public void open(Run run, long givenMs, long ageMs) {
    run.allowanceMs = givenMs;
    run.usedMs =
        (double)
            Math.clamp(ageMs * run.slots, 0, Math.max(0, givenMs - run.slots * Purse.DEPOSIT_MS));
    runs.put(run.claim, run);
    slotsByWorker.add(run.worker, run.slots);
    onClaimed.accept(run.shape, run.slots);
    count(run, 1);
  }

  public void close(long claim) {
    Run run = requireNonNull(runs.remove(claim));
    evictions.forget(run);
    latelySilent.remove(run);
    slotsByWorker.remove(run.worker, run.slots);
    onClaimed.accept(run.shape, -run.slots);
    count(run, -1);
    // Rounding must not add up over the years.
    givenSlots = runningSlots == 0 ? 0 : givenSlots;
    gainedSlots = runningSlots == 0 ? 0 : gainedSlots;
    usedMs = runs.isEmpty() ? 0 : usedMs;
  }

  /** Tells of the slots of each claim so far, and from now on of each change. */
  public void tellClaims(ObjLongConsumer<Shape> listener) {
    onClaimed = listener;
    runs.values().forEach(run -> listener.accept(run.shape, run.slots));
  }

  public void told(long claim, Standing standing) {
    run(claim).told = standing;
  }

  public void toppedUp(long claim, long givenMs) {
    Run run = run(claim);
    allowanceMs += givenMs - run.allowanceMs;
    run.allowanceMs = givenMs;
  }

  /** Takes a worker's own count, and answers the run. */
  public Run progress(OwnerMessage.Progress news) {
    Run run = run(news.claim());
    run.missedTopUp = news.spent();
    if (run.state != Run.State.SILENT) {
      count(run, -1);
      run.speed = news.speed();
      run.pace = news.pace();
      run.toldOfGain |= run.pace > run.speed;
      lender = news.lender() < 0 ? lender : news.lender();
      run.inTheWay = news.inTheWay();
      evictions.note(run, news.preemption());
      enter(
          run, news.suspended() ? Run.State.SUSPENDED : Run.State.RUNNING, (double) news.usedMs());
    }
    return run;
  }

  /** The work of a run that will be parked if the silence lasts is not given up. */
  public void silence(long claim, boolean silent, boolean mayBeParked) {
    Run run = run(claim);
    if (silent != (run.state == Run.State.SILENT)) {
      double ranMs = run.presumedMs(loop.nowMs());
      count(run, -1);
      run.silentSlots = run.givenSlots() + run.gainedSlots();
      run.keptMs = silent ? ranMs : 0;
      var _ = (silent && !mayBeParked) ? latelySilent.add(run) : latelySilent.remove(run);
      run.told = null;
      evictions.forget(run);
      enter(run, silent ? Run.State.SILENT : Run.State.RUNNING, ranMs);
    }
  }

  /**
   * Counts a run no longer, as it will be charged nothing. Answers what it had used that long ago.
   */
  public long writeOff(long claim, long agoMs) {
    Run run = run(claim);
    double thenMs = run.presumedMs(Math.max(run.openedAtMs, loop.nowMs() - agoMs));
    silence(claim, true, false);
    giveUp(run);
    run.writtenOff = true;
    return Math.round(Math.max(0, thenMs));
  }

  /** It never started, whatever it was taken to have used. Call it before the run is closed. */
  public void givenBack(long claim) {
    run(claim).meteredMs = 0L;
  }

  /** Call it before the run is closed. */
  public void ended(Outcome outcome) {
    Run run = run(outcome.claim());
    run.meteredMs = outcome.meteredMs();
    Outcome.Slowing slowing = outcome.slowing();
    long atWorkMs =
        outcome.meteredMs()
            + (slowing == null ? 0 : slowing.lostMs())
            + outcome.suspendedMs() * run.slots;
    long claimedMs = (loop.nowMs() - run.openedAtMs) * run.slots;
    endedRuns += outcome.kind() == Outcome.Kind.GIVEN_BACK ? 0 : 1;
    endedAtWallMs = loop.wallMs();
    if (outcome.kind() == Outcome.Kind.PREEMPTED) {
      evictions.evicted(outcome.meteredMs());
    } else {
      lengths.ended(run.shape, outcome.meteredMs() / run.slots);
    }
    transit.ended(run.slots, (double) Math.max(0, claimedMs - atWorkMs));
    if (slowing != null && !run.toldOfGain) {
      double givenMs = slowing.meanSpeed() * (double) (outcome.meteredMs() + slowing.lostMs());
      double gainMs = (double) outcome.meteredMs() - givenMs;
      if (gainMs > ROUNDED_MS) {
        untoldGainMs += gainMs;
      }
    }
  }

  /** What a run has used, if it went on through any silence for as long as its allowance lasted. */
  public long presumedMs(long claim) {
    return Math.round(run(claim).presumedMs(loop.nowMs()));
  }

  public long openForMs(long claim) {
    return loop.nowMs() - run(claim).openedAtMs;
  }

  /** Takes what a run had used before it was opened here. */
  public void adopted(long claim, long pastMs) {
    Run run = run(claim);
    count(run, -1);
    enter(run, Run.State.RUNNING, (double) pastMs);
  }

  /**
   * Counts slots that wait to be adopted as active, or with a negative number no longer. The lane's
   * decider then leaves them room under its limits.
   */
  public void expect(Shape shape, int slots) {
    activeByShape.setCount(shape, activeByShape.count(shape) + slots);
  }

  public EvictionMeter evictions() {
    return evictions;
  }

  public boolean silent(long claim) {
    return run(claim).state == Run.State.SILENT;
  }

  public boolean suspended(long claim) {
    return run(claim).state == Run.State.SUSPENDED;
  }

  /** The part of its slots that a run is given, as last heard. */
  public double speed(long claim) {
    return run(claim).speed;
  }

  /** How long a run would have taken so far at full speed. Its worker's last word beats a guess. */
  public long doneMs(long claim) {
    Run run = run(claim);
    return run.meteredMs != null
        ? run.meteredMs / run.slots
        : Math.round(run.usedMs(loop.nowMs()) / run.slots);
  }

  /** What a run's worker was last told; null if that is not known. */
  public @Nullable Standing standing(long claim) {
    return run(claim).told;
  }

  /** The slots of all claims that are with workers. */
  public long claimedSlots() {
    return slotsByWorker.size();
  }

  public long suspendedSlots() {
    return suspendedSlots;
  }

  public long neverSlowedSlots() {
    return neverSlowedSlots;
  }

  /** The slots that its tasks would take at full speed, less those in transit. */
  public double heldSlots() {
    return Math.max(0, runningSlots) * transit.efficiency() + suspendedSlots;
  }

  /** What open runs have used, and will be charged if they end in a result. */
  public long usedMs() {
    advance();
    return Math.round(usedMs);
  }

  /** What silent runs are presumed to have used, which {@link #usedMs} leaves out. */
  public long silentMs() {
    return Math.round(
        runs.values().stream()
            .filter(run -> run.state == Run.State.SILENT)
            .mapToDouble(run -> run.presumedMs(loop.nowMs()) - run.keptMs)
            .sum());
  }

  /** What workers still hold. */
  public long unspentMs() {
    return allowanceMs - usedMs();
  }

  /** The oldest first. */
  public Collection<Run> runs() {
    return runs.values();
  }

  /** For how long its oldest claim has been at work; 0 if it has none. */
  public long oldestMs() {
    return runs.isEmpty() ? 0 : Math.round(doneMs(runs.keySet().iterator().next()) * efficiency());
  }

  public int slotsAt(PeerId worker) {
    return slotsByWorker.count(worker);
  }

  /** The slots that its tasks are given now, less those in transit. */
  public double servingSlots() {
    return Math.max(0, givenSlots) * transit.efficiency();
  }

  /** The slots that its slowed commands use beyond those, and are charged for. */
  public double gainedSlots() {
    double slots = gainedSlots + untoldGainMs / GAIN_SPREAD_MS;
    return slots > ROUNDING ? slots : 0;
  }

  /** The part of its running tasks' slots that they are not given. */
  public double slowedSlots() {
    return Math.max(0, runningSlots - givenSlots);
  }

  /** The lane for which one of its tasks was last slowed, or a negative number. */
  public int lender() {
    return lender;
  }

  /** How long such tasks have lately taken at full speed; 0 if none has ended. */
  public long usualMs(Shape shape) {
    return lengths.usualMs(shape);
  }

  /** Rises whenever a run opens or closes, or is found to be other than was thought. */
  public long changes() {
    return changes;
  }

  public long endedRuns() {
    return endedRuns;
  }

  /** When a run last ended; 0 if none has. */
  public long endedAtWallMs() {
    return endedAtWallMs;
  }

  public boolean inTheWay() {
    return runsInTheWay > 0;
  }

  public double efficiency() {
    return transit.efficiency();
  }

  /** Whether its claims spend much of their life in transit, whatever the cause. */
  public boolean muchInTransit() {
    return transit.much();
  }

  public boolean congested() {
    return transit.congested();
  }

  /** Whether its runs end many times in each tick. */
  public boolean turnsOver() {
    return transit.turnsOver();
  }

  /** Whether more claims would spend longer than this in transit. */
  public boolean windowFull(double allowedMs) {
    return transit.windowFull(runningSlots, allowedMs);
  }

  /** The slots of the claims that are not silent. */
  public Multiset<Shape> activeSlots() {
    return activeByShape;
  }

  public void tick(long elapsedMs) {
    advance();
    if (!latelySilent.isEmpty()) {
      latelySilent.stream()
          .filter(run -> meteredAtMs - run.sinceMs > SILENCE_OVERLOOKED_MS)
          .toList()
          .forEach(this::giveUp);
    }
    transit.tick(elapsedMs, runningSlots > 0);
    untoldGainMs =
        untoldGainMs > ROUNDED_MS ? untoldGainMs * Math.max(0, 1 - elapsedMs / GAIN_SPREAD_MS) : 0;
  }

  private void giveUp(Run silent) {
    latelySilent.remove(silent);
    usedMs -= silent.keptMs;
    silent.keptMs = 0;
  }

  private Run run(long claim) {
    return requireNonNull(runs.get(claim));
  }

  private void enter(Run run, Run.State state, double ranMs) {
    run.usedMs = ranMs;
    run.sinceMs = meteredAtMs;
    run.state = state;
    count(run, 1);
  }

  private void count(Run run, int sign) {
    changes++;
    advance();
    int slots = sign * run.slots;
    allowanceMs += sign * run.allowanceMs;
    neverSlowedSlots += run.shape.neverSlowed() ? slots : 0;
    if (run.state == Run.State.SILENT) {
      usedMs += sign * run.keptMs;
      return;
    }
    activeByShape.setCount(run.shape, activeByShape.count(run.shape) + slots);
    usedMs += sign * run.usedMs(meteredAtMs);
    givenSlots += sign * run.givenSlots();
    gainedSlots += sign * run.gainedSlots();
    runsInTheWay += run.inTheWay ? sign : 0;
    if (run.state == Run.State.SUSPENDED) {
      suspendedSlots += slots;
      return;
    }
    runningSlots += slots;
  }

  private void advance() {
    long nowMs = loop.nowMs();
    long passedMs = nowMs - meteredAtMs;
    usedMs += (givenSlots + gainedSlots) * passedMs;
    transit.claimed((double) (runningSlots * passedMs));
    meteredAtMs = nowMs;
  }
}
