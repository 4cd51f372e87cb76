package dev.allot.peer;

import dev.allot.env.Address;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Message;
import dev.allot.env.Network;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.view.Amendment;
import dev.allot.view.View;
import dev.allot.worker.Orphans;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The whole protocol of one process. When an incarnation is removed, the next one asks to join. */
public final class Peer implements Network.Listener {
  private static final long LEAVE_CHECK_MS = 100;
  private static final long DISK_TEST_MS = 10_000;

  /** The end of a grace period that is kept for leaving, after tasks have been stopped. */
  private static final long LEAVE_MS = 3000;

  private final PeerConfig config;
  private final Environment world;
  private final PoolApi api;
  private final StopReconciler plannedStop;
  private final Orphans orphans;
  private Incarnation present;
  private long readersUntilMs = Long.MAX_VALUE;
  private boolean draining;
  private @Nullable IdleWatch idleWatch;
  private Consumer<Exit> onExit = _ -> {};
  private Consumer<@Nullable Long> onDrainAsked = _ -> {};
  private @Nullable Credential credential;
  private boolean over;
  private boolean wasMember;

  /** How a peer that was asked to go came to its end. */
  public enum Exit {
    /** The pool has let it go, and does not need its disk. */
    DRAINED,
    /** It has done what it could for the pool, which may still need its disk. */
    STOPPED,
    /** As {@link #STOPPED}, and it should be started again at once. */
    RESTARTING,
    /** As {@link #STOPPED}, but it was not done when its grace ended. */
    OUT_OF_TIME
  }

  public Peer(PeerConfig config, Environment world) {
    this.config = config;
    this.world = world;
    orphans = new Orphans(world.loop(), world.runner());
    api = new PeerApi(() -> present);
    plannedStop =
        new StopReconciler(
            world,
            () -> present,
            new IdleWatch(world.loop(), api, config.workerOnly()),
            this::exitWithLeave);
    present = new Incarnation(config, world, orphans, plannedStop::viewChanged, this::ended);
  }

  /**
   * Says how to end when the pool grants leave, and the grace for tasks that outlast their wait.
   */
  public void onLeave(long graceMs, Consumer<Exit> then) {
    plannedStop.setGraceMs(graceMs);
    onExit = then;
  }

  /** Says what to do when the pool passes on an operator's drain, with its time limit if any. */
  public void onDrainAsked(Consumer<@Nullable Long> then) {
    onDrainAsked = then;
    present.onDrainAsked = then;
  }

  public void start() {
    present.membership.start(null, false, false);
    world.loop().everyMs(DISK_TEST_MS, this::testDisk);
  }

  /** Tasks neither start nor end on a disk that hangs, and heartbeats would never show it. */
  private void testDisk() {
    Duties duties = present.duties();
    if (duties == null) {
      return;
    }
    if (duties.worker.idle()) {
      present.membership.stepDownIfUnwritable();
    } else {
      present.membership.testDisk();
    }
  }

  public PoolApi api() {
    return api;
  }

  /** It may be lost, so the caller repeats it until the view shows it. */
  public void propose(Amendment amendment) {
    if (present.duties() != null) {
      present.membership.propose(amendment);
    }
  }

  /** What keeps it from being ready, for an operator. */
  public List<String> waitingFor() {
    return present.waitingFor();
  }

  /** The pool's date, as far as this peer knows it. */
  public long dateMs() {
    return present.dateMs();
  }

  public PeerId id() {
    return present.context.self();
  }

  public @Nullable View view() {
    return present.view();
  }

  /** Whether it is a member, and in touch with the rest. */
  public boolean ready() {
    return present.duties() != null
        && present.membership.inTouch()
        && !plannedStop.outlivedPoolStop();
  }

  /**
   * Whether it is a member that has not lately heard, from most voters, that its view is theirs.
   */
  public boolean cutOff() {
    return present.duties() != null && present.membership.outlookIfCutOff() != null;
  }

  /** Whether it is ready, the shards have their copies, and it is not about to stop. */
  public boolean caughtUp() {
    return ready() && present.caughtUp() && !plannedStop.goingAway();
  }

  /** Whether clients would be served sooner by another peer. */
  public boolean slow() {
    Duties duties = present.duties();
    return present.membership.slow()
        || present.membership.relieved()
        || plannedStop.goingAway()
        || (duties != null && duties.router.hasLostAnOwner());
  }

