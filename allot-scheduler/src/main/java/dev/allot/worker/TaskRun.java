package dev.allot.worker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Output;
import dev.allot.api.TaskSignal;
import dev.allot.api.Times;
import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.RecoveredRun;
import dev.allot.env.RunHandle;
import dev.allot.env.Runner;
import dev.allot.env.Runner.Phase;
import dev.allot.env.Sealer;
import dev.allot.spec.TaskSpec;
import dev.allot.task.Assignment;
import dev.allot.task.AttemptToken;
import dev.allot.task.Outcome;
import dev.allot.task.Outcome.Cause;
import dev.allot.task.Standing;
import dev.allot.task.TaskId;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a command, or of a sleep, which has no process and advances at its speed. It is
 * charged its slots times its progress. Its outcome and charge follow from when it really ended,
 * and not from when the peer looked.
 */
final class TaskRun {
  private static final int KILLED_EXIT_CODE = 137;
  private static final int TIME_LIMIT_EXIT_CODE = 124;
  private static final long LEAST_GRACE_STEP_MICROS = 1_000;
  private static final int LENDERS_NAMED = 3;

  /** Its owner waits only a little longer for a cancelled run. */
  private static final long STORING_AFTER_CANCEL_MS = 25_000;

  private static final long STORING_STEP_MICROS = 100_000;

  /** It may get this many time limits of slot-time, while others keep it from full speed. */
  private static final int MOST_LIMITS_IN_DOUBT = 10;

  /** While its progress is in doubt, what is left of its limit may stay tiny for long. */
  private static final long LEAST_STEP_IN_DOUBT_MICROS = 100_000;

  /** A shorter delay is part of any launch, and no stall of the peer. */
  private static final long STALL_MICROS = 100_000;

  final long startedAtMs;

  /** Two clocks cannot be read at once, so its end is dated from its start. */
  private final long startedAtWallMicros;

  private final long startedAtMicros;

  private final Context context;
  private final Loop loop;
  private final Runner runner;
  private final Assignment assignment;
  private final Runner.Launch launch;
  private final String taskId;
  private final @Nullable Long sleepMs;
  private final Consumer<Outcome> onEnd;
  private final RunClock clock;
  private final LongSupplier leaseEndMicros;
  private final RunPace pace = new RunPace();
  private final List<Integer> lenders = new ArrayList<>(0);

  private @Nullable Long timeLimitMs;

  /**
   * What it had run beyond a limit when that was set. Any other overrun is the peer's, and free.
   */
  private long beyondLimitMs;

  private double speed = 1;
  private long ceilingMb;
  private boolean paused;
  private boolean ended;
  private boolean vacated;
  private Runnable onVacated = () -> {};
  private boolean disowned;

  /** A sleep has no measured peak, so what it held at its end stands for that. */
  private long lastOfSleepMb;

  private boolean requeued;
  private @Nullable TaskSignal warningToCome;
  private Runner.@Nullable Run process;
  private @Nullable RunHandle handle;
  private boolean askedToKeep;
  private boolean atLevel8;

  /** An earlier process stopped it at its time limit. */
  private boolean inheritedStop;

  private Loop.@Nullable Timer timer;
  private @Nullable Stop stop;

  /** Until then it may go on storing files, though its grace period is over. */
  private long storesUntilMicros = Long.MAX_VALUE;

  // It is killed once it has had so much time of its own, or else at that moment.
  private long killAtOwnMicros;
  private long killAtMicros = Long.MAX_VALUE;

  /** The end of its grace period if it gets no CPU. Its peer's absence puts that off. */
  private long stretchedUntilMicros;

  /** That it was told to end, why, and when. */
  private record Stop(Cause cause, String reason, int exitCode, RunClock.Reading told) {}

