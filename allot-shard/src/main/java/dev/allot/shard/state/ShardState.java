package dev.allot.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.Gate;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.queue.JobLimits;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.TaskCache;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.LaneTurns;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardCosts;
import dev.allot.spec.TaskSpec;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import dev.allot.view.JoinTokens;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.Setbacks;
import dev.allot.view.ShardRestore;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a shard keeps in memory, and which of it the next journal record must carry. */
public final class ShardState {
  /** A claim's age is the difference of two owners' dates. */
  private static final long DATE_SLACK_MS = 1_000;

  /** The view that removes a worker may also move a shard, whose new owner must assume this. */
  private static final long USUALLY_SUSPECT_MS = 13_000;

  /** Claim numbers restart above this many bits of the term, so no two terms share one. */
  private static final int CLAIM_BITS_IN_TERM = 32;

  private static final long FORMAT_1_DEPOSIT_MS = 5_000;

  public final int shard;

  /** The wall times at which the silent workers of its claims became suspects. */
  public final Map<PeerId, Long> suspectedAtMs = new HashMap<>();

  private final ClaimsByWorker byWorker = new ClaimsByWorker();
  private final long firstClaimOfTerm;

  public final TaskCache cache;

  public final ShardLedgers ledgers;
  public final LaneTurns turns;
  public final JobLimits limits;
  public final Closings closings;
  public final Map<Integer, LanePart> laneParts = new LinkedHashMap<>();
  public final Map<Long, TaskQueue> queues = new LinkedHashMap<>();
  public final Map<QueueKey, TaskQueue> queuesByKey = new HashMap<>();
  public final Map<TaskRef, Claim> claims = new LinkedHashMap<>();

  /**
   * The tasks whose claims are parked, which has nothing to do with the {@link Parking} of queues.
   */
  public final Set<TaskRef> parkedClaims = new LinkedHashSet<>();

  /** The lanes that start nothing, as the shard may have forgotten holds of their jobs. */
  public final Set<Integer> awaitingControls = new HashSet<>();

  public boolean awaitsResume;
  public Setbacks.@Nullable FirstJobId firstJobId;
  public LaneTree lanes;
  public int level;
  public long ageMs;
  private long owedMs;
  private long upgradedAtAgeMs;
  private long era;
  private long wholeEra;
  private boolean wholeEraUnsaved;
  private long firstOpenQueue;

  /** Queues with lower numbers came from a backup, or from disks that may be old. */
  private long restoredInEra;

  private List<ShardRestore> restores = List.of();

  private int attemptsSkipped;

  /** Null in a new shard. */
  private @Nullable List<PeerId> replicas;

  /** Whether it had no journal when it opened. */
  public final boolean isNew;

  /** Whether all its replicas have restarted since its last term. */
  public boolean restarted;

  public long fencedEpoch;
  public long nextClaim;
  public long nextQueue;
  public long firstBlock = 1;
  public long nextBlock = 1;
  public ResultBlock.Mark lastExpired = ResultBlock.Mark.NONE;

  /** Rises whenever a lane part comes or goes. */
  public long lanePartsVersion;

  // Only for monitoring, and never stored.
  public long acceptedInTerm;
  public long resultsInTerm;
  public long reclaimedInTerm;

  private final Set<TaskQueue> changedQueues = new LinkedHashSet<>();
  private final Set<TaskRef> changedClaims = new LinkedHashSet<>();
  private final Set<LanePart> changedLaneParts = new LinkedHashSet<>();
  private final Map<Integer, Long> format1Meters = new HashMap<>();
  private final List<Long> shelvedQueues = new ArrayList<>();
  private final List<Integer> retiredLanes = new ArrayList<>();
  private final Loop loop;
  private List<PoolConfig.TeamToken> joinTokens = List.of();
  private JoinTokens credentials = JoinTokens.NONE;
  private Consumer<TaskQueue> onStopped = _ -> {};
  private Consumer<TaskQueue> onForgottenCancel = _ -> {};
  private Consumer<Claim> onNewTimeLimit = _ -> {};
  private BiConsumer<TaskQueue, TaskSpec> onGranted = (_, _) -> {};

