package dev.allot.worker;

import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.env.Crew;
import dev.allot.env.Loop;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.env.RecoveredRun;
import dev.allot.env.RunHandle;
import dev.allot.env.Runner;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.task.Assignment;
import dev.allot.task.Bid;
import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskId;
import dev.allot.task.Urgency;
import dev.allot.task.Victim;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The authority on one peer's slots. It runs committed claims on their allowance, and repeats each
 * outcome until the shard has recorded it.
 */
public final class Worker {
  /** Its chores are at most this far apart, and half as far while tasks contend. */
  static final long REVIEW_MS = 500;

  /** A lender that was turned away is remembered for this long. */
  private static final long REFUSAL_MS = 5_000;

  /** An order to evict is out of date once its victim has run on for this long. */
  private static final long EVICTION_LAPSES_MS = 3_000;

  /** An orphan that is not adopted in this time lends its slots, as any paused task does. */
  private static final long ORPHAN_KEEPS_SLOTS_MS = 5_000;

  /** A restart waits for the tasks of a lane whose {@code lost_after} is less. */
  private static final long LEAST_PATIENCE_FOR_A_RESTART_MS = 60_000;

  /** A decider that asks eight peers for room then seldom misses them all. */
  private static final int HEADROOM_ON_ONE_IN = 4;

  private static final String OTHER_LANES = "other lanes";

  private final Context context;

  /** For runs, whose timers must outlive this incarnation. */
  private final Context lasting;

  private final Runner runner;
  private final Router router;
  private final Lease lease;
  private final int slots;
  private final Devices devices;
  private final HostAccounts accounts;
  private final PeerRoom room;
  private final ShardLinks links;
  private final HeldTasks held;
  private final Preparations preparations;
  private final Offers offers;
  private final Reservations reservations;
  private final LaunchHealth health;
  private final Sickness sickness;
  private final Interruptions interruptions;
  private final FailingJobs failures = new FailingJobs();

  private KeptRuns kept = new KeptRuns();
  private long lenderRefusedUntilMs = Long.MIN_VALUE;
  private boolean frozen;
  private boolean cordoned;
  private boolean draining;

  public Worker(
      Context context,
      Loop lastingLoop,
      Runner runner,
      Router router,
      LongSupplier inTouchForMs,
      PeerConfig config,
      HostAccounts accounts) {
    this.context = context;
    lasting = context.on(lastingLoop);
    this.runner = runner;
    this.router = router;
    lease = new Lease(context.loop(), runner, inTouchForMs);
    this.accounts = accounts;
    slots = config.slots();
    devices = new Devices(config.devices(), () -> runner.gpuFault() == null, runner::stuck);
    LongSupplier memoryMb = () -> runner.memoryMb() - runner.lostMemoryMb();
    room = new PeerRoom(context.loop(), slots, memoryMb, devices);
    links = new ShardLinks(context.loop(), router, this::offerWithReport);
    held = new HeldTasks(context.loop(), this::giveBack);
    preparations = new Preparations(context, runner, slots);
    reservations = new Reservations(context.loop(), links, slots, this::giveBack);
    sickness = new Sickness(context, router, this::offerSoon);
    health = new LaunchHealth(context, runner, sickness);
    interruptions =
        new Interruptions(
            context.loop(),
            links,
            (execution, graceMs) -> stop(execution, Outcome.Cause.PEER_STOPPED, "", graceMs));
    offers = new Offers(context, router, room, held, health, this::takesWork, runner, slots);
    reviewLater();
  }

  /**
   * Takes over what earlier incarnations and processes have left. Call it before the first view.
   */
  public void inherit(Orphans orphans) {
    kept = orphans.kept;
    kept.seal(false);
    runner.recover().forEach(found -> recover(found, orphans));
    orphans.handTo(
        run -> {
          run.orphan();
          run.reportTo(this::ended);
          links.to(run.shard).inherit(run);
          if (!run.run().vacated()) {
            room.inherit(run, run.run().devices());
            run.run().whenVacated(() -> vacated(run));
          }
        },
        (shard, outcome) -> links.to(shard).inherit(outcome, context.loop().nowMs()));
  }

