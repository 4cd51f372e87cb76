package dev.allot.exec.run;

import dev.allot.api.TaskSignal;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellProcesses;
import dev.allot.exec.cell.ForkServer;
import dev.allot.exec.cell.LaunchGate;
import dev.allot.exec.cell.Spawn;
import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.keep.FoundRun;
import dev.allot.exec.keep.KeptRun;
import dev.allot.exec.limit.CpuShare;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.output.OutputPipe;
import dev.allot.exec.output.RunOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stays with a task's processes from their start until none is left, on one thread. Meanwhile that
 * thread uses no disk, so that a hung one cannot keep it from freezing or killing them.
 */
final class Supervision {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long KILL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** After this, the whole cell is killed: sure, but the task's CPU time is lost. */
  private static final long KILL_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A process that waits in the kernel may not stop for long, and forks nothing meanwhile. */
  private static final long FREEZE_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long RELAY_PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final Path NO_INPUT = Path.of("/dev/null");

  private final Cell cell;
  private final Spawn spawn;
  private final DesiredState desired;
  private final RunTimes times;
  private final CpuWatch cpu;
  private final LimitWatch limits;
  private final LeftoverGrace grace;
  private final KillNote note;
  private final KeptRun kept;
  private final @Nullable FoundRun found;

  private final long madeAtNanos = System.nanoTime();
  private final List<Runnable> askers = new ArrayList<>();
  private boolean started;
  private boolean held;
  private boolean frozen;
  private boolean whollyFrozen;
  private boolean frozenInAbsence;
  private boolean everThawed;
  private boolean terminated;
  private boolean killing;
  private boolean lostCell;
  private boolean pipesEmptyAtEnd;
  private int killedEarlier;
  private volatile long waivedMs;
  private long giveUpAtNanos;
  private long killAtNanos;
  private @Nullable Long signalByNanos;

  Supervision(
      Cell cell,
      Spawn spawn,
      DesiredState desired,
      RunTimes times,
      CpuShare share,
      LimitWatch limits,
      LeftoverGrace grace,
      KillNote note,
      KeptRun kept,
      @Nullable FoundRun found)
      throws IOException {
    this.kept = kept;
    this.found = found;
    this.note = note;
    this.grace = grace;
    this.cell = cell;
    this.spawn = spawn;
    this.desired = desired;
    this.times = times;
    cpu = new CpuWatch(cell, spawn, share);
    this.limits = limits;
    if (found != null) {
      started = true;
      held = true;
      frozen = true;
      terminated = found.terminated();
      cpu.resume(found.parts(), found.gauges());
      limits.resume(found.gauges().peakBytes());
    }
  }

  /** False if the command surely never began. */
  boolean started() {
    return started;
  }

  /** Whether SIGTERM was sent before the task had ended. */
  boolean terminated() {
    return terminated;
  }

  /** Whether the cell's first process was killed, and took unfinished work with it. */
  boolean lostCell() {
    return lostCell && (!spawn.mainEnded() || cutShort());
  }

  /** Whether it was killed while it had no peer, as by a service manager. */
  boolean killedInAbsence() {
    return found != null
        && spawn.code() == Spawn.KILLED
        && found.parts().spawn().launchedAtNanos() + spawn.lifeNanos() - madeAtNanos < 0;
  }

  long lifeNanos() {
    return spawn.wholeLifeNanos();
  }

  Cell cell() {
    return cell;
  }

  /** Whether the cell can take another task. A server that got a signal may be about to end. */
  boolean leftCellReady() throws IOException {
    ForkServer server = cell.server();
    return spawn.leftCellReady()
        && (server == null || (spawn.served() && !killing && !terminated && server.isAtRest()));
  }

  /** Whether its main process ended, and others were killed that it did not mean to lose. */
  boolean cutShort() {
    boolean lostSome = !spawn.cellEmpty() || (killing && spawn.othersKilled() > killedEarlier);
    return spawn.mainEnded() && ((!grace.waived() && lostSome) || outputUnwritten());
  }

  /** Whether it was given up while its output may still have been on the way to its files. */
  boolean outputUnwritten() {
    return !spawn.cellEmpty() && !spawn.relayPids().isEmpty();
  }

  /** The main process's, unless that would call unfinished work a success. */
  int code() {
    return spawn.code() == 0 && cutShort() ? Spawn.KILLED : spawn.code();
  }