  public ShardState(
      int shard,
      long term,
      LaneTree lanes,
      TaskCache cache,
      ShardCosts costs,
      Loop loop,
      List<ShardRecord> journal) {
    this.loop = loop;
    this.shard = shard;
    this.cache = cache;
    this.lanes = lanes;
    ledgers = new ShardLedgers(shard);
    turns = new LaneTurns(shard, cache.batch, costs, loop);
    limits = new JobLimits(shard, term, () -> era, cache.batch, turns, loop);
    closings = new Closings(loop);
    isNew = journal.isEmpty();
    restore(journal);
    nextClaim = Math.max(nextClaim, term << CLAIM_BITS_IN_TERM);
    firstClaimOfTerm = nextClaim;
  }

  public void follow(PoolConfig poolConfig) {
    ledgers.follow(poolConfig);
    closings.follow(poolConfig);
    restoredInEra = poolConfig.restoredInEra(shard);
    restores = poolConfig.restores();
    attemptsSkipped = poolConfig.attemptsSkipped(shard);
    level = poolConfig.level();
    awaitsResume = poolConfig.awaitsResume();
    firstJobId = poolConfig.setbacksOrNone().firstJobId();
    if (poolConfig.lanes().version() != lanes.version()) {
      lanes = poolConfig.lanes();
      laneParts.values().forEach(lanePart -> lanePart.follow(lanes));
      limits.reshaped();
    }
    List<PoolConfig.TeamToken> joining = poolConfig.joinTokens();
    if (!joining.equals(joinTokens)) {
      joinTokens = joining;
      credentials = credentials.following(poolConfig);
      limits.reshaped();
      for (LanePart lanePart : laneParts.values()) {
        lanePart.fenceBy(lanes, joinTokens);
        changed(lanePart);
      }
    }
    followEra();
  }

  /** After a forced recovery the shard may have forgotten tasks, and others its permits. */
  private void followEra() {
    long latest = LaneTree.eraOf(lanes.version());
    if (latest > era) {
      era = latest;
      // Two refounds of the same copies begin the same era, so a restart's random step is kept.
      closeQueues(Math.max(nextQueue, era + (restarted ? nextQueue % Integer.MAX_VALUE : 0)));
      limits.reportAll();
    }
  }

  /** Says which shapes some peer could run now. Limited jobs ask no permits for the others. */
  public void placeBy(View view) {
    limits.placeBy(
        shape -> view.members().stream().anyMatch(peer -> peer.takesTasks() && shape.fits(peer)));
  }

  /** Whether the task may have run since a backup or an old disk, without the shard knowing. */
  public boolean mayHaveForgottenRunOf(TaskRef task) {
    return task.queue() < restoredInEra;
  }

  public @Nullable Integer attemptsSkippedBy(TaskRef task) {
    return (attemptsSkipped > 0 && mayHaveForgottenRunOf(task)) ? attemptsSkipped : null;
  }

  public boolean hasGoneBackAfter(long someEra) {
    return restoredInEra > someEra;
  }

  /** Whether that shard has ever gone back in time, or is about to. */
  public boolean mayHaveLostResults(int someShard) {
    return restores.stream().anyMatch(restore -> restore.shard() == someShard);
  }

  public long era() {
    return era;
  }

  public boolean sawAllIn(long someEra) {
    return wholeEra >= someEra;
  }

  public void noteAllSeenIn(long someEra) {
    wholeEra = someEra;
    wholeEraUnsaved = true;
  }

  /**
   * If its replicas have all restarted, the shard may have been restored from a backup, and cannot
   * know which numbers it used after that. One seat may still bear a dead peer's name.
   */
  public void openOn(List<PeerId> present, RandomGenerator random) {
    restarted = replicas != null && present.stream().filter(replicas::contains).count() < 2;
    if (restarted) {
      closeQueues(nextQueue + random.nextInt(Integer.MAX_VALUE));
    }
    replicas = present;
  }

  /** Later tasks go in new queues, numbered from here on, so that no id names two tasks. */
  private void closeQueues(long firstOpen) {
    nextQueue = firstOpen;
    firstOpenQueue = firstOpen;
    queuesByKey.clear();
  }

