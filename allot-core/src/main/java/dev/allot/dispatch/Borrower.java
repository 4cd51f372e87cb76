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

/** Asks the other owners for the slots that this one lacks, ahead of its next report. */
final class Borrower {
  /** News that cannot wait for the next report is sent at most this often. */
  private static final long URGENT_GAP_MS = 20;

  private static final long OWED_GAP_MS = 200;

  private static final long ASK_GAP_MICROS = 2_000;

  private final Context context;
  private final Router router;
  private final Board board;
  private final SlotStock stock;
  private final Spares spares;
  private final CapPermits permits;
  private final Reporter reporter;
  private long requestedAtMs;
  private long askedAtMicros;
  private boolean urgentPending;
  private Need presentNeed = Need.NONE;
  private Need toldNeed = Need.NONE;

  /** What the others should hear of at once, if it changes sharply. */
  private record Need(boolean any, boolean urgent, long owed) {
    static final Need NONE = new Need(false, false, 0);

    boolean farFrom(Need other) {
      return any != other.any
          || urgent != other.urgent
          || Math.max(owed, other.owed) >= 3 * Math.min(owed, other.owed) + 4;
    }
  }

  Borrower(
      Context context,
      Router router,
      Board board,
      SlotStock stock,
      Spares spares,
      CapPermits permits,
      Reporter reporter) {
    this.context = context;
    this.router = router;
    this.board = board;
    this.stock = stock;
    this.spares = spares;
    this.permits = permits;
    this.reporter = reporter;
  }

  /** Acts on what a round of dispatch left waiting. */
  void afterRound(List<Contender> waiting) {
    long prompt = 0;
    long others = spares.shortfall(stock.firm.count());
    boolean urgent = others > 0;
    boolean any = urgent;
    long owed = 0;
    for (Contender contender : waiting) {
      if (contender.waitingSlots == 0) {
        continue;
      }
      boolean isPrompt = contender.standing.urgency() == Urgency.PROMPT;
      any = true;
      urgent |= isPrompt;
      owed += contender.standing.urgency() == Urgency.OWED ? contender.wanted() : 0;
      long plain = Math.clamp(permits.headroom(contender), 0, plainWaiting(contender));
      prompt += isPrompt ? plain : 0;
      others += isPrompt ? 0 : plain;
    }
    if (prompt + others > 0) {
      askForSlots(prompt, others);
    }
    presentNeed = new Need(any, urgent, owed);
    long gapMs = urgent != toldNeed.urgent() || !toldNeed.any() ? URGENT_GAP_MS : OWED_GAP_MS;
    if (presentNeed.farFrom(toldNeed)
        && context.loop().nowMs() - requestedAtMs >= gapMs - URGENT_GAP_MS) {
      announceSoon();
    }
  }

  /** A moment later, so that the gossip does not hold up the write that caused it. */
  private void announceSoon() {
    if (!urgentPending) {
      urgentPending = true;
      context
          .loop()
          .afterMs(
              Math.max(2, requestedAtMs + URGENT_GAP_MS - context.loop().nowMs()),
              () -> {
                urgentPending = false;
                if (presentNeed.farFrom(toldNeed)) {
                  requestedAtMs = context.loop().nowMs();
                  toldNeed = presentNeed;
                  broadcast(reporter.request());
                }
              });
    }
  }

  private static long plainWaiting(Contender contender) {
    long tasks = 0;
    for (TaskQueue queue : contender.holder.queues()) {
      tasks +=
          queue.startable() && queue.key().shape().plain() && contender.shard.canFund(queue)
              ? queue.waiting()
              : 0;
    }
    return tasks;
  }

  /** Takes idle slots first. A prompt task may also have another owner's spares. */
  private void askForSlots(long prompt, long others) {
    if (context.loop().nowMicros() - askedAtMicros < ASK_GAP_MICROS) {
      return;
    }
    List<Board.Notice> holders = new ArrayList<>();
    for (Board.Notice notice : board.notices()) {
      if (notice.idleSlots + (prompt > 0 ? notice.spareSlots : 0) > 0
          && !notice.owner.equals(context.self())) {
        holders.add(notice);
      }
    }
    Collections.shuffle(holders, context.random());
    holders.sort(Comparator.comparing(notice -> notice.idleSlots == 0));
    // One more than needed, as a report may be out of date.
    long lacking = prompt + others + 1;
    long promptLacking = prompt == 0 ? 0 : prompt + 1;
    for (Board.Notice notice : holders) {
      boolean spare = notice.idleSlots == 0;
      int count = (int) (spare ? Math.min(promptLacking, 1) : Math.min(lacking, notice.idleSlots));
      if (count > 0) {
        router.send(notice.owner, new DispatchMessage.AskForSlots(count, spare));
        notice.idleSlots -= spare ? 0 : count;
        notice.spareSlots -= spare ? count : 0;
        lacking -= count;
        promptLacking -= count;
        askedAtMicros = context.loop().nowMicros();
      }
    }
  }

  private void broadcast(DispatchMessage message) {
    for (PeerId owner : router.owners()) {
      if (!owner.equals(context.self()) && router.answers(owner)) {
        router.send(owner, message);
      }
    }
  }
}