  /** Why processes were killed after the main one had ended, or null if it was not for that. */
  @Nullable String overdueLeftovers() {
    return cutShort() ? grace.reason(spawn.code()) : null;
  }

  /** Whether its work is done, and any other process is about to be killed without blame. */
  private boolean onlyWaivedLeftovers() {
    return spawn.mainEnded() && grace.waived() && !terminated;
  }

  /**
   * For how long those lived on, which is charged but outside its time limit. Any thread may ask.
   */
  long waivedMs() {
    return waivedMs;
  }

  CpuWatch cpu() {
    return cpu;
  }

  LimitWatch limits() {
    return limits;
  }

  /** What it needs of its run. */
  interface Owner {
    /** Is called often, if the run is to outlive the peer. */
    void saveGauges();

    /** Is then called once. */
    void hold(OutputPipe stdout, OutputPipe stderr);

    boolean hasEnteredCommands();

    /** No process is left. It says which orders had reached any of the task's own. */
    void ended(boolean terminated, boolean killed) throws IOException;

    void vacate();
  }

  /** Returns when the cell is empty, or must be destroyed to be sure of it. */
  void run(byte[] input, RunOutput output, Executor copier, Owner owner)
      throws IOException, InterruptedException {
    try (OutputPipe stdout =
            new OutputPipe(
                output.stdout(),
                cell.spillOf(1),
                found == null ? null : found.stdout(),
                copier,
                desired::wake);
        OutputPipe stderr =
            new OutputPipe(
                output.stderr(),
                cell.spillOf(2),
                found == null ? null : found.stderr(),
                copier,
                desired::wake);
        Descriptor stdin =
            input.length == 0 ? Descriptor.open(NO_INPUT) : Descriptor.sealed("stdin", input);
        Descriptor alarm = Descriptor.event()) {
      if (found == null) {
        cpu.prepare();
        spawn.start(cell.first(), stdin, stdout.tasksEnd(), stderr.tasksEnd());
        begin();
      }
      cpu.begin();
      desired.setAlarm(alarm);
      long enteredNanos;
      try {
        try {
          follow(stdout, stderr, alarm, owner);
          enteredNanos = terminated && !lostCell ? awaitEntered(alarm, owner) : 0;
        } finally {
          kept.detach();
        }
        // After SIGTERM no process is a leftover, as it may be saving the task's work.
        boolean struck = code() == Spawn.KILLED || cutShort() || (terminated && killing);
        owner.ended(terminated, desired.killWanted() && struck);
        stdout.awaitCopy();
        stderr.awaitCopy();
        if (stdout.hasSpill() || stderr.hasSpill()) {
          passOnSpills(List.of(stdout, stderr), alarm, owner);
        }
      } finally {
        desired.setAlarm(null);
        limits.end();
      }
      if (onlyWaivedLeftovers()) {
        waivedMs = Math.ceilDiv(spawn.wholeLifeNanos() - spawn.lifeNanos(), 1_000_000);
      }
      if (spawn.mainEnded()) {
        cpu.end(times.end(spawn.wholeLifeNanos() + enteredNanos), desired.speed());
      }
      if (spawn.served()) {
        if (everThawed) {
          // That may have come just after the first process froze the server.
          cell.groups().setFrozen(true);
        }
      } else if (limits.takeTripped() || frozen) {
        // It ended as it was frozen, and the next task must not be.
        cell.processes().thaw();
      }
      output.release();
      if (!pipesEmptyAtEnd || spawn.hasSpilled()) {
        stdout.drain();
        stderr.drain();
      }
    }
  }

  private void begin() throws InterruptedException {
    times.begin();
    LaunchGate gate = spawn.gate();
    if (gate != null) {
      desired.awaitGo(
          () -> {
            gate.open(cell.first());
            times.begin();
          });
    }
    started = gate == null || gate.opened();
  }

