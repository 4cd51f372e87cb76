package dev.allot.shard.queue;

import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobRef;
import dev.allot.task.TaskRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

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

  final Set<TaskQueue> queues = new LinkedHashSet<>();

  /** Its tasks that are with workers, even if they are parked or were given up as cancelled. */
  public int inUse;

  /** Whether the job waits for an item that is not stored, as the issuer last said. */
  public boolean lacksItem;

  private final Predicate<TaskQueue> placeable;
  private final ItemTurns turns = new ItemTurns();
  private final boolean mayStay;
  private boolean inOrder = true;
  private int permits;
  private long turnEndsAtMs = Long.MIN_VALUE;

  /** The job may run more than its limit, so no permit serves again until the next grant. */
  private boolean overdrawn;

  /** Whether its last report was made under the present limit. */
  private boolean reported;

  private long trimAgainAtMs = Long.MIN_VALUE;

  JobLimit(JobRef job, int home, Predicate<TaskQueue> placeable, boolean mayStay) {
    this.placeable = placeable;
    this.job = job;
    this.home = home;
    this.mayStay = mayStay;
  }

  int spare() {
    return Math.max(0, permits - inUse);
  }

  /** How many tasks of this queue have a permit. */
  public int spareFor(TaskQueue queue) {
    return inOrder ? Math.min(spare(), turns.mayStart(queue)) : spare();
  }

  /** The issuer hears nothing of a parked queue, and would let later items pass it. */
  boolean staysInMemory() {
    return inOrder && mayStay;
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

  JobPermitReport.Part report() {
    reported = true;
    int keeps = Math.max(permits, inUse);
    List<JobPermitReport.Turn> next = turns.ask(queues, this::open, hadTurns() - keeps, limit());
    trimAgainAtMs = inOrder == (next != null) ? trimAgainAtMs : Long.MIN_VALUE;
    inOrder = next != null;
    return new JobPermitReport.Part(job, limit(), keeps, Math.max(keeps, wanted()), next);
  }

  private int hadTurns() {
    return inUse + turns.keep(queues, this::open);
  }

  /** A task that no peer can take would only keep its permit from the job's other shards. */
  private boolean open(TaskQueue queue) {
    return queue.open() && placeable.test(queue);
  }

  private int wanted() {
    long ready = queues.stream().filter(placeable).mapToLong(TaskQueue::ready).sum();
    return Math.clamp(inUse + ready, inUse, Math.max(inUse, limit()));
  }

  private int limit() {
    return queues.stream()
        .filter(queue -> queue.open() && queue.waiting() > 0)
        .mapToInt(queue -> queue.maxRunning())
        .min()
        .orElse(0);
  }
}
