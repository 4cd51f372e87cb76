package dev.allot.shard.queue;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import dev.allot.codec.Codec;
import dev.allot.shard.model.Dependency;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.shard.model.QueueKey;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a limited job's tasks on one shard have had their turn in the order of its items. Such a
 * permit is for one task, which keeps it through all its attempts.
 */
final class ItemTurns {
  /** A report lists at most this many tasks of a queue. */
  private static final int MOST_LISTED = 128;

  /** Goes before all others. */
  private static final Turn AGAIN =
      new Turn(Integer.MAX_VALUE, Long.MIN_VALUE, 0, Turn.State.READY);

  private record Listed(Turn turn, @Nullable TaskRef task) {}

  /** By queue, those that have a permit, and were never claimed. */
  private final SetMultimap<Long, TaskRef> permitted = HashMultimap.create(0, 2);

  /** The ready turns of the last report. */
  private List<Listed> asked = List.of();

  /** Those of them that have left their queues since. */
  private final Set<TaskRef> gone = new HashSet<>();

  /** Its waiting tasks that may have a permit, less those that pause. */
  int mayStart(TaskQueue queue) {
    return queue.returned.size() + permitted.get(queue.id).size();
  }

  boolean anyPermitted(TaskQueue queue) {
    return permitted.containsKey(queue.id);
  }

  /** Forgets the turns of queues that cannot use them, and counts the waiting tasks with one. */
  int keep(Collection<TaskQueue> queues, Predicate<TaskQueue> open) {
    Set<Long> ids = new HashSet<>();
    int again = 0;
    for (TaskQueue queue : queues) {
      if (open.test(queue)) {
        ids.add(queue.id);
        again += queue.returned.size() + queue.pausing.size();
      }
    }
    permitted.keySet().retainAll(ids);
    return again + permitted.size();
  }

  void left(TaskRef task) {
    if (!permitted.remove(task.queue(), task)
        && asked.stream().anyMatch(each -> task.equals(each.task))) {
      gone.add(task);
    }
  }

  void giveUp() {
    permitted.clear();
  }

  void granted(int count) {
    for (Listed each : asked.subList(0, Math.min(count, asked.size()))) {
      if (each.task != null && !gone.contains(each.task)) {
        permitted.put(each.task.queue(), each.task);
      }
    }
  }

  /**
   * The turns to ask for; null if some task has no place in an order.
   *
   * @param lacking how many tasks have had their turn under an earlier owner, and lack a permit
   */
  @Nullable List<Turn> ask(
      LimitedQueues queues, boolean unordered, Predicate<TaskQueue> open, int lacking, int limit) {
    List<Listed> all = new ArrayList<>();
    again(queues.near, open, Math.min(lacking, limit))
        .forEach(turn -> all.add(new Listed(turn, null)));
    asked = List.of();
    gone.clear();
    if (unordered
        || !queues.near.stream().allMatch(queue -> list(queue, open.test(queue), limit, all))) {
      return null;
    }
    queues.farTurns().forEach(turn -> all.add(new Listed(turn, null)));
    all.sort(Comparator.comparing(Listed::turn, Turn.ORDER));
    asked = all.stream().filter(each -> each.turn.state() == Turn.State.READY).toList();
    return all.stream().map(Listed::turn).toList();
  }

  /**
   * The turns of tasks that have started before. Each keeps its item's place, as a restored shard
   * may have started a later item than the others have come to.
   */
  private static List<Turn> again(
      Collection<TaskQueue> queues, Predicate<TaskQueue> open, int count) {
    if (count <= 0) {
      return List.of();
    }
    List<Turn> turns = new ArrayList<>();
    queues.stream()
        .filter(open)
        .sorted(Comparator.comparingInt(TaskQueue::priority).reversed())
        .flatMap(
            queue ->
                Stream.concat(queue.returned.stream(), queue.pausing.stream())
                    .map(TaskRef::index)
                    .sorted()
                    .map(index -> Map.entry(queue, index)))
        .limit(MOST_LISTED)
        .forEach(task -> turns.add(turnAgainOf(task.getKey(), task.getValue())));
    turns.sort(Turn.ORDER);
    while (turns.size() < count) {
      turns.add(turns.isEmpty() ? AGAIN : turns.getLast());
    }
    return turns.subList(0, count);
  }

  private static Turn turnAgainOf(TaskQueue queue, long index) {
    Long item = queue.load(index).spec().itemInOrder();
    return item == null ? AGAIN : new Turn(queue.priority(), item, AGAIN.kind(), Turn.State.READY);
  }

  /** A queue cannot reorder, so an item that came after a higher one shares that one's place. */
  private boolean list(TaskQueue queue, boolean open, int limit, List<Listed> all) {
    long unclaimed = queue.waiting() - queue.returned.size() - queue.pausing.size();
    if (!open && !queue.cancelling && unclaimed < queue.waiting()) {
      // Its retries have given up their permits, and other shards may hear of a release sooner.
      Turn again =
          new Turn(AGAIN.priority(), AGAIN.item(), kindOf(queue.key()), Turn.State.KEPT_BACK);
      all.add(new Listed(again, null));
    }
    if (unclaimed == 0 || queue.cancelling) {
      return true;
    }
    int most = permitted.size() + (open ? Math.min(limit, MOST_LISTED) : 1);
    List<OpenTask> tasks = queue.firstUnclaimed(most + 1);
    int kind = kindOf(queue.key());
    long place = Long.MIN_VALUE;
    for (int i = 0; i < tasks.size(); i++) {
      OpenTask task = tasks.get(i);
      Long item = task.spec().itemInOrder();
      if (item == null) {
        return false;
      }
      place = Comparators.max(place, item);
      if (!open) {
        all.add(new Listed(new Turn(queue.priority(), place, kind, Turn.State.KEPT_BACK), null));
        return true;
      }
      if (i < most && !permitted.containsEntry(queue.id, task.ref())) {
        all.add(new Listed(new Turn(queue.priority(), place, kind, Turn.State.READY), task.ref()));
      }
    }
    if (unclaimed > Math.min(most, tasks.size())) {
      all.add(new Listed(new Turn(queue.priority(), place, kind, Turn.State.UNLISTED), null));
    }
    return true;
  }

  /** The turn of the queue's next task. One that has no item comes first in its priority. */
  static Turn firstOf(TaskQueue queue, Turn.State state) {
    List<OpenTask> first =
        queue.items == null && !queue.cancelling ? queue.firstUnclaimed(1) : List.of();
    Long item = first.isEmpty() ? null : first.getFirst().spec().itemInOrder();
    return new Turn(
        queue.priority(), item == null ? Long.MIN_VALUE : item, kindOf(queue.key()), state);
  }

  /** Shards hear at different times that a job has ended, a time has come or a peer has joined. */
  private static int kindOf(QueueKey key) {
    List<Object> waits =
        List.of(
            key.shape(),
            key.after().stream().map(Dependency::job).toList(),
            key.beginAtMs(),
            key.heldIn() != null);
    return Hashing.murmur3_32_fixed().hashBytes(Codec.PLAIN.encode(waits)).asInt();
  }
}
