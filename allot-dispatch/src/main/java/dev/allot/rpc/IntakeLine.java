package dev.allot.rpc;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.Shard;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.store.AbsentRows;
import dev.allot.shard.store.CommitWindow;
import dev.allot.shard.store.RowKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One lane's submissions at this peer's {@link Intake}. */
final class IntakeLine {
  // A small call delays nobody, while its lane has little on its way to the disks.
  private static final int QUIET_CALL = 16;
  private static final int QUIET_UNCOMMITTED = 100;

  /** A flood's keys must not fill the threads that seek them. */
  private static final int MOST_COST_SOUGHT = 4_000;

  /** The threads that seek keys may be busy with a slow disk. */
  private static final long SEARCH_PATIENCE_MICROS = 20_000;

  final int lane;

  /** Its part of the intake, among the lanes that use it. */
  double share = 1;

  /** When it may next be served, in the virtual time of start-time fair queueing. */
  double startTag;

  long heldCost;
  long uncommittedCost;

  /** The heap of its calls, held or uncommitted. */
  long bytes;

  /** By shard, so that one whose disks are slow holds up no other. */
  private final Map<Shard, Deque<Call>> held = new LinkedHashMap<>();

  record CallId(PeerId from, long id) {}

  record Call(
      CallId id,
      Shard shard,
      List<NewTask> tasks,
      int cost,
      long cameAtMicros,
      long expiresAtMs,
      AbsentRows.@Nullable Search keys,
      Consumer<Response> reply) {
    boolean ready(long nowMicros) {
      return keys == null || keys.done() || nowMicros - cameAtMicros > SEARCH_PATIENCE_MICROS;
    }
  }

  IntakeLine(int lane) {
    this.lane = lane;
  }

  /** Divides the intake down the weight tree, among the lanes that have a line. */
  static void share(Collection<IntakeLine> lines, LaneTree tree) {
    Set<Integer> counted = new HashSet<>();
    Map<Integer, Double> weightUnder = new HashMap<>();
    for (IntakeLine line : lines) {
      for (Lane lane = tree.get(line.lane);
          lane.id() != Lane.ROOT && counted.add(lane.id());
          lane = tree.get(lane.parent())) {
        weightUnder.merge(lane.parent(), lane.weight(), Double::sum);
      }
    }
    for (IntakeLine line : lines) {
      line.share = 1;
      for (Lane lane = tree.get(line.lane);
          lane.id() != Lane.ROOT;
          lane = tree.get(lane.parent())) {
        line.share *= lane.weight() / weightUnder.getOrDefault(lane.parent(), lane.weight());
      }
    }
  }

  boolean quietWith(int cost) {
    return heldCost == 0 && cost <= QUIET_CALL && uncommittedCost < QUIET_UNCOMMITTED;
  }

  /** Has other threads look up the keys of a call that is to be held, if that is worth it. */
  AbsentRows.@Nullable Search seekKeys(Shard shard, List<NewTask> tasks, Runnable onDone) {
    if (heldCost > MOST_COST_SOUGHT) {
      return null;
    }
    List<byte[]> keys =
        tasks.stream()
            .map(task -> RowKeys.key(task.lane(), requireNonNull(task.spec().key())))
            .toList();
    return shard.coldReads().absent.seek(keys, onDone);
  }

  /** Whether most of the shards that it has calls for have none of its tasks waiting. */
  boolean starved() {
    return 2 * held.keySet().stream().filter(shard -> shard.tasks().waitingIn(lane) == 0).count()
        > held.size();
  }

  void hold(Call call) {
    held.computeIfAbsent(call.shard(), _ -> new ArrayDeque<>()).add(call);
    heldCost += call.cost();
  }

  /** The oldest call that is ready, and whose shard's window passes the test. */
  @Nullable Call next(Predicate<CommitWindow> room, long nowMicros) {
    Call oldest = null;
    for (Deque<Call> calls : held.values()) {
      Call first = calls.getFirst();
      if (first.ready(nowMicros)
          && room.test(first.shard().tasks().window())
          && (oldest == null || first.expiresAtMs() < oldest.expiresAtMs())) {
        oldest = first;
      }
    }
    return oldest;
  }

  /** It must be the first for its shard. */
  void remove(Call call) {
    held.computeIfPresent(
        call.shard(),
        (_, calls) -> {
          heldCost -= calls.removeFirst().cost();
          return calls.isEmpty() ? null : calls;
        });
  }

  /** Takes out each shard's first calls, for as long as they pass the test. */
  List<Call> removeWhile(Predicate<Call> test) {
    List<Call> removed = new ArrayList<>(0);
    held.values().forEach(calls -> calls.stream().takeWhile(test).forEach(removed::add));
    removed.forEach(this::remove);
    return removed;
  }
}