  /**
   * Lets running tasks finish, hands over its shards, and has itself removed, however long that
   * takes. If it is removed for another reason, it joins again and goes on draining.
   */
  public void drain(Consumer<Exit> then) {
    if (draining || idleWatch != null) {
      return;
    }
    draining = true;
    onExit = then;
    world.runner().leaveForGood();
    if (present.membership.mayBeListed() || world.store().exists()) {
      prepareToLeave(present);
    } else {
      exit(Exit.DRAINED);
      present.removed();
    }
  }

  /**
   * Ends within this time, and stops its tasks toward the end. They run again elsewhere once it has
   * been removed. If the pool cannot work without it, it serves until no task runs anywhere. Of
   * several calls, the earliest end counts.
   */
  public void stop(long graceMs, Consumer<Exit> then) {
    boolean isLeaving = draining || idleWatch != null;
    if (idleWatch == null) {
      idleWatch = new IdleWatch(world.loop(), api, config.workerOnly());
      onExit = then;
    }
    Duties duties = present.duties();
    if (duties == null) {
      present.removed();
      exit(Exit.STOPPED);
      return;
    }
    present.membership.stop();
    long workMs = graceMs - Math.min(LEAVE_MS, graceMs / 2);
    readersUntilMs = world.loop().nowMs() + workMs;
    duties.worker.abandonTasks(workMs);
    world.loop().afterMs(graceMs, () -> exit(Exit.OUT_OF_TIME));
    if (!isLeaving) {
      prepareToLeave(present);
    }
  }

  private void prepareToLeave(Incarnation life) {
    life.membership.drain();
    leaveIfIdle(life);
    life.context.loop().everyMs(LEAVE_CHECK_MS, () -> leaveIfIdle(life));
  }

  private void leaveIfIdle(Incarnation life) {
    Duties duties = life.duties();
    if (duties == null) {
      return;
    }
    duties.worker.drain();
    boolean read = !world.runner().outputAwaited() || world.loop().nowMs() >= readersUntilMs;
    if (duties.worker.idle() && read) {
      life.membership.leave();
      if (idleWatch != null && life.membership.halting() && idleWatch.hasCome()) {
        exit(Exit.STOPPED);
      }
    }
  }

  /** SIGTERM or a drain has overruled a restart. */
  private void exitWithLeave(Exit how) {
    exit(draining || idleWatch != null ? Exit.STOPPED : how);
  }

  private void exit(Exit how) {
    if (!over) {
      over = true;
      if (how == Exit.RESTARTING) {
        orphans.leaveToNextProcess();
      } else {
        orphans.killAll();
      }
      world.loop().atEndOfTurn(() -> onExit.accept(how));
    }
  }

  @Override
  public void receive(Envelope envelope) {
    present.receive(envelope);
  }

  @Override
  public void receive(Envelope envelope, Credential sender, boolean wellFormed) {
    Message believed = present.gate.check(sender, envelope, wellFormed);
    if (believed != null) {
      present.receive(new Envelope(envelope.from(), envelope.to(), believed, envelope.pool()));
    }
  }

  /** A worker with the pool key has one from its first view of level 7 on. */
  @Override
  public @Nullable Credential credential() {
    if (credential == null && config.workerOnly()) {
      View view = view();
      credential =
          config.credential() == null && view != null && view.gates(id())
              ? Credential.OF_POOL_KEY
              : config.credential();
    }
    return credential;
  }

  @Override
  public boolean admits(Credential holder, PeerId id) {
    return present.gate.admits(holder, id);
  }

  @Override
  public void refused(Address address) {
    present.refused(address);
  }

  private void ended() {
    // A draining worker may be removed for a silence, and its work must not end with that.
    boolean done = idleWatch != null || (orphans.isEmpty() && !world.runner().outputAwaited());
    if (present.membership.drained() && (done || !config.workerOnly())) {
      exit(Exit.DRAINED);
    } else if (idleWatch != null) {
      exit(Exit.STOPPED);
    } else if (plannedStop.granted() && plannedStop.leavesRuns()) {
      orphans.whenSettled(plannedStop::depart);
    } else if (plannedStop.granted()) {
      orphans.killAll();
      plannedStop.depart();
    } else if (!over) {
      world.trace().log("incarnation " + id() + " was removed; joining again");
      world.loop().atEndOfTurn(this::joinAgain);
    }
  }

  private void joinAgain() {
    if (over) {
      return;
    }
    Address member = present.membership.dismissedBy();
    wasMember |= present.wasAdmitted;
    boolean steppedDown = present.membership.steppingDown();
    present = new Incarnation(config, world, orphans, plannedStop::viewChanged, this::ended);
    present.onDrainAsked = onDrainAsked;
    present.membership.start(member, steppedDown, wasMember);
    if (draining) {
      prepareToLeave(present);
    }
  }
}
