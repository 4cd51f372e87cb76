package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.replication.ShardLog;
import dev.allot.routing.Router;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.StartDelay;
import dev.allot.scheduler.decider.Rest;
import dev.allot.shard.Shard;
import dev.allot.shard.ShardOpening;
import dev.allot.shard.claim.TrackRecords;
import dev.allot.shard.store.Pace;
import dev.allot.shard.store.ShardCosts;
import dev.allot.shard.store.SharedCommits;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import dev.allot.view.Amendment;
import dev.allot.view.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives this peer's shards: each turn it runs the scheduler, and then appends their batches. */
public final class Dispatcher {

  private static final int TICKS_PER_CHORES = 4;
  private static final int MAX_TROUBLES = 16;

  /** What is left of a tick by then is done at once, as top-ups and gossip must not be late. */
  private static final long STEPS_WITHIN_MS = 100;

  private final Context context;
  private final Router router;
  private final Map<Integer, OwnedShard> shards = new TreeMap<>();
  private final Map<Integer, ShardOpening> openings = new TreeMap<>();
  private final LoadTable loadTable;
  private final Scheduling scheduler;
  private final Transfers transfers;
  private final Treasury treasury;
  private final Limits limits;
  private final Gossip gossip;
  private final Homed homed;
  private final Pace pace;
  private final ShardCosts costs;
  private final TrackRecords trackRecords;
  private final SharedCommits commits;
  private final Consumer<Amendment> propose;
  private boolean roundPending;
  private boolean ticking;
  private long ticks;

  private record Tick(long beganMs, Deque<Integer> shardsLeft, List<ShardLoad> loads) {}

  public Dispatcher(Context context, Router router, Consumer<Amendment> propose) {
    this.context = context;
    this.router = router;
    this.propose = propose;
    loadTable = new LoadTable(context, router);
    transfers = new Transfers(router, this::shard);
    treasury = new Treasury(context.loop(), router, loadTable, transfers, propose);
    gossip = new Gossip(context, router, loadTable);
    homed = new Homed(context.loop(), router);
    limits = new Limits(router, loadTable);
    Scheduling.Parts parts =
        new Scheduling.Parts(
            context, router, shards, loadTable, transfers, limits, this::scheduleRound);
    scheduler = new Scheduling(parts);
    pace = new Pace(context.loop(), context.store());
    costs =
        new ShardCosts(
            context.loop(), () -> router.view().poolConfig().lanes(), context.trace()::log);
    trackRecords = new TrackRecords(context.loop(), router);
    commits = new SharedCommits(context.loop());
  }

  public void open(int id, ShardLog log, Consumer<Shard> onOpen) {
    var opening = new ShardOpening(id, log, context.loop(), router, costs, this::scheduleRound);
    openings.put(id, opening);
    opening.goOn(
        state -> {
          Shard shard = new Shard(opening, state, context, router, pace, trackRecords, commits);
          shards.put(id, new OwnedShard(shard, limits));
          followView(router.view());
          transfers.resume(shard);
          scheduleRound();
          onOpen.accept(shard);
        });
  }

  public void close(int id) {
    Optional.ofNullable(openings.remove(id)).ifPresent(ShardOpening::close);
    OwnedShard owned = shards.remove(id);
    if (owned != null) {
      owned.shard.close();
      scheduler.closed(id);
    }
  }

  public @Nullable Shard shard(int id) {
    OwnedShard owned = shards.get(id);
    return owned == null ? null : owned.shard;
  }

  /** Whether starts have lately been held back for lack of this peer's time. */
  public boolean holdsBack() {
    return scheduler.holdsBack();
  }

  public LaneReadings load() {
    return scheduler.readings();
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
    return new Explainer(owned, scheduler, limits, router.view(), troubles()).explain(task, ref);
  }

  public void viewChanged(View view) {
    limits.follow(view.poolConfig().lanes());
    loadTable.viewChanged();
    homed.viewChanged(context.self());
    shards.values().forEach(owned -> owned.shard.viewChanged(view));
    // An owner whose shard cannot open is still a home, and must pass on the offers that it gets.
    // One that has just lost its last shard must end its deciders, as it may soon own again.
    if (ticking || !shards.isEmpty() || router.owners().contains(context.self())) {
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
          scheduler.offered(List.of(report.offer()), report.shard());
        }
      }
      case OwnerMessage.Noticed noticed -> {
        Shard shard = shard(noticed.shard());
        if (shard == null || !shard.receive(from, noticed, scheduler.slowWorkers())) {
          return;
        }
      }
      case OwnerMessage.NeverSent word -> {
        Shard shard = shard(word.shard());
        if (shard != null) {
          shard.receive(word);
        }
      }
      case OwnerMessage.Adopt request -> {
        Shard shard = shard(request.shard());
        if (shard != null) {
          shard.guarded(() -> shard.adoptions().receive(from, request));
        }
      }
      case OwnerMessage.Spare spare -> {
        homed.hear(from, spare);
        scheduler.offered(spare.offers(), -1);
      }