  TaskRun(
      Context context,
      Runner runner,
      Assignment assignment,
      Runner.Launch launch,
      LongSupplier leaseEndMicros,
      Consumer<Outcome> onEnd) {
    this(
        context,
        runner,
        assignment,
        launch,
        leaseEndMicros,
        onEnd,
        context.loop().wallMicros(),
        context.loop().nowMicros());
  }

  TaskRun(
      Context context,
      Runner runner,
      Assignment assignment,
      Runner.Launch launch,
      LongSupplier leaseEndMicros,
      Consumer<Outcome> onEnd,
      long startedAtWallMicros,
      long startedAtMicros) {
    this.context = context;
    this.runner = runner;
    this.assignment = assignment;
    this.onEnd = onEnd;
    loop = context.loop();
    this.launch = launch;
    this.leaseEndMicros = leaseEndMicros;
    taskId = launch.runName();
    sleepMs = launch.process().sleepMs();
    Long own = launch.policy().timeLimitMs();
    Long lanes = assignment.team().timeLimitMs();
    Long least = own == null || (lanes != null && lanes < own) ? lanes : own;
    timeLimitMs = assignment.idles() ? null : least;
    warningToCome = launch.policy().warning();
    this.startedAtWallMicros = startedAtWallMicros;
    this.startedAtMicros = startedAtMicros;
    startedAtMs = startedAtWallMicros / 1000;
    clock = new RunClock(startedAtMicros, sleepMs == null ? leaseEndMicros : () -> Long.MAX_VALUE);
  }

  static Runner.Launch launchOf(
      int shard,
      Assignment assignment,
      Map<String, List<String>> devices,
      long limitMb,
      Sealer sealer) {
    return launchOf(
        shard, assignment, AttemptToken.opened(shard, assignment, sealer), devices, limitMb);
  }

  static Runner.Launch launchOf(
      int shard,
      Assignment assignment,
      TaskSpec opened,
      Map<String, List<String>> devices,
      long limitMb) {
    return Runner.Launch.of(
            new TaskId(shard, assignment.task()).toString(),
            assignment.acceptedAtMs(),
            assignment.attempt(),
            opened,
            assignment.slots(),
            devices,
            (int) assignment.team().identity(),
            assignment.team().account(),
            limitMb)
        .skipping(assignment.skipped())
        .inJob(assignment.jobId())
        .among(assignment.crew())
        .ranked(rankOf(assignment.standing()));
  }

  private static Runner.Rank rankOf(Standing standing) {
    if (!standing.modest()) {
      return Runner.Rank.BACKLOG;
    }
    return standing.guaranteed() ? Runner.Rank.SURE : Runner.Rank.MODEST;
  }

  void start(
      Runner.@Nullable Prepared prepared, long firstCeilingMb, double firstSpeed, int lender) {
    ceilingMb = firstCeilingMb;
    speed = firstSpeed;
    context.trace().runStarted(context.self(), assignment.spec(), launch.withSpeed(speed));
    if (speed < 1) {
      clock.change(startedAtMicros, speed, false);
      name(lender);
    }
    if (sleepMs == null) {
      Runner.Launch now = launch.starting(startedAtMs, speedOfProcess());
      process = prepared == null ? runner.start(now, this::end) : prepared.go(now, this::end);
      process.whenVacated(this::vacate);
    }
    if (ceilingMb < launch.memoryMb()) {
      setCeilingMb(ceilingMb);
    }
    setTimer();
  }

