package dev.allot.dispatch;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.fair.Urgency;
import dev.allot.routing.Router;
import dev.allot.shard.TaskQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Asks owners that have reported free slots for those that a round of dispatch lacked. */
final class SlotFetcher {
  private static final long ASK_GAP_MICROS = 2_000;

  private final Context context;
  private final Router router;
  private final Board board;
  private final CapPermits permits;
  private long askedAtMicros;

  SlotFetcher(Context context, Router router, Board board, CapPermits permits) {
    this.context = context;
    this.router = router;
    this.board = board;
    this.permits = permits;
  }

  /** Takes idle slots first. A prompt task may also have another owner's spares. */
  void fetch(List<Contender> waiting, int sparesShort) {
    if (context.loop().nowMicros() - askedAtMicros < ASK_GAP_MICROS) {
      return;
    }
    long prompt = startable(waiting, contender -> contender.standing.urgency() == Urgency.PROMPT);
    List<Board.Notice> lenders = lenders(prompt > 0);
    if (lenders.isEmpty()) {
      return;
    }
    long all = startable(waiting, _ -> true) + sparesShort;
    long asked = 0;
    for (Board.Notice lender : lenders) {
      if (lender.idleSlots > 0) {
        int count = Math.clamp(withOneMore(all) - asked, 0, lender.idleSlots);
        lender.idleSlots -= count;
        asked += ask(lender.owner, count, false);
      } else if (asked < withOneMore(prompt)) {
        lender.spareSlots--;
        asked += ask(lender.owner, 1, true);
      }
    }
  }

  /** A report may be out of date. */
  private static long withOneMore(long slots) {
    return slots == 0 ? 0 : slots + 1;
  }

  private int ask(PeerId lender, int count, boolean prompt) {
    if (count > 0) {
      router.send(lender, new DispatchMessage.AskForSlots(count, prompt));
      askedAtMicros = context.loop().nowMicros();
    }
    return count;
  }

  /** In random order, those with idle slots first. */
  private List<Board.Notice> lenders(boolean ofSparesToo) {
    List<Board.Notice> lenders = new ArrayList<>();
    for (Board.Notice notice : board.notices()) {
      if ((notice.idleSlots > 0 || (ofSparesToo && notice.spareSlots > 0))
          && !notice.owner.equals(context.self())) {
        lenders.add(notice);
      }
    }
    Collections.shuffle(lenders, context.random());
    lenders.sort(Comparator.comparing(notice -> notice.idleSlots == 0));
    return lenders;
  }

  /** The plain tasks of some holders that lack only a slot. */
  private long startable(List<Contender> waiting, Predicate<Contender> which) {
    long tasks = 0;
    for (Contender contender : waiting) {
      if (contender.waitingSlots > 0 && which.test(contender)) {
        tasks += Math.clamp(permits.headroom(contender), 0, plainWaiting(contender));
      }
    }
    return tasks;
  }

  private static long plainWaiting(Contender contender) {
    long tasks = 0;
    for (TaskQueue queue : contender.holder.queues()) {
      if (queue.startable() && queue.key().shape().plain() && contender.shard.canFund(queue)) {
        tasks += queue.waiting();
      }
    }
    return tasks;
  }
}
