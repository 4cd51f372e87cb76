package dev.allot.shard;

import dev.allot.api.Task;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.env.Scope;
import dev.allot.lane.Lane;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Ledger;
import dev.allot.replication.ShardLog;
import dev.allot.routing.Router;
import dev.allot.scheduler.SlowWorkers;
import dev.allot.shard.audit.AuditRows;
import dev.allot.shard.backup.ShardSnapshots;
import dev.allot.shard.claim.Adoptions;
import dev.allot.shard.claim.Cancellations;
import dev.allot.shard.claim.Claims;
import dev.allot.shard.claim.Gangs;
import dev.allot.shard.claim.TrackRecords;
import dev.allot.shard.claim.WorkerOrders;
import dev.allot.shard.cleanup.DeadLanes;
import dev.allot.shard.cleanup.Expiry;
import dev.allot.shard.cleanup.KeptRows;
import dev.allot.shard.job.JobPermitIssuer;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.queue.JobLimits;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.result.Results;
import dev.allot.shard.result.ShardFeed;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Journal;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardBacklog;
import dev.allot.shard.state.ShardLedgers;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ColdReads;
import dev.allot.shard.store.LaneTurns;
import dev.allot.shard.store.Pace;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.store.SharedCommits;
import dev.allot.shard.usage.ChargeHistory;
import dev.allot.shard.usage.ChargeTally;
import dev.allot.shard.usage.LaneUsage;
import dev.allot.shard.usage.StepWaits;
import dev.allot.shard.usage.UsageHistory;
import dev.allot.shard.usage.WaitGrain;
import dev.allot.shard.usage.WaitHistory;
import dev.allot.task.Assignment;
import dev.allot.task.OwnerMessage;
import dev.allot.view.View;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard that this peer owns, for one term. Changes take effect in memory at once and go into one
 * atomic batch; whatever tells the world of them waits until that batch is on three disks.
 */
public final class Shard {
  // An idle shard still saves its age now and then, or restarts would put off expiry for good.
  private static final long LONGEST_UNSAVED_MS = 600_000;
  private static final long FIRST_SAVE_MS = 10_000;
  private static final int SAVES_PER_RETENTION = 20;

  /** With more lanes than this, it looks at them all in only one tick of four. */
  private static final int FEW_LANES = 32;

  private final int id;
  private final Context context;
  private final Router router;
  private final Scope loop;
  private final ShardLog log;
  private final ShardBatch batch;
  private final Journal journal;
  private final ShardState state;
  private final ShardBacklog backlog;
  private final Results results;
  private final ShardFeed feed;
  private final WorkerOrders outbox;
  private final Claims claims;
  private final Tasks tasks;
  private final TaskListing listing;
  private final ChargeTally tally;
  private final ChargeHistory charges;
  private final UsageHistory history;
  private final WaitHistory waitHistory;
  private final Expiry expiry;
  private final DeadLanes deadLanes;
  private final ShardMetrics metrics;
  private final Parking parking;
  private final ShardJobs jobs;
  private final Runnable onChange;
  private final long openedInEpoch;
  private final JobPermitIssuer issuer;
  private final Ageing ageing;
  private final AuditRows auditRows;
  private final ShardSnapshots snapshots;
  private final long openedAtAgeMs;
  private long sampledAtAgeMs;
  private long savedAtAgeMs;
  private long savedFirstBlock;
  private long ticks;

