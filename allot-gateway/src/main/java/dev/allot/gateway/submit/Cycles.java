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
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    follow(homes, lanes, from, Map.of(), new HashSet<>(), LinkedHashMultimap.create(), reply);
  }

  /** {@code begun} has the jobs of which only a part is read, and where that ended. */
  private static void follow(
      Homes homes,
      LaneTree lanes,
      Collection<JobRef> next,
      Map<JobRef, JobRef> begun,
      Set<JobRef> seen,
      SetMultimap<JobRef, JobRef> waits,
      Reply<SetMultimap<JobRef, JobRef>> reply) {
    List<JobRef> unread = new ArrayList<>(begun.keySet());
    next.stream().filter(job -> job.livesIn(lanes) && seen.add(job)).forEach(unread::add);
    if (unread.isEmpty()) {
      reply.ok(waits);
      return;
    }
    Consumer<Map<List<JobRef>, Response.WaitsRead>> onAnswers =
        answers -> {
          List<JobRef> found = new ArrayList<>();
          Map<JobRef, JobRef> unfinished = new LinkedHashMap<>();
          answers.forEach(
              (some, answer) -> {
                Streams.forEachPair(some.stream(), answer.awaited().stream(), waits::putAll);
                answer.awaited().forEach(found::addAll);
                if (answer.moreAfter() != null) {
                  answer
                      .moreAfter()
                      .forEach((place, last) -> unfinished.put(some.get(place), last));
                }
              });
          follow(homes, lanes, found, unfinished, seen, waits, reply);
        };
    homes.read(
        lanes,
        unread,
        some -> new Request.ReadWaits(lanes.version(), some, byPlace(some, begun)),
        Response.WaitsRead.class,
        Reply.of(onAnswers, reply::fail));
  }

  private static @Nullable Map<Integer, JobRef> byPlace(
      List<JobRef> jobs, Map<JobRef, JobRef> begun) {
    Map<Integer, JobRef> after = new TreeMap<>();
    for (int place = 0; place < jobs.size(); place++) {
      JobRef last = begun.get(jobs.get(place));
      if (last != null) {
        after.put(place, last);
      }
    }
    return after.isEmpty() ? null : after;
  }
}
