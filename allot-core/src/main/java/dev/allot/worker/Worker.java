package dev.allot.worker;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Context;
import dev.allot.env.Runner;
import dev.allot.routing.Router;
import dev.allot.scheduler.RunQueue;
import dev.allot.task.Assignment;
import dev.allot.task.Offer;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The authority on one peer's slots. It offers them, runs committed claims on their allowance, and
 * repeats each outcome until the shard has recorded it.
 */
public final class Worker {
  /** Its chores are at most this far apart. */
  static final long REVIEW_MS = 500;

  /** A free slot waits this long for the answer to an offer, before it is put to other use. */
  private static final long SETTLE_MS = 15;

  /** While nothing changes, free slots are offered again this often. */
  private static final long REMIND_MS = 1_000;

  private final Context context;
  private final Runner runner;
  private final Router router;
  private final BooleanSupplier inTouch;
  private final long memoryOfSlotMb;
  private final RunQueue<Execution> queue;
  private final Offers offers;
  private final ShardLinks links;
  private final HeldTasks held;
  private final LaunchHealth health;
  private final FailingJobs failures = new FailingJobs();
  private long retryMs = SETTLE_MS;
  private boolean unwanted;
  private int toldVacant;
  private long toldHomeAtMs;
  private boolean settling;
  private boolean frozen;
  private boolean draining;
  private boolean abandoned;

  public Worker(Context context, Runner runner, Router router, BooleanSupplier inTouch, int slots) {
    this.context = context;
    this.runner = runner;
    this.router = router;
    this.inTouch = inTouch;
    memoryOfSlotMb = Shape.memoryOfSlotMb(runner.memoryMb(), slots);
    queue = new RunQueue<>(context.loop(), slots, runner.memoryMb());
    offers = new Offers(context.self(), context.loop());
    links = new ShardLinks(context.loop(), router, this::offerWithReport);
    held = new HeldTasks(context.loop(), links);
    health = new LaunchHealth(context);
    reviewLater();
  }

  public void viewChanged() {
    if (links.sawNewTerm()) {
      // The old owner may have swallowed offers, or spent them on claims that could not commit.
      offers.forgetAll();
    }
    review();
    settleSoon();
  }

  public void receive(WorkerMessage.Orders orders) {
    ShardLink link = links.to(orders.shard());
    orders.recorded().forEach(link::recorded);
    orders.assignments().forEach(assignment -> take(link, assignment));
    orders.checks().forEach(check -> answer(link, check));
    boolean regraded = false;
    for (WorkerMessage.Renewal renewal : orders.renewals()) {
      Execution execution = link.executions.get(renewal.claim());
      if (execution != null) {
        regraded |= !execution.funded() || !renewal.standing().grade().pays();
        execution.renew(renewal);
        queue.regraded(execution);
      }
    }
    if (!orders.renewals().isEmpty()) {
      fillSlots(false);
    }
    if (regraded) {
      settleSoon();
    }
  }

  public void receive(WorkerMessage.Declined declined) {
    offers.close(declined.serial(), declined.slots());
    unwanted = declined.poolFull();
    fillSlots(true);
    if (vacant() != toldVacant) {
      settleSoon();
    } else if (unwanted && vacant() > 0 && retryMs < REMIND_MS / 4) {
      retryMs *= 2;
      settleAfter(retryMs);
    }
  }

  /** Takes no more tasks. */
  public void drain() {
    draining = true;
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

  private void reviewLater() {
    boolean contended = queue.anySuspended() || held.slots() > 0;
    context
        .loop()
        .afterMs(
            contended ? RunQueue.TURN_MS : REVIEW_MS,
            () -> {
              review();
              reviewLater();
            });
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
    }
    held.giveBackOverdue();
    offers.lapse();
    if (frozen) {
      queue.suspendAll();
    } else if (!abandoned) {
      queue.review();
    }
    fillSlots(offers.slots() == 0);
    boolean outOfMemory = queue.outOfMemory();
    for (Execution execution : links.executions()) {
      execution.noteRoom(outOfMemory);
      if (execution.unreported || !execution.funded()) {
        links.report(links.to(execution.shard), execution.progress());
      }
    }
    links.resend();
    tellHome(context.loop().nowMs() - toldHomeAtMs >= REMIND_MS);
  }