  public Shard(
      ShardOpening opening,
      ShardState state,
      Context context,
      Router router,
      Pace pace,
      TrackRecords trackRecords,
      SharedCommits commits) {
    this.state = state;
    this.context = context;
    this.router = router;
    id = opening.id;
    log = opening.log;
    loop = opening.loop;
    batch = opening.batch;
    journal = opening.journal;
    onChange = opening.onChange;
    state.openOn(router.view().shards().set(id).replicas(), context.random());
    openedInEpoch = router.view().epoch();
    auditRows = new AuditRows(state, batch);
    snapshots = new ShardSnapshots(id, log, batch, this::flushForSnapshot, context.on(loop));
    JobRows rows = new JobRows(state, batch, this::flush);
    parking = new Parking(state, batch, rows);
    backlog = new ShardBacklog(state, batch, rows);
    tally = new ChargeTally(state, batch, loop);
    charges = new ChargeHistory(state, batch, tally, this::flush, loop);
    results =
        new Results(state, batch, tally, loop, context.random().nextInt(1, Integer.MAX_VALUE));
    feed = new ShardFeed(state, batch, rows, results);
    outbox = new WorkerOrders(id, batch, router, onChange, this::takeBack, loop);
    waitHistory = new WaitHistory(state, batch);
    history = new UsageHistory(state, batch, loop.wallMs());
    claims =
        new Claims(
            state,
            backlog,
            results,
            history,
            outbox,
            trackRecords,
            commits,
            router,
            context.sealer(),
            onChange,
            loop);
    Cancellations cancellations =
        new Cancellations(state, batch, backlog, claims, results, pace, loop);
    jobs =
        new ShardJobs(
            state,
            batch,
            rows,
            parking,
            results,
            cancellations,
            auditRows,
            log.term(),
            router.view().shards().count(),
            this::flush,
            pace,
            context.on(loop));
    tasks = new Tasks(state, batch, backlog, rows, parking, jobs, cancellations, results, loop);
    listing = new TaskListing(state, batch, rows, parking, tasks, results, this::flush);
    expiry =
        new Expiry(state, batch, results, rows, jobs.reports, jobs.oldRows, jobs.kept, pace, loop);
    deadLanes =
        new DeadLanes(
            state,
            batch,
            rows,
            parking,
            (lane, job) -> tasks.cancelJob(lane, job, null, () -> {}),
            results);
    metrics = new ShardMetrics(state, () -> writable() && log.room() == Room.AMPLE, loop);

    issuer = new JobPermitIssuer(state, log.term(), batch, loop);
    jobs.onItemsFell = issuer::orderAgain;
    ageing = new Ageing(state, batch, log, loop);
    openedAtAgeMs = state.ageMs;
    sampledAtAgeMs = state.ageMs;
    savedAtAgeMs = state.ageMs;
    // If the disk failed under the reading, this state is not the shard's, and it closes first.
    ShardFacts.Opened opened = new ShardFacts.Opened(id, log.term(), state.snapshot(0));
    loop.atEndOfTurn(() -> context.trace().observe(context.self(), opened));
    viewChanged(router.view());
    claims.checkAll();
    state.queues.values().forEach(backlog::skipCancelled);
    tasks.resumeCancels();
    // Otherwise a backup of an unused shard would open as a new one, and repeat its first ids.
    if (state.isNew) {
      batch.use();
    }
  }

  public int id() {
    return id;
  }

  public Tasks tasks() {
    return tasks;
  }

  public TaskListing listing() {
    return listing;
  }

  public ChargeHistory charges() {
    return charges;
  }

  public ShardMetrics metrics() {
    return metrics;
  }

  public ShardJobs jobs() {
    return jobs;
  }

  public AuditRows auditRows() {
    return auditRows;
  }

  public KeptRows keptRows() {
    return jobs.kept;
  }

  public ShardSnapshots snapshots() {
    return snapshots;
  }

  public long openedInEpoch() {
    return openedInEpoch;
  }

  public JobLimits limits() {
    return state.limits;
  }

  public JobPermitIssuer issuer() {
    return issuer;
  }

  /** It closes with the shard. */
  public Scope scope() {
    return loop;
  }

  public ShardLedgers ledgers() {
    return state.ledgers;
  }

  public Collection<LanePart> laneParts() {
    return deadLanes.living();
  }

  /** Differs whenever {@link #laneParts} do. */
  public long lanePartsVersion() {
    return state.lanePartsVersion;
  }

  /** Whether a new task could be stored on three disks now. */
  public boolean writable() {
    return batch.writable();
  }

  /**
   * Runs any work on this shard. A failed disk cuts it short, and an error quarantines the shard.
   */
  public void guarded(Runnable action) {
    batch.guarded(action);
  }

  /** As {@link #guarded}, for work that has an answer. Null if the shard has stopped. */
  public <T> @Nullable T unlessStopped(Supplier<@Nullable T> work) {
    return batch.unlessLost(work);
  }

  public void close() {
    loop.close();
    outbox.unsent().handOver(id, router, context.loop());
  }