      case OwnerMessage.Price price -> scheduler.priced(from, price);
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
          donor.shard.guarded(() -> treasury.give(donor.shard, scheduler.need(donor), request));
        }
      }
      case DispatchMessage.Transfer transfer -> transfers.receive(from, transfer);
      case DispatchMessage.TransferMerged merged -> transfers.receive(merged);
      case DispatchMessage.Letters letters -> scheduler.receive(from, letters);
      case DispatchMessage.AskForPermits ask -> scheduler.receive(ask);
    }
  }

  private void followView(View view) {
    scheduler.follow(view);
    if (!ticking) {
      ticking = true;
      context.loop().afterMs(0, this::tick);
    }
  }

  /** All owners digest the same gossip. If that fails they go on by what they heard before. */
  private void hear() {
    try {
      scheduler.hear();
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
    scheduler.round();
    shards.values().forEach(owned -> owned.shard.flushIfDue());
    roundPending = false;
    scheduler.send();
  }

  private void tick() {
    if (shards.isEmpty() && !router.owners().contains(context.self())) {
      ticking = false;
      loadTable.stopListening();
      tellOfCosts();
      return;
    }
    ticks++;
    loadTable.forgetStale();
    goOn(new Tick(context.loop().nowMs(), new ArrayDeque<>(shards.keySet()), new ArrayList<>()));
  }

  /** A peer that has lost its shards for their cost must say so, or its machine would be blamed. */
  private void tellOfCosts() {
    if (!ticking && !costs.troubles().isEmpty()) {
      var report =
          new DispatchMessage.LoadReport(
              ++ticks, List.of(), List.of(), ownTroubles(), List.of(), null, null);
      router.owners().forEach(owner -> router.send(owner, report));
      context.loop().afterMs(Rest.TICK_MS, this::tellOfCosts);
    }
  }

  /**
   * With many lanes it takes a step in each turn, so that starts pass between. It is no bulk work,
   * which would give it one part in a thousand if as many lanes sent tasks.
   */
  private void goOn(Tick tick) {
    boolean inSteps =
        scheduler.rest() != null && context.loop().nowMs() - tick.beganMs < STEPS_WITHIN_MS;
    do {
      if (!tick.shardsLeft.isEmpty()) {
        tickShard(shards.get(tick.shardsLeft.remove()), tick.loads);
      } else if (!inSteps || !scheduler.tickSomeLanes()) {
        end(tick);
        return;
      }
    } while (!inSteps);
    scheduleRound();
    context.loop().afterMicros(0, () -> goOn(tick));
  }

  private boolean chores() {
    return ticks % TICKS_PER_CHORES == 0;
  }

  private void tickShard(@Nullable OwnedShard owned, List<ShardLoad> loads) {
    if (owned == null) {
      return;
    }
    owned.shard.tick();
    owned.shard.guarded(
        () -> {
          limits.noteEra(owned);
          ShardLoad load = scheduler.tick(owned, chores());
          if (owned.shard.writable()) {
            loads.add(load);
          }
        });
  }

  private void end(Tick tick) {
    List<ShardLoad> loads =
        tick.loads.stream().filter(load -> shards.containsKey(load.shard())).toList();
    DispatchMessage.LoadReport report =
        new DispatchMessage.LoadReport(
            ticks,
            loads,
            homed.vacancies(),
            ownTroubles(),
            scheduler.tickLanes(),
            ownDelays(),
            scheduler.rest());
    if (!gossip.publish(report, scheduler.readings().idle())) {
      hear();
    }
    treasury.ration();
    loads.forEach(treasury::askIfLow);
    if (chores()) {
      transfers.resend();
      treasury.mintIfLow(shards::containsKey);
      shards.values().forEach(owned -> owned.shard.auditRows().archived().ifPresent(propose));
      shards.values().forEach(owned -> owned.shard.tasks().overdueClosing().ifPresent(propose));
    }
    scheduleRound();
    long tookMs = Math.min(STEPS_WITHIN_MS, context.loop().nowMs() - tick.beganMs);
    context.loop().afterMs(Rest.TICK_MS - tookMs, this::tick);
  }

  private @Nullable List<StartDelay> ownDelays() {
    List<StartDelay> delays = homed.delays();
    delays.addAll(scheduler.slowWorkers().seen());
    return delays.isEmpty() ? null : delays;
  }

  private List<Trouble> ownTroubles() {
    List<Trouble> troubles = homed.troubles();
    costs.troubles().forEach(words -> troubles.addFirst(new Trouble(context.self(), words)));
    for (OwnedShard owned : shards.values()) {
      troubles.addAll(owned.troubles());
    }
    return troubles.stream().distinct().limit(MAX_TROUBLES).toList();
  }
}
