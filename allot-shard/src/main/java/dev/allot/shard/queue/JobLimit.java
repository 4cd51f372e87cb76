package dev.allot.shard.queue;

import com.google.common.collect.Iterables;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.shard.model.JobRef;
import dev.allot.task.TaskRef;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's part of a job that may run only so many tasks at once. It has no more tasks with
 * workers than it has permits, and a new owner begins with none to spare.
 *
 * <p>Tasks that have items get a permit each, in order. Others pass their permits on.
 */
public final class JobLimit {
  /** After this long a shard gives each permit back as it comes free, so that others get a turn. */
  static final long TURN_MS = 10_000;

  final JobRef job;

  /** The shard that issues the job's permits. */
  final int home;

  final LimitedQueues waiting = new LimitedQueues(this::nextTurnOf);

  /** Its tasks that are with workers, even if they are parked or were given up as cancelled. */
  public int inUse;

  /** Whether the job waits for an item that is not stored, as the issuer last said. */
  public boolean lacksItem;

  /** Whether it is one of those that the shard keeps in memory for the sake of their order. */
  boolean mayStay;

  /** Whether its issuer needs all of it in memory, as its turn has come on some shard. */
  boolean loaded;

  /** Whether the issuer's last answer was that other tasks of the job have its permits. */
  boolean refused;

  /** Whether its lane's turns are sorting its queues. */
  boolean sorting;

  /** The shard's batch that may park it, as it is new in memory; 0 once it has been reported. */
  long newUntilBatch;

  private final Predicate<TaskQueue> placeable;
  private final ItemTurns turns;
  private int queues;

  /** Of queues. Only a job that got its limit late, and below level 8, can have so many. */
  private boolean tooMany;

  private boolean inOrder = true;
  private int permits;
  private long turnEndsAtMs = Long.MIN_VALUE;

  /** The job may run more than its limit, so no permit serves again until the next grant. */
  private boolean overdrawn;

  /** Whether its last report was made under the present limit. */
  private boolean reported;

  private long trimAgainAtMs = Long.MIN_VALUE;
  private int inUseWhenTrimmed;

  /** Null if anything has changed since. */
  private JobPermitReport.@Nullable Part lastReport;

  JobLimit(
      JobRef job, int home, long batch, Predicate<TaskQueue> placeable, BooleanSupplier atLevel8) {
    newUntilBatch = batch + 1;
    turns = new ItemTurns(atLevel8);
    this.placeable = placeable;
    this.job = job;
    this.home = home;
  }

  /** Counts a queue in or out, and answers whether any is left. */
  boolean count(TaskQueue queue, int sign) {
    queues += sign;
    if (sign < 0) {
      waiting.remove(queue);
      turns.forget(queue);
    }
    lastReport = null;
    return queues > 0;
  }

  /** Answers whether that may change what its other queues can start. */
  boolean changed(TaskQueue queue) {
    lastReport = null;
    boolean lostPermits = !open(queue) && turns.forget(queue);
    return waiting.changed(queue) || lostPermits || inUse != inUseWhenTrimmed;
  }

  /** No permit is passed on to it before its issuer has heard of it. */
  void gainedItem() {
    inUseWhenTrimmed = inOrder ? inUseWhenTrimmed : -1;
    inOrder = true;
  }

  int spare() {
    return Math.max(0, permits - inUse);
  }

  /** How many tasks of this queue have a permit. */
  public int spareFor(TaskQueue queue) {
    if (inOrder) {
      return Math.min(spare(), turns.mayStart(queue));
    }
    return waiting.near.contains(queue) ? spare() : 0;
  }

  /**
   * The issuer hears nothing of a parked queue, and would let later items pass it. Nor would one
   * come back for a permit that the job's running tasks set free.
   */
  boolean staysInMemory() {
    return mayStay || loaded || (refused && waiting.allNear());
  }

  boolean hasOrderToKeep() {
    return fitsInMemory() && inOrder && !waiting.isEmpty();
  }

  boolean fitsInMemory() {
    tooMany |= waiting.size() > 2 * JobLimits.MOST_QUEUES_PER_LANE;
    return !tooMany;
  }

  /** Call it when a task that was never claimed leaves its queue. */
  void left(TaskQueue queue, TaskRef task) {
    turns.left(queue, task);
  }

  /** Whether it may have permits to give back, though none of its queues has changed. */
  boolean isDueATrim(long nowMs) {
    return nowMs >= trimAgainAtMs && spare() > 0;
  }

  /** Stops counting on the permits that it has no use for, or no turn. */
  void trim(long nowMs) {
    lastReport = null;
    inUseWhenTrimmed = inUse;
    trimAgainAtMs = inOrder || nowMs >= turnEndsAtMs ? nowMs + TURN_MS : turnEndsAtMs;
    int most = inOrder ? hadTurns() : nowMs < turnEndsAtMs ? wanted() : inUse;
    permits = Math.min(permits, overdrawn ? inUse : most);
    if (turns.permitted() > spare()) {
      // A task that had no turn has taken one of theirs, so they ask again.
      forgetTurns();
    }
  }

  private void forgetTurns() {
    if (turns.permitted() > 0) {
      turns.giveUp();
      waiting.sortAgain();
    }
  }

  /**
   * Keeps only the permits of tasks that are with workers, and takes none that are on their way.
   */
  void giveUpSpare() {
    overdrawn = true;
    reported = false;
    permits = Math.min(permits, inUse);
    forgetTurns();
  }

  /** Takes the answer to a report, which covers those that the report kept. */
  void granted(int more, long nowMs) {
    if (!reported) {
      return;
    }
    overdrawn = false;
    permits = Math.max(permits, inUse) + more;
    turnEndsAtMs = nowMs + TURN_MS;
    turns.granted(more, waiting.near::contains);
  }

  void sortSome() {
    waiting.sortSome();
    lastReport = null;
  }

  JobPermitReport.Part report(int mostListed) {
    if (lastReport != null) {
      return lastReport;
    }
    List<TaskQueue> wereNear =
        waiting.allNear() || !waiting.sorted() ? List.of() : waiting.advance();
    reported = true;
    newUntilBatch = 0;
    int keeps = Math.max(permits, inUse);
    List<Turn> next =
        turns.ask(waiting, this::open, hadTurns() - keeps, Math.min(waiting.limit(), mostListed));

    trimAgainAtMs = inOrder == (next != null) ? trimAgainAtMs : Long.MIN_VALUE;
    inOrder = next != null;
    if (!inOrder) {
      forgetTurns();
    }
    for (TaskQueue queue : Iterables.concat(wereNear, waiting.near)) {
      queue.lanePart.waiting().update(queue);
    }
    lastReport =
        new JobPermitReport.Part(job, waiting.limit(), keeps, Math.max(keeps, wanted()), next);
    return lastReport;
  }

  private @Nullable Turn nextTurnOf(TaskQueue queue) {
    int had = turns.mayStart(queue);
    Turn next = turns.nextOf(queue, open(queue));
    if (turns.mayStart(queue) != had) {
      queue.lanePart.waiting().update(queue);
    }
    return next;
  }

  private int hadTurns() {
    return inUse + turns.keep(waiting.near, this::open);
  }

  /** A task that no peer can take would only keep its permit from the job's other shards. */
  private boolean open(TaskQueue queue) {
    return queue.open() && placeable.test(queue);
  }

  private int wanted() {
    long ready = waiting.near.stream().filter(placeable).mapToLong(TaskQueue::ready).sum();
    return Math.clamp(inUse + ready, inUse, Math.max(inUse, waiting.limit()));
  }
}
