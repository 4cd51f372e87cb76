package dev.allot.shard.queue;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultiset;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The queues in which a limited job's tasks wait on one shard. Each task may have its own, so only
 * the first few are <em>near</em>: they alone ask for permits, and are looked at with each change.
 * The others keep the permits that they have.
 */
final class LimitedQueues {
  private static final int MOST_NEAR = 32;

  /** Besides those, as the first ones may all wait for a peer that later ones do not need. */
  private static final int NEAR_OF_EACH_SHAPE = 4;

  private static final int MOST_KEPT_BACK_LISTED = 1_000;
  private static final int SORTED_PER_STEP = 100;

  private static final Comparator<Far> ORDER =
      Comparator.comparing(Far::turn, Turn.ORDER).thenComparingLong(each -> each.queue.id);

  /** A queue as it was when it was sorted. Its limit is 0 if it was kept back. */
  private record Far(TaskQueue queue, Turn turn, int limit) {}

  /** Stands for the turn of a queue that asks for none. */
  private static final Turn NONE = new Turn(0, Turn.NO_ITEM, Turn.State.KEPT_BACK);

  /** The oldest first, as they take their turns in the order in which they get permits. */
  final Set<TaskQueue> near = new TreeSet<>(Comparator.comparingLong(queue -> queue.id));

  /** They have changed, and the next report finds their places. */
  private final SequencedSet<TaskQueue> unsorted = new LinkedHashSet<>();

  private final Map<TaskQueue, Far> far = new LinkedHashMap<>();
  private final NavigableSet<Far> ready = new TreeSet<>(ORDER);
  private final SetMultimap<Shape, Far> readyByShape =
      Multimaps.newSetMultimap(new LinkedHashMap<>(), () -> new TreeSet<>(ORDER));
  private final NavigableSet<Far> keptBack = new TreeSet<>(ORDER);
  private final TreeMultiset<Integer> farLimits = TreeMultiset.create();

  private final Function<TaskQueue, @Nullable Turn> nextTurn;
  private int farWithItem;

  LimitedQueues(Function<TaskQueue, @Nullable Turn> nextTurn) {
    this.nextTurn = nextTurn;
  }

  boolean mayHaveFarItems() {
    return farWithItem > 0 || !sorted();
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
      farWithItem -= known.turn.item() == Turn.NO_ITEM ? 0 : 1;
    }
    unsorted.remove(queue);
    return near.remove(queue);
  }

  /** For when other peers fit their tasks, or their permits are gone. */
  void sortAgain() {
    List<TaskQueue> all = List.copyOf(far.keySet());
    all.forEach(this::remove);
    unsorted.addAll(all);
  }

  boolean sorted() {
    return unsorted.isEmpty();
  }

  void sortSome() {
    for (int i = 0; i < SORTED_PER_STEP && !unsorted.isEmpty(); i++) {
      moveFar(unsorted.getFirst());
    }
  }

  /** Brings the first ones near, once all are sorted. Answers with those that were near before. */
  List<TaskQueue> advance() {
    List<TaskQueue> before = List.copyOf(near);
    before.stream().filter(queue -> !hasStarted(queue)).forEach(this::moveFar);
    List<Far> first = new ArrayList<>(ready.stream().limit(MOST_NEAR).toList());
    for (Collection<Far> alike : readyByShape.asMap().values()) {
      alike.stream().limit(NEAR_OF_EACH_SHAPE).forEach(first::add);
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
      return List.of(new Turn(Integer.MAX_VALUE, Long.MIN_VALUE, Turn.State.UNLISTED));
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

  private void moveFar(TaskQueue queue) {
    remove(queue);
    Turn turn = nextTurn.apply(queue);
    Far place =
        new Far(queue, requireNonNullElse(turn, NONE), queue.open() ? queue.maxRunning() : 0);
    farWithItem += place.turn.item() == Turn.NO_ITEM ? 0 : 1;
    far.put(queue, place);
    farLimits.add(place.limit);
    if (turn != null && turn.state() == Turn.State.UNLISTED) {
      ready.add(place);
      readyByShape.put(queue.key().shape(), place);
    } else if (turn != null) {
      keptBack.add(place);
    }
  }

  /** Such tasks go first, and keep their permits. */
  private static boolean hasStarted(TaskQueue queue) {
    return !queue.returned.isEmpty() || !queue.pausing.isEmpty();
  }
}
