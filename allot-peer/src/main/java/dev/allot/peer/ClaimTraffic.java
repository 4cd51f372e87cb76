package dev.allot.peer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Reads the orders or reports that can wait as bulk work, so that others pass them. A lane that
 * churns through short tasks has thousands on their way, which would be ahead of any other task at
 * every hop.
 *
 * <p>All that wait share one queue, as lanes' shares are steered by the claims that each has in
 * transit. The messages of one sender about one shard keep their order, since a worker gives back a
 * claim that a later one has overtaken.
 */
final class ClaimTraffic {
  /** A lane churns from so many starts, or ends, in a second on this peer. */
  static final int CHURN = 200;

  /** Beyond this many tasks, messages are read as they come, which slows their senders. */
  static final int MOST_HELD = 100_000;

  /** New tasks would only lengthen the backlog of a peer that cannot keep up with these. */
  private static final double WEIGHT = 8;

  private final Loop loop;
  private final Map<Stream, Deque<Runnable>> held = new HashMap<>();
  private Multiset<Integer> thisSecond = HashMultiset.create();
  private Multiset<Integer> lastSecond = HashMultiset.create();
  private long second;
  private int heldTasks;

  private record Stream(PeerId from, int shard) {}

  ClaimTraffic(Loop loop) {
    this.loop = loop;
  }

  /** Runs {@code read}, now or later, for a message about these tasks. */
  <T> void receive(PeerId from, int shard, List<T> tasks, Predicate<T> mayWait, Runnable read) {
    Stream stream = new Stream(from, shard);
    // Every task is tested, as that may count it.
    boolean canWait =
        tasks.isEmpty()
            ? held.containsKey(stream)
            : tasks.stream().filter(mayWait).toList().size() == tasks.size();
    if (canWait && heldTasks < MOST_HELD) {
      hold(stream, Math.max(1, tasks.size()), read);
      return;
    }
    Deque<Runnable> earlier = held.remove(stream);
    while (earlier != null && !earlier.isEmpty()) {
      earlier.remove().run();
    }
    read.run();
  }

  private void hold(Stream stream, int tasks, Runnable read) {
    Deque<Runnable> queue = held.computeIfAbsent(stream, _ -> new ArrayDeque<>());
    queue.add(read);
    heldTasks += tasks;
    loop.inBulk(
        this,
        WEIGHT,
        () -> {
          heldTasks -= tasks;
          Runnable first = queue.poll();
          if (first != null) {
            if (queue.isEmpty()) {
              held.remove(stream);
            }
            first.run();
          }
        });
  }

  /** Counts one more task of the lane. */
  boolean churns(int lane) {
    long now = loop.nowMs() / 1000;
    if (now != second) {
      lastSecond = now == second + 1 ? thisSecond : HashMultiset.create();
      thisSecond = HashMultiset.create();
      second = now;
    }
    return thisSecond.add(lane, 1) >= CHURN || lastSecond.count(lane) >= CHURN;
  }
}
