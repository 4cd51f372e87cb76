package dev.allot.gateway.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobIndex;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes one page of jobs. It merges their homes' indexes, and then has the shards count only the
 * jobs that it has chosen.
 */
final class JobLister {
  private static final Pattern CURSOR = Pattern.compile("before~(\\d{1,18})~(\\d{1,18})");
  private static final int LEAST_PER_QUESTION = 4;

  private final RpcClient rpc;
  private final View view;
  private final JobQuery query;
  private final String scope;
  private final Reply<JobPage> reply;
  private final ListMultimap<Integer, Integer> lanesByHome = ArrayListMultimap.create();
  private final NavigableMap<JobIndex.Place, JobRef> found = new TreeMap<>();

  /** For each home that may have more, the place up to which its jobs have been found. */
  private final Map<Integer, JobIndex.Place> readTo = new TreeMap<>();

  private boolean indexed = true;

  JobLister(RpcClient rpc, View view, JobQuery query, List<Lane> leaves, Reply<JobPage> reply) {
    this.rpc = rpc;
    this.view = view;
    this.query = query;
    this.reply = reply;
    scope = requireNonNullElse(query.lane(), "");
    leaves.forEach(leaf -> leaf.firstShards().forEach(home -> lanesByHome.put(home, leaf.id())));
  }

  /** Null for the cursor of a listing by name. */
  static JobIndex.@Nullable Place placeOf(@Nullable String cursor) {
    if (cursor == null) {
      return JobIndex.Place.FIRST;
    }
    Matcher parts = CURSOR.matcher(cursor);
    return parts.matches()
        ? new JobIndex.Place(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)))
        : null;
  }

  /** {@code ifUnindexed} runs in place of the reply, if a home is still building its index. */
  void list(JobIndex.Place after, Runnable ifUnindexed) {
    lanesByHome.keySet().forEach(home -> readTo.put(home, after));
    ask(List.copyOf(readTo.keySet()), ifUnindexed);
  }

  /** Each home is asked for a little over its share, and the few that had more are asked again. */
  private void ask(List<Integer> homes, Runnable ifUnindexed) {
    int limit = Math.min(query.limit(), LEAST_PER_QUESTION + 3 * query.limit() / 2 / homes.size());
    List<Gather.Question> questions = new ArrayList<>();
    for (int home : homes) {
      List<Integer> lanes = scope.isEmpty() ? null : List.copyOf(lanesByHome.get(home));
      // One more shows whether the page is the last.
      var part =
          new JobIndex.Query(lanes, query.states(), requireNonNull(readTo.get(home)), limit + 1);
      questions.add(new Gather.Question(home, new Request.ReadJobIndex(view.epoch(), scope, part)));
    }
    gather(
        questions,
        Response.JobsIndexed.class,
        answer -> add(answer.part()),
        () -> {
          List<Integer> behind = List.copyOf(Maps.filterValues(readTo, this::isOnPage).keySet());
          if (!indexed) {
            ifUnindexed.run();
          } else if (behind.isEmpty()) {
            count();
          } else {
            ask(behind, ifUnindexed);
          }
        });
  }

  private void add(JobIndex.Part part) {
    if (part.entries() == null) {
      indexed = false;
      return;
    }
    part.entries().forEach(entry -> found.put(entry.place(), entry.job()));
    readTo.compute(part.shard(), (_, _) -> part.last());
    while (found.size() > query.limit() + 1) {
      found.pollLastEntry();
    }
  }

  private boolean isOnPage(JobIndex.Place place) {
    return found.size() <= query.limit() || place.compareTo(found.lastKey()) < 0;
  }

  private void count() {
    boolean more = found.size() > query.limit();
    if (more) {
      found.pollLastEntry();
    }
    String next =
        more ? "before~" + found.lastKey().createdAtMs() + "~" + found.lastKey().id() : null;
    LaneTree lanes = view.poolConfig().lanes();
    ListMultimap<Integer, JobRef> byShard = ArrayListMultimap.create();
    found.values().stream()
        .filter(job -> job.livesIn(lanes))
        .forEach(job -> lanes.get(job.lane()).shards().forEach(shard -> byShard.put(shard, job)));
    List<Gather.Question> questions = new ArrayList<>();
    Multimaps.asMap(byShard)
        .forEach(
            (shard, jobs) ->
                questions.add(
                    new Gather.Question(
                        shard,
                        new Request.CountListed(lanes.version(), scope, List.copyOf(jobs)))));
    JobSums sums = new JobSums(lanes, JobRange.ALL);
    gather(
        questions,
        Response.Jobs.class,
        answer -> sums.add(answer.counted()),
        () -> {
          List<Job> jobs =
              sums.page().jobs().stream().filter(job -> query.wants(job.state())).toList();
          reply.ok(new JobPage(jobs, next));
        });
  }

  /** The answer is whole, or an error. */
  private <R extends Response> void gather(
      List<Gather.Question> questions, Class<R> type, Consumer<R> onAnswer, Runnable then) {
    new Gather<>(rpc, type, onAnswer)
        .atOnce(
            questions,
            0,
            unreachable -> {
              if (unreachable.isEmpty()) {
                then.run();
              } else {
                reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(unreachable)));
              }
            });
  }
}