  /**
   * Notes which of the claims' workers do not answer. Answers the claims that hold slots, and that
   * this view may mean something new to.
   */
  public List<Claim> noteSuspects(View view, boolean firstView) {
    List<Claim> concerned = new ArrayList<>();
    for (PeerId worker : byWorker.follow(view.roster())) {
      List<Claim> own = byWorker.of(worker).stream().map(claims::get).toList();
      concerned.addAll(own);
      Member member = view.member(worker);
      if (view.trusts(worker) || own.stream().noneMatch(Claim::awaitsOutcome)) {
        suspectedAtMs.remove(worker);
      } else if (member != null) {
        suspectedAtMs.put(worker, member.sinceMs());
      } else if (firstView) {
        suspectedAtMs.putIfAbsent(worker, loop.wallMs() - USUALLY_SUSPECT_MS);
      }
    }
    byWorker.gangs().forEach(task -> concerned.add(claims.get(task)));
    for (Claim claim : concerned) {
      if (claim.awaitsOutcome()) {
        boolean suspect = !claim.workers().stream().allMatch(view::trusts);
        boolean mayBeParked =
            suspect
                && patienceMs(claim, loop.wallMs() - claim.grantedAtMs(), Claim.Heir.UNKNOWN) > 0;
        queueOf(claim.task()).lanePart.meter().silence(claim.number(), suspect, mayBeParked);
      }
    }
    return concerned;
  }

  /** Whether the meter takes the worker of that claim for silent. */
  public boolean silent(Claim claim) {
    return queueOf(claim.task()).lanePart.meter().silent(claim.number());
  }

  /**
   * The pool's date may have jumped since the grant. The owner that made it can tell exactly, and
   * others go by the shard's age. That misses outages, so it may shorten a wait but never deny one.
   */
  public long mostAgeMs(Claim claim) {
    return claim.wasAdopted() || claim.number() < firstClaimOfTerm
        ? servedSinceMs(requireNonNull(claim.custody()).grantedAtAgeMs())
            + OwnerMessage.Orphan.LEAST_RUN_MS
        : queueOf(claim.task()).lanePart.meter().openForMs(claim.number()) + DATE_SLACK_MS;
  }

  /** How long a claim that has run for this time may stay parked; 0 if not at all. */
  public long patienceMs(Claim claim, long ranMs, Claim.Heir heir) {
    Claim.Custody custody = claim.custody();
    if (custody == null
        || hasGoneBackAfter(custody.era())
        || (custody.credential() != null && credentials.termsOf(custody.credential()) == null)
        || (heir == Claim.Heir.UNKNOWN && ranMs < OwnerMessage.Orphan.LEAST_RUN_MS)
        || ranMs < OwnerMessage.Orphan.LEAST_KEPT_MS - DATE_SLACK_MS) {
      return 0;
    }
    if (heir == Claim.Heir.EXPECTED) {
      return lanes.lostAfterMsOf(queueOf(claim.task()).key().lane());
    }
    return Math.min(ranMs, lanes.lostAfterMsOf(queueOf(claim.task()).key().lane()));
  }

  /** The past use of parked claims, which the root keeps from every purse. */
  public long owedMs() {
    return owedMs;
  }

  /** How long the shard has at least been served since it wrote a row that bears this age. */
  public long servedSinceMs(@Nullable Long writtenAtAgeMs) {
    return ageMs - requireNonNullElse(writtenAtAgeMs, upgradedAtAgeMs);
  }

  public LanePart lanePart(int lane) {
    return laneParts.computeIfAbsent(
        lane,
        _ -> {
          lanePartsVersion++;
          Purse purse = new Purse(ledgers.ledger(Currency.SLOT_TIME), shard, lane, this::owedMs);
          LanePart lanePart = new LanePart(lane, lanes, purse, new Meter(loop));
          lanePart.fenceBy(lanes, joinTokens);
          changed(lanePart);
          return lanePart;
        });
  }

