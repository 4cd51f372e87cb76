package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.allot.env.Countdown;
import dev.allot.lane.Lane;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.queue.Unfinished;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a lane has room for tasks that a shard has refused. Each shard takes only an
 * equal part of {@code max_waiting} by itself, and keys do not fall evenly.
 */
final class SpareRoom {
  private final RpcClient rpc;

  /** The lanes that are being counted. A flood of refused requests costs one count at a time. */
  private final Set<Integer> counting = new HashSet<>();

  private final ListMultimap<Integer, Consumer<Room>> askers = ArrayListMultimap.create();

  /** What a count has found, less what was given out since. */
  static final class Room {
    private final Map<Integer, Long> waiting = new HashMap<>();
    private long left;
    private boolean onlyFollowers = true;

    /** Gives how many tasks the shard may have with one more; null if the lane is full. */
    @Nullable Long takeOn(int shard) {
      // A lane that is full of followers must still take what they wait for.
      boolean mustTake = onlyFollowers && waiting.getOrDefault(shard, 0L) == 0;
      return left-- > 0 || mustTake ? waiting.merge(shard, 1L, Long::sum) : null;
    }
  }

  SpareRoom(RpcClient rpc) {
    this.rpc = rpc;
  }

  void find(Lane lane, Consumer<Room> then) {
    askers.put(lane.id(), then);
    if (counting.add(lane.id())) {
      count(lane);
    }
  }

  private void count(Lane lane) {
    List<Consumer<Room>> due = askers.removeAll(lane.id());
    Room room = new Room();
    room.left = lane.maxWaiting();
    Request request = new Request.CountUnfinished(List.of(lane.id()), null);
    Countdown answers =
        new Countdown(
            lane.shards().size(),
            () -> {
              room.onlyFollowers &= room.left <= 0;
              due.forEach(asker -> asker.accept(room));
              if (askers.containsKey(lane.id())) {
                count(lane);
              } else {
                counting.remove(lane.id());
              }
            });
    for (int shard : lane.shards()) {
      Consumer<Long> onCount =
          waiting -> {
            room.waiting.put(shard, waiting);
            room.left -= waiting;
            answers.done();
          };
      rpc.call(
          shard,
          request,
          0,
          Response.Counted.class,
          answer -> {
            room.onlyFollowers &=
                answer.lanes().stream()
                    .allMatch(
                        count -> count.waiting() == requireNonNullElse(count.awaitingJobs(), 0L));
            onCount.accept(answer.lanes().stream().mapToLong(Unfinished::waiting).sum());
          },
          _ -> onCount.accept(lane.maxWaitingOn(shard)));
    }
  }
}
