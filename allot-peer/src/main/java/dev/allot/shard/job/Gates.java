package dev.allot.shard.job;

import dev.allot.shard.ShardState;
import dev.allot.shard.claim.Cancellations;
import dev.allot.shard.queue.Parking;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.QueueRow;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the queues that wait for other jobs. Each follows those jobs at their homes, which
 * send their verdicts, so a queue that waits costs nothing meanwhile.
 */
public final class Gates {
  /** For a job that has no record. */
  public static final String FORGOTTEN = "but the pool no longer knows how all of that ended";

  private final ShardState state;
  private final Parking parking;
  private final JobMail mail;
  private final Cancellations cancellations;
  private final Set<TaskQueue> grown = new LinkedHashSet<>();

  public Gates(ShardState state, Parking parking, JobMail mail, Cancellations cancellations) {
    this.state = state;
    this.parking = parking;
    this.mail = mail;
    this.cancellations = cancellations;
  }

  /** Call it for each new task. The jobs may have grown before it came, so all are asked anew. */
  public void joined(TaskQueue queue) {
    if (queue.awaitsJobs()) {
      queue.gate = Gate.UNDECIDED;
      grown.add(queue);
    }
  }

  /** Call it after the last task of a call, in the same batch. */
  public void endOfCall() {
    grown.forEach(queue -> follow(queue.row()));
    grown.clear();
  }

  /** Call it when one of the queue's tasks gets its result. A followed job does not expire. */
  public void finished(TaskQueue queue) {
    if (queue.awaitsJobs() && queue.unfinished() == 0) {
      unfollow(queue);
    }
  }

  /** Follows again for a page of the queues from this one on. Gives the next, or null. */
  public @Nullable Long followAgain(long fromQueue) {
    Parking.Page page = parking.page(fromQueue);
    page.queues().stream()
        .filter(queue -> queue.awaitsJobs() && queue.unfinished() > 0)
        .forEach(queue -> follow(queue.row()));
    return page.next();
  }

  public void receive(Letter.Verdict verdict) {
    Letter.Follow asked = verdict.of();
    TaskQueue queue = parking.load(asked.queue());
    if (queue == null || !queue.awaitsJobs() || queue.row().tail() != asked.tasks()) {
      return;
    }
    Set<Integer> passed = new TreeSet<>(queue.gate.passed());
    passed.add(queue.key().dependencies().indexOf(asked.on()));
    queue.gate = Gate.undecided(List.copyOf(passed));
    if (verdict.failure() != null) {
      unfollow(queue);
      String job = asked.on().ref().describe(state.lanes);
      state.decide(queue, "it was to run after " + job + ", " + verdict.failure());
      cancellations.cancelQueue(queue);
    } else if (awaitedBy(queue.row()).isEmpty()) {
      state.decide(queue, null);
    } else {
      state.changed(queue);
    }
  }

  /** The dependencies that still hold the queue back. */
  public static List<Dependency> awaitedBy(QueueRow queue) {
    List<Dependency> all = queue.key().dependencies();
    return IntStream.range(0, queue.gate().decided() ? 0 : all.size())
        .filter(place -> !queue.gate().passed().contains(place))
        .mapToObj(all::get)
        .toList();
  }

  /** Why the tasks of a queue that {@link TaskQueue#awaitsJobs} wait. */
  public String explain(TaskQueue queue) {
    List<String> names =
        awaitedBy(queue.row()).stream().map(job -> job.ref().describe(state.lanes)).toList();
    return "It starts once every task of %s has succeeded."
        .formatted(String.join(" and of ", names));
  }

  private void follow(QueueRow queue) {
    for (Dependency on : awaitedBy(queue)) {
      mail.post(homeOf(on), new Letter.Follow(on, queue.id(), queue.tail()));
    }
  }

  private void unfollow(TaskQueue queue) {
    for (Dependency on : awaitedBy(queue.row())) {
      mail.post(homeOf(on), new Letter.Unfollow(on.ref(), queue.id, queue.row().tail()));
    }
  }

  /** Any shard can say that a dead lane's job has no record. */
  private int homeOf(Dependency on) {
    return on.ref().livesIn(state.lanes) ? on.ref().homeIn(state.lanes) : state.shard;
  }
}