  /** Drops the lane parts and accounts of lanes that have no queue. */
  public void retire(Set<Integer> gone) {
    boolean hadAccounts = ledgers.retire(gone);
    if (laneParts.keySet().removeAll(gone) || hadAccounts) {
      retiredLanes.addAll(gone);
      changedLaneParts.removeIf(lanePart -> gone.contains(lanePart.lane()));
      lanePartsVersion++;
    }
  }

  /** That of a task with no result. See {@link #findQueue}. */
  public TaskQueue queueOf(TaskRef task) {
    TaskQueue queue = findQueue(task.queue());
    if (queue == null) {
      throw cache.batch.rowMissing();
    }
    return queue;
  }

  /** Null if it is shelved. A parked one may only be read, unless {@link Parking#load} gave it. */
  public @Nullable TaskQueue findQueue(long id) {
    TaskQueue open = queues.get(id);
    QueueRow row = open != null ? null : cache.batch.get(RowKeys.parked(id), QueueRow.class);
    return row == null ? open : new TaskQueue(row, lanePart(row.key().lane()), cache);
  }

  /** The task must be with a worker, or parked. */
  public double speed(TaskRef task) {
    return parkedClaims.contains(task)
        ? 0
        : queueOf(task).lanePart.meter().speed(requireNonNull(claims.get(task)).number());
  }

  public boolean suspended(TaskRef task) {
    return parkedClaims.contains(task)
        || queueOf(task).lanePart.meter().suspended(requireNonNull(claims.get(task)).number());
  }

  public TaskQueue addQueue(QueueRow row) {
    TaskQueue queue = new TaskQueue(row, lanePart(row.key().lane()), cache);
    queues.put(queue.id, queue);
    if (!row.gate().decided() && row.id() >= firstOpenQueue) {
      queuesByKey.putIfAbsent(row.key(), queue);
    }
    limits.add(queue, lanes.get(row.key().lane()));
    queue.lanePart.waiting().add(queue);

    cache.countQueues(1);
    changed(queue);
    return queue;
  }

  public void removeQueue(TaskQueue queue) {
    queues.remove(queue.id);
    queuesByKey.remove(queue.key(), queue);
    limits.remove(queue);
    queue.lanePart.waiting().remove(queue);

    cache.countQueues(-1);
    changedQueues.remove(queue);
    shelvedQueues.add(queue.id);
  }

  /** The one place where a claim changes. Null closes it. */
  public void setClaim(TaskRef task, @Nullable Claim next) {
    TaskQueue queue = queueOf(task);
    Claim previous = next == null ? claims.remove(task) : claims.put(task, next);
    byWorker.replace(previous, next);
    if (previous != null) {
      count(queue, previous, -1);
    }
    if (next != null) {
      count(queue, next, 1);
    }
    queue.lanePart.follow(previous, next, queue.lanePart.shapeOf(queue), loop);
    queue.lanePart.waiting().countRunning(queue, loop.nowMs());
    changedClaims.add(task);
    // A top-up changes nothing in the queue's row, which may be large.
    boolean rowStands =
        previous != null
            && next != null
            && !changedQueues.contains(queue)
            && previous.number() == next.number()
            && previous.state() == Claim.State.RUNNING
            && next.state() == Claim.State.RUNNING;
    changed(queue);
    if (rowStands) {
      changedQueues.remove(queue);
    }
    if (previous != null && previous.state() == Claim.State.CANCELLED && queue.stopping == 0) {
      onStopped.accept(queue);
    }
  }

  /** The action is told when a queue's last {@link TaskQueue#stopping} claim closes. */
  public void onStopped(Consumer<TaskQueue> action) {
    onStopped = action;
  }

  public void changed(TaskQueue queue) {
    queue.usedAtMs = ageMs;
    changedQueues.add(queue);
    reindex(queue);
  }

  private void reindex(TaskQueue queue) {
    checkState(queues.containsKey(queue.id), "only a queue that is in memory changes");
    if (queue.limit == null) {
      queue.lanePart.waiting().update(queue);
    } else {
      limits.changed(queue, queue.limit);
    }
  }

  /** Ends a queue's wait for other jobs: its tasks may start, unless there is a failure. */
  public void decide(TaskQueue queue, @Nullable String failure) {
    queue.gate = Gate.decidedWith(failure);
    queue.cancelling |= failure != null;
    queuesByKey.remove(queue.key(), queue);
    changed(queue);
  }

