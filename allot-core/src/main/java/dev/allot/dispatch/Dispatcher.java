package dev.allot.dispatch;

import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.replication.ShardLog;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import dev.allot.view.Amendment;
import dev.allot.view.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives this peer's shards: each turn it matches slots to tasks, and then appends their batches.
 */
public final class Dispatcher {
  private static final long TICK_MS = 125;
  private static final long IDLE_TICK_MS = 250;
  private static final long CHORES_MS = 1_000;

  private final Context context;
  private final Router router;
  private final Map<Integer, Shard> shards = new TreeMap<>();
  private final Board board;
  private final FairOrder order;
  private final SlotStock stock;
  private final Spares spares;
  private final Transfers transfers;
  private final Treasury treasury;
  private final CapPermits permits;
  private final Matcher matcher;
  private final Reporter reporter;
  private final Gossip gossip;
  private final SlotFetcher fetcher;
  private final LoanRequests requests;
  private boolean roundPending;
  private boolean ticking;
  private long choresAtMs;

  public Dispatcher(Context context, Router router, Consumer<Amendment> propose) {
    this.context = context;
    this.router = router;
    board = new Board(context.loop(), router);
    order = new FairOrder(context.loop(), board, router.view());
    stock = new SlotStock(context, router);
    spares = new Spares(context.self());
    transfers = new Transfers(router, shards::get);
    treasury = new Treasury(context.loop(), router, board, transfers, propose);
    permits = new CapPermits(board, order, transfers);
    matcher = new Matcher(context, board, stock, spares, permits);
    reporter = new Reporter(context, router, order, stock, spares, permits);
    gossip = new Gossip(context, router, board);
    fetcher = new SlotFetcher(context, router, board, permits);
    requests = new LoanRequests(context, router, reporter);
    permits.follow(router.view().charter().lanes());
  }

  public void open(int id, ShardLog log) {
    Shard shard = new Shard(id, log, context, router, this::scheduleRound);
    shards.put(id, shard);
    order.add(shard);
    transfers.resume(shard);
    scheduleRound();
    startTicking();
  }

  private void startTicking() {
    if (!ticking) {
      ticking = true;
      order.resume();
      context.loop().afterMs(0, () -> tick(0));
    }
  }

  public void close(int id) {
    Shard shard = shards.remove(id);
    if (shard != null) {
      shard.close();
      order.remove(shard);
    }
  }

  public @Nullable Shard shard(int id) {
    return shards.get(id);
  }

  public PoolLoad load() {
    return order.load();
  }

  /** Whether some owner has lately reported that it serves the shard. */
  public boolean serving(int shard) {
    return board.shard(shard) != null;
  }

  public List<SilentShard> silentShards() {
    return board.silentShards();
  }

  /** Null if there is no such task. */
  public @Nullable Explanation explain(Shard shard, TaskRef ref) {
    Task task = shard.tasks().find(ref);
    if (task == null || task.state() != Task.State.WAITING) {
      return task == null ? null : Explainer.explainStarted(task);
    }
    int lane = shard.tasks().queueOf(ref).key().lane();
    Contender contender =
        order.of(shard).stream()
            .filter(each -> each.holder.lane() == lane)
            .findFirst()
            .orElseThrow();
    return Explainer.explain(contender, ref, router.view(), order.load(), permits);
  }

  public void viewChanged(View view) {
    order.viewChanged(view);
    permits.follow(view.charter().lanes());
    shards.values().forEach(shard -> shard.viewChanged(view));
    stock.viewChanged();
    board.viewChanged();
    if (router.owners().contains(context.self())) {
      // An owner whose shard cannot open is still a home, and must pass on the slots that it gets.
      startTicking();
    }
    scheduleRound();
  }

  public void receive(PeerId from, OwnerMessage message) {
    switch (message) {
      case OwnerMessage.Report report -> {
        Shard shard = shards.get(report.shard());
        if (shard != null) {
          shard.receive(from, report);
        }
        stock.add(report.freed());
      }
      case OwnerMessage.OfferSlots offer -> stock.add(offer);
      case OwnerMessage.VoidSlots lapsed -> stock.drop(from, lapsed.serials());
    }
    scheduleRound();
  }

  public void receive(PeerId from, DispatchMessage message) {
    switch (message) {
      case DispatchMessage.LoadReport report -> {
        board.post(from, report, 0);
        heardOfWants();
      }
      case DispatchMessage.AskForReports _ -> gossip.answer(from);
      case DispatchMessage.Reports relayed -> {
        gossip.receive(relayed);
        heardOfWants();
      }
      case DispatchMessage.RequestLoans request -> {
        board.post(from, request);
        heardOfWants();
      }
      case DispatchMessage.AskForSlots request -> {
        matcher.give(from, request.count(), request.prompt());
        scheduleRound();
      }
      case DispatchMessage.AskForFunds request -> {
        Shard donor = shards.get(request.donor());
        if (donor != null) {
          treasury.give(donor, order.neededSlots(donor), request);
        }
      }
      case DispatchMessage.Transfer transfer -> transfers.receive(from, transfer);
      case DispatchMessage.TransferMerged merged -> transfers.receive(merged);
    }
  }

  private void heardOfWants() {
    if (stock.firm.count() > spares.keep() || permits.inUse()) {
      scheduleRound();
    }
  }

  private void scheduleRound() {
    if (!roundPending) {
      roundPending = true;
      context.loop().atEndOfTurn(this::round);
    }
  }

  /** A task and its claim go in the same write whenever a slot is at hand. */
  private void round() {
    if (!router.owners().contains(context.self())) {
      stock.sendAllHome();
    }
    List<Contender> waiting = order.waiting();
    if (permits.inUse()) {
      shards.values().forEach(permits::passOn);
    }
    matcher.match(waiting);
    shards.values().forEach(Shard::flushIfDue);
    roundPending = false;
    int sparesShort = spares.shortfall(stock.firm.count());
    fetcher.fetch(waiting, sparesShort);
    Need need = Need.of(waiting, sparesShort);
    requests.update(need);
    if (need.promptSlots() > 0) {
      spares.promptTaskWaits();
    }
  }

  private void tick(long elapsedMs) {
    if (shards.isEmpty() && !router.owners().contains(context.self())) {
      ticking = false;
      board.stopListening();
      return;
    }
    board.forgetStale();
    shards.values().forEach(Shard::tick);
    DispatchMessage.LoadReport report = reporter.load(shards.values());
    gossip.publish(report, order.load().idle());
    order.tick();
    spares.tick(elapsedMs, board, router.view().slots());
    report.shards().forEach(treasury::askIfLow);
    if (context.loop().nowMs() - choresAtMs >= CHORES_MS) {
      choresAtMs = context.loop().nowMs();
      stock.tend(spares.keep());
      transfers.resend();
      treasury.mintIfLow(shards::containsKey);
    }
    scheduleRound();
    long periodMs = order.load().idle() ? IDLE_TICK_MS : TICK_MS;
    context.loop().afterMs(periodMs, () -> tick(periodMs));
  }
}