  private void recover(RecoveredRun found, Orphans orphans) {
    try {
      RecoveredRun.Saved saved = found.saved();
      var claim = Codec.PLAIN.decode(saved.claim(), KeptRuns.KeptClaim.class);
      Assignment assignment = claim.assignment();
      byte[] outcome = saved.outcome();

      if (outcome == null) {
        orphans.keep(Execution.recovered(lasting, runner, claim, found, lease));
      } else {
        orphans.keep(claim.shard(), Codec.PLAIN.decode(outcome, Outcome.class));
      }
      kept.add(claim.shard(), assignment, found.handle());
    } catch (UncheckedIOException e) {
      context.trace().log("a task of this peer's last process cannot go on: " + e.getMessage());
      found.discard();
    }
  }

  /** Its incarnation is removed. It leaves its long runs to the next, and kills the others. */
  public void leave(Orphans orphans) {
    links.executions().forEach(room::remove);
    links.leaveTo(orphans);
    links.executions().stream()
        .filter(Execution::started)
        .forEach(left -> left.run().setDisowned(true));
    abandonTasks(0);
  }

  public void receive(WorkerMessage.Adoption answer) {
    ShardLink link = links.to(answer.shard());
    if (!link.awaitsAdoption(answer.claim())) {
      return;
    }
    links.answered(link, answer.claim());
    Execution execution = link.executions.get(answer.claim());
    if (answer.granted()) {
      context.trace().observe(context.self(), new Adopted(link.shard, answer.claim()));
    }
    if (execution != null && answer.granted()) {
      execution.adopt(answer.allowanceMs(), lease);
      pauseOrResume(List.of(execution));
    } else if (execution != null) {
      stop(execution, Outcome.Cause.PEER_STOPPED, "", 0);
    }
  }

  public void viewChanged() {
    accounts.viewChanged();
    Member self = router.view().member(context.self());
    cordoned = self != null && self.cordoned();
    room.setKeepsHeadroom(router.view().roomy() && context.self().bits() % HEADROOM_ON_ONE_IN == 0);
    if (cordoned) {
      giveBackUnstarted();
    }
    if (links.sawNewTerm()) {
      // The old owner may have swallowed offers, or spent them on claims that could not commit.
      offers.forgetAll();
    }
    review();
    offers.settleSoon();
  }

  public void receive(WorkerMessage.Orders orders) {
    ShardLink link = links.to(orders.shard());
    for (long claim : orders.recorded()) {
      link.recorded(claim);
      kept.release(link.shard, claim);
    }
    for (WorkerMessage.Decisive result : orders.results()) {
      runner.resultRecorded(new TaskId(orders.shard(), result.task()).toString(), result.attempt());
    }
    for (Assignment assignment : orders.assignments()) {
      take(link, assignment);
      if (!link.executions.containsKey(assignment.claim())) {
        preparations.discard(link.shard, assignment);
      }
    }
    orders.checks().forEach(check -> answer(link, check));
    if (orders.checks().stream().anyMatch(check -> link.awaitsAdoption(check.claim()))) {
      links.askToAdopt(link);
    }
    if (!orders.renewals().isEmpty()) {
      renew(link, orders.renewals());
    }
    reservations.askForAllowance();
  }

  public void receive(PeerId owner, WorkerMessage.Notice notice) {
    router.send(owner, new OwnerMessage.Noticed(notice.shard(), notice.upToClaim()));
    notice.commands().forEach(assignment -> prepare(notice.shard(), assignment));
  }

  /** A task's devices are chosen only when it starts. */
  private void prepare(int shard, Assignment assignment) {
    try {
      Execution task = new Execution(context, runner, shard, assignment, slots, this::ended);
      if (takesWork() && task.devices().isEmpty() && !task.inGang() && accounts.allow(assignment)) {
        preparations.add(shard, assignment, () -> task.launch(devices.of(task)));
      }
    } catch (RuntimeException e) {
      context.trace().bug("a task could not be prepared", e);
    }
  }

  public void receive(WorkerMessage.Declined declined) {
    offers.receive(declined);
    room.rebalance();
  }

  public void receive(PeerId decider, WorkerMessage.AskPrice ask) {
    Member self = router.view().member(context.self());
    if (self != null && takesWork() && !sickness.refuses(ask.bid().lane())) {
      OwnerMessage.Price price =
          room.price(ask.round(), new Prospect(ask.bid(), self), held.slots() + offers.openSlots());
      if (price.obstacle() != null) {
        lenderRefusedUntilMs = context.loop().nowMs() + REFUSAL_MS;
      }
      router.send(decider, price);
    }
  }