  /** In place of {@link #start}. It is paused. */
  void resume(RecoveredRun found, KeptRuns.KeptProgress saved, long ranOnMicros) {
    long savedAtMicros = startedAtMicros + saved.activeMicros() + saved.pausedMicros();
    clock.resume(
        new RunClock.Reading(
            savedAtMicros,
            saved.speed(),
            saved.paused(),
            saved.activeMicros(),
            saved.givenMicros(),
            saved.slowedMicros(),
            saved.pausedMicros()),
        requireNonNullElse(saved.pausedForMicros(), 0L),
        savedAtMicros + ranOnMicros);
    speed = saved.speed();
    paused = true;
    timeLimitMs = saved.timeLimitMs();
    beyondLimitMs = saved.beyondLimitMs();
    warningToCome = saved.warningToCome() ? warningToCome : null;
    lenders.addAll(saved.lenders());
    ceilingMb = launch.memoryMb();
    askedToKeep = true;
    handle = found.handle();
    vacated = found.saved().ended();
    process = found.resume(launch.starting(startedAtMs, speedOfProcess()), this::end);
    process.whenVacated(this::vacate);
    if (Boolean.TRUE.equals(saved.stoppedAtLimit())) {
      atLevel8 = true;
      inheritedStop = true;
      stop(Cause.TIME_LIMIT, overLimit(), TIME_LIMIT_EXIT_CODE, Long.MAX_VALUE);
    }
  }

  /** Below level 8, its peer's next process could misread a saved stop, or a pause's length. */
  void saveStops() {
    atLevel8 = true;
  }

  /** Has it outlive this process. Only the first call can answer with a handle. */
  @Nullable RunHandle keep(int shard) {
    if (askedToKeep || process == null || ended || stop != null) {
      return null;
    }
    askedToKeep = true;
    TaskSpec opened = AttemptToken.opened(shard, assignment, context.sealer());
    var claim =
        new KeptRuns.KeptClaim(
            shard, assignment, opened, launch.devices(), launch.memoryMb(), startedAtWallMicros);
    handle = process.keep(Codec.PLAIN.encode(claim));
    save();
    return handle;
  }

  boolean outlivesProcess() {
    return handle != null && handle.holds();
  }

  boolean visited() {
    return handle != null && handle.visited();
  }

  /**
   * After any stop but that of its time limit, the attempt gives no result that is worth keeping.
   */
  private void save() {
    if (handle != null) {
      boolean atLimit = atLevel8 && stop != null && stop.cause() == Cause.TIME_LIMIT && !requeued;
      RunClock.Reading now = now();
      var progress =
          new KeptRuns.KeptProgress(
              now.speed(),
              now.paused(),
              now.activeMicros(),
              now.givenMicros(),
              now.slowedMicros(),
              now.pausedMicros(),
              timeLimitMs,
              beyondLimitMs,
              warningToCome != null,
              lenders,
              atLimit ? true : null,
              atLevel8 && now.paused() ? clock.pausedForMicros(now) : null);
      handle.save(stop == null || atLimit ? Codec.PLAIN.encode(progress) : null);
    }
  }

  void setSpeed(double next, int lender) {
    if (next == speed || ended) {
      return;
    }
    name(lender);
    speed = next;
    clock.change(loop.nowMicros(), speed, paused);
    save();
    context.trace().runSpeed(context.self(), taskId, assignment.attempt(), speed);
    if (process != null) {
      process.setSpeed(speedOfProcess());
    } else if (sleepMs != null) {
      setTimer();
    }
  }

  private void name(int lender) {
    if (lender != PeerRoom.NO_LENDER
        && lenders.size() < LENDERS_NAMED
        && !lenders.contains(lender)) {
      lenders.add(lender);
    }
  }

  void setPaused(boolean pause) {
    if (ended || pause == paused) {
      return;
    }
    paused = pause;
    clock.change(loop.nowMicros(), speed, paused);
    save();
    if (process != null && paused) {
      process.freeze();
    } else if (process != null) {
      process.thaw();
    }
    if (paused) {
      context.trace().runSuspended(context.self(), taskId, assignment.attempt());
    } else {
      context.trace().runResumed(context.self(), taskId, assignment.attempt());
    }
    setTimer();
  }

  /** Call it just before a lease that has lapsed is renewed. Its clock has stood since. */
  void endLapse() {
    if (!ended) {
      clock.change(loop.nowMicros(), speed, paused);
      save();
      setTimer();
    }
  }

