package dev.allot.worker;

import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.env.RecoveredRun;
import dev.allot.env.Runner;
import dev.allot.env.Runner.Phase;
import dev.allot.task.Assignment;
import dev.allot.task.Offer;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Preemption;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.TimeLimit;
import dev.allot.task.Urgency;
import dev.allot.task.Victim;
import dev.allot.task.WorkerMessage;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One claim at its worker, from its arrival to its outcome: its allowance, its standing, and what
 * its owner has been told. Once it has started, it has a {@link TaskRun}.
 */
final class Execution implements Tenant {
  /**
   * The owner reckons by a run's last known speed and pace, and is told when it is this far off.
   */
  private static final long MISRECKONED_MS = 250;

  /**
   * A very slow run would take tens of seconds to be so far off, and its lane's weight would swing.
   * So it may be off only by what it uses in this time.
   */
  private static final long MISRECKONED_FOR_MS = 2_500;

  private static final long LEAST_MISRECKONED_MS = 25;

  /** With the wait for a review, this is just under the second after which its owner asks. */
  private static final long CONFIRMED_AFTER_MS = 450;

  /** A task that has only just started holds nothing yet. */
  private static final long SETTLED_AFTER_MS = 250;

  final int shard;
  final Assignment assignment;
  final long arrivedAtMs;

  /** It has asked for its first allowance, and so may be lost in a crash. */
  boolean asked;

  /** It is a gang's first member, and has vacated, so the others need not hold their room. */
  boolean dismissesMates;

  /** Its signals' tickets follow this. Each process that recovers it begins far beyond the last. */
  long ticketBase;

  int signalTickets;
  final BitSet usedTickets = new BitSet(0);

  private final Context context;
  private final Runner runner;
  private final Shape shape;
  private final boolean slowableShape;
  private final long limitMb;

  private BiConsumer<Execution, Outcome> onEnd;
  private Standing standing;
  private long allowanceMs;
  private double speed = 1;
  private int lender = PeerRoom.NO_LENDER;
  private long ceilingMb;
  private long atCeilingSinceMs = -1;
  private boolean paused;
  private boolean inTheWay;
  private boolean evictionPassedOn;
  private long orphanedAtMs = -1;
  private @Nullable TaskRun run;
  private @Nullable Lease lease;
  private @Nullable TimeLimit timeLimit;

  private OwnerMessage.@Nullable Progress told;
  private long toldAtMs;
  private long givenWhenToldMs;
  private boolean mayHaveMissedNews;

  /** It has told of something that its owner would not have guessed, and not repeated that. */
  private boolean toldOfChange;

  Execution(
      Context context,
      Runner runner,
      int shard,
      Assignment assignment,
      int peerSlots,
      BiConsumer<Execution, Outcome> onEnd) {
    this(
        context,
        runner,
        shard,
        assignment,
        Shape.of(assignment.spec()),
        peerSlots,
        null,
        context.loop().nowMs(),
        onEnd);
  }

  private Execution(
      Context context,
      Runner runner,
      int shard,
      Assignment assignment,
      Shape shape,
      int peerSlots,
      @Nullable Long givenLimitMb,
      long arrivedAtMs,
      BiConsumer<Execution, Outcome> onEnd) {
    this.context = context;
    this.runner = runner;
    this.shard = shard;
    this.assignment = assignment;
    this.onEnd = onEnd;
    this.shape = shape;
    slowableShape = shape.slowable();
    limitMb = givenLimitMb != null ? givenLimitMb : shape.limitMb(runner.memoryMb(), peerSlots);
    ceilingMb = limitMb;
    standing = assignment.standing();
    allowanceMs = assignment.allowanceMs();
    this.arrivedAtMs = arrivedAtMs;
    toldAtMs = arrivedAtMs;
  }

  /** A run of the peer's last process. It must be orphaned, and given a listener. */
  static Execution recovered(
      Context context, Runner runner, KeptRuns.KeptClaim claim, RecoveredRun found, Lease lease) {
    RecoveredRun.Saved saved = found.saved();
    var progress = Codec.PLAIN.decode(saved.progress(), KeptRuns.KeptProgress.class);
    long savedAtMicros = context.loop().nowMicros() - saved.stoodMicros() - saved.ranOnMicros();
    long startedAtMicros = savedAtMicros - progress.activeMicros() - progress.pausedMicros();
    Assignment assignment = claim.assignment();
    var execution =
        new Execution(
            context,
            runner,
            claim.shard(),
            assignment,
            Shape.of(assignment.spec()),
            0,
            claim.limitMb(),
            startedAtMicros / 1000,
            (_, _) -> {});
    execution.lease = lease;
    execution.ticketBase = context.loop().wallMicros();
    execution.speed = progress.speed();
    execution.run =
        new TaskRun(
            context,
            runner,
            assignment,
            TaskRun.launchOf(
                claim.shard(), assignment, claim.opened(), claim.devices(), claim.limitMb()),
            execution::leaseEndMicros,
            execution::ended,
            claim.startedAtWallMicros(),
            startedAtMicros);
    execution.run.resume(found, progress, saved.ranOnMicros());
    return execution;
  }