  public void receive(WorkerMessage.Reserve reserve) {
    Member self = router.view().member(context.self());
    if (self != null) {
      if (reserve.keep()) {
        room.reserve(new Prospect(reserve.bid(), self));
      } else if (room.release(reserve.bid())) {
        offers.settleSoon();
      }
    }
  }

  public RunControls controls() {
    return new RunControls(links);
  }

  public void receive(WorkerMessage.Evict order) {
    Bid bid = order.bid();
    if (bid != null) {
      receive(new WorkerMessage.Reserve(bid, true));
    }
    if (!takesWork() || (bid != null && !room.clearFor(bid))) {
      return;
    }
    LaneTree lanes = router.view().poolConfig().lanes();
    String lender =
        bid != null && lanes.has(bid.lane()) ? "lane " + lanes.get(bid.lane()).path() : OTHER_LANES;
    for (Victim named : order.victims()) {
      Execution execution = links.to(named.shard()).executions.get(named.claim());
      Victim now = execution == null ? null : execution.asVictim();
      if (execution != null && now != null && now.ageMs() - named.ageMs() < EVICTION_LAPSES_MS) {
        evict(execution, lender);
      }
    }
  }

  /** Only a gang's first member knows whether its command has finished, so that one decides. */
  private void evict(Execution execution, String lender) {
    if (execution.assignment.idles()) {
      execution.passOnEviction();
      room.regraded(execution);
      room.rebalance();
      links.report(links.to(execution.shard), execution.progress());
    } else {
      stop(execution, Outcome.Cause.PREEMPTED, lender, Long.MAX_VALUE);
    }
  }

  /** Takes no more tasks. */
  public void drain() {
    draining = true;
    giveBackUnstarted();
  }

  private void giveBackUnstarted() {
    preparations.discardAll();
    held.giveBack(_ -> true);
    reservations.giveBack(_ -> true);
  }

  /** Whether every task has ended and its outcome is recorded. */
  public boolean idle() {
    return links.idle();
  }

  /** Whether a restart may leave runs to the next process. A drain or a stop overrules that. */
  public boolean keepsRuns() {
    return runner.keepsRuns() && !draining;
  }

  /** As {@link #idle}, but for the runs that a restart would not end. */
  public boolean idleButForKeptRuns(boolean sparingVisitors) {
    return links.allRecorded()
        && links.executions().stream()
            .allMatch(
                each -> outlastsARestart(each) && (!sparingVisitors || !each.run().visited()));
  }

  /** See {@link RunHandle#seal}. */
  public void sealKeptRuns(boolean wanted) {
    kept.seal(wanted);
  }

  /** The run is frozen meanwhile, which only a crash may do to one that forbids it. */
  private boolean outlastsARestart(Execution execution) {
    return execution.started()
        && execution.run().outlivesProcess()
        && (execution.assignment.spec().resources().maySuspend() || execution.run().vacated())
        && lostAfterMsOf(execution) >= LEAST_PATIENCE_FOR_A_RESTART_MS;
  }

  private long lostAfterMsOf(Execution execution) {
    return router.view().poolConfig().lanes().lostAfterMsOf(execution.lane());
  }

  /** A gang's ranks are bound to their peers' processes, so a restart waits for it. */
  private void keepIfDue(Execution execution) {
    if (execution.started() && router.view().level() >= 8) {
      execution.run().saveStops();
    }
    if (execution.started()
        && !execution.inGang()
        && context.loop().nowMs() - execution.arrivedAtMs >= OwnerMessage.Orphan.LEAST_KEPT_MS
        && lostAfterMsOf(execution) > 0) {
      RunHandle handle = execution.run().keep(execution.shard);
      if (handle != null) {
        kept.add(execution.shard, execution.assignment, handle);
      }
    }
  }

  public boolean startsNothing() {
    return health.startsNothing();
  }

  /** As {@link #interruptTasks}, for good. */
  public void abandonTasks(long withinMs) {
    drain();
    interruptions.beginForGood(withinMs);
  }

  /** Ends its tasks within this time. They run again once this peer is removed. */
  public void interruptTasks(long withinMs, boolean sparingKeptRuns) {
    interruptions.begin(withinMs, execution -> sparingKeptRuns && outlastsARestart(execution));
  }