  /** The queue leaves its line meanwhile, as that is sorted by priority. */
  public void control(TaskQueue queue, JobControl control) {
    if (control.version() > queue.control.version()) {
      hold(queue, 1);
      if (control.cancelledSince(queue.control)
          && (control.closed() != null || mayHaveForgottenRunOf(new TaskRef(queue.id, 0)))
          && queue.unfinished() > 0) {
        onForgottenCancel.accept(queue);
      }
      JobControl before = queue.control;
      queue.control = control;
      if (before.maxRunningOf(queue.key()) != queue.maxRunning()) {
        limits.follow(queue, lanes.get(queue.key().lane()), claimsWithWorkers(queue).size());
      }
      hold(queue, -1);
      changed(queue);
      if (!Objects.equals(before.timeLimit(), control.timeLimit())) {
        // A parked run hears of it once it has been adopted, and has said which limit it knows.
        claimsWithWorkers(queue).stream().filter(Claim::holdsSlots).forEach(onNewTimeLimit);
      }
    }
  }

  /** The claims that came with a backup or an old disk have no runs, or none that go on. */
  public boolean hasLiveRunsOf(TaskQueue queue) {
    return claimsWithWorkers(queue).stream()
        .map(Claim::custody)
        .anyMatch(custody -> !hasGoneBackAfter(custody == null ? 0 : custody.era()));
  }

  private List<Claim> claimsWithWorkers(TaskQueue queue) {
    return queue.claims == 0
        ? List.of()
        : claims.values().stream()
            .filter(claim -> claim.task().queue() == queue.id && claim.worker() != null)
            .toList();
  }

  /** The action is told of each claim whose worker must hear of its job's new time limit. */
  public void onNewTimeLimit(Consumer<Claim> action) {
    onNewTimeLimit = action;
  }

  public void onGranted(BiConsumer<TaskQueue, TaskSpec> action) {
    onGranted = action;
  }

  public void granted(TaskQueue queue, TaskSpec task) {
    onGranted.accept(queue, task);
  }

  /**
   * The action is told of a queue that a cancel has missed: in lost time, or as it was on its way.
   */
  public void onForgottenCancel(Consumer<TaskQueue> action) {
    onForgottenCancel = action;
  }

  public void begin(TaskQueue queue) {
    queue.begun = true;
    changed(queue);
  }

  /** Keeps a queue's tasks from starting, or with -1 takes that back. A new term holds none. */
  public void hold(TaskQueue queue, int sign) {
    queue.holds += sign;
    reindex(queue);
  }

  public void changed(LanePart lanePart) {
    changedLaneParts.add(lanePart);
  }

  /** Since the last batch. */
  public int claimsChanged() {
    return changedClaims.size();
  }

  /** Since the last batch. */
  public List<LanePart> lanesOfChangedQueues() {
    return changedQueues.stream().map(TaskQueue::lanePart).distinct().toList();
  }

  public boolean hasChanges() {
    return wholeEraUnsaved
        || closings.unsaved()
        || !changedQueues.isEmpty()
        || !changedClaims.isEmpty()
        || !changedLaneParts.isEmpty()
        || !shelvedQueues.isEmpty()
        || !retiredLanes.isEmpty()
        || ledgers.hasChanges();
  }

  public ShardRecord takeChanges(long sequence) {
    List<Claim> open = new ArrayList<>();
    List<TaskRef> closed = new ArrayList<>();
    for (TaskRef task : changedClaims) {
      Claim claim = claims.get(task);
      if (claim == null) {
        closed.add(task);
      } else {
        open.add(claim);
      }
    }
    ShardRecord changes =
        toRecord(sequence, changedQueues, open, closed, changedLaneParts, ledgers.takeChanges());
    wholeEraUnsaved = false;
    closings.saved();
    changedQueues.clear();
    changedClaims.clear();
    changedLaneParts.clear();
    shelvedQueues.clear();
    retiredLanes.clear();
    return changes;
  }

  public ShardRecord snapshot(long sequence) {
    return toRecord(
        sequence,
        queues.values(),
        List.copyOf(claims.values()),
        List.of(),
        laneParts.values(),
        ledgers.all());
  }

