package dev.allot.shard.queue;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultiset;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The queues in which a limited job's tasks wait on one shard. Each task may have its own, so only
 * the first few are <em>near</em>: they alone get permits, and are looked at with each change.
 */
final class LimitedQueues {
  private static final int MOST_NEAR = 32;

  /** Besides those, as the first ones may all wait for a peer that later ones do not need. */
  private static final int NEAR_OF_EACH_SHAPE = 4;

  /** No more come near while this many have permits that they cannot use yet. */
  private static final int MOST_PERMITTED = 1_000;

  private static final int MOST_KEPT_BACK_LISTED = 1_000;
  private static final int SORTED_PER_STEP = 100;

  private static final Comparator<Far> ORDER =
      Comparator.comparing(Far::turn, Turn.ORDER).thenComparingLong(each -> each.queue.id);

  /** A queue as it was when it was sorted. Its limit is 0 if it was kept back. */
  private record Far(TaskQueue queue, Turn turn, int limit, boolean withoutItem) {}

  /** The oldest first, as they take their turns in the order in which they get permits. */
  final Set<TaskQueue> near = new TreeSet<>(Comparator.comparingLong(queue -> queue.id));

  /** They have changed, and the next report finds their places. */
  private final SequencedSet<TaskQueue> unsorted = new LinkedHashSet<>();

  private final Map<TaskQueue, Far> far = new HashMap<>();
  private final NavigableSet<Far> ready = new TreeSet<>(ORDER);
  private final SetMultimap<Shape, Far> readyByShape =
      Multimaps.newSetMultimap(new LinkedHashMap<>(), () -> new TreeSet<>(ORDER));
  private final NavigableSet<Far> keptBack = new TreeSet<>(ORDER);
  private final TreeMultiset<Integer> farLimits = TreeMultiset.create();

  private int farWithoutItem;

  boolean anyFarWithoutItem() {
    return farWithoutItem > 0;
  }

  boolean isEmpty() {
    return near.isEmpty() && allNear();
  }

  int size() {
    return near.size() + far.size() + unsorted.size();
  }

  boolean allNear() {
    return far.isEmpty() && unsorted.isEmpty();
  }

  /** Answers whether the queue is near, or was. It reads no row. */
  boolean changed(TaskQueue queue) {
    if (queue.waiting() == 0) {
      return remove(queue);
    }
    if (near.contains(queue)) {
      return true;
    }
    remove(queue);
    boolean comesNear = hasStarted(queue) || (near.size() < MOST_NEAR && allNear());
    (comesNear ? near : unsorted).add(queue);
    return comesNear;
  }

  /** Answers whether it was near. */
  boolean remove(TaskQueue queue) {
    Far known = far.remove(queue);
    if (known != null) {
      ready.remove(known);
      readyByShape.remove(queue.key().shape(), known);
      keptBack.remove(known);
      farLimits.remove(known.limit);
      farWithoutItem -= known.withoutItem ? 1 : 0;
    }
    unsorted.remove(queue);
    return near.remove(queue);
  }

  /** For when other peers fit their tasks. */
  void sortAgain() {
    unsorted.addAll(ready.stream().map(Far::queue).toList());
    unsorted.addAll(keptBack.stream().map(Far::queue).toList());
  }

  boolean sorted() {
    return unsorted.isEmpty();
  }

  void sortSome(Predicate<TaskQueue> open) {
    for (int i = 0; i < SORTED_PER_STEP && !unsorted.isEmpty(); i++) {
      moveFar(unsorted.getFirst(), open);
    }
  }

  /** Brings the first ones near, once all are sorted. Answers with those that were near before. */
  List<TaskQueue> advance(Predicate<TaskQueue> open, Predicate<TaskQueue> permitted) {
    List<TaskQueue> before = List.copyOf(near);
    int room = MOST_PERMITTED;
    for (TaskQueue queue : before) {
      if (permitted.test(queue)) {
        room--;
      } else if (!hasStarted(queue)) {
        moveFar(queue, open);
      }
    }
    List<Far> first =
        new ArrayList<>(ready.stream().limit(Math.clamp(room, 0, MOST_NEAR)).toList());
    if (room > 0) {
      for (Collection<Far> alike : readyByShape.asMap().values()) {
        alike.stream().limit(NEAR_OF_EACH_SHAPE).forEach(first::add);
      }
    }
    for (Far each : first) {
      remove(each.queue);
      near.add(each.queue);
    }
    return before;
  }

  /** What a report says of the others: none may pass the first that is, or may be, ready. */
  List<Turn> farTurns() {
    if (!sorted()) {
      return List.of(new Turn(Integer.MAX_VALUE, Long.MIN_VALUE, 0, Turn.State.UNLISTED));
    }
    List<Turn> turns = new ArrayList<>();
    keptBack.stream()
        .takeWhile(each -> ready.isEmpty() || ORDER.compare(each, ready.getFirst()) < 0)
        .limit(MOST_KEPT_BACK_LISTED)
        .forEach(each -> turns.add(each.turn));
    if (!ready.isEmpty()) {
      turns.add(ready.getFirst().turn);
    }
    return turns;
  }

  /** The lowest limit of those that wait for nothing else, or 0. */
  int limit() {
    Integer ofFar = farLimits.elementSet().higher(0);
    int least = ofFar == null ? 0 : ofFar;
    for (TaskQueue queue : near) {
      if (queue.open() && (least == 0 || queue.maxRunning() < least)) {
        least = queue.maxRunning();
      }
    }
    return least;
  }

  private void moveFar(TaskQueue queue, Predicate<TaskQueue> open) {
    remove(queue);
    boolean isReady = open.test(queue) && (queue.items == null || queue.ready() > 0);
    Turn turn = ItemTurns.firstOf(queue, isReady ? Turn.State.UNLISTED : Turn.State.KEPT_BACK);
    boolean withoutItem = turn.item() == Long.MIN_VALUE && !queue.cancelling && !queue.skipping;
    Far place = new Far(queue, turn, queue.open() ? queue.maxRunning() : 0, withoutItem);
    farWithoutItem += withoutItem ? 1 : 0;
    far.put(queue, place);
    farLimits.add(place.limit);
    if (isReady && !queue.cancelling) {
      ready.add(place);
      readyByShape.put(queue.key().shape(), place);
    } else if (!queue.cancelling) {
      keptBack.add(place);
    }
  }

  /** Such tasks go first, and keep their permits. */
  private static boolean hasStarted(TaskQueue queue) {
    return !queue.returned.isEmpty() || !queue.pausing.isEmpty();
  }
}