  private void follow(OutputPipe stdout, OutputPipe stderr, Descriptor alarm, Owner owner)
      throws IOException {
    boolean stoodStill = false;
    while (!spawn.cellEmpty() && !(killing && System.nanoTime() - giveUpAtNanos > 0)) {
      // After SIGTERM, the worker says how long the processes have to save their work.
      boolean leftOver = spawn.mainEnded() && !terminated;
      long graceNanos = leftOver && !grace.isOver() ? followGrace(stoodStill) : Long.MAX_VALUE;
      boolean ending = (leftOver && grace.isOver()) || desired.killWanted();
      boolean leftFrozen = frozen;
      long waitNanos = ending ? kill() : steer();
      stoodStill = frozen || stdout.heldBack() || stderr.heldBack();
      waitNanos = stoodStill ? waitNanos : Math.min(waitNanos, graceNanos);
      boolean answering = !ending && !askers.isEmpty();
      long polledAtNanos = System.nanoTime();
      Descriptor out = stdout.toWatch();
      Descriptor err = stderr.toWatch();
      int ready =
          Descriptor.poll(
              answering || stdout.canCopySpill() || stderr.canCopySpill() ? 0 : waitNanos,
              cell.first().connection(),
              out,
              err,
              alarm,
              cell.groups().shortageAlarm());
      if ((ready & 16) != 0) {
        limits.onShortage();
      }
      if ((ready & 1) != 0) {
        if (!spawn.receive(cell.first(), kept::saveReply)) {
          lostCell = true;
          return;
        }
      }
      // The kernel looks at the pipes after the connection, so after the last reply was sent.
      pipesEmptyAtEnd = spawn.cellEmpty() && out != null && err != null && (ready & (2 | 4)) == 0;
      times.followLaunch(spawn.launch(), polledAtNanos, leftFrozen);
      if ((ready & 1) != 0 && spawn.hasSpilled()) {
        stdout.expectSpill();
        stderr.expectSpill();
      }
      if (!spawn.cellEmpty() && ((ready & 2) != 0 || stdout.canCopySpill())) {
        stdout.beginCopy();
      }
      if (!spawn.cellEmpty() && ((ready & 4) != 0 || stderr.canCopySpill())) {
        stderr.beginCopy();
      }
      times.look(
          limits.meantNanos(polledAtNanos, waitNanos),
          leftFrozen,
          Math.max(stdout.stalledNanos(), stderr.stalledNanos()));
      if (spawn.pipeFull()) {
        times.blockedAfter(spawn.probedAfterNanos());
      }
      if (frozenInAbsence) {
        times.frozenSince(limits.trippedAtNanos());
        frozenInAbsence = false;
      }
      if ((ready & 8) != 0) {
        var _ = alarm.read();
      }
      if (kept.begun() && spawn.launch() != null) {
        owner.saveGauges();
        if (!held && !spawn.cellEmpty()) {
          held = true;
          owner.hold(stdout, stderr);
        }
      }
      // A reply that is still unread may tell of the end.
      if (answering && (ready & 1) == 0) {
        askers.forEach(Runnable::run);
        askers.clear();
      }
    }
  }

  /**
   * Ranks and other entered commands have had the SIGTERM too, and may outlast the task's own
   * processes in saving their work. Returns how long that took.
   */
  private long awaitEntered(Descriptor alarm, Owner owner) throws IOException {
    if (spawn.served() || !owner.hasEnteredCommands()) {
      return 0;
    }
    long sinceNanos = System.nanoTime();
    cell.processes().countEnteredAlone();
    while (owner.hasEnteredCommands() && !desired.killWanted()) {
      if (Descriptor.poll(Math.min(steer(), KILL_PERIOD_NANOS), alarm) != 0) {
        var _ = alarm.read();
      }
    }
    if (desired.killWanted()) {
      cell.processes().killAllBut(List.of());
    }
    return System.nanoTime() - sinceNanos;
  }

  /**
   * A task that ended in a stall may have left more than its log can hold for a reader. The log
   * forgets one that has gone.
   */
  private void passOnSpills(List<OutputPipe> pipes, Descriptor alarm, Owner owner)
      throws IOException {
    while (pipes.stream().anyMatch(OutputPipe::hasSpill)) {

      boolean copied = false;
      for (OutputPipe pipe : pipes) {
        copied |= pipe.canCopySpill() && (pipe.copy() > 0 || !pipe.hasSpill());
      }
      if (!copied && desired.killWanted()) {
        return;
      }
      if (pipes.stream().anyMatch(pipe -> pipe.hasSpill() && pipe.heldBack())) {
        owner.vacate();
      }
      if (!copied && Descriptor.poll(KILL_PERIOD_NANOS, alarm) != 0) {
        var _ = alarm.read();
      }
    }
  }