  /** Undoes {@link #interruptTasks}, as the peer stays after all. */
  public void keepTasks() {
    interruptions.callOff();
  }

  private void reviewLater() {
    boolean contended = room.crowded() || held.slots() > 0;
    long afterMs = contended ? REVIEW_MS / 2 : REVIEW_MS;
    long dueAtMs = context.loop().nowMs() + afterMs;
    context
        .loop()
        .afterMs(
            afterMs,
            () -> {
              offers.delay.timerWasLate(context.loop().nowMs() - dueAtMs);
              review();
              reviewLater();
            });
  }

  /** Catches up with the view, the clock and the tasks' memory. */
  private void review() {

    boolean lostTouch = !lease.inTouch();
    if (!lostTouch) {
      if (lease.lapsed()) {
        offers.delay.doubt();
        links.executions().stream()
            .filter(Execution::started)
            .forEach(each -> each.run().endLapse());
      }
      lease.renew();
    }
    if (lostTouch != frozen) {
      frozen = lostTouch;
      offers.delay.doubt();
      context
          .trace()
          .log(
              frozen
                  ? "out of touch with the pool: tasks are frozen"
                  : "back in touch: tasks go on");
    }

    sickness.review();
    preparations.discardOverdue();
    held.giveBackOverdue();
    reservations.giveBackOverdue();
    List<Execution> all = links.executions();
    if (runner.keepsRuns()) {
      all.forEach(this::keepIfDue);
    }
    runner.keepRunsFor(kept.patienceMs(router.view().poolConfig().lanes()));
    all.forEach(Execution::checkCeiling);
    room.setCeilings();
    pauseOrResume(all);
    if (frozen) {
      lease.renew();
    }
    startHeld();
    boolean refusedLately = context.loop().nowMs() < lenderRefusedUntilMs;
    for (Execution execution : all) {
      if (execution.orphanedForMs() >= ORPHAN_KEEPS_SLOTS_MS) {
        room.pauseChanged(execution, true);
      }
      execution.setInTheWay(refusedLately && hardToCall(execution));
      if (execution.hasNews() || (router.view().large() && execution.unconfirmed())) {
        links.report(links.to(execution.shard), execution.progress());
      }
    }
    links.resend();
    offers.review();
  }

  /** Whether it is a borrower that holds more than the room that default limits leave for it. */
  private boolean hardToCall(Execution execution) {
    return execution.standing().weight() < 1
        && (!execution.slowable()
            || execution.heldMb() > execution.slots() * runner.memoryMb() / slots / 4);
  }

  private void renew(ShardLink link, List<WorkerMessage.Renewal> renewals) {
    boolean borrows = false;
    // A peer that wakes from a pause reads its mail before it reviews anything.
    boolean mayStart = !frozen && lease.holds();
    for (WorkerMessage.Renewal renewal : renewals) {
      Execution execution = link.executions.get(renewal.claim());
      if (execution != null && !execution.orphaned()) {
        borrows |= !execution.borrows() && renewal.standing().paidPart() < 1;
        execution.renew(renewal, router.view().large());
        room.regraded(execution);
        if (execution.paused()) {
          pauseOrResume(List.of(execution));
        } else if (execution.funded() && mayStart && reservations.remove(execution)) {
          start(execution);
        }
      }
    }
    room.rebalance();
    if (borrows) {
      offers.settleSoon();
    }
  }

  /** A task goes on only once the others have made room for it. */
  private void pauseOrResume(List<Execution> executions) {
    for (Execution execution : executions) {
      if (execution.started() && mustWait(execution) != execution.paused() && room.has(execution)) {
        execution.setPaused(!execution.paused());
        room.pauseChanged(execution, execution.paused());
      }
      if (execution.paused()) {
        execution.run().setPaused(true);
      }
    }
    room.rebalance();
    for (Execution execution : executions) {
      if (execution.started() && !execution.paused()) {
        execution.run().setPaused(false);
      }
    }
  }

  private boolean mustWait(Execution execution) {
    boolean spent =
        !execution.ending()
            && !execution.funded()
            && (execution.pausable() || missesAMate(execution));
    // A peer that wakes from a pause may read a grant that has since been given up.
    boolean barred = execution.orphaned() || (execution.paused() && !lease.holds());
    return frozen || barred || spent || execution.atCeilingForMs() >= 0;
  }

