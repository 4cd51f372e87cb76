package dev.allot.scheduler;

import dev.allot.api.Since;
import dev.allot.env.PeerId;
import dev.allot.meter.Run;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane's tasks on one shard: all that the scheduler knows of them, and what it may order. */
public interface Backlog {
  /** The tasks of one shape. */
  interface Line {
    Shape shape();

    long tasks();

    /** That of the first task. */
    int priority();

    /** That of the first task; null if it is not to be told. */
    default @Nullable NextJob job() {
      return null;
    }

    /** The first task's point on the ring. */
    long point();

    /** Whether the first task has asked to be near others. */
    boolean near();

    /** Whether the first task should go elsewhere, given how many peers fit it. */
    boolean shuns(PeerId worker, int fittingPeers);

    /** Claims the first task, and opens its run in the meter. */
    void grant(PeerId worker, int slots, Standing standing, Urgency urgency, long offer);

    /** The same for a gang, on all these peers at once. */
    void grant(List<Member> members, Standing standing);
  }

  /**
   * The job whose turn it is on a shard.
   *
   * @param name a hash
   * @param running how many such tasks it runs from that shard
   */
  @Since(7)
  record NextJob(int name, long running) {}

  /** That a worker gave a claim back, and why if it had no room. */
  record Refusal(PeerId worker, Shape shape, @Nullable Obstacle obstacle) {}

  /** Those that could start, in the order in which the lane wants them to. */
  List<Line> lines();

  long waitingTasks();

  /** Has it call {@code onChange} whenever a task comes, starts or ends. */
  void watch(Runnable onChange);

  /**
   * Whether a claim could be given a deposit and stored now. A wide task's may be short, as shards
   * cannot all keep a whole one; it is topped up once the task counts as running.
   */
  boolean canFund();

  /** Tells a run's worker its standing, with a top-up unless that is 0. */
  void renew(Run run, Standing standing, long topUpMs);

  /** Keeps count of what the lane was due here, for usage reports. */
  void accrueDue(double ms);

  /** Hands over the claims that workers have given back since the last call. */
  List<Refusal> takeRefusals();
}
