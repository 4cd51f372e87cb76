package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.replication.ShardLog;
import dev.allot.routing.Router;
import dev.allot.scheduler.PoolLoad;
import dev.allot.scheduler.Scheduler;
import dev.allot.shard.LanePart;
import dev.allot.shard.Shard;
import dev.allot.shard.cleanup.Pace;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import dev.allot.view.Amendment;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drives this peer's shards: each turn it runs the scheduler, and then appends their batches. */
public final class Dispatcher {
  private static final long TICK_MS = 250;
  private static final int TICKS_PER_CHORES = 4;
  private static final int MAX_TROUBLES = 16;

  private final Context context;
  private final Router router;
  private final Map<Integer, OwnedShard> shards = new TreeMap<>();
  private final LoadTable loadTable;
  private final Scheduler scheduler;
  private final Transfers transfers;
  private final Treasury treasury;
  private final Permits permits;
  private final Gossip gossip;
  private final Homed homed;
  private final OfferMail mail;
  private final Pace pace;
  private List<Offer> offers = new ArrayList<>();
  private boolean roundPending;
  private boolean ticking;
  private long ticks;

  public Dispatcher(Context context, Router router, Consumer<Amendment> propose) {
    this.context = context;
    this.router = router;
    View view = router.view();
    loadTable = new LoadTable(context, router);
    scheduler =
        new Scheduler(context.loop(), context.random(), view.charter().lanes(), this::guarded);
    transfers = new Transfers(router, this::shard);
    treasury = new Treasury(context.loop(), router, loadTable, transfers, propose);
    permits =
        new Permits(
            context.loop(),
            router,
            loadTable,
            transfers,
            scheduler,
            this::shard,
            this::scheduleRound);
    gossip = new Gossip(context, router, loadTable);
    homed = new Homed(context.loop());
    mail = new OfferMail(router);
    pace = new Pace(context.loop(), context.store());
  }

  public void open(int id, ShardLog log) {
    Shard shard = new Shard(id, log, context, router, pace, this::scheduleRound);
    OwnedShard owned = new OwnedShard(shard, scheduler, permits);
    shards.put(id, owned);
    followView(router.view());
    transfers.resume(shard);
    scheduleRound();
  }

  public void close(int id) {
    OwnedShard owned = shards.remove(id);
    if (owned != null) {
      owned.shard.close();
      scheduler.remove(scheduledPart -> scheduledPart.shard() == id);
    }
  }

  public @Nullable Shard shard(int id) {
    OwnedShard owned = shards.get(id);
    return owned == null ? null : owned.shard;
  }

  private <T> @Nullable T guarded(int id, Supplier<@Nullable T> work) {
    return requireNonNull(shard(id)).unlessStopped(work);
  }

  private void forEachShard(Consumer<OwnedShard> work) {
    shards.values().forEach(owned -> owned.shard.guarded(() -> work.accept(owned)));
  }

  public PoolLoad load() {
    return scheduler.load();
  }

  /** Whether some owner has lately reported that it serves the shard. */
  public boolean serving(int shard) {
    return loadTable.shard(shard) != null;
  }

  public List<SilentShard> silentShards() {
    return loadTable.silentShards();
  }

  public List<Trouble> troubles() {
    return loadTable.troubles();
  }

  /** Null if there is no such task. */
  public @Nullable Explanation explain(Shard shard, TaskRef ref) {
    Task task = shard.tasks().find(ref);
    if (task == null) {
      return null;
    }
    OwnedShard owned = requireNonNull(shards.get(shard.id()));
    owned.followLaneParts();
    return new Explainer(owned, scheduler, permits, router.view(), troubles()).explain(task, ref);
  }

  public void viewChanged(View view) {
    permits.follow(view.charter().lanes());
    loadTable.viewChanged();
    shards.values().forEach(owned -> owned.shard.viewChanged(view));
    // An owner whose shard cannot open is still a home, and must pass on the offers that it gets.
    if (!shards.isEmpty() || router.owners().contains(context.self())) {
      followView(view);
      scheduleRound();
    }
  }

  public void receive(PeerId from, OwnerMessage message) {
    switch (message) {
      case OwnerMessage.Report report -> {
        Shard shard = shard(report.shard());
        if (shard != null) {
          shard.receive(from, report);
        }
        if (report.offer() != null) {
          offers.add(report.offer());
        }
      }
      case OwnerMessage.Noticed noticed -> {
        Shard shard = shard(noticed.shard());
        if (shard == null || !shard.receive(from, noticed)) {
          return;
        }
      }
      case OwnerMessage.Spare spare -> {
        homed.hear(from, spare);
        offers.addAll(spare.offers());
      }
      case OwnerMessage.Offers passed -> offers.addAll(passed.offers());
    }
    scheduleRound();
  }