  private long leaseEndMicros() {
    return requireNonNull(lease).endsAtMicros();
  }

  private void ended(Outcome outcome) {
    onEnd.accept(this, outcome);
  }

  @Override
  public int lane() {
    return assignment.team().lane();
  }

  @Override
  public int slots() {
    return assignment.slots();
  }

  @Override
  public long limitMb() {
    return limitMb;
  }

  @Override
  public Map<String, Integer> devices() {
    return shape.devices();
  }

  @Override
  public boolean slowable() {
    boolean canSlow = assignment.spec().process().isSleep() || runner.canSlow();
    return slowableShape && pausable() && canSlow;
  }

  @Override
  public boolean exclusive() {
    return shape.exclusive();
  }

  @Override
  public boolean inGang() {
    return shape.isGang();
  }

  @Override
  public boolean hardToPlace() {
    return slots() > 1 || !shape.labels().isEmpty() || shape.namesItsHosts();
  }

  @Override
  public boolean pausable() {
    return !shape.neverSlowed() && assignment.team().slowable();
  }

  /** A task that has been told to end needs the CPU to save its work. */
  @Override
  public Standing standing() {
    return evictionPassedOn || (run != null && run.wasToldToEnd())
        ? new Standing(Standing.OWED_IN_FULL, standing.guaranteed(), standing.modest())
        : standing;
  }

  @Override
  public Urgency urgency() {
    return assignment.urgency();
  }

  @Override
  public boolean paused() {
    return paused;
  }

  @Override
  public double speed() {
    return speed;
  }

  @Override
  public long doneMs() {
    return usedMs() / slots();
  }

  @Override
  public boolean invited() {
    return assignment.offer() != Offer.NONE;
  }

  @Override
  public long heldMb() {
    return run == null ? 0 : run.heldMb();
  }

  @Override
  public boolean settled() {
    return run != null && context.loop().nowMs() - arrivedAtMs >= SETTLED_AFTER_MS;
  }

  @Override
  public long atCeilingForMs() {
    return atCeilingSinceMs < 0 ? -1 : context.loop().nowMs() - atCeilingSinceMs;
  }

  @Override
  public void setSpeed(double next, int by) {
    speed = next;
    lender = by == PeerRoom.NO_LENDER || by == lane() ? lender : by;
    if (run != null) {
      run.setSpeed(next, lender);
    }
  }

  @Override
  public long ceilingMb() {
    return ceilingMb;
  }

  @Override
  public void setCeilingMb(long next) {
    if (next > ceilingMb && (next > heldMb() || next == limitMb)) {
      atCeilingSinceMs = -1;
    }
    if (next != ceilingMb && run != null) {
      run.setCeilingMb(next);
    }
    ceilingMb = next;
  }

  @Override
  public Preemption preemption() {
    if (run == null || !assignment.preemptible()) {
      return Preemption.FORBIDDEN;
    }
    if (run.preempted() || evictionPassedOn) {
      return Preemption.UNDER_WAY;
    }
    return ending() ? Preemption.FORBIDDEN : Preemption.ALLOWED;
  }

  @Override
  public @Nullable Victim asVictim() {
    if (preemption() != Preemption.ALLOWED) {
      return null;
    }
    float serving = paused ? 0 : (float) (slots() * run().pace());
    // One member's end is that of all.
    int members = shape.members();
    return new Victim(
        shard,
        assignment.claim(),
        lane(),
        members * slots(),
        members * serving,
        members * usedMs());
  }

  /** Finds out whether it has grown to its ceiling. */
  void checkCeiling() {
    boolean waits = run != null && ceilingMb < limitMb && run.atCeiling();
    if (waits != atCeilingSinceMs >= 0) {
      atCeilingSinceMs = waits ? context.loop().nowMs() : -1;
    }
  }

  boolean started() {
    return run != null;
  }

  /** Whether it was told to end, or has ended. */
  boolean ending() {
    return run != null && run.phase().compareTo(Phase.STOPPING) >= 0;
  }

  /** For a gang's further member, which goes on until the first has stopped, or has finished. */
  void passOnEviction() {
    evictionPassedOn = true;
  }

  boolean atMostOnce() {
    return assignment.spec().policy().runsAtMostOnce();
  }

  /** As any does that runs at most once, or that was granted from an empty purse. */
  boolean cameWithoutAllowance() {
    return assignment.allowanceMs() == 0;
  }

  /** It stops while it still has enough to run until the worker next looks. */
  boolean funded() {
    return allowanceMs - usedMs() > slots() * Worker.REVIEW_MS;
  }

