package dev.allot.gateway.forecast;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import dev.allot.api.Job;
import dev.allot.gateway.forecast.Rivals.Rival;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.queue.QueueWork;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * When jobs will end if no new work comes. A job ends once the slots now in use have done its work
 * and all that its rivals get done meanwhile: other jobs of its lane, which take turns with it, and
 * other lanes, which keep their ratio to its lane until they run out. That is worked out under the
 * best and the worst guesses at what is unknown, and told only if the two are close.
 */
final class Forecast {
  static final double NEVER_MS = 1e15;

  /** The middle of the two is then within 25% of the earlier. */
  private static final double MOST_SPREAD = 1.5;

  private static final double SLACK_MS = 3_000;

  /** The work for a lane grows with the square of its batches. */
  private static final int MOST_BATCHES_OF_A_LANE = 100;

  private static final int HALVINGS = 16;

  private final View view;
  private final LaneTree tree;
  private final long atMs;
  private final Map<Shape, Batch.Room> rooms = new HashMap<>();
  private final Map<Integer, List<Batch>> lanes = new LinkedHashMap<>();
  private final Map<Integer, Double> dues = new HashMap<>();
  private final List<Guess> guesses = new ArrayList<>();

  /** What each lane is taken to have, and to need. */
  private record Guess(boolean atWorst, Map<Integer, Rival> lanes, Rivals all, double poolSlots) {}

  Forecast(List<QueueWork> queues, View view, long atMs) {
    this.view = view;
    this.atMs = atMs;
    tree = view.poolConfig().lanes();
    Map<QueueKey, List<QueueWork>> parts =
        queues.stream()
            .filter(queue -> tree.has(queue.key().lane()))
            .collect(groupingBy(QueueWork::key, LinkedHashMap::new, toList()));
    parts.forEach(
        (key, its) -> {
          lanes.computeIfAbsent(key.lane(), _ -> new ArrayList<>()).add(new Batch(its, room(key)));
          dues.put(key.lane(), its.getFirst().laneDue());
        });
    double slotsInUse =
        lanes.values().stream().flatMap(List::stream).mapToDouble(b -> b.slots).sum();
    // Dues come by gossip, so for a moment after a lane has run out they leave slots over.
    double slotsDue =
        lanes.values().stream().flatMap(List::stream).anyMatch(this::takesAnySlot)
            ? view.members().stream().filter(Member::takesTasks).mapToDouble(Member::slots).sum()
            : 0;
    for (boolean atWorst : List.of(false, true)) {
      // A lane that is not at its share may be on its way there, or be kept from it.
      for (boolean byDue : List.of(false, true)) {
        Map<Integer, Rival> guessed =
            new LinkedHashMap<>(Maps.asMap(lanes.keySet(), id -> laneAsRival(id, byDue, atWorst)));
        double poolSlots =
            Doubles.max(
                slotsInUse,
                byDue ? slotsDue : 0,
                guessed.values().stream().mapToDouble(Rival::slots).sum());
        guesses.add(
            new Guess(atWorst, guessed, new Rivals(List.copyOf(guessed.values())), poolSlots));
      }
    }
  }

  private boolean takesAnySlot(Batch batch) {
    return batch.waiting > 0
        && !batch.held
        && batch.room.mostSlots() >= NEVER_MS
        && capOf(batch.key.lane()) == Lane.NO_CAP;
  }

  /** Null if it cannot be told. */
  @Nullable Long endOf(Job job) {
    Lane lane = tree.leaf(job.lane());
    List<Batch> batches = lane == null ? List.of() : lanes.getOrDefault(lane.id(), List.of());
    List<Batch> own = batches.stream().filter(each -> each.key.job().equals(job.job())).toList();
    if (own.isEmpty()
        || batches.size() > MOST_BATCHES_OF_A_LANE
        || !own.stream().allMatch(Forecast::underWay)) {
      return null;
    }
    double bestMs = NEVER_MS;
    double worstMs = 0;
    for (Guess guess : guesses) {
      double ms = own.stream().mapToDouble(each -> leftMs(each, batches, guess)).max().orElse(0);
      bestMs = Math.min(bestMs, ms);
      worstMs = Math.max(worstMs, ms);
    }
    return worstMs >= NEVER_MS || worstMs > MOST_SPREAD * bestMs + SLACK_MS
        ? null
        : Long.valueOf(atMs + Math.round((bestMs + worstMs) / 2));
  }

  private static boolean underWay(Batch batch) {
    return batch.timed && !batch.held && (batch.waiting == 0 || batch.room.mostSlots() > 0);
  }

  private double leftMs(Batch own, List<Batch> lane, Guess guess) {
    double lastMs = own.lastTaskMs(guess.atWorst);
    double work = own.work(own.waiting, guess.atWorst);
    if (!guess.atWorst) {
      return Math.max(lastMs, untilDoneMs(own, work, lane, guess));
    }
    if (own.waiting == 0) {
      return lastMs * own.running * own.room.width() / Math.max(own.slots, 1 / NEVER_MS);
    }
    // At the last start, the other running tasks are about half done.
    double beforeLast = Math.max(0, work - own.slots * own.lastTaskMs(false) / 2);
    double untilLastMs = untilDoneMs(own, beforeLast, lane, guess);
    // What others leave may be of no use to it.
    return lastMs
        + Math.max(untilLastMs, own.room.confined() ? beforeLast / Math.max(own.slots, 1e-9) : 0);
  }