  /** A gang's members stand still together, also if they are never suspended for another cause. */
  private boolean missesAMate(Execution execution) {
    Crew crew = execution.assignment.crew();
    View view = router.view();
    return crew != null
        && crew.mates().stream()
            .anyMatch(
                mate ->
                    view.roster().at(mate.address()).stream()
                        .noneMatch(peer -> view.trusts(peer.id())));
  }

  private void take(ShardLink link, Assignment assignment) {
    if (link.knows(assignment.claim())) {
      return;
    }
    offers.taken(assignment.offer(), assignment.slots());
    if (!link.advanceTo(assignment.claim())
        || !takesWork()
        || !accounts.allow(assignment)
        || !sickness.admits(assignment)) {
      links.giveBack(link, assignment.task(), assignment.claim(), null);
      return;
    }
    Execution forgotten = link.runOf(assignment.task());
    if (forgotten != null) {
      // The shard has gone back in time, and the two runs might have one name.
      stop(forgotten, Outcome.Cause.CANCELLED, "", 0);
      links.giveBack(link, assignment.task(), assignment.claim(), null);
      offers.settleSoon();
      return;
    }
    if (failures.shouldWarn(assignment)) {
      links.finish(
          link,
          Outcome.givenBack(assignment.task(), assignment.claim(), Outcome.Cause.FAILS_HERE, null));
      offers.settleSoon();
      return;
    }
    guarded(link, assignment, () -> place(link, assignment));
  }