  public void receive(PeerId from, DispatchMessage message) {
    switch (message) {
      case DispatchMessage.LoadReport report -> loadTable.post(from, report, 0);
      case DispatchMessage.AskForReports _ -> gossip.answer(from);
      case DispatchMessage.Reports relayed -> {
        gossip.receive(relayed);
        hear();
      }
      case DispatchMessage.AskForFunds request -> {
        OwnedShard donor = shards.get(request.donor());
        if (donor != null) {
          donor.shard.guarded(() -> treasury.give(donor.shard, donor.need(), request));
        }
      }
      case DispatchMessage.AskForOffers request -> scheduler.hear(request.shard(), request.want());
      case DispatchMessage.AskForPermits request -> {
        permits.receive(request);
        scheduleRound();
      }
      case DispatchMessage.Transfer transfer -> transfers.receive(from, transfer);
      case DispatchMessage.Handover handover -> {
        handover.permits().forEach(transfer -> transfers.receive(from, transfer));
        offers.addAll(handover.offers());
        scheduleRound();
      }
      case DispatchMessage.TransferMerged merged -> transfers.receive(merged);
    }
  }

  private void followView(View view) {
    forEachShard(OwnedShard::followLaneParts);
    scheduler.viewChanged(view.charter().lanes(), view.members(), view.shards().sidelined());
    forEachShard(owned -> owned.followLanes(view.charter().lanes()));
    if (!ticking) {
      ticking = true;
      context.loop().afterMs(0, this::tick);
    }
  }

  /** All owners digest the same gossip. If that fails they go on by what they heard before. */
  private void hear() {
    try {
      scheduler.hear(loadTable.scheduledPartsAsHeard(), loadTable.vacancies());
      permits.hear();
    } catch (RuntimeException e) {
      context.trace().bug("the latest load reports are left out", e);
    }
    scheduleRound();
  }

  private void scheduleRound() {
    if (!roundPending) {
      roundPending = true;
      context.loop().atEndOfTurn(this::round);
    }
  }

  /** A task and its claim go in the same write whenever it can start at once. */
  private void round() {
    forEachShard(OwnedShard::followLaneParts);
    long againInMs = scheduler.round(this::takeOffers, mail);
    if (againInMs > 0) {
      context.loop().afterMs(againInMs, this::scheduleRound);
    }
    forEachShard(permits::askIfPressed);
    forEachShard(permits::passOn);
    shards.values().forEach(owned -> owned.shard.flushIfDue());
    roundPending = false;
    mail.send();
  }

  private List<Offer> takeOffers() {
    if (!offers.isEmpty()) {
      forEachShard(owned -> permits.passOnWithSlots(owned, this::setAside));
    }
    List<Offer> offered = offers;
    offers = new ArrayList<>();
    return offered;
  }

  /** If the permits are never sent, the offers lapse. */
  private Consumer<DispatchMessage.Transfer> setAside(int shard, long slots) {
    List<Offer> along = new ArrayList<>();
    for (long left = slots; left > 0 && !offers.isEmpty(); ) {
      Offer offer = offers.removeFirst();
      int count = (int) Math.min(left, offer.slots());
      left -= count;
      along.add(offer.passedOn(count));
      if (count < offer.slots()) {
        offers.addFirst(offer.withSlots(offer.slots() - count));
      }
    }
    return transfer -> {
      mail.handOver(shard, transfer, along);
      scheduleRound();
    };
  }

  private void tick() {
    if (shards.isEmpty() && !router.owners().contains(context.self())) {
      ticking = false;
      loadTable.stopListening();
      return;
    }
    boolean chores = ++ticks % TICKS_PER_CHORES == 0;
    loadTable.forgetStale();
    List<ShardLoad> loads = new ArrayList<>();
    for (OwnedShard owned : shards.values()) {
      owned.shard.tick();
      owned.shard.guarded(
          () -> {
            ShardLoad load = owned.tick(router.view().charter(), chores);
            if (owned.shard.writable()) {
              loads.add(load);
            }
          });
    }
    DispatchMessage.LoadReport report =
        new DispatchMessage.LoadReport(ticks, loads, homed.vacancies(), ownTroubles());
    if (!gossip.publish(report, scheduler.load().idle())) {
      hear();
    }
    treasury.ration();
    loads.forEach(treasury::askIfLow);
    if (chores) {
      transfers.resend();
      treasury.mintIfLow(shards::containsKey);
    }
    scheduleRound();
    context.loop().afterMs(TICK_MS, this::tick);
  }

  private List<Trouble> ownTroubles() {
    List<Trouble> troubles = homed.troubles();
    for (OwnedShard owned : shards.values()) {
      for (LanePart lanePart : owned.shard.laneParts()) {
        for (LanePart.Failing failing : lanePart.failing(context.loop().nowMs())) {
          String lane = router.view().charter().lanes().get(lanePart.lane()).path();
          troubles.add(
              new Trouble(
                  failing.worker(),
                  "fails tasks of lane "
                      + lane
                      + " that succeed on other peers, so it is given few of them. Look at"
                      + " those tasks' output, and at the machine's mounts and programs"));
        }
      }
    }
    return troubles.stream().distinct().limit(MAX_TROUBLES).toList();
  }
}
