package dev.allot.worker;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.routing.Router;
import dev.allot.routing.TermWatch;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Slot;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The authority on one peer's slots. It lends the free ones, starts committed claims, and repeats
 * each outcome until the shard has recorded it.
 */
public final class Worker {
  private static final long TICK_MS = 500;

  private final Context context;
  private final Runner runner;
  private final Router router;
  private final BooleanSupplier inTouch;
  private final int slots;
  private final Loans loans;
  private final TermWatch terms;
  private final ShardLinks links;
  private final HeldTasks held;
  private final LaunchHealth health;
  private int busySlots;
  private boolean frozen;
  private boolean draining;
  private boolean abandoned;

  public Worker(Context context, Runner runner, Router router, BooleanSupplier inTouch, int slots) {
    this.context = context;
    this.runner = runner;
    this.router = router;
    this.inTouch = inTouch;
    this.slots = slots;
    loans = new Loans(context.self(), context.loop());
    terms = new TermWatch(router);
    links = new ShardLinks(context.loop(), router, this::offerFreeSlots);
    held = new HeldTasks(context.loop(), links);
    health = new LaunchHealth(context);
    context.loop().everyMs(TICK_MS, this::review);
  }

  public void viewChanged() {
    if (terms.sawNewTerm()) {
      long knownToAllAtMicros = context.loop().nowMicros() + TermWatch.SPREAD_MS * 1000;
      context.loop().afterMs(4 * TermWatch.SPREAD_MS, () -> endLoansNotRenewed(knownToAllAtMicros));
    }
    review();
  }

  /**
   * A new term swallows loans that seem to be with healthy owners: those passed on to a dead one,
   * and those spent on claims that could not commit. Owners renew at once the loans that they do
   * have, and the rest end now, or their slots would idle until they lapse.
   */
  private void endLoansNotRenewed(long sinceMicros) {
    loans
        .endOlderThan(sinceMicros)
        .asMap()
        .forEach(
            (holder, serials) ->
                router.send(holder, new OwnerMessage.VoidSlots(List.copyOf(serials))));
    startHeld();
    offerFreeSlots();
  }

  /** Catches up with the view and the clock. */
  private void review() {
    boolean lostTouch = !inTouch.getAsBoolean();
    if (lostTouch != frozen) {
      frozen = lostTouch;
      context
          .trace()
          .log(
              frozen
                  ? "out of touch with the pool: tasks are frozen"
                  : "back in touch: tasks go on");
      links.executions().forEach(frozen ? Execution::freeze : Execution::thaw);
    }
    links.resend();
    loans.lapse(router::answers);
    startHeld();
    offerFreeSlots();
  }

  public void receive(WorkerMessage.Orders orders) {
    ShardLink link = links.to(orders.shard());
    orders.recorded().forEach(link::recorded);
    orders.assignments().forEach(assignment -> take(link, assignment));
    orders.checks().forEach(check -> answer(link, check));
    startHeld();
  }

  public void receive(PeerId from, WorkerMessage.KeepSlots keep) {
    List<Long> lapsed =
        keep.serials().stream().filter(serial -> !loans.renew(serial, from)).toList();
    if (!lapsed.isEmpty()) {
      router.send(from, new OwnerMessage.VoidSlots(lapsed));
    }
  }

  /** Takes no more tasks. */
  public void drain() {
    draining = true;
    loans.recallAll();
    held.giveBack(_ -> true);
  }

  /** Whether every task has ended and its outcome is recorded. */
  public boolean idle() {
    return abandoned || links.idle();
  }

  /** Kills every task and reports none, so that they run again once this peer is removed. */
  public void abandonTasks() {
    drain();
    abandoned = true;
    links.executions().forEach(execution -> execution.kill("its peer stopped"));
  }

  private void take(ShardLink link, Assignment assignment) {
    if (link.knows(assignment.claim())) {
      return;
    }
    boolean promised = false;
    for (long serial : assignment.loans()) {
      promised |= loans.redeem(serial);
    }
    if (!link.advanceTo(assignment.claim()) || !takesWork() || held.gathering()) {
      links.giveBack(link, assignment.task(), assignment.claim());
      return;
    }
    Execution execution = new Execution(context, link.shard, assignment, this::ended);
    link.executions.put(assignment.claim(), execution);
    if (execution.slots() > unlentSlots() && execution.slots() > 1) {
      // A wide task gathers slots as they come free, so that small ones cannot starve it.
      loans.recallAll();
      held.giveBack(_ -> true);
    }
    if (execution.slots() <= unlentSlots()) {
      start(execution);
    } else {
      held.add(execution, promised);
    }
  }

  private void answer(ShardLink link, WorkerMessage.Check check) {
    Execution execution = link.executions.get(check.claim());
    if (!link.knows(check.claim())) {
      link.advanceTo(check.claim());
      links.giveBack(link, check.task(), check.claim());
    } else if (!check.stop()) {
      links.confirm(link, check.claim());
    } else if (execution != null && execution.started()) {
      execution.kill(Outcome.CANCELLED);
    } else {
      held.giveBack(other -> other.equals(execution));
    }
  }

  private void start(Execution execution) {
    busySlots += execution.slots();
    execution.start(runner);
  }

  private void startHeld() {
    while (held.firstFits(unlentSlots()) && takesWork()) {
      start(held.takeFirst());
    }
  }

  private void ended(Execution execution, Outcome outcome) {
    busySlots -= execution.slots();
    if (abandoned) {
      return;
    }
    ShardLink link = links.to(execution.shard);
    links.finish(link, outcome);
    noteHealth(execution, outcome);
    loans.runEnded(outcome.meteredMs() / execution.slots());
    startHeld();
    if (takesWork() && !held.gathering()) {
      lendBack(link);
    }
  }

  /**
   * The owner gets the slot back with the result, so a lane that can pay keeps it with no further
   * message.
   */
  private void lendBack(ShardLink link) {
    PeerId owner = router.ownerOf(link.shard);
    if (!router.answers(owner)) {
      offerFreeSlots();
      return;
    }
    while (unlentSlots() > 0) {
      link.lendBack(loans.lend(owner, false));
    }
    // At most two for each end, which spreads them over the owners as the ends are spread.
    for (int i = 0; i < 2 && loans.wantsAhead(held.count()); i++) {
      link.lendBack(loans.lend(owner, true));
    }
  }

  private void offerFreeSlots() {
    if (unlentSlots() <= 0 || held.count() > 0 || !takesWork()) {
      return;
    }
    PeerId home = router.homeOf(context.self());
    List<Slot> offered = new ArrayList<>();
    while (unlentSlots() > 0) {
      offered.add(loans.lend(home, false));
    }
    router.send(home, new OwnerMessage.OfferSlots(router.view().epoch(), offered));
  }

  private void noteHealth(Execution execution, Outcome outcome) {
    if (outcome.kind() != Outcome.Kind.RAN) {
      health.failed(outcome);
      loans.recallAll();
    } else if (execution.assignment.request().command() != null) {
      health.launched();
    }
  }

  private boolean takesWork() {
    return !draining && !health.setAside() && inTouch.getAsBoolean();
  }

  /** Negative while a slot is promised that has yet to come free. */
  private int unlentSlots() {
    return slots - busySlots - loans.firmCount();
  }
}