  /** A top-up is the occasion to repeat what may have been lost: always, unless {@code sparing}. */
  void renew(WorkerMessage.Renewal renewal, boolean sparing) {
    standing = renewal.standing();
    mayHaveMissedNews |=
        told != null
            && started()
            && renewal.allowanceMs() > allowanceMs
            && (toldOfChange || !sparing);
    allowanceMs = Math.max(allowanceMs, renewal.allowanceMs());
  }

  void reportTo(BiConsumer<Execution, Outcome> next) {
    onEnd = next;
  }

  /** Its worker is removed, and its allowance with it, so it stands still until it is adopted. */
  void orphan() {
    orphanedAtMs = context.loop().nowMs();
    allowanceMs = 0;
    paused = true;
    run().setPaused(true);
    run().setDisowned(true);
  }

  /** Negative unless it is an orphan. */
  long orphanedForMs() {
    return orphanedAtMs < 0 ? -1 : context.loop().nowMs() - orphanedAtMs;
  }

  boolean orphaned() {
    return orphanedAtMs >= 0;
  }

  void adopt(long escrowMs, Lease heirs) {
    lease = heirs;
    run().setDisowned(false);
    orphanedAtMs = -1;
    allowanceMs = escrowMs;
    mayHaveMissedNews = true;
  }

  void follow(@Nullable TimeLimit next) {
    if (next != null && (timeLimit == null || next.isNewerThan(timeLimit.version()))) {
      timeLimit = next;
      if (run != null) {
        run.setTimeLimit(next.ms());
      }
    }
  }

  void setInTheWay(boolean now) {
    inTheWay = now;
  }

  Runner.Launch launch(Map<String, List<String>> devices) {
    return TaskRun.launchOf(shard, assignment, devices, limitMb, context.sealer());
  }

  void start(Map<String, List<String>> devices, Runner.@Nullable Prepared prepared, Lease first) {
    lease = first;
    run =
        new TaskRun(
            context, runner, assignment, launch(devices), this::leaseEndMicros, this::ended);
    run.start(prepared, ceilingMb, speed, lender);
    if (timeLimit != null) {
      run.setTimeLimit(timeLimit.ms());
    }
  }

  /** Only the books: its {@link TaskRun} is paused at once, but goes on once it has a speed. */
  void setPaused(boolean now) {
    paused = now;
  }

  TaskRun run() {
    return requireNonNull(run);
  }

  /** Whether its owner should hear of it. */
  boolean hasNews() {
    if (run == null || orphaned()) {
      return run == null && asked;
    }
    return mayHaveMissedNews || changed();
  }

  /**
   * Whether its owner would soon ask if it has arrived, which takes a commit and a message more.
   */
  boolean unconfirmed() {
    return told == null
        && run != null
        && !orphaned()
        && context.loop().nowMs() - arrivedAtMs >= CONFIRMED_AFTER_MS;
  }

  private boolean changed() {
    long sinceMs = (context.loop().nowMs() - toldAtMs) * slots();
    double reckonedMs = told == null ? sinceMs : told.usedMs() + told.pace() * (double) sinceMs;
    double givenOffMs =
        (double) (run().givenMs() - givenWhenToldMs)
            - (told == null ? 1 : told.speed()) * (double) sinceMs;
    return !funded()
        || preemption() != (told == null ? Preemption.FORBIDDEN : told.preemption())
        || Math.abs(usedMs() - reckonedMs) > toleratedMs()
        || Math.abs(givenOffMs) > toleratedMs()
        || paused != (told != null && told.suspended())
        || inTheWay != (told != null && told.inTheWay());
  }

  private double toleratedMs() {
    double fastest = Math.max(speed, told == null ? 1 : told.pace());
    return slots() * Math.clamp(fastest * MISRECKONED_FOR_MS, LEAST_MISRECKONED_MS, MISRECKONED_MS);
  }

  OwnerMessage.Progress progress() {

    toldOfChange =
        run == null
            || changed()
            || (told != null && speed != told.speed())
            || (toldOfChange && !mayHaveMissedNews);
    mayHaveMissedNews = false;
    toldAtMs = context.loop().nowMs();
    givenWhenToldMs = run == null ? 0 : run.givenMs();
    told =
        new OwnerMessage.Progress(
            assignment.task(),
            assignment.claim(),
            usedMs(),
            paused ? 0 : (float) speed,
            paused ? 0 : (float) (run == null ? speed : run.pace()),
            paused,
            (started() || asked) && !funded(),
            inTheWay,
            lender,
            run == null ? 0 : run.startedAtMs,
            preemption(),
            timeLimit == null ? null : Long.valueOf(timeLimit.version()),
            dismissesMates ? true : null);
    return told;
  }

  long usedMs() {
    return run == null ? 0 : run.usedMs();
  }
}
