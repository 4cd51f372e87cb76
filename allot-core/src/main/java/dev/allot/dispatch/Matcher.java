package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.fair.Standing;
import dev.allot.fair.Urgency;
import dev.allot.shard.TaskQueue;
import dev.allot.task.Shape;
import dev.allot.task.Slot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One round of dispatch: gives each free slot to the most urgent taker, here or at another owner.
 * Among equals it stays here, which needs no message.
 */
final class Matcher {

  /**
   * A slot that is passed on joins another queue, so under congestion only a prompt lane gets it.
   */
  private static final Standing CONGESTED = new Standing(Urgency.OWED, Double.NEGATIVE_INFINITY);

  /** Slots scattered one by one would each cost a message, and so would their tasks and results. */
  private static final int MAX_PASSED_A_DRAW = 32;

  private final Context context;
  private final Takers takers;
  private final SlotStock stock;
  private final Spares spares;
  private final CapPermits permits;

  private record Local(Contender contender, TaskQueue queue, FreeSlots source) {}

  Matcher(Context context, Board board, SlotStock stock, Spares spares, CapPermits permits) {
    this.context = context;
    takers = new Takers(context, board);
    this.stock = stock;
    this.spares = spares;
    this.permits = permits;
  }

  void match(List<Contender> waiting) {
    stock.makeFirmUpTo(spares.keep());
    while (stock.any()) {
      Local local = bestLocal(waiting);
      Takers.Taker taker = takerAheadOf(local == null ? null : local.contender());
      if (taker != null) {
        passMany(taker);
      } else if (local != null) {
        start(local);
      } else {
        break;
      }
    }
    stock.ahead.clear();
    stock.sendPassed();
  }

  /** Answers another owner's direct request. */
  void give(PeerId owner, int count, boolean prompt) {
    int reserved = prompt ? 0 : spares.keep();
    for (int given = 0; given < count && stock.firm.count() > reserved; given++) {
      FreeSlots.Lender lender = requireNonNull(stock.firm.find(Shape.PLAIN, owner.bits()));
      stock.pass(stock.firm.take(lender), owner);
    }
    stock.sendPassed();
  }

  private @Nullable Local bestLocal(List<Contender> waiting) {
    Local best = null;
    for (Contender contender : waiting) {
      if (contender.waitingSlots > 0
          && (best == null || contender.standing.compareTo(best.contender().standing) < 0)) {
        Local next = nextTaskOf(contender);
        best = next == null ? best : next;
      }
    }
    return best;
  }

  private @Nullable Local nextTaskOf(Contender contender) {
    Local best = null;
    for (TaskQueue queue : contender.holder.queues()) {
      if (queue.startable() && (best == null || queue.before(best.queue()))) {
        Shape shape = queue.key().shape();
        FreeSlots source = sourceFor(shape, contender.standing.urgency() == Urgency.PROMPT);
        if (source != null
            && contender.shard.canFund(queue)
            && permits.allow(contender, shape.slots())) {
          best = new Local(contender, queue, source);
        }
      }
    }
    return best;
  }

  private @Nullable FreeSlots sourceFor(Shape shape, boolean mayTakeSpare) {
    if (stock.firm.count() > (mayTakeSpare ? 0 : spares.keep()) && stock.firm.anyFits(shape)) {
      return stock.firm;
    }
    return stock.ahead.count() > 0 && stock.ahead.anyFits(shape) ? stock.ahead : null;
  }

  private void passMany(Takers.Taker taker) {
    int passed = 0;
    do {
      pass(taker);
    } while (++passed < MAX_PASSED_A_DRAW
        && taker.unmet() > 0
        && sourceFor(taker.want().shape(), false) != null);
  }

  private void pass(Takers.Taker taker) {
    Shape shape = taker.want().shape();
    FreeSlots source = requireNonNull(sourceFor(shape, false));
    FreeSlots.Lender lender = requireNonNull(source.find(shape, taker.owner().bits()));
    for (int i = 0; i < shape.slots() && !lender.loans().isEmpty(); i++) {
      stock.pass(source.take(lender), taker.owner());
      taker.served();
    }
  }

  private Takers.@Nullable Taker takerAheadOf(@Nullable Contender local) {
    FreeSlots source = sourceFor(Shape.PLAIN, false);
    Standing standing = local == null ? null : standingToKeep(local);
    if (source == null || (standing != null && standing.urgency() == Urgency.PROMPT)) {
      return null;
    }
    return takers.aheadOf(standing, source.hops(), want -> sourceFor(want.shape(), false) != null);
  }

  private static Standing standingToKeep(Contender local) {
    Urgency urgency = local.standing.urgency();
    boolean eligible = urgency == Urgency.OWED || urgency == Urgency.ELIGIBLE;
    return eligible && local.holder.transit().congested() ? CONGESTED : local.standing;
  }

  private void start(Local local) {
    Contender contender = local.contender();
    Shape shape = local.queue().key().shape();
    boolean prompt = contender.standing.urgency() == Urgency.PROMPT;
    FreeSlots.Lender lender =
        requireNonNull(
            local.source().find(shape, local.queue().ringPoint(), stock.suiting(prompt)));
    List<Slot> slots = new ArrayList<>(1);
    while (slots.size() < shape.slots() && !lender.loans().isEmpty()) {
      slots.add(local.source().take(lender));
    }
    if (prompt) {
      spares.promptTaskStarted();
      slots.replaceAll(slot -> slot.ahead() && spares.keep() > 0 ? stock.makeFirm(slot) : slot);
    }
    contender.shard.grant(local.queue(), slots);
    stock.makeFirmUpTo(spares.keep());
    contender.refresh(context.loop().nowMs());
  }
}
