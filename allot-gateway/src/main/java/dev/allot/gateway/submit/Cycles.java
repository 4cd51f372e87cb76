package dev.allot.gateway.submit;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.allot.api.Reply;
import dev.allot.gateway.job.Homes;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.shard.model.JobRef;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds jobs that wait for each other. */
final class Cycles {
  private Cycles() {}

  /** The jobs that are in a cycle of waits, or behind one. */
  static Set<JobRef> stuckIn(SetMultimap<JobRef, JobRef> waits) {
    SetMultimap<JobRef, JobRef> left = HashMultimap.create(waits);
    SetMultimap<JobRef, JobRef> followers = Multimaps.invertFrom(waits, HashMultimap.create());
    Deque<JobRef> free = new ArrayDeque<>(Sets.difference(followers.keySet(), waits.keySet()));
    while (!free.isEmpty()) {
      JobRef job = free.remove();
      for (JobRef follower : followers.get(job)) {
        if (left.remove(follower, job) && !left.containsKey(follower)) {
          free.add(follower);
        }
      }
    }
    return left.keySet();
  }

  /** Reads the waits of these jobs, of those that they wait for, and so on. */
  static void follow(
      Homes homes, LaneTree lanes, Set<JobRef> from, Reply<SetMultimap<JobRef, JobRef>> reply) {
    follow(homes, lanes, from, new HashSet<>(), LinkedHashMultimap.create(), reply);
  }

  private static void follow(
      Homes homes,
      LaneTree lanes,
      Collection<JobRef> next,
      Set<JobRef> seen,
      SetMultimap<JobRef, JobRef> waits,
      Reply<SetMultimap<JobRef, JobRef>> reply) {
    List<JobRef> unread = next.stream().filter(job -> job.livesIn(lanes) && seen.add(job)).toList();
    if (unread.isEmpty()) {
      reply.ok(waits);
      return;
    }
    Consumer<Map<List<JobRef>, Response.WaitsRead>> onAnswers =
        answers -> {
          answers.forEach(
              (some, answer) ->
                  Streams.forEachPair(some.stream(), answer.awaited().stream(), waits::putAll));
          List<JobRef> found = unread.stream().flatMap(job -> waits.get(job).stream()).toList();
          follow(homes, lanes, found, seen, waits, reply);
        };
    homes.read(
        lanes,
        unread,
        some -> new Request.ReadWaits(lanes.version(), some),
        Response.WaitsRead.class,
        Reply.of(onAnswers, reply::fail));
  }
}