  /** Takes 0 for none. A run that was told to end still ends. */
  void setTimeLimit(long ms) {
    if (ended || stop != null) {
      return;
    }
    timeLimitMs = ms == 0 ? null : Long.valueOf(ms);
    beyondLimitMs = 0;
    long leftMicros =
        process != null ? limitLeftMicros(process) : ms * 1000 - (long) now().givenMicros();
    beyondLimitMs = ms == 0 ? 0 : Math.ceilDiv(Math.max(0, -leftMicros), 1000);
    if (ms > 0 && leftMicros > launch.policy().warningLeadMs(ms) * 1000) {
      warningToCome = launch.policy().warning();
    }
    save();
    setTimer();
  }

  /** One below what the run holds takes nothing away. */
  void setCeilingMb(long next) {
    ceilingMb = Math.max(next, heldMb());
    context
        .trace()
        .observe(context.self(), new MemoryCeiling(taskId, assignment.attempt(), ceilingMb));
    if (process != null) {
      process.setMemoryCeilingMb(next);
    }
  }

  boolean atCeiling() {
    return process == null ? runner.memoryOfSleepMb(launch) > ceilingMb : process.atCeiling();
  }

  long heldMb() {
    if (process != null) {
      return process.memoryMb();
    }
    return ended ? lastOfSleepMb : Math.min(ceilingMb, runner.memoryOfSleepMb(launch));
  }

  long usedMs() {
    return slotMs(progressMicros(now()));
  }

  /** The part of that which it was given. */
  long givenMs() {
    return slotMs(now().givenMicros());
  }

  /** The part of its slots for which it is being charged, unless it is paused. */
  double pace() {
    RunClock.Reading now = now();
    pace.observe(now, progressMicros(now));
    return pace.at(speed);
  }

  /** The time that it would have taken to come this far at full speed. */
  private double progressMicros(RunClock.Reading now) {
    return Math.max(now.givenMicros(), process == null ? 0 : (double) ownMicros(process));
  }

  /** Empty if it has none, or one whose launch has work of the task's own. */
  Optional<Runner.Run> plainProcess() {
    boolean plain = launch.process().image() == null && launch.process().files() == null;
    return Optional.ofNullable(plain ? process : null);
  }

  void whenVacated(Runnable listener) {
    onVacated = listener;
  }

  private void vacate() {
    vacated = true;
    onVacated.run();
  }

  boolean vacated() {
    return vacated;
  }

  Phase phase() {
    if (ended) {
      return Phase.REPORTED;
    }
    Phase own = vacated ? Phase.ENDED : process == null ? Phase.RUNNING : process.phase();
    return own == Phase.ENDED || stop == null ? own : Phase.STOPPING;
  }

  private boolean endedByItself() {
    return phase() == Phase.ENDED && !inheritedStop && !requireNonNull(process).signalled();
  }

  /** While its claim is not its worker's, a later attempt may have its files. */
  void setDisowned(boolean next) {
    disowned = next;
  }

  Outcome withDetails(Outcome outcome, long arrivedAtMs) {
    long heldMs = startedAtMicros / 1000 - arrivedAtMs;
    if (process == null) {
      return outcome.withDetails(null, null, new Outcome.Prelude(heldMs, 0, 0));
    }
    Runner.Launching took = process.launching();
    return outcome
        .withSteps(process.steps())
        .withDetails(
            process.longOutput(Output.Stream.STDOUT),
            process.longOutput(Output.Stream.STDERR),
            new Outcome.Prelude(heldMs, took.inLineMicros() / 1000, took.ownMicros() / 1000));
  }

  boolean wasToldToEnd() {
    return stop != null;
  }

  /** Null until it has one, and for a sleep. */
  Runner.@Nullable Run process() {
    return process;
  }

  /** Whether it was told to end for its peer's stop. */
  boolean interrupted() {
    return stop != null && stop.cause() == Cause.PEER_STOPPED;
  }