  private double untilDoneMs(Batch own, double work, List<Batch> lane, Guess guess) {
    Rival ownLane = requireNonNull(guess.lanes.get(own.key.lane()));
    if (ownLane.slots() <= 0) {
      return NEVER_MS;
    }
    Rivals inLane =
        new Rivals(
            lane.stream()
                .filter(other -> other != own)
                .map(other -> jobAsRival(other, own, guess.atWorst))
                .toList());
    double cap = capOf(own.key.lane());
    double ms =
        firstFixedPoint(
            withinMs -> {
              double laneWork = work + inLane.workWithin(withinMs);
              double laneMs = laneWork / ownLane.slots();
              double others = guess.all.workWithin(laneMs) - ownLane.workWithin(laneMs);
              return Math.max((laneWork + others) / guess.poolSlots, laneWork / cap);
            });
    return own.waiting == 0 ? ms : Math.max(ms, work / own.room.mostSlots());
  }

  /** The time that suffices for all that must be done within it. */
  private static double firstFixedPoint(DoubleUnaryOperator neededMs) {
    double low = 1;
    double high = NEVER_MS;
    for (int step = 0; step < HALVINGS; step++) {
      double middle = Math.sqrt(low * high);
      boolean suffices = neededMs.applyAsDouble(middle) <= middle;
      low = suffices ? low : middle;
      high = suffices ? middle : high;
    }
    return high;
  }

  /**
   * Jobs of one priority and shape share slot-time, so the other does at most as much work as this
   * one. Different shapes start tasks in turn.
   */
  private static Rival jobAsRival(Batch other, Batch own, boolean atWorst) {
    int ahead = Integer.compare(other.key.priority(), own.key.priority());
    boolean mayStart =
        own.waiting > 0 && ahead >= 0 && (!other.held || (atWorst && !awaits(other.key, own.key)));
    boolean shares = mayStart && ahead == 0 && other.key.shape().equals(own.key.shape());
    long waiting = other.stream && other.waiting > 0 && ahead == 0 ? own.waiting : other.waiting;
    long starts = !mayStart ? 0 : ahead > 0 || shares ? waiting : Math.min(waiting, own.waiting);
    double slots =
        Math.min(other.slots + (double) starts * other.room.width(), other.room.mostSlots());
    boolean endless = other.stream && (other.waiting == 0 || ahead > 0);
    double work = endless ? NEVER_MS : other.work(starts, atWorst);
    if (shares && !endless) {
      double even = Math.min(other.stream ? NEVER_MS : work, own.work(own.waiting, atWorst));
      work = atWorst ? Math.max(even, other.work(0, true)) : even;
    }
    return new Rival(Math.max(slots, other.slots), work);
  }

  private static boolean awaits(QueueKey later, QueueKey first) {
    return later.after().stream()
        .anyMatch(job -> job.lane() == first.lane() && job.job().equals(first.job()));
  }

  private Rival laneAsRival(int id, boolean byDue, boolean atWorst) {
    double slots = 0;
    double work = 0;
    for (Batch batch : requireNonNull(lanes.get(id))) {
      boolean starts = batch.room.mostSlots() > 0 && (atWorst || !batch.held);
      slots += batch.slots;
      work += batch.stream ? NEVER_MS : batch.work(starts ? batch.waiting : 0, atWorst);
    }
    return new Rival(byDue ? requireNonNull(dues.get(id)) : slots, work);
  }

  private double capOf(int lane) {
    return tree.capsOn(lane).stream().mapToInt(Lane::cap).min().orElse(Lane.NO_CAP);
  }

  private Batch.Room room(QueueKey key) {
    Batch.Room room =
        rooms.computeIfAbsent(
            key.shape()
                .inLaneOf(tree.accountOf(key.lane()))
                .within(
                    PoolConfig.fenceOf(
                        tree.get(key.lane()).path(), view.poolConfig().joinTokens())),
            this::measure);
    double most = key.maxRunning() == 0 ? NEVER_MS : (double) key.maxRunning() * room.width();
    boolean paused = view.poolConfig().pauses(key.lane());
    return new Batch.Room(
        room.width(), paused ? 0 : Math.min(most, room.mostSlots()), room.confined());
  }

  private Batch.Room measure(Shape shape) {
    List<Member> peers =
        view.members().stream().filter(peer -> peer.takesTasks() && peer.slots() > 0).toList();
    List<Member> fitting = peers.stream().filter(shape::fits).toList();
    int width =
        shape.members() * fitting.stream().mapToInt(shape::slotsOn).min().orElse(shape.slots());
    if (fitting.size() == peers.size() && width == 1 && shape.slowable()) {
      // Claims on their way to workers count among the slots in use, which may so exceed the
      // pool's.
      return new Batch.Room(width, NEVER_MS, false);
    }
    long tasks = fitting.stream().mapToLong(peer -> tasksOn(peer, shape)).sum();
    return new Batch.Room(width, (double) tasks * width, true);
  }

  private static int tasksOn(Member peer, Shape shape) {
    return shape.devices().entrySet().stream()
        .mapToInt(need -> peer.devices().getOrDefault(need.getKey(), 0) / need.getValue())
        .reduce(peer.slots() / shape.slotsOn(peer), Math::min);
  }
}