  /** Returns how long to wait. */
  private long followGrace(boolean stoodStill) throws IOException {
    long lostNanos =
        TimeUnit.MILLISECONDS.toNanos(cpu.keptFromCpuMs())
            + TimeUnit.MICROSECONDS.toNanos(times.heldUpMicros())
            + times.lapsedNanos();
    long leftNanos = grace.advance(stoodStill, lostNanos);
    // An unread reply may tell that they have ended, or have been waiting for the peer.
    if (leftNanos <= 0 && Descriptor.poll(0, cell.first().connection()) == 0) {
      Set<Long> relays = cell.processes().childrenKnownAs(spawn.relayPids());
      grace.expire(cell.processes().list().stream().filter(pid -> !relays.contains(pid)).toList());
    }
    return Math.max(leftNanos, RETRY_NANOS);
  }

  /** Repeats, as a process may be born after the kill. Returns how long to wait. */
  private long kill() throws IOException {
    long now = System.nanoTime();
    // What the task has written must still reach its files, unless the whole run is to stop.
    List<Long> spared = desired.killWanted() ? List.of() : spawn.relayPids();
    long patienceNanos = spared.isEmpty() ? KILL_PATIENCE_NANOS : RELAY_PATIENCE_NANOS;
    if (desired.killWanted() || !grace.waived()) {
      // A later process would not know why they died.
      kept.bar();
    }
    if (!killing) {
      killing = true;
      killedEarlier = spawn.othersKilled();
      giveUpAtNanos = now + patienceNanos;
      killAtNanos = now;
      cpu.hurry();
    }
    giveUpAtNanos = now + Math.min(giveUpAtNanos - now, patienceNanos);
    if (now - killAtNanos >= 0) {
      cell.processes().killAllBut(spared);
      frozen = false;
      killAtNanos = System.nanoTime() + KILL_PERIOD_NANOS;
    }
    return KILL_PERIOD_NANOS;
  }

  /** Freezes the task, as a signal would miss a process that is being born. */
  private boolean standsStill() throws IOException {
    long now = System.nanoTime();
    if (signalByNanos == null) {
      signalByNanos = now + FREEZE_PATIENCE_NANOS;
      cpu.hurry();
    }
    frozen = true;
    CellProcesses processes = cell.processes();
    // One that only waits for a CPU may be in the middle of a fork, however long that takes.
    return (processes.freeze() && processes.haveStopped())
        || (now - signalByNanos > 0 && ProcessTree.load(processes.list()).runnable() == 0);
  }

  /** Returns how long to wait. */
  private long steer() throws IOException {
    CellProcesses processes = cell.processes();
    if (spawn.launch() != null) {
      note.follow(processes, spawn.livingMainPid());
      for (TaskSignal signal : desired.takeSignals()) {
        processes.signal(signal, spawn.livingMainPid(), spawn.hasServer());
      }
    }
    if ((terminated || onlyWaivedLeftovers()) && desired.terminateWanted()) {
      // A second one might cut short what the first has begun, and a finished task needs none.
      desired.setTerminate(false);
    } else if (desired.terminateWanted()) {
      long lookedAtNanos = System.nanoTime();
      if (!standsStill()) {
        // Looking at many processes must not take the CPU that they need in order to stop.
        return Math.clamp(System.nanoTime() - lookedAtNanos, RETRY_NANOS, FREEZE_PATIENCE_NANOS);
      }
      // An unread reply may tell that it has ended by itself.
      if (Descriptor.poll(0, cell.first().connection()) != 0 || !processes.signal(Linux.SIGTERM)) {
        return RETRY_NANOS;
      }
      terminated = true;
      kept.saveTerminated();
      cpu.toldToEnd();
      desired.setTerminate(false);
    }
    boolean asked = askers.addAll(desired.takeAskers());
    long waitNanos =
        Math.min(cpu.follow(desired.speed(), asked), limits.follow(asked, cpu.asleep()));
    desired.setAsleep(cpu.asleep());
    if (limits.takeTripped()) {
      frozenInAbsence = !frozen;
      frozen = true;
    }
    boolean freezeWanted = desired.freezeWanted() || limits.atCeiling();
    if (freezeWanted && !whollyFrozen) {
      frozen = true;
      whollyFrozen = processes.freeze() && !spawn.mayYetThaw();
      // What it holds from here on decides how many more tasks the peer can take.
      return whollyFrozen ? Math.min(waitNanos, limits.follow(true, false)) : RETRY_NANOS;
    }
    if (freezeWanted) {
      processes.keepFrozen();
      return waitNanos;
    }
    if (frozen) {
      processes.thaw();
      everThawed = true;
      frozen = false;
      whollyFrozen = false;
    }
    return Math.min(waitNanos, processes.keepThawed());
  }
}