  /** With no claims, and only those queues. */
  ShardRecord snapshot(long sequence, Collection<TaskQueue> someQueues) {
    return toRecord(sequence, someQueues, List.of(), List.of(), laneParts.values(), ledgers.all());
  }

  private ShardRecord toRecord(
      long sequence,
      Collection<TaskQueue> someQueues,
      List<Claim> open,
      List<TaskRef> closed,
      Collection<LanePart> someLaneParts,
      List<ShardRecord.Book> counters) {
    return new ShardRecord(
        sequence,
        ageMs,
        fencedEpoch,
        nextClaim,
        nextQueue,
        firstBlock,
        nextBlock,
        someQueues.stream().map(TaskQueue::row).toList(),
        List.copyOf(shelvedQueues),
        open,
        closed,
        someLaneParts.stream().map(LanePart::row).toList(),
        counters,
        List.copyOf(retiredLanes),
        upgradedAtAgeMs,
        era,
        firstOpenQueue,
        requireNonNullElse(replicas, List.of()),
        lastExpired,
        wholeEra,
        closings.row());
  }

  private void count(TaskQueue queue, Claim claim, int sign) {
    queue.claims += sign;
    if (claim.state() != Claim.State.WAITING) {
      queue.running += claim.state() == Claim.State.CANCELLED ? 0 : sign;
      queue.stopping += claim.state() == Claim.State.CANCELLED ? sign : 0;
      if (claim.state() == Claim.State.PARKED) {
        owedMs += sign * claim.owedMs();
        var _ = sign > 0 ? parkedClaims.add(claim.task()) : parkedClaims.remove(claim.task());
      }
      if (queue.limit != null) {
        queue.limit.inUse += sign;
      }
    } else if (sign > 0) {
      queue.takeBack(claim.task());
    } else {
      queue.returned.remove(claim.task());
      queue.pausing.remove(claim.task());
    }
  }

  private void restore(List<ShardRecord> journal) {
    for (ShardRecord entry : journal) {
      entry.books().forEach(ledgers::merge);
      for (ShardRecord.LanePartRow row : entry.laneParts()) {
        format1Meters.put(row.lane(), row.meterMs());
        lanePart(row.lane()).serial = row.serial() == 0 ? row.lane() : row.serial();
        lanePart(row.lane()).dueMs = (double) row.dueMs();
        lanePart(row.lane()).meter().evictions().restore(row.evictedMs(), row.wastedMs());
      }
      ageMs = entry.ageMs();
      upgradedAtAgeMs = requireNonNullElse(entry.upgradedAtAgeMs(), ageMs);
      lastExpired = entry.lastExpired();
      era = entry.era();
      wholeEra = entry.wholeEra();
      closings.restore(entry.closing());
      firstOpenQueue = entry.firstOpenQueue();
      replicas = entry.replicas();
      fencedEpoch = entry.fencedEpoch();
      nextClaim = entry.nextClaim();
      nextQueue = entry.nextQueue();
      firstBlock = entry.firstBlock();
      nextBlock = entry.nextBlock();
    }
  }

  void restore(QueueRow row) {
    changedQueues.remove(addQueue(row));
  }

  /** Data format 1 stored a reading of the lane's meter where a claim now has its allowance. */
  void restore(Claim claim) {
    TaskQueue queue = queueOf(claim.task());
    if (claim.state() == Claim.State.WAITING || claim.slots() > 0) {
      setClaim(claim.task(), claim);
      changedClaims.remove(claim.task());
      changedQueues.remove(queue);
      return;
    }
    int slots = queue.key().shape().slots();
    long meterMs = format1Meters.getOrDefault(queue.key().lane(), 0L);
    long eachMs = FORMAT_1_DEPOSIT_MS + meterMs - claim.allowanceMs();
    setClaim(claim.task(), claim.holding(slots * eachMs, slots));
  }

  /** Not positive if its tasks are shown with none. */
  public long shownJobIdOf(TaskQueue queue) {
    return requireNonNullElse(queue.key().importedJobId(), queue.key().jobId());
  }
}