  /** The names of those that it was started with. */
  Map<String, List<String>> devices() {
    return launch.devices();
  }

  void signal(TaskSignal signal) {
    if (process != null) {
      process.signal(signal);
    }
  }

  /**
   * It then starts again however it ends, as a handler of its time limit's SIGTERM may ask this.
   */
  boolean requeue() {
    boolean first = !preempted() && !requeued;
    if (first) {
      requeued = true;
      stop(Cause.REQUEUED, "", Long.MAX_VALUE);
    }
    return first;
  }

  /** Whatever it then exits with is no result, as it may have cut its work short. */
  boolean preempted() {
    return stop != null && stop.cause() == Cause.PREEMPTED;
  }

  /** Sends SIGTERM, and SIGKILL after the task's grace period or {@code withinMs}. */
  void stop(Cause cause, String detail, long withinMs) {
    stop(cause, cause.reason + detail, KILLED_EXIT_CODE, withinMs);
  }

  private void stop(Cause cause, String reason, int exitCode, long withinMs) {
    // These causes are about its processes, and must not undo work that is done.
    boolean onlyProcesses =
        cause == Cause.TIME_LIMIT || cause == Cause.PREEMPTED || cause == Cause.DISBANDED;
    if (ended || (onlyProcesses && endedByItself())) {
      return;
    }
    boolean first = stop == null;
    long graceMs = Math.min(withinMs, launch.policy().graceMsOrDefault());
    if (stop == null) {
      stop = new Stop(cause, reason, exitCode, now());
    } else if (!stopsForItself() && cause != Cause.DISBANDED) {
      stop = new Stop(cause, reason, exitCode, stop.told());
    }
    save();
    if (process != null && !disowned) {
      process.explainStop(requireNonNull(stop).reason());
    }
    if (!onlyProcesses) {
      long leftMs =
          switch (cause) {
            case CANCELLED -> graceMs + STORING_AFTER_CANCEL_MS;
            case PEER_STOPPED -> graceMs;
            default -> 0;
          };
      storesUntilMicros = Math.min(storesUntilMicros, loop.nowMicros() + leftMs * 1000);
    }
    if (process == null) {
      if (!endSleepIfDue()) {
        end(Runner.Exit.of(exitCode, ""));
      }
      return;
    }
    if (first && graceMs > 0) {
      process.terminate();
    }
    if (first) {
      killAtOwnMicros = ownMicros(process) + graceMs * 1000;
      stretchGrace();
    }
    if (withinMs < Long.MAX_VALUE) {
      killAtMicros = Math.min(killAtMicros, loop.nowMicros() + withinMs * 1000);
    }

    enforceStop(process);
  }

  private void stretchGrace() {
    long mostMs = WorkerMessage.Check.MOST_GRACE_STRETCH * launch.policy().graceMsOrDefault();
    stretchedUntilMicros = loop.nowMicros() + mostMs * 1000;
  }

  /** Kills its processes after their grace period, and then gives up its files if it must. */
  private void enforceStop(Runner.Run run) {
    cancelTimer();
    if (disowned || loop.nowMicros() >= leaseEndMicros.getAsLong()) {
      stretchGrace();
    }
    long lastMicros = Math.min(killAtMicros, stretchedUntilMicros);
    long leftMicros = Math.min(killAtOwnMicros - ownMicros(run), lastMicros - loop.nowMicros());
    boolean over = phase() == Phase.ENDED;
    if (over && !mayGoOnStoring(run)) {
      run.abandon();
      return;
    }
    if (!over && leftMicros <= 0) {
      run.kill();
    }
    long waitMicros =
        over || leftMicros <= 0
            ? STORING_STEP_MICROS
            : Math.max(leftMicros, LEAST_GRACE_STEP_MICROS);
    timer = loop.afterMicros(waitMicros, () -> enforceStop(run));
  }

