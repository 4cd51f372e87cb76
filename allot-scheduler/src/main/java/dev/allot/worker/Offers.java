package dev.allot.worker;

import dev.allot.env.Context;
import dev.allot.env.Runner;
import dev.allot.routing.Router;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage.Spare;
import dev.allot.task.Shape;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Offers a worker's slots: those that are free, and on a crowded peer those that a task has just
 * left. Slots that a task has freed go to its owner, and the rest to the worker's home.
 */
final class Offers {
  /** A freed slot waits this long for the answer to an offer, before it is put to other use. */
  private static final long SETTLE_MS = 15;

  /** Longer tasks that end together do not foretell more ends, so no slot is offered ahead. */
  private static final long BRIEF_MS = 2_000;

  private final Context context;
  private final Router router;
  private final PeerRoom room;
  private final HeldTasks held;
  private final LaunchHealth health;
  final LaunchDelay delay;
  private final BooleanSupplier takesWork;
  private final long memoryOfSlotMb;
  private final OpenOffers open;

  private long retryMs = SETTLE_MS;

  private int toldVacant;
  private @Nullable String toldTrouble;
  private int toldDelayMs;
  private long toldHomeAtMs;
  private boolean settling;

  /** Its home has had no use for its last offer, and will say when it has. */
  private boolean unwanted;

  Offers(
      Context context,
      Router router,
      PeerRoom room,
      HeldTasks held,
      LaunchHealth health,
      BooleanSupplier takesWork,
      Runner runner,
      int slots) {
    this.context = context;
    this.router = router;
    this.room = room;
    this.held = held;
    this.health = health;
    this.takesWork = takesWork;
    memoryOfSlotMb = Shape.memoryOfSlotMb(runner.memoryMb(), slots);
    open = new OpenOffers(context.loop());
    delay = new LaunchDelay(context.loop(), runner, this::tellOfDelay);
  }

  /**
   * A freed slot goes with the result to that task's owner, so a lane that can pay keeps it with no
   * further message. Slots offered ahead are spread over the owners as the ends are.
   */
  @Nullable Offer withReport(int shard, int freed, Tenant ended) {
    boolean free = room.freeSlots() > 0 || !room.crowded();
    int now = (free ? vacant() : freed - held.slots()) - open.slots();
    int count =
        mayOffer() && router.answers(router.ownerOf(shard))
            ? Math.min(now + open.ahead(), 3 * freed)
            : 0;
    if (count <= 0) {
      room.rebalance();
    }
    if (count < now || room.crowded()) {
      settleSoon();
    }
    return count > 0 ? make(count, free, open.ahead(), ended) : null;
  }

  void taken(long serial, int slots) {
    open.taken(serial, slots);
  }

  void slotsTaken() {
    if (toldVacant > 0 || !Objects.equals(health.trouble(), toldTrouble)) {
      settleSoon();
    }
  }

  void receive(WorkerMessage.Declined declined) {
    open.close(declined.serial(), declined.slots());
    unwanted = !declined.poolFull();

    if (unoffered() != toldVacant) {
      settleSoon();
    } else if (declined.poolFull() && toldVacant > 0 && retryMs < Spare.REPEATED_MS / 4) {
      retryMs *= 2;
      settleAfter(retryMs);
    }
  }

  void runEnded(long lengthMs) {
    if (lengthMs < BRIEF_MS) {
      open.runEnded();
    }
    retryMs = SETTLE_MS;
  }

  int openSlots() {
    return open.slots();
  }

  int ahead() {
    return open.ahead();
  }

  boolean slotFreesAtOnce() {
    return open.slotFreesAtOnce();
  }

  void forgetAll() {
    open.forgetAll();
  }

  void review() {
    open.lapse();
    if (takesWork.getAsBoolean()) {
      delay.rehearseIfDue();
    }
    boolean well = toldTrouble == null && toldDelayMs == 0;
    boolean rests = unwanted && well && router.view().large();
    tellHome(
        context.loop().nowMs() - toldHomeAtMs >= (rests ? Spare.RESTING_MS : Spare.REPEATED_MS));
  }

  void settleSoon() {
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
                room.rebalance();
                tellHome(true);
              });
    }
  }

  private void tellOfDelay() {
    if (isNews(delayMs())) {
      tellHome(false);
    }
  }

  private int delayMs() {
    int ms = delay.ms();
    return takesWork.getAsBoolean() ? ms : 0;
  }

  private boolean isNews(int delayMs) {
    return Math.max(delayMs, toldDelayMs) > 2 * Math.min(delayMs, toldDelayMs);
  }

  /** Offers what is not on offer yet, and corrects the home's count of free slots. */
  private void tellHome(boolean again) {
    int vacant = unoffered();
    List<Offer> spare = new ArrayList<>(2);
    if (vacant > 0 && (again || vacant != toldVacant)) {
      spare.add(make(vacant, true, 0, null));
    }

    String trouble = health.trouble();
    int delayMs = delayMs();
    boolean news = vacant != toldVacant || isNews(delayMs) || !Objects.equals(trouble, toldTrouble);
    if (!spare.isEmpty() || news || (again && (trouble != null || delayMs > 0))) {
      unwanted &= spare.isEmpty();
      toldDelayMs = delayMs;
      toldTrouble = trouble;
      toldVacant = vacant;
      toldHomeAtMs = context.loop().nowMs();
      router.send(
          router.homeOf(context.self()),
          new Spare(vacant, spare, trouble, delayMs > 0 ? delayMs : null));
    }
  }

  private Offer make(int count, boolean free, int ahead, @Nullable Tenant ended) {
    return new Offer(
        context.self(),
        open.open(count),
        count,
        free,
        room.memoryForPayerMb(count * memoryOfSlotMb) + ahead * memoryOfSlotMb,
        room.guaranteedRoom() + ahead,
        room.freeDevices(),
        0,
        room.terms(ended).refusing(health.refusedLanes()));
  }

  private int unoffered() {
    return mayOffer() ? Math.max(0, vacant() - open.slots()) : 0;
  }

  /** Negative while tasks are held. */
  private int vacant() {
    return room.freeSlots() - held.slots();
  }

  private boolean mayOffer() {
    return takesWork.getAsBoolean() && !room.waitsForMemory();
  }
}