  public void viewChanged(View view) {
    batch.guarded(
        () -> {
          state.follow(view.poolConfig());
          deadLanes.find();
          state.placeBy(view);
          jobs.viewChanged(view);
          List<Claim> concerned = state.noteSuspects(view, view.epoch() <= openedInEpoch);
          if (router.lostARelay() && view.epoch() > openedInEpoch) {
            long lostAtMs = loop.nowMs();
            loop.afterMs(
                Router.VIEW_SPREAD_MS,
                () -> batch.guarded(() -> claims.checkUnconfirmedSince(lostAtMs)));
          }
          var looked =
              new ShardFacts.Fencing(view, state.claims.values(), concerned, state::silent);
          context.trace().observe(context.self(), looked);
          claims.fence(view, concerned);
          claims.adoptions().viewChanged(concerned);
        });
  }

  public Gangs gangs() {
    return claims.gangs();
  }

  public Adoptions adoptions() {
    return claims.adoptions();
  }

  /** A lane's tasks here, as the scheduler sees them. */
  public LaneBacklog backlogOf(LanePart lanePart) {
    return new LaneBacklog(state, batch, log, claims, lanePart, loop);
  }

  /** The root's slot-time, less what waiting results and parked claims will be charged. */
  public long freeMs() {
    return state.ledgers.balance(Currency.SLOT_TIME) - claims.arrearsMs() - adoptions().wantedMs();
  }

  public void receive(PeerId worker, OwnerMessage.Report report) {
    batch.guarded(() -> claims.receive(worker, report));
  }

  /** Answers whether that lets the worker be given tasks again. */
  public boolean receive(PeerId worker, OwnerMessage.Noticed noticed, SlowWorkers slow) {
    return outbox.answered(worker, noticed.upToClaim(), slow);
  }

  public void receive(OwnerMessage.NeverSent word) {
    batch.guarded(() -> claims.receive(word));
  }

  private void takeBack(PeerId worker, Assignment unsent) {
    batch.guarded(() -> claims.takeBack(worker, unsent));
  }

  /** Moves units to another shard's root, and gives the counter to send once that is committed. */
  public void transfer(Currency currency, int toShard, long units, Consumer<Counter> onCommitted) {
    Ledger ledger = state.ledgers.ledger(currency);
    ledger.move(Account.root(id), Account.root(toShard), units);
    Counter counter = ledger.counter(Account.root(id), Account.root(toShard));
    batch.afterCommit(() -> onCommitted.accept(counter));
  }

  /** Takes in another shard's committed counter, and gives the one that it then has. */
  public void receiveTransfer(Currency currency, Counter counter, Consumer<Counter> onCommitted) {
    batch.guarded(
        () -> {
          Ledger ledger = state.ledgers.ledger(currency);
          ledger.merge(counter);
          claims.payArrears();
          Counter held = ledger.counter(counter.from(), counter.to());
          batch.afterCommit(() -> onCommitted.accept(held));
        });
  }

  /**
   * Raises an outgoing counter, as far as the root can pay, to what its receiver has. It is lower
   * only if a forced recovery made the shard forget gifts, and any more would vanish in the gap.
   */
  public void catchUpWith(Currency currency, Counter received) {
    batch.guarded(
        () -> {
          if (currency.equals(Currency.SLOT_TIME)) {
            Ledger ledger = state.ledgers.ledger(currency);
            long gap = received.total() - ledger.counter(received.from(), received.to()).total();
            ledger.move(received.from(), received.to(), Math.max(0, Math.min(gap, freeMs())));
          }
        });
  }

  /** Every transfer that this shard has made. All are committed if it has just opened. */
  public List<ShardRecord.Book> transfersOut() {
    return state.ledgers.transfersOut();
  }

  /** Whether an owner has seen every shard report since that era began. */
  public boolean sawAllIn(long era) {
    return state.sawAllIn(era);
  }

  public void noteAllSeenIn(long era) {
    state.noteAllSeenIn(era);
    batch.use();
  }

  public LaneTurns turns() {
    return state.turns;
  }

  public ColdReads coldReads() {
    return batch.cold;
  }

  public ShardFeed feed() {
    return feed;
  }

  public List<LaneUsage> usageBetween(List<Long> wallMs) {
    return history.usageBetween(wallMs, loop.wallMs());
  }

