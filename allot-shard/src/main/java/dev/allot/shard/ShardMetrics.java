package dev.allot.shard;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Ledger;
import dev.allot.meter.Meter;
import dev.allot.meter.Run;
import dev.allot.shard.model.Claim;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.LaneQueues;
import dev.allot.shard.queue.QueueWork;
import dev.allot.shard.queue.StartWaits;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.usage.LaneCount;
import dev.allot.shard.usage.LaneDemand;
import dev.allot.shard.usage.LaneWaits;
import dev.allot.task.Shape;
import dev.allot.task.TaskRef;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;

/** Reads a shard's state for monitoring. It changes nothing that the protocol depends on. */
public final class ShardMetrics {
  private final ShardState state;
  private final BooleanSupplier serving;
  private final Loop loop;
  private final long inheritedTasks;

  ShardMetrics(ShardState state, BooleanSupplier serving, Loop loop) {
    this.state = state;
    this.serving = serving;
    this.loop = loop;
    inheritedTasks = unfinishedTasks();
    loop.everyMs(
        StartWaits.PERIOD_MS,
        () -> state.laneParts.values().forEach(lanePart -> lanePart.waits.beginPeriod()));
  }

  /** Leaves out lanes in which nothing started. */
  public List<LaneWaits> recentWaits() {
    return state.laneParts.values().stream()
        .map(lanePart -> new LaneWaits(lanePart.lane(), lanePart.waits.recent()))
        .filter(lane -> lane.waits().count() > 0)
        .toList();
  }

  /** Leaves out lanes that have no task here. */
  public List<LaneCount> countLanes() {
    Map<Integer, Long> parkedSlots = new HashMap<>();
    for (TaskRef task : state.parkedClaims) {
      long slots = requireNonNull(state.claims.get(task)).slots();
      parkedSlots.merge(state.queueOf(task).lanePart.lane(), slots, Long::sum);
    }
    List<LaneCount> counts = new ArrayList<>();
    for (LanePart lanePart : state.laneParts.values()) {
      Meter meter = lanePart.meter();
      long parked = parkedSlots.getOrDefault(lanePart.lane(), 0L);
      if (lanePart.waitingTasks() + meter.claimedSlots() + parked > 0) {
        counts.add(
            new LaneCount(
                lanePart.lane(),
                meter.servingSlots(),
                lanePart.waitingTasks(),
                meter.suspendedSlots() + parked));
      }
    }
    return counts;
  }

  /** Leaves out lanes that have no task here. */
  public List<LaneDemand> demand() {
    return state.laneParts.values().stream()
        .filter(part -> part.waitingTasks() + part.meter().claimedSlots() > 0)
        .map(this::demandOf)
        .toList();
  }

  private LaneDemand demandOf(LanePart part) {
    Map<Shape, Long> unlimited = new LinkedHashMap<>();
    for (LaneQueues.OfShape group : part.waiting().shapes()) {
      long parked = part.waiting().parked().startableTasks(group.shape());
      unlimited.merge(part.inThisLane(group.shape()), parked, Long::sum);
    }
    Map<String, Integer> runningByJob = new LinkedHashMap<>();
    List<LaneDemand.Ready> ready = new ArrayList<>();
    for (TaskQueue queue : part.waiting().all()) {
      if (queue.limit == null) {
        unlimited.merge(part.shapeOf(queue), queue.ready(), Long::sum);
      } else {
        // Its permits do not tell, as it asks for none while no peer fits it.
        String job = queue.key().job();
        runningByJob.put(job, queue.limit.inUse);
        ready.add(
            new LaneDemand.Ready(part.shapeOf(queue), queue.ready(), job, queue.maxRunning()));
      }
    }
    unlimited.forEach((shape, tasks) -> ready.add(new LaneDemand.Ready(shape, tasks, null, 0)));
    ready.removeIf(line -> line.tasks() == 0);
    return new LaneDemand(
        part.lane(), part.meter().claimedSlots(), runningByJob, ready, runningOf(part.meter()));
  }

  private static List<LaneDemand.Running> runningOf(Meter meter) {
    Map<Shape, LaneDemand.Running> byShape = new LinkedHashMap<>();
    for (Run run : meter.runs()) {
      if (!run.silent()) {
        double speed = meter.suspended(run.claim()) ? 1 : meter.speed(run.claim());
        byShape.merge(
            run.shape(),
            new LaneDemand.Running(run.shape(), run.slots() * speed, speed < 1 ? 1 : 0, 1 - speed),
            LaneDemand.Running::plus);
      }
    }
    return List.copyOf(byShape.values());
  }

