package dev.allot.peer;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Stops;
import dev.allot.env.Environment;
import dev.allot.gateway.pool.StopList;
import dev.allot.membership.rules.LeaveRules;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.PlannedStop.Kind;
import dev.allot.view.PlannedStop.Stage;
import dev.allot.view.StopAmendment;
import dev.allot.worker.Worker;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Does what the view says of this process's {@link PlannedStop}, through all its incarnations. */
final class StopReconciler {
  private static final long STEP_MS = 250;

  /** For this long of its turn a peer sends clients elsewhere, so that no call is cut off. */
  private static final long NOTICE_MS = 5000;

  private final Environment world;
  private final Supplier<Incarnation> present;
  private final IdleWatch idleWatch;
  private final Consumer<Peer.Exit> exit;

  private PlannedStop stop = PlannedStop.none(0);
  private long graceMs;
  private long joinedAtMs;
  private long turnAtMs;
  private long grantedAtMs;
  private long failedAtMs;
  private boolean stepping;

  /** It exits in any case then, as the operator has been told so. */
  private boolean poolStopped;

  /** The incarnation that {@link #stop} is of. */
  private @Nullable Member holder;

  /** Before level 6, a process that missed its grant is taken to be back, and must ask again. */
  private PlannedStop.@Nullable Terms owed;

  StopReconciler(
      Environment world,
      Supplier<Incarnation> present,
      IdleWatch idleWatch,
      Consumer<Peer.Exit> exit) {
    this.idleWatch = idleWatch;
    this.world = world;
    this.present = present;
    this.exit = exit;
  }

  void setGraceMs(long graceMs) {
    this.graceMs = graceMs;
  }

  /** Whether it will soon be gone, while others serve on. */
  boolean goingAway() {
    return stop.hasTurn() && !stop.is(Kind.POOL);
  }

  /** A peer that restarted at once has ended the pool's stop, but this one is about to exit. */
  boolean outlivedPoolStop() {
    return poolStopped && !stop.poolStopped();
  }

  boolean granted() {
    return stop.granted();
  }

  boolean leavesRuns() {
    return stop.leavesRuns() != null;
  }

  /** An operator on its machine may reach no other peer, so it stays to say that it has left. */
  void depart() {
    Incarnation life = present.get();
    if (!stop.is(Kind.STOP)) {
      exit.accept(stop.is(Kind.RESTART) ? Peer.Exit.RESTARTING : Peer.Exit.STOPPED);
    } else if (life.farewell == null) {
      life.farewell = StopList.ofDeparted(requireNonNull(holder), world.loop().wallMs());
      exitAfterLingering();
    }
  }

  private void exitAfterLingering() {
    world.loop().afterMs(Stops.LINGER.toMillis(), () -> exit.accept(Peer.Exit.STOPPED));
  }

  void viewChanged(Member self) {
    PlannedStop before = stop;
    stop = self.plannedStop();
    boolean rejoined = holder != null && !holder.id().equals(self.id());
    if (rejoined && stop.backAtMs() != null && before.hasTurn() && !before.is(Kind.POOL)) {
      owed = before.terms();
    } else if (!stop.equals(before)) {
      owed = null;
    }
    joinedAtMs = holder == null ? world.loop().nowMs() : joinedAtMs;
    holder = self;
    if (!stop.granted() && (before.granted() || before.epoch() != stop.epoch())) {
      requireNonNull(present.get().duties()).worker.keepTasks();
      requireNonNull(present.get().duties()).worker.sealKeptRuns(false);
    }
    if (stop.hasTurn() && (!before.hasTurn() || before.epoch() != stop.epoch())) {
      turnAtMs = world.loop().nowMs();
      world.trace().log("it is this peer's turn to stop: finishing tasks");
    }
    if (stop.granted() && !before.granted()) {
      grantedAtMs = world.loop().nowMs();
    }
    if (stop.failing() && (!stop.equals(before) || self.state() == Member.State.SUSPECT)) {
      failedAtMs = world.loop().nowMs();
    }
    if (stop.poolStopped() && !poolStopped) {
      poolStopped = true;
      requireNonNull(present.get().duties()).worker.drain();
      world.trace().log("the whole pool has agreed to stop");
      exitAfterLingering();
    }
    stepLater();
  }