  private void take(ShardLink link, Assignment assignment) {
    if (link.knows(assignment.claim())) {
      return;
    }
    offers.taken(assignment.offer(), assignment.slots());
    if (!link.advanceTo(assignment.claim()) || !takesWork()) {
      links.giveBack(link, assignment.task(), assignment.claim());
      return;
    }
    if (failures.shouldWarn(assignment)) {
      links.finish(
          link, Outcome.givenBack(assignment.task(), assignment.claim(), Outcome.FAILS_HERE));
      settleSoon();
      return;
    }
    long limitMb =
        requireNonNullElse(assignment.request().memoryMb(), assignment.slots() * memoryOfSlotMb)
            .longValue();
    Execution execution =
        new Execution(context, runner, link.shard, assignment, limitMb, this::ended);
    link.executions.put(assignment.claim(), execution);
    if (assignment.slots() == 1 && queue.freeSlots() == 0 && offers.slotFreesAtOnce()) {
      held.add(execution);
    } else if (queue.start(execution)) {
      if (toldVacant > 0) {
        settleSoon();
      }
    } else if (assignment.offer() != Offer.NONE && assignment.slots() == 1) {
      held.add(execution);
    } else {
      links.giveBack(link, assignment.task(), assignment.claim());
      settleSoon();
    }
  }

  private void answer(ShardLink link, WorkerMessage.Check check) {
    Execution execution = link.executions.get(check.claim());
    if (!link.knows(check.claim())) {
      link.advanceTo(check.claim());
      links.giveBack(link, check.task(), check.claim());
    } else if (execution == null) {
      return;
    } else if (!check.stop()) {
      links.report(link, execution.progress());
    } else if (execution.started()) {
      execution.kill(Outcome.CANCELLED);
    } else {
      held.giveBack(execution::equals);
    }
  }

  private void ended(Execution execution, Outcome outcome) {
    queue.remove(execution);
    if (abandoned) {
      return;
    }
    ShardLink link = links.to(execution.shard);
    links.finishRun(link, outcome, held.slots());
    link.freed += execution.slots();
    health.note(execution.assignment.request(), outcome);
    failures.note(execution.assignment, outcome);
    offers.runEnded();
    retryMs = SETTLE_MS;
    fillSlots(false);
  }

  /** Tasks that are here already go first, but a borrower waits to see if a payer comes. */
  private void fillSlots(boolean borrowers) {
    if (frozen || abandoned) {
      return;
    }
    queue.resume(false);
    if (held.slots() > 0 && takesWork()) {
      held.startWhile(queue::start);
    }
    if (borrowers) {
      queue.resume(true);
    }
  }

  /**
   * A freed slot goes with the result to that task's owner, so a lane that can pay keeps it with no
   * further message. Slots offered ahead are spread over the owners as the ends are.
   */
  private @Nullable Offer offerWithReport(ShardLink link) {
    int freed = link.freed;
    link.freed = 0;
    if (freed == 0 || !takesWork()) {
      return null;
    }
    int unasked = vacant() + offers.ahead() - offers.slots();
    int count = router.answers(router.ownerOf(link.shard)) ? Math.min(unasked, 3 * freed) : 0;
    int borrower = queue.waitingBorrower();
    if (borrower != Offer.NOBODY || count < Math.min(unasked, vacant())) {
      settleSoon();
    }
    return count > 0 ? offers.make(count, borrower) : null;
  }

  private void settleSoon() {
    settleAfter(SETTLE_MS);
  }

  private void settleAfter(long delayMs) {
    if (!settling) {
      settling = true;
      context
          .loop()
          .afterMs(
              delayMs,
              () -> {
                settling = false;
                tellHome(true);
                fillSlots(true);
              });
    }
  }

  /** Offers the slots that are free or called, and corrects the home's count of free ones. */
  private void tellHome(boolean again) {
    int vacant = takesWork() ? Math.max(0, vacant() - offers.slots()) : 0;
    List<Offer> spare = new ArrayList<>(2);
    if (vacant > 0 && (again || vacant != toldVacant)) {
      spare.add(offers.make(vacant, queue.waitingBorrower()));
    }
    // Offers and held tasks beyond the free slots will take the called ones.
    int spokenFor = Math.max(0, offers.slots() - vacant());
    for (Map.Entry<Integer, Integer> called : queue.callableSlots().entrySet()) {
      if (takesWork() && called.getValue() > spokenFor) {
        spare.add(offers.make(called.getValue() - spokenFor, called.getKey()));
      }
      spokenFor = Math.max(0, spokenFor - called.getValue());
    }
    String trouble = health.trouble();
    if (!spare.isEmpty() || vacant != toldVacant || (again && trouble != null)) {
      toldVacant = vacant;
      toldHomeAtMs = context.loop().nowMs();
      router.send(
          router.homeOf(context.self()), new OwnerMessage.Spare(vacant, unwanted, spare, trouble));
    }
  }

  /** Negative while tasks are held. */
  private int vacant() {
    return queue.freeSlots() - held.slots();
  }

  private boolean takesWork() {
    return !draining && !frozen && !health.setAside() && inTouch.getAsBoolean();
  }
}