  /** A task that stopped its worker would go on to the next, until it had stopped them all. */
  private void guarded(ShardLink link, Assignment assignment, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      context.trace().bug("a task could not be started", e);
      Execution execution = link.executions.get(assignment.claim());
      if (execution != null) {
        room.remove(execution);
      }
      links.finish(link, Outcome.peerFault(assignment.task(), assignment.claim(), e.toString()));
    }
  }

  private void place(ShardLink link, Assignment assignment) {
    Execution execution =
        new Execution(lasting, runner, link.shard, assignment, slots, this::ended);
    link.executions.put(assignment.claim(), execution);
    boolean narrow = assignment.slots() == 1;
    if (awaitsNextSlot(execution) && !execution.inGang()) {
      held.add(execution);
      return;
    }
    Obstacle obstacle = admit(execution);
    if (obstacle == null) {
      offers.slotsTaken();
    } else if (narrow && assignment.offer() != Offer.NONE && offers.ahead() > 0) {
      held.add(execution);
    } else {
      if (assignment.urgency().atLeast(Urgency.CALLS)) {
        lenderRefusedUntilMs = context.loop().nowMs() + REFUSAL_MS;
      }
      links.giveBack(link, assignment.task(), assignment.claim(), obstacle);
      offers.settleSoon();
    }
  }

  /** Starting beside others costs a new speed for each of them. */
  private boolean awaitsNextSlot(Execution execution) {
    return execution.slots() == 1 && room.freeSlots() <= 0 && offers.slotFreesAtOnce();
  }

  /** On a peer that borrowers fill, no slot frees, so a lender must start beside them. */
  private boolean keepsWaiting(Execution held) {
    return awaitsNextSlot(held) && !room.crowded() && !held.urgency().atLeast(Urgency.CALLS);
  }

  private @Nullable Obstacle admit(Execution execution) {
    Obstacle obstacle = room.admit(execution);
    health.launched(execution.assignment.spec().process());
    if (obstacle == null && execution.funded()) {
      start(execution);
    } else if (obstacle == null) {
      reservations.add(execution);
    }
    return obstacle;
  }

  private void start(Execution execution) {
    if (!sickness.admits(execution.assignment)) {
      giveBack(execution);
      return;
    }
    guarded(
        links.to(execution.shard),
        execution.assignment,
        () ->
            execution.start(
                devices.of(execution),
                preparations.take(execution.shard, execution.assignment),
                lease));
    if (execution.started()) {
      sickness.starts(execution);
      execution.run().whenVacated(() -> vacated(execution));
      execution.run().plainProcess().ifPresent(offers.delay::watch);
    }
    if (execution.started() && execution.assignment.idles()) {
      // The first member waits to hear of it.
      links.report(links.to(execution.shard), execution.progress());
    }
  }

  /** Its processes have ended, so others may have its room while it waits to give its outcome. */
  private void vacated(Execution execution) {
    if (room.has(execution)) {
      room.remove(execution);
      execution.dismissesMates = execution.inGang() && router.view().level() >= 8;
      execution.setPaused(true);
      execution.run().setPaused(true);
      links.report(links.to(execution.shard), execution.progress());
      offers.settleSoon();
      startHeld();
    }
  }

  private void answer(ShardLink link, WorkerMessage.Check check) {
    Execution execution = link.executions.get(check.claim());
    if (!link.knows(check.claim())) {
      link.advanceTo(check.claim());
      links.giveBack(link, check.task(), check.claim(), null);
    } else if (execution != null && check.stop() && !execution.started()) {
      held.giveBack(execution::equals);
      reservations.giveBack(execution::equals);
    } else if (execution != null && check.disbandWithinMs() != null) {
      // Only an eviction of a further member leaves the first all its grace period.
      if (check.disbandWithinMs() == Long.MAX_VALUE) {
        stop(execution, Outcome.Cause.PREEMPTED, OTHER_LANES, Long.MAX_VALUE);
      } else {
        stop(execution, Outcome.Cause.DISBANDED, "", check.disbandWithinMs());
      }
    } else if (execution != null && !execution.orphaned()) {
      execution.follow(check.timeLimit());
      links.report(link, execution.progress());
      if (check.stop()) {
        stop(execution, Outcome.Cause.CANCELLED, "", Long.MAX_VALUE);
      }
    }
  }

  private void stop(Execution execution, Outcome.Cause cause, String detail, long withinMs) {
    execution.run().stop(cause, detail, withinMs);
    if (links.to(execution.shard).executions.containsKey(execution.assignment.claim())) {
      pauseOrResume(List.of(execution));
    }
  }

  private void giveBack(Execution execution) {
    room.remove(execution);
    Assignment assignment = execution.assignment;
    preparations.discard(execution.shard, assignment);
    links.giveBack(links.to(execution.shard), assignment.task(), assignment.claim(), null);
  }

  private void ended(Execution execution, Outcome bare) {
    Outcome outcome = execution.run().withDetails(bare, execution.arrivedAtMs);
    kept.ended(execution.shard, outcome);
    sickness.ended(execution, outcome);
    if (outcome.kind() == Outcome.Kind.RAN && outcome.exitCode() == 0) {
      room.succeeded(execution, outcome.peakMemoryMb());
    }
    room.remove(execution);
    ShardLink link = links.to(execution.shard);
    if (outcome.cause() == Outcome.Cause.PEER_STOPPED) {
      interruptions.ended(link, outcome.interrupted(execution.atMostOnce()));
      offers.settleSoon();
      return;
    }
    // A task that runs at most once holds up the next such task until its outcome is recorded.
    links.finishRun(link, outcome, execution.cameWithoutAllowance() ? 0 : held.slots());
    if (outcome.kind() == Outcome.Kind.PREEMPTED) {
      // Its own lane must not have the first call on its room.
      offers.settleSoon();
    } else {
      link.freed += execution.slots();
      if (link.freedBy == null || link.freedBy.slots() <= execution.slots()) {
        link.freedBy = execution;
      }
    }
    if (outcome.kind() == Outcome.Kind.DECLINED) {
      accounts.lost(execution.assignment);
    }
    health.note(execution.assignment.spec().process(), outcome);
    if (failures.note(execution.assignment, outcome)) {
      link.chronic.add(outcome.task());
    }
    offers.runEnded(outcome.meteredMs() / execution.slots());
    if (room.waitsForMemory()) {
      room.setCeilings();
      pauseOrResume(links.executions());
    }
    startHeld();
  }

  private void startHeld() {
    if (held.slots() > 0 && takesWork()) {
      held.startWhile(execution -> !keepsWaiting(execution) && admit(execution) == null);
      reservations.askForAllowance();
    }
  }

  private @Nullable Offer offerWithReport(ShardLink link) {
    int freed = link.freed;
    Tenant ended = link.freedBy;
    link.freed = 0;
    link.freedBy = null;
    return ended == null ? null : offers.withReport(link.shard, freed, ended);
  }

  private void offerSoon() {
    offers.settleSoon();
  }

  private boolean takesWork() {
    return !draining && !frozen && !health.setAside() && lease.holds() && !cordoned;
  }
}