  public List<StepWaits> pastWaits(WaitGrain grain, long firstStep, int steps) {
    return waitHistory.read(grain, firstStep, steps, loop.wallMs());
  }

  public void audit(Consumer<ShardAudit> reply) {
    ShardAudit audit = metrics.audit(context.self());
    batch.afterCommit(() -> reply.accept(audit));
  }

  /** Does the chores. */
  public void tick() {
    ticks++;
    state.turns.meter(Lane.ROOT, "its chores", () -> batch.guarded(this::doChores));
  }

  /** Whether this tick is one for the chores that look at every lane. Shards take turns. */
  public boolean sweeps() {
    return state.laneParts.size() <= FEW_LANES || ticks <= 1 || (ticks + id) % 4 == 0;
  }

  private void doChores() {
    long retentionMs = router.view().poolConfig().retentionMs();
    ageing.tick(retentionMs);
    balance(sweeps());
    // A deletion takes room before it gives any back, and the reserve is for cancels.
    boolean roomForChores = log.room().atLeast(Room.SHORT);
    if (roomForChores) {
      charges.sweep();
      history.expire(loop.wallMs(), retentionMs);
      waitHistory.expire(loop.wallMs());
      if (!batch.withheld()) {
        expiry.tick(retentionMs);
        jobs.tick(retentionMs);
      } else if (!expiry.stepping()) {
        deadLanes.tick();
      }
      tally.tick(retentionMs);
      auditRows.tick(router.view().poolConfig());
    }
    batch.guarded(claims::payArrears);
    if (log.writable()) {
      claims.checkOverdue();
      claims.gangs().reviewAll();
      adoptions().tick();
    }
    if (roomForChores && state.ageMs - sampledAtAgeMs >= UsageHistory.USAGE_SAMPLE_MS) {
      sampledAtAgeMs = state.ageMs;
      history.sampleUsage(loop.wallMs());
      waitHistory.store(loop.wallMs());
    }
    outbox.tick();
    snapshots.tick();

    state.limits.tick();
    issuer.tick();
    if (sweeps()) {
      backlog.shelveIdleQueues(retentionMs);
    }
    if (roomForChores && ageUnsaved()) {
      batch.use();
    }
  }

  /** Appends the open batch, unless it had better wait for an earlier one to commit. */
  public void flushIfDue() {
    if (batch.due()) {
      Runnable write = () -> balance(state.laneParts.size() <= FEW_LANES);
      state.turns.meter(Lane.ROOT, "writing", () -> batch.guarded(write));
    }
  }

  /** No caller holds a queue now, so some may leave memory. */
  private void balance(boolean allLanes) {
    boolean loaded =
        parking.balance(allLanes ? state.laneParts.values() : state.lanesOfChangedQueues());
    flush();
    if (loaded) {
      loop.atEndOfTurn(onChange);
    }
  }

  /** The configuration may let go of its audit records before a backup reads it. */
  private void flushForSnapshot() {
    auditRows.tick(router.view().poolConfig());
    flush();
  }

  private void flush() {
    if (batch.used() && !batch.lost()) {
      batch.cold.whole(this::append);
    }
  }

  private void append() {
    List<Task> finished = results.seal();
    jobs.seal();
    parking.seal();
    state.cache.parts.seal();
    if (state.hasChanges()) {
      history.seal(loop.wallMs());
    }
    if (state.hasChanges() || state.firstBlock != savedFirstBlock || ageUnsaved()) {
      ShardFacts.Committed fact =
          new ShardFacts.Committed(id, log.term(), journal.write(state), finished);
      batch.firstAfterCommit(() -> context.trace().observe(context.self(), fact));
      savedAtAgeMs = state.ageMs;
      savedFirstBlock = state.firstBlock;
    }
    outbox.seal();
    batch.append();
    outbox.announce();
  }

  private boolean ageUnsaved() {
    long everyMs =
        Math.min(
            LONGEST_UNSAVED_MS, router.view().poolConfig().retentionMs() / SAVES_PER_RETENTION);
    // A young term saves sooner, so that even brief ones count for half of their time.
    long afterMs = Math.min(everyMs, Math.max(FIRST_SAVE_MS, savedAtAgeMs - openedAtAgeMs));
    return state.firstBlock < state.nextBlock && state.ageMs - savedAtAgeMs > afterMs;
  }
}
