package dev.allot.dispatch;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.fair.Standing;
import dev.allot.fair.Urgency;
import dev.allot.ledger.Currency;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.shard.TaskQueue;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells the other owners of this one's load, and asks them for the slots that it lacks. */
final class Herald {
  private static final long BUSY_PERIOD_MS = 250;
  private static final long IDLE_PERIOD_MS = 1_000;

  /** News that cannot wait for the next report is sent at most this often. */
  private static final long URGENT_GAP_MS = 20;

  private static final long OWED_GAP_MS = 200;

  private static final long ASK_GAP_MICROS = 2_000;
  private static final int MAX_WANTS = 32;

  private final Context context;
  private final Router router;
  private final Board board;
  private final FairOrder order;
  private final SlotStock stock;
  private final Spares spares;
  private final CapPermits permits;
  private final Collection<Shard> shards;
  private long sequence;
  private long sentAtMs;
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

  private record Kind(Shape shape, Urgency urgency) {}

  Herald(
      Context context,
      Router router,
      Board board,
      FairOrder order,
      SlotStock stock,
      Spares spares,
      CapPermits permits,
      Collection<Shard> shards) {
    this.context = context;
    this.router = router;
    this.board = board;
    this.order = order;
    this.stock = stock;
    this.spares = spares;
    this.permits = permits;
    this.shards = shards;
  }

  /** Posts this owner's report on its own board, and sends it on if one is due. */
  void tick() {
    DispatchMessage.LoadReport report = post();
    boolean busy = report.shards().stream().anyMatch(shard -> !shard.lanes().isEmpty());
    if (context.loop().nowMs() - sentAtMs >= (busy ? BUSY_PERIOD_MS : IDLE_PERIOD_MS)) {
      sentAtMs = context.loop().nowMs();
      broadcast(report);
    }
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
                  broadcast(new DispatchMessage.RequestLoans(++sequence, wants()));
                }
              });
    }
  }

  long neededSlots(Shard shard) {
    return order.of(shard).stream().mapToLong(Contender::neededSlots).sum();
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

  private DispatchMessage.LoadReport post() {
    int spare = Math.min(stock.firm.count(), spares.keep());
    List<Want> wants = wants();
    List<ShardLoad> loads = shards.stream().filter(Shard::writable).map(this::loadOf).toList();
    DispatchMessage.LoadReport report =
        new DispatchMessage.LoadReport(
            ++sequence, stock.firm.count() - spare, spare, spares.active(), wants, loads);
    board.post(context.self(), report);
    return report;
  }

  private void broadcast(DispatchMessage message) {
    for (PeerId owner : router.owners()) {
      if (!owner.equals(context.self()) && router.answers(owner)) {
        router.send(owner, message);
      }
    }
  }

  private ShardLoad loadOf(Shard shard) {
    long nowMs = context.loop().nowMs();
    List<ShardLoad.LaneLoad> lanes = new ArrayList<>();
    for (Contender contender : order.of(shard)) {
      ShardLoad.LaneLoad load = contender.report(nowMs);
      if (load != null) {
        lanes.add(load);
      }
    }
    long freeMs = shard.books().balance(Currency.SLOT_TIME) - shard.arrearsMs();
    long mintedMs = router.view().charter().mint().mintedMs().get(shard.id());
    return new ShardLoad(
        shard.id(),
        freeMs,
        mintedMs,
        neededSlots(shard),
        lanes,
        permits.wants(shard),
        router.view().charter().lanes().version());
  }

  private List<Want> wants() {
    Map<Kind, Want> wants = new LinkedHashMap<>();
    int shortfall = spares.shortfall(stock.firm.count());
    if (shortfall > 0) {
      wants.put(
          new Kind(Shape.PLAIN, Urgency.SPARE),
          new Want(Shape.PLAIN, new Standing(Urgency.SPARE, 0), shortfall, 0));
    }
    for (Contender contender : order.waiting()) {
      for (TaskQueue queue : contender.holder.queues()) {
        Shape shape = queue.key().shape();
        if (queue.startable()
            && contender.shard.canFund(queue)
            && permits.allow(contender, shape.slots())) {
          long count =
              Math.min(
                  contender.wanted(),
                  Math.min(queue.waiting() * shape.slots(), permits.headroom(contender)));
          wants.merge(
              new Kind(shape, contender.standing.urgency()),
              new Want(shape, contender.standing, count, contender.rate),
              Herald::combine);
        }
      }
    }
    List<Want> all = new ArrayList<>(wants.values());
    if (all.size() > MAX_WANTS) {
      // Each shape gets its turn in some report, even among many that no peer fits.
      Collections.shuffle(all, context.random());
      all.sort(Comparator.comparing(want -> !want.shape().plain()));
    }
    return List.copyOf(all.subList(0, Math.min(all.size(), MAX_WANTS)));
  }

  private static Want combine(Want one, Want other) {
    Standing earlier =
        one.standing().compareTo(other.standing()) <= 0 ? one.standing() : other.standing();
    return new Want(one.shape(), earlier, one.count() + other.count(), one.rate() + other.rate());
  }
}