  private void stepLater() {
    if (!stepping && (stop.hasTurn() || stop.failing() || onTrial() || owed != null)) {
      stepping = true;
      world.loop().afterMs(STEP_MS, this::step);
    }
  }

  private boolean onTrial() {
    return stop.backAtMs() != null && world.loop().nowMs() - joinedAtMs < PlannedStop.TRIAL_MS;
  }

  private void step() {
    stepping = false;
    stepLater();
    Incarnation life = present.get();
    Duties duties = life.duties();
    if (duties == null) {
      return;
    }
    if (owed != null) {
      life.membership.propose(
          new StopAmendment.AskLeave(stop.epoch(), List.of(life.context.self()), owed));
    } else if (onTrial() && duties.worker.startsNothing()) {
      life.membership.propose(new StopAmendment.StartsNothing(stop.epoch(), life.context.self()));
    } else if (stop.failing()
        && !duties.worker.startsNothing()
        && world.loop().nowMs() - failedAtMs >= PlannedStop.TRIAL_MS) {
      life.membership.propose(
          new StopAmendment.CancelLeave(stop.epoch(), List.of(life.context.self()), null));
    } else if (stop.stage() == Stage.FINISHING) {
      finish(life, duties.worker);
    } else if (stop.granted() && !stop.is(Kind.POOL)) {
      handOver(life, duties);
    }
  }

  private void finish(Incarnation life, Worker worker) {
    long waitedMs = world.loop().nowMs() - turnAtMs;
    boolean overdue = taskWaitIsOver();
    boolean done = mayLeaveRuns(worker) ? worker.idleButForKeptRuns(true) : worker.idle();
    boolean ready = done && (overdue || !world.runner().outputAwaited());
    if (overdue && stop.is(Kind.POOL)) {
      worker.interruptTasks(graceMs, false);
    } else if (overdue) {
      // They may as well run until the pool can spare this peer.
      ready = true;
    }
    if (ready && (waitedMs >= NOTICE_MS || stop.is(Kind.POOL))) {
      life.membership.propose(
          new StopAmendment.ReadyToStop(
              stop.epoch(), life.context.self(), mayLeaveRuns(worker) ? true : null));
    }
  }

  private boolean taskWaitIsOver() {
    Long limitMs = requireNonNull(stop.terms()).taskWaitMs();
    return limitMs != null && world.loop().nowMs() - turnAtMs >= limitMs;
  }

  private boolean mayLeaveRuns(Worker worker) {
    return stop.is(Kind.RESTART) && worker.keepsRuns();
  }

  private void handOver(Incarnation life, Duties duties) {
    Worker worker = duties.worker;
    boolean leavesRuns = mayLeaveRuns(worker) && leavesRuns();
    boolean overdue = taskWaitIsOver();
    // A step that began after the look below would end its run with this process.
    worker.sealKeptRuns(leavesRuns);
    // A run that it meant to leave may have begun to end since, or a drain may have overruled.
    if (overdue || !leavesRuns()) {
      worker.interruptTasks(graceMs, leavesRuns);
    }
    if (!(leavesRuns ? worker.idleButForKeptRuns(!overdue) : worker.idle())) {
      worker.sealKeptRuns(leavesRuns && overdue);
      return;
    }
    life.membership.resign();
    // A pool of three has nobody to hand over to.
    if (!LeaveRules.halting(duties.router.view())) {
      return;
    }
    if (leavesRuns) {
      life.removed();
    } else if (idleWatch.hasCome() || waitedEnoughForIdle()) {
      depart();
    }
  }

  /**
   * Tasks that it has stopped count as running until it is gone, so no idle moment may ever come.
   */
  private boolean waitedEnoughForIdle() {
    Long limitMs = requireNonNull(stop.terms()).taskWaitMs();
    return limitMs != null && world.loop().nowMs() - grantedAtMs >= Math.max(limitMs, graceMs);
  }
}
