package dev.allot.dispatch;

import dev.allot.fair.Standing;
import static java.util.Objects.requireNonNull;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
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
   * Stale wants can send a slot in circles. After this many owners, whoever waits here takes it.
   */
  static final int MAX_HOPS = 12;

  private final Context context;
  private final Board board;
  private final SlotStock stock;
  private final Spares spares;
  private final CapPermits permits;

  private record Local(Contender contender, TaskQueue queue, FreeSlots source) {}

  private record Remote(Board.Notice notice, int index, FreeSlots source) {
    Want want() {
      return notice.wants.get(index);
    }
  }

  Matcher(Context context, Board board, SlotStock stock, Spares spares, CapPermits permits) {
    this.context = context;
    this.board = board;
    this.stock = stock;
    this.spares = spares;
    this.permits = permits;
  }

  void match(List<Contender> waiting) {
    while (stock.any()) {
      Local local = bestLocal(waiting);
      Remote remote = remoteAheadOf(local == null ? null : local.contender().standing);
      if (remote != null && pass(remote, local != null)) {
        continue;
      }
      if (local == null) {
        break;
      }
      start(local);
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
        FreeSlots source = sourceFor(shape, contender.standing.urgency() == Urgency.PROMPT, true);
        if (source != null
            && contender.shard.canFund(queue)
            && permits.allow(contender, shape.slots())) {
          best = new Local(contender, queue, source);
        }
      }
    }
    return best;
  }

  private @Nullable FreeSlots sourceFor(Shape shape, boolean mayTakeSpare, boolean mayBeAhead) {
    if (stock.firm.count() > (mayTakeSpare ? 0 : spares.keep()) && stock.firm.anyFits(shape)) {
      return stock.firm;
    }
    return mayBeAhead && stock.ahead.count() > 0 && stock.ahead.anyFits(shape) ? stock.ahead : null;
  }

  /**
   * A want that is more urgent than the best one here. Every owner sees the same wants, so each
   * draws two by size and takes the earlier deadline; all taking the earliest would swamp it.
   */
  private @Nullable Remote remoteAheadOf(@Nullable Standing local) {
 if ((local != null && local.urgency() == Urgency.PROMPT) || sourceFor(Shape.PLAIN, false, true) == null) {
      return null;
    }
    List<Remote> best = new ArrayList<>();
    Urgency bar = Urgency.BORROW;
    for (Board.Notice notice : board.notices()) {
      for (int i = 0; i < notice.unmet.length && !notice.owner.equals(context.self()); i++) {
        Want want = notice.wants.get(i);
        Urgency urgency = want.standing().urgency();
        int order = urgency.compareTo(bar);
 if (notice.unmet[i] <= 0 || order > 0 || (local != null && !want.standing().clearlyBefore(local))) {
          continue;
        }
        FreeSlots source = sourceFor(want.shape(), false, urgency != Urgency.SPARE);
        if (source != null) {
          if (order < 0) {
            best.clear();
            bar = urgency;
          }
          best.add(new Remote(notice, i, source));
        }
      }
    }
    if (best.isEmpty()) {
      return null;
    }
    Remote first = draw(best);
    Remote second = draw(best);
    return first.want().standing().compareTo(second.want().standing()) <= 0 ? first : second;
  }

  private Remote draw(List<Remote> remotes) {
    long ticket =
        context
            .random()
            .nextLong(
                remotes.stream().mapToLong(remote -> remote.notice().unmet[remote.index()]).sum());
    for (Remote remote : remotes) {
      ticket -= remote.notice().unmet[remote.index()];
      if (ticket < 0) {
        return remote;
      }
    }
    throw new IllegalStateException("the ticket is within the sum");
  }

  private boolean pass(Remote remote, boolean wantedHere) {
    Shape shape = remote.want().shape();
    FreeSlots.Lender lender =
        requireNonNull(remote.source().find(shape, remote.notice().owner.bits()));
    if (wantedHere && lender.loans().getFirst().hops() >= MAX_HOPS) {
      return false;
    }
    for (int i = 0; i < shape.slots() && !lender.loans().isEmpty(); i++) {
      stock.pass(remote.source().take(lender), remote.notice().owner);
      remote.notice().unmet[remote.index()]--;
    }
    return true;
  }

  private void start(Local local) {
    Contender contender = local.contender();
    Shape shape = local.queue().key().shape();
    FreeSlots.Lender lender = requireNonNull(local.source().find(shape, local.queue().ringPoint()));
    List<Slot> slots = new ArrayList<>(1);
    while (slots.size() < shape.slots() && !lender.loans().isEmpty()) {
      slots.add(local.source().take(lender).slot());
    }
    if (contender.standing.urgency() == Urgency.PROMPT) {
      spares.promptTaskStarted();
    }
    contender.shard.grant(local.queue(), slots);
    contender.refresh(context.loop().nowMs());
  }
}
