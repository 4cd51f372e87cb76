package dev.allot.shard.queue;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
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
import java.util.function.BooleanSupplier;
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
  private static final Turn AGAIN = new Turn(Integer.MAX_VALUE, Long.MIN_VALUE, Turn.State.READY);

  private record Listed(Turn turn, @Nullable TaskQueue queue, @Nullable TaskRef task) {
    Listed(Turn turn) {
      this(turn, null, null);
    }
  }

  /** By queue, those that have a permit, and were never claimed. */
  private final SetMultimap<TaskQueue, TaskRef> permitted = LinkedHashMultimap.create(0, 2);

  /** Those of the last report's that have left their queues since. */
  private final Set<TaskRef> gone = new HashSet<>();

  private final BooleanSupplier atLevel8;

  /** The ready turns of the last report. */
  private List<Listed> asked = List.of();

  /** Whether one of those that have a permit may have an item. */
  private boolean anyItemPermitted;

  ItemTurns(BooleanSupplier atLevel8) {
    this.atLevel8 = atLevel8;
  }

  /** Shards hear of a new priority at different times, so it moves no task within its job. */
  private int priorityOf(TaskQueue queue) {
    return atLevel8.getAsBoolean() ? queue.key().priority() : queue.priority();
  }

  /** Its waiting tasks that may have a permit, less those that pause. */
  int mayStart(TaskQueue queue) {
    return queue.returned.size() + permitted.get(queue).size();
  }

  int permitted() {
    return permitted.size();
  }

  /** Forgets the turns of queues that cannot use them, and counts all waiting tasks with one. */
  int keep(Collection<TaskQueue> near, Predicate<TaskQueue> open) {
    int again = 0;
    for (TaskQueue queue : near) {
      if (open.test(queue)) {
        again += queue.returned.size() + queue.pausing.size();
      } else {
        forget(queue);
      }
    }
    return again + permitted.size();
  }

  /** Answers whether it had any permit. */
  boolean forget(TaskQueue queue) {
    return !permitted.removeAll(queue).isEmpty();
  }

  void left(TaskQueue queue, TaskRef task) {
    if (!permitted.remove(queue, task) && asked.stream().anyMatch(each -> task.equals(each.task))) {
      gone.add(task);
    }
  }

  void giveUp() {
    List<TaskQueue> queues = List.copyOf(permitted.keySet());
    permitted.clear();
    queues.forEach(queue -> queue.lanePart.waiting().update(queue));
  }

  void granted(int count, Predicate<TaskQueue> stillNear) {
    for (Listed each : asked.subList(0, Math.min(count, asked.size()))) {
      if (each.queue != null
          && each.task != null
          && !gone.contains(each.task)
          && stillNear.test(each.queue)) {
        permitted.put(each.queue, each.task);
        anyItemPermitted |= each.turn.item() != Turn.NO_ITEM;
      }
    }
  }

  /**
   * The turns to ask for; null if no task has an item, so that any order will do.
   *
   * @param lacking how many tasks have had their turn under an earlier owner, and lack a permit
   */
  @Nullable List<Turn> ask(
      LimitedQueues queues, Predicate<TaskQueue> open, int lacking, int limit) {
    List<Listed> all = new ArrayList<>();
    again(queues.near, open, Math.min(lacking, limit)).forEach(turn -> all.add(new Listed(turn)));
    asked = List.of();
    gone.clear();
    anyItemPermitted &= !permitted.isEmpty();
    if (hasOnlyTasksWithoutItems(queues, all)) {
      return null;
    }
    queues.near.forEach(queue -> list(queue, open.test(queue), limit, all));
    queues.farTurns().forEach(turn -> all.add(new Listed(turn)));
    all.sort(Comparator.comparing(Listed::turn, Turn.ORDER));
    asked = all.stream().filter(each -> each.turn.state() == Turn.State.READY).toList();
    return all.stream().map(Listed::turn).toList();
  }

  private boolean hasOnlyTasksWithoutItems(LimitedQueues queues, List<Listed> again) {
    List<TaskQueue> near =
        queues.near.stream().filter(queue -> unclaimedIn(queue) > 0 && !queue.cancelling).toList();
    return (!near.isEmpty() || !queues.allNear())
        && !anyItemPermitted
        && !queues.mayHaveFarItems()
        && near.stream().allMatch(queue -> itemAt(queue, 0) == Turn.NO_ITEM)
        && again.stream().allMatch(each -> each.turn.equals(AGAIN));
  }

  private static long unclaimedIn(TaskQueue queue) {
    return queue.waiting() - queue.returned.size() - queue.pausing.size();
  }

  /**
   * The turns of tasks that have started before. Each keeps its item's place, as a restored shard
   * may have started a later item than the others have come to.
   */
  private List<Turn> again(Collection<TaskQueue> queues, Predicate<TaskQueue> open, int count) {
    if (count <= 0) {
      return List.of();
    }
    List<Turn> turns = new ArrayList<>();
    queues.stream()
        .filter(open)
        .sorted(Comparator.comparingInt(this::priorityOf).reversed())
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

  private Turn turnAgainOf(TaskQueue queue, long index) {
    Long item = queue.load(index).spec().itemInOrder();
    return item == null ? AGAIN : new Turn(priorityOf(queue), item, Turn.State.READY);
  }

  /** An item that stands behind a higher one in its queue shares that one's place. */
  private void list(TaskQueue queue, boolean open, int limit, List<Listed> all) {
    long unclaimed = unclaimedIn(queue);
    if (!open && !queue.cancelling && unclaimed < queue.waiting()) {
      // Its retries have given up their permits, and other shards may hear of a release sooner.
      Turn own = turnOf(queue, AGAIN.item(), Turn.State.KEPT_BACK);
      all.add(new Listed(own.at(AGAIN.priority(), own.item(), own.state())));
    }
    if (unclaimed == 0 || queue.cancelling) {
      return;
    }
    if (!open) {
      all.add(new Listed(turnOf(queue, itemAt(queue, 0), Turn.State.KEPT_BACK)));
      return;
    }
    int had = permitted.get(queue).size();
    int most = had + Math.min(limit, MOST_LISTED);
    Turn last =
        turnOf(queue, queue.items != null ? Turn.NO_ITEM : Long.MIN_VALUE, Turn.State.READY);
    if (queue.items != null) {
      queue
          .items
          .ready()
          .limit(most)
          .mapToObj(index -> new TaskRef(queue.id, index))
          .filter(task -> !permitted.containsEntry(queue, task))
          .forEach(task -> all.add(new Listed(last, queue, task)));
      return;
    }
    List<OpenTask> tasks = queue.firstUnclaimed(most + 1);
    if (had >= MOST_LISTED && tasks.size() <= had) {
      // All on the heap have permits. If they wait for one large peer, other queues must not.
      most -= had;
      unclaimed -= had;
      tasks = queue.unclaimedAfter(Iterables.getLast(permitted.get(queue)), most + 1);
    }
    long item = last.item();
    for (int i = 0; i < tasks.size(); i++) {
      OpenTask task = tasks.get(i);
      item = Math.max(item, Turn.itemOf(task.spec()));
      if (i < most && !permitted.containsEntry(queue, task.ref())) {
        all.add(new Listed(last.at(last.priority(), item, Turn.State.READY), queue, task.ref()));
      }
    }
    if (unclaimed > Math.min(most, tasks.size())) {
      all.add(new Listed(last.at(last.priority(), item, Turn.State.UNLISTED)));
    }
  }

  /** The turn of the queue's first task that lacks a permit; null if none does. */
  @Nullable Turn nextOf(TaskQueue queue, boolean open) {
    if (!open) {
      forget(queue);
    }
    int had = permitted.get(queue).size();
    long due = open && queue.items != null ? queue.items.readyTasks() : unclaimedIn(queue);
    if (queue.cancelling || had >= due) {
      return null;
    }

    return turnOf(queue, itemAt(queue, had), open ? Turn.State.UNLISTED : Turn.State.KEPT_BACK);
  }

  /** That of an unclaimed task, or a lower one if it would take long to find. */
  private static long itemAt(TaskQueue queue, int place) {
    if (queue.items != null) {
      return Turn.NO_ITEM;
    }
    List<OpenTask> first = queue.firstUnclaimed(place + 1);
    return first.isEmpty() ? Long.MIN_VALUE : Turn.itemOf(first.getLast().spec());
  }

  /** Shards hear at different times that a job has ended, a time has come or a peer has joined. */
  private Turn turnOf(TaskQueue queue, long item, Turn.State state) {
    QueueKey key = queue.key();
    List<Object> kind =
        List.of(
            key.shape(),
            key.after().stream().map(Dependency::job).toList(),
            key.beginAtMs(),
            key.heldIn() != null);
    boolean onlyLacksAPeer = state == Turn.State.KEPT_BACK && queue.open();
    Integer waits =
        atLevel8.getAsBoolean() && !onlyLacksAPeer
            ? hashOf(List.copyOf(kind.subList(1, kind.size())))
            : null;
    return new Turn(priorityOf(queue), item, hashOf(kind), state, waits);
  }

  private static Integer hashOf(List<Object> parts) {
    return Hashing.murmur3_32_fixed().hashBytes(Codec.PLAIN.encode(parts)).asInt();
  }
}