  /** Only a run that may give its result waits for the store, and only if nobody waits for it. */
  private boolean mayGoOnStoring(Runner.Run run) {
    Cause cause = requireNonNull(stop).cause();
    return (!run.signalled() || cause == Cause.TIME_LIMIT || cause == Cause.CANCELLED)
        && (storesUntilMicros == Long.MAX_VALUE
            || (loop.nowMicros() < storesUntilMicros && !vacated));
  }

  /** How long its command has really run, which leaves out a slow launch. */
  long ranMs() {
    return process == null ? 0 : (ownMicros(process) - process.heldUpMicros()) / 1000;
  }

  /** The time for which it was neither suspended nor kept from a CPU. */
  private long ownMicros(Runner.Run run) {
    return now().activeMicros() - run.keptFromCpuMs() * 1000;
  }

  private boolean stopsForItself() {
    return stop != null && stop.cause() != Cause.PEER_STOPPED && !preempted();
  }

  private double speedOfProcess() {
    return Math.max(Standing.LEAST_WEIGHT, speed);
  }

  private RunClock.Reading now() {
    return clock.at(loop.nowMicros());
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void setTimer() {
    if (stop != null) {
      return;
    }
    cancelTimer();
    if (sleepMs != null) {
      double leftMicros = sleepLeftMicros();
      if (leftMicros == 0 || (!paused && speed > 0)) {
        timer = loop.afterMicros((long) Math.ceil(leftMicros), this::onSleepTimer);
      }
    } else if (process != null && timeLimitMs != null && !paused) {
      Runner.Run run = process;
      // Only fresh figures say how much of the time it was kept from a CPU.
      long dueMicros = limitLeftMicros(run) - warningLeadMicros();
      long leastMicros = dueMicros > 0 && doubtMs() > 0 ? LEAST_STEP_IN_DOUBT_MICROS : 0;
      timer = loop.afterMicros(Math.max(leastMicros, dueMicros), () -> run.measure(this::onLimit));
    }
  }

  private void onLimit() {
    if (ended) {
      return;
    }
    if (process != null
        && warningToCome != null
        && limitLeftMicros(process) <= warningLeadMicros()) {
      process.signal(warningToCome);
      warningToCome = null;
      save();
    }
    if (process != null && limitLeftMicros(process) <= 0) {
      stop(Cause.TIME_LIMIT, overLimit(), TIME_LIMIT_EXIT_CODE, Long.MAX_VALUE);
    } else {
      setTimer();
    }
  }

  private long warningLeadMicros() {
    return warningToCome == null || timeLimitMs == null
        ? 0
        : launch.policy().warningLeadMs(timeLimitMs) * 1000;
  }

  private long limitLeftMicros(Runner.Run run) {
    RunClock.Reading now = now();
    return limitLeftMicros(now, run.keptFromCpuMs(), run.heldUpMicros() + handOverMicros(now));
  }

  /** What this thread lost on the way to or from the runner, which cannot know of it. */
  private long handOverMicros(RunClock.Reading until) {
    long spanMicros = process == null ? 0 : process.spanMicros();
    return spanMicros <= 0 ? 0 : Math.max(0, until.atMicros() - startedAtMicros - spanMicros);
  }

  private long limitLeftMicros(RunClock.Reading reading, long keptFromCpuMs, long heldUpMicros) {
    long heldBackMs = process == null ? 0 : process.heldBackMs();
    return timeLimitMs == null
        ? Long.MAX_VALUE
        : (timeLimitMs + beyondLimitMs + keptFromCpuMs + doubtMs() + heldBackMs) * 1000
            + heldUpMicros
            - reading.activeMicros();
  }

  /** See journal/time-limits-of-slowed-tasks.md. */
  private long doubtMs() {
    return process == null || timeLimitMs == null
        ? 0
        : Math.min(process.unsureMs(), (MOST_LIMITS_IN_DOUBT - 1) * timeLimitMs);
  }

  private String overLimit() {
    String limit = Cause.TIME_LIMIT.reason + Times.format(requireNonNull(timeLimitMs));
    return process != null && process.unsureMs() > doubtMs()
        ? "%s, of which it had %d times the slot-time, but slowed; try --no-suspend"
            .formatted(limit, MOST_LIMITS_IN_DOUBT)
        : limit;
  }

  private long sleepLengthMs() {
    long lengthMs = sleepMs == null ? 0 : sleepMs;
    return timeLimitMs == null ? lengthMs : Math.min(lengthMs, timeLimitMs + beyondLimitMs);
  }

  /** The time that the sleep would still take at its present speed. */
  private double sleepLeftMicros() {
    double leftMicros = sleepLengthMs() * 1e3 - now().givenMicros();
    return leftMicros > 0 ? leftMicros / speed : 0;
  }

  private void onSleepTimer() {
    if (!endSleepIfDue()) {
      setTimer();
    }
  }

  private boolean endSleepIfDue() {
    if (sleepMs == null || sleepLeftMicros() >= 1) {
      return false;
    }
    double lengthMicros = sleepLengthMs() * 1e3;
    RunClock.Reading last = clock.when(RunClock.Reading::givenMicros, lengthMicros, now());
    boolean cut = sleepLengthMs() < sleepMs;
    stop = cut ? new Stop(Cause.TIME_LIMIT, overLimit(), TIME_LIMIT_EXIT_CODE, last) : null;
    finish(Runner.Exit.of(0, cut ? "" : "slept " + sleepMs + " ms\n"), last, lengthMicros);
    return true;
  }

  private void end(Runner.Exit exit) {
    RunClock.Reading last = clock.at(loop.nowMicros() - exit.endedAgoMicros());
    if (process != null && !exit.killed() && !inheritedStop) {
      stop = null;
    }
    // What it ran between its limit and being told to end is the peer's doing, as is a late launch.
    RunClock.Reading told = stop == null ? last : stop.told();
    long heldUpMicros = exit.heldUpMicros() + handOverMicros(last);
    long overMicros = Math.max(0, -limitLeftMicros(told, exit.keptFromCpuMs(), heldUpMicros));
    if (process != null && !stopsForItself() && overMicros > 0 && exit.peerFault() == null) {
      stop = new Stop(Cause.TIME_LIMIT, overLimit(), TIME_LIMIT_EXIT_CODE, told);
    }
    if (process != null && process.interrupted()) {
      stop = new Stop(Cause.PEER_STOPPED, Cause.PEER_STOPPED.reason, KILLED_EXIT_CODE, told);
    }
    double givenMicros = last.givenMicros();
    double ownMicros = process == null ? 0 : last.activeMicros() - exit.keptFromCpuMs() * 1e3;
    if (overMicros + heldUpMicros >= STALL_MICROS) {
      givenMicros -=
          told.givenMicros()
              - givenInFirst(told.activeMicros() - overMicros, told)
              + givenWhileHeldUp(heldUpMicros, last);
      ownMicros -= (double) (overMicros + heldUpMicros);
      ownMicros = withWorkBehindAFullPipe(ownMicros, exit);
    }
    finish(exit, last, Math.max(0, Math.max(givenMicros, ownMicros)));
  }

  /** A full pipe holds up only those who write to it, so CPU time shows what the rest did. */
  private double withWorkBehindAFullPipe(double ownMicros, Runner.Exit exit) {
    if (process == null || process.heldUpAgoMicros() == 0) {
      return ownMicros;
    }
    long blockedMicros = Math.max(0, exit.heldUpMicros() - process.frozenInAbsenceMicros());
    double computedMicros = exit.cpuMs() * 1e3 / assignment.slots();
    return Math.clamp(computedMicros, ownMicros, ownMicros + (double) blockedMicros);
  }

  private double givenInFirst(long activeMicros, RunClock.Reading until) {
    return clock.when(RunClock.Reading::activeMicros, (double) activeMicros, until).givenMicros();
  }

  /** If it never waited for an absent peer, it was held up only before its launch. */
  private double givenWhileHeldUp(long micros, RunClock.Reading last) {
    long agoMicros = process == null ? 0 : process.heldUpAgoMicros();
    return agoMicros == 0
        ? givenInFirst(micros, last)
        : (double) micros * clock.at(loop.nowMicros() - agoMicros).speed();
  }

  private void finish(Runner.Exit exit, RunClock.Reading last, double chargedMicros) {
    lastOfSleepMb = process == null ? heldMb() : 0;
    ended = true;
    cancelTimer();
    if (requeued) {
      stop = new Stop(Cause.REQUEUED, Cause.REQUEUED.reason, KILLED_EXIT_CODE, last);
    }
    long frozenMicros = process == null ? 0 : process.frozenInAbsenceMicros();
    context.trace().runEnded(context.self(), taskId, assignment.attempt(), stop != null);
    String fault = exit.peerFault();
    onEnd.accept(
        new Outcome(
            assignment.task(),
            assignment.claim(),
            kindOf(exit),
            stop == null ? exit.code() : stop.exitCode(),
            exit.output(),
            stop != null ? reasonOf(stop, exit) : fault != null ? fault : exit.reason(),
            startedAtMs,
            (startedAtWallMicros + last.atMicros() - startedAtMicros) / 1000,
            slotMs(chargedMicros),
            exit.errors(),
            (last.pausedMicros() + frozenMicros) / 1000,
            exit.cpuMs(),
            exit.peakMemoryMb(),
            slowing(last, frozenMicros, chargedMicros),
            null,
            process == null ? null : process.collected(),
            null,
            null,
            null,
            null));
  }

  private String reasonOf(Stop told, Runner.Exit exit) {
    String ofFiles = process == null ? null : process.uncollected();
    // It may have been killed at another limit in its grace period.
    String more =
        exit.code() == KILLED_EXIT_CODE && exit.reason() != null ? exit.reason() : ofFiles;
    boolean givesResult = told.cause() == Cause.TIME_LIMIT || told.cause() == Cause.CANCELLED;
    return more != null && givesResult ? told.reason() + "; " + more : told.reason();
  }

  /** Time for which it was frozen without the clock knowing was not slowed, but suspended. */
  private Outcome.@Nullable Slowing slowing(
      RunClock.Reading last, long frozenMicros, double chargedMicros) {
    double unusedMicros = frozenMicros == 0 ? 0 : givenWhileHeldUp(frozenMicros, last);
    long slowedMicros = last.slowedMicros() - (unusedMicros < frozenMicros ? frozenMicros : 0);
    if (slowedMicros < 1000) {
      return null;
    }
    double activeMicros = Math.max(slowedMicros, last.activeMicros() - frozenMicros);
    double givenMicros = Math.clamp(last.givenMicros() - unusedMicros, 0, activeMicros);
    return new Outcome.Slowing(
        slowedMicros / 1000,
        slotMs(activeMicros - Math.clamp(chargedMicros, givenMicros, activeMicros)),
        List.copyOf(lenders),
        givenMicros / activeMicros);
  }

  private long slotMs(double micros) {
    return Math.round(micros * assignment.slots() / 1000);
  }

  private Outcome.Kind kindOf(Runner.Exit exit) {
    if (preempted()) {
      return Outcome.Kind.PREEMPTED;
    }
    if (exit.peerFault() == null) {
      return Outcome.Kind.RAN;
    }
    if (process != null && process.evicted()) {
      return exit.mayHaveRun() ? Outcome.Kind.EVICTED : Outcome.Kind.DECLINED;
    }
    return exit.mayHaveRun() ? Outcome.Kind.PEER_FAULT : Outcome.Kind.NOT_LAUNCHED;
  }
}