  /** The queues that have unfinished tasks, up to {@code most} of them. */
  public List<QueueWork> work(int most, IntToDoubleFunction laneDue) {
    Map<Long, List<Claim>> running =
        state.claims.values().stream()
            .filter(claim -> claim.awaitsOutcome())
            .collect(Collectors.groupingBy(claim -> claim.task().queue()));
    return state.queues.values().stream()
        .filter(queue -> !queue.idle())
        .limit(most)
        .map(queue -> workOf(queue, running.getOrDefault(queue.id, List.of()), laneDue))
        .toList();
  }

  private QueueWork workOf(TaskQueue queue, List<Claim> running, IntToDoubleFunction laneDue) {
    Meter meter = queue.lanePart.meter();
    return queue.work(
        running.stream().mapToDouble(claim -> meter.speed(claim.number())).sum(),
        running.stream().map(claim -> meter.doneMs(claim.number())).toList(),
        laneDue.applyAsDouble(queue.key().lane()),
        loop.wallMs());
  }

  /** How many tasks of each lane, by id, have started under this owner. */
  public Map<Integer, Long> starts() {
    Map<Integer, Long> starts = new LinkedHashMap<>();
    state.laneParts.forEach((lane, lanePart) -> starts.put(lane, lanePart.waits.total().count()));
    return starts;
  }

  public ShardReadings read(View view) {
    long heldMs = undelegatedAndLaneMs();
    long heldByRemovedMs = 0;
    for (Claim claim : state.claims.values()) {
      if (claim.worker() != null) {
        long escrowMs = claim.allowanceMs();
        heldMs += escrowMs;
        heldByRemovedMs +=
            claim.workers().stream().anyMatch(each -> view.member(each) == null) ? escrowMs : 0;
      }
    }
    return new ShardReadings(
        state.shard,
        serving.getAsBoolean(),
        view.shards().set(state.shard).whole() || view.shards().set(state.shard).steady(),
        state.fencedEpoch,
        heldMs,
        heldByRemovedMs,
        new ShardReadings.TaskCounts(
            inheritedTasks,
            state.acceptedInTerm,
            state.resultsInTerm,
            unfinishedTasks(),
            state.reclaimedInTerm),
        state.laneParts.values().stream().map(this::read).toList());
  }

  ShardAudit audit(PeerId owner) {
    Map<PeerId, Long> heldByWorker = new LinkedHashMap<>();
    for (Claim claim : state.claims.values()) {
      if (claim.holdsSlots()) {
        heldByWorker.merge(claim.worker(), claim.allowanceMs(), Long::sum);
      }
    }
    List<ShardAudit.Escrow> escrows = new ArrayList<>();
    heldByWorker.forEach((worker, ms) -> escrows.add(new ShardAudit.Escrow(worker, ms)));
    return new ShardAudit(state.shard, owner, foldedCounters(), escrows);
  }

  private List<Counter> foldedCounters() {
    Ledger ledger = state.ledgers.ledger(Currency.SLOT_TIME);
    List<Counter> folded = new ArrayList<>();
    Account writtenOff = Account.writtenOff(state.shard);
    for (Counter counter : ledger.counters()) {
      if (counter.from().equals(Account.MINT)
          || counter.from().equals(writtenOff)
          || counter.to().equals(writtenOff)
          || counter.from().shard() != counter.to().shard()) {
        folded.add(counter);
      }
    }
    for (Account account : ledger.accounts()) {
      boolean leftOwner =
          account.kind() == Account.Kind.SPENT || account.kind() == Account.Kind.ESCROW;
      long units = ledger.balance(account) - ledger.counter(writtenOff, account).total();
      if (leftOwner && units > 0) {
        folded.add(new Counter(Account.root(state.shard), account, units));
      }
    }
    return folded;
  }

  private ShardReadings.LanePart read(LanePart lanePart) {
    return new ShardReadings.LanePart(
        state.lanes.get(lanePart.lane()).path(),
        lanePart.meter().slowedSlots(),
        lanePart.meter().suspendedSlots(),
        lanePart.waitingTasks(),
        (long) lanePart.dueMs,
        lanePart.serviceMs(),
        lanePart.purse().spentMs(),
        lanePart.waits.total(),
        lanePart.meter().evictions().totalMs(),
        lanePart.meter().evictions().count(),
        lanePart.waits.slowStagesMs());
  }

  private long undelegatedAndLaneMs() {
    Ledger ledger = state.ledgers.ledger(Currency.SLOT_TIME);
    return ledger.accounts().stream()
        .filter(account -> account.shard() == state.shard)
        .filter(
            account -> account.kind() == Account.Kind.LANE || account.kind() == Account.Kind.LOAN)
        .mapToLong(ledger::balance)
        .sum();
  }

  private long unfinishedTasks() {
    long waiting = state.laneParts.values().stream().mapToLong(LanePart::waitingTasks).sum();
    long running = state.claims.values().stream().filter(claim -> claim.awaitsOutcome()).count();
    return waiting + running + state.parkedClaims.size();
  }
}
