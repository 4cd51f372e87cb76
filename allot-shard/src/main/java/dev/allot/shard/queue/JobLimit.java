package dev.allot.shard.queue;

import com.google.common.collect.Iterables;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobRef;
import dev.allot.task.TaskRef;
import java.util.List;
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

  final LimitedQueues waiting = new LimitedQueues();

  /** Its tasks that are with workers, even if they are parked or were given up as cancelled. */
  public int inUse;

  /** Whether the job waits for an item that is not stored, as the issuer last said. */
  public boolean lacksItem;

  /** Whether it is one of those that the shard keeps in memory for the sake of their order. */
  boolean mayStay;

  /** Whether the issuer's last answer was that other tasks of the job have its permits. */
  boolean refused;

  /** Whether its lane's turns are sorting its queues. */
  boolean sorting;

  private final Predicate<TaskQueue> placeable;
  private final ItemTurns turns = new ItemTurns();
  private int queues;
  private int queuesByItem;

  /** Of queues. Only a job that gets its limit after it was sent can have so many. */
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

  JobLimit(JobRef job, int home, Predicate<TaskQueue> placeable) {
    this.placeable = placeable;
    this.job = job;
    this.home = home;
  }

  /** Counts a queue in or out, and answers whether any is left. */
  boolean count(TaskQueue queue, int sign) {
    queues += sign;
    queuesByItem += queue.items == null ? 0 : sign;
    lastReport = null;
    return queues > 0;
  }

  /** Answers whether that may change what its other queues can start. */
  boolean changed(TaskQueue queue) {
    lastReport = null;
    return waiting.changed(queue) || inUse != inUseWhenTrimmed;
  }

  int spare() {
    return Math.max(0, permits - inUse);
  }

  /** How many tasks of this queue have a permit. */
  public int spareFor(TaskQueue queue) {
    if (!waiting.near.contains(queue)) {
      return 0;
    }
    return inOrder ? Math.min(spare(), turns.mayStart(queue)) : spare();
  }

  /**
   * The issuer hears nothing of a parked queue, and would let later items pass it. Nor would one
   * come back for a permit that the job's running tasks set free.
   */
  boolean staysInMemory() {
    return mayStay || (refused && waiting.allNear());
  }

  boolean hasOrderToKeep() {
    tooMany |= waiting.size() > 2 * JobLimits.MOST_QUEUES_PER_LANE;
    return inOrder && !waiting.isEmpty() && !tooMany;
  }

  /** Call it when a task that was never claimed leaves its queue. */
  void left(TaskRef task) {
    turns.left(task);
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
  }

  /**
   * Keeps only the permits of tasks that are with workers, and takes none that are on their way.
   */
  void giveUpSpare() {
    overdrawn = true;
    reported = false;
    permits = Math.min(permits, inUse);
    turns.giveUp();
  }

  /** Takes the answer to a report, which covers those that the report kept. */
  void granted(int more, long nowMs) {
    if (!reported) {
      return;
    }
    overdrawn = false;
    permits = Math.max(permits, inUse) + more;
    turnEndsAtMs = nowMs + TURN_MS;
    turns.granted(more);
  }

  void sortSome() {
    waiting.sortSome(this::open);
    lastReport = null;
  }

  JobPermitReport.Part report(int mostListed) {
    if (lastReport != null) {
      return lastReport;
    }
    List<TaskQueue> wereNear =
        waiting.allNear() || !waiting.sorted()
            ? List.of()
            : waiting.advance(this::open, turns::anyPermitted);
    reported = true;
    int keeps = Math.max(permits, inUse);
    List<JobPermitReport.Turn> next =
        turns.ask(
            waiting,
            queuesByItem > 0 || waiting.anyFarWithoutItem(),
            this::open,
            hadTurns() - keeps,
            Math.min(waiting.limit(), mostListed));
    trimAgainAtMs = inOrder == (next != null) ? trimAgainAtMs : Long.MIN_VALUE;
    inOrder = next != null;
    for (TaskQueue queue : Iterables.concat(wereNear, waiting.near)) {
      queue.lanePart.waiting().update(queue);
    }
    lastReport =
        new JobPermitReport.Part(job, waiting.limit(), keeps, Math.max(keeps, wanted()), next);
    return lastReport;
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
