package dev.allot.gateway.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.allot.api.ApiError;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.gateway.Gather;
import dev.allot.lane.Lane;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.job.Expected;
import dev.allot.shard.job.JobRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Looks for {@link Expected} tasks on all the shards of their lanes, and has those struck off that
 * have arrived. Whoever is about to say that a job lacks them does this first, so it matters to
 * nobody which peer took a resent task, or which shards were away then.
 */
final class ArrivalCheck {
  /** A shard reads all of a question in one turn of its loop. */
  static final int TASKS_PER_QUESTION = 500;

  private record Sought(JobRef job, Expected task) {}

  private final RpcClient rpc;
  private final long allowedMs;
  private final Map<Integer, Lane> lanes = new HashMap<>();
  private final Map<Sought, Integer> matches = new HashMap<>();
  private final Set<Integer> away = new TreeSet<>();
  private boolean outOfDate;

  /** {@code allowedMs} is how much longer than usual a shard may take to answer. */
  ArrivalCheck(RpcClient rpc, List<Lane> leaves, long allowedMs) {
    this.rpc = rpc;
    this.allowedMs = allowedMs;
    leaves.forEach(lane -> lanes.put(lane.id(), lane));
  }

  /**
   * Answers whether any had arrived, in which case the counts that named them are out of date. It
   * reads a job's lists only until it finds that a task is missing.
   */
  void check(List<Expected.Of> jobs, Reply<Boolean> reply) {
    check(jobs, false, reply);
  }

  /** Looks for every task, as one that expires unseen would be missing for good. */
  void checkAll(List<Expected.Of> jobs, Reply<Boolean> reply) {
    check(jobs, true, reply);
  }

  private void check(List<Expected.Of> jobs, boolean all, Reply<Boolean> reply) {
    Reply<Boolean> next =
        Reply.of(
            arrived -> {
              outOfDate = arrived;
              List<Expected.Of> listed =
                  jobs.stream()
                      .filter(job -> job.tasks().stream().anyMatch(Expected::standsForList))
                      .filter(job -> all || haveAllArrived(named(job)))
                      .toList();
              ListMultimap<Integer, Expected.Of> lists = byShard(listed);
              Countdown ends = new Countdown(lists.size(), () -> end(outOfDate, reply));
              lists.forEach((shard, job) -> readList(shard, job.job(), 0, all, ends));
            },
            reply::fail);
    look(
        jobs.stream().map(ArrivalCheck::named).filter(job -> !job.tasks().isEmpty()).toList(),
        next);
  }

  private static Expected.Of named(Expected.Of job) {
    return new Expected.Of(
        job.job(), job.tasks().stream().filter(task -> !task.standsForList()).toList());
  }

  private boolean haveAllArrived(Expected.Of sought) {
    return arrivedOf(sought).equals(sought);
  }

  private void readList(int shard, JobRef job, long from, boolean all, Countdown ends) {
    rpc.call(
        shard,
        new Request.ListExpected(job, from),
        allowedMs,
        Response.ExpectedPage.class,
        answer -> {
          Expected.Of sought = new Expected.Of(job, answer.page().tasks());
          Long next = answer.page().next();
          ArrivalCheck ofPage =
              new ArrivalCheck(rpc, List.of(requireNonNull(lanes.get(job.lane()))), allowedMs);
          ofPage.look(
              sought.tasks().isEmpty() ? List.of() : List.of(sought),
              Reply.of(
                  arrived -> {
                    // Another reader may have emptied the list since the counts named it.
                    outOfDate |= arrived || sought.tasks().isEmpty();
                    if (next != null && (all || ofPage.haveAllArrived(sought))) {
                      readList(shard, job, next, all, ends);
                    } else {
                      ends.done();
                    }
                  },
                  _ -> {
                    away.addAll(ofPage.away);
                    ends.done();
                  }));
        },
        _ -> {
          away.add(shard);
          ends.done();
        });
  }

  private void look(List<Expected.Of> jobs, Reply<Boolean> reply) {
    List<Map.Entry<Integer, List<Expected.Of>>> questions = inCalls(byShard(jobs));
    Countdown answers = new Countdown(questions.size(), () -> strikeOff(jobs, reply));
    for (Map.Entry<Integer, List<Expected.Of>> question : questions) {
      rpc.call(
          question.getKey(),
          new Request.FindExpected(question.getValue()),
          allowedMs,
          Response.Matches.class,
          found -> {
            add(question.getValue(), found.counts());
            answers.done();
          },
          _ -> {
            away.add(question.getKey());
            answers.done();
          });
    }
  }

  private void add(List<Expected.Of> asked, List<Integer> counts) {
    int place = 0;
    for (Expected.Of each : asked) {
      for (Expected task : each.tasks()) {
        matches.merge(new Sought(each.job(), task), counts.get(place++), Integer::sum);
      }
    }
  }

  private void strikeOff(List<Expected.Of> jobs, Reply<Boolean> reply) {
    List<Expected.Of> arrived =
        jobs.stream().map(this::arrivedOf).filter(each -> !each.tasks().isEmpty()).toList();
    ListMultimap<Integer, Expected.Of> byShard = byShard(arrived);
    byShard.keySet().removeAll(away);
    new Gather<>(rpc, Response.Noted.class, _ -> {})
        .atOnce(
            questions(byShard, Request.StrikeOff::new),
            allowedMs,
            unreachable -> {
              away.addAll(unreachable);
              end(!arrived.isEmpty(), reply);
            });
  }

  private void end(boolean anyArrived, Reply<Boolean> reply) {
    if (away.isEmpty()) {
      reply.ok(anyArrived);
    } else {
      reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(List.copyOf(away))));
    }
  }

  private Expected.Of arrivedOf(Expected.Of sought) {
    return new Expected.Of(
        sought.job(),
        sought.tasks().stream()
            .filter(
                task ->
                    matches.getOrDefault(new Sought(sought.job(), task), 0) >= task.matchesNeeded())
            .toList());
  }

  private ListMultimap<Integer, Expected.Of> byShard(List<Expected.Of> jobs) {
    ListMultimap<Integer, Expected.Of> byShard =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (Expected.Of each : jobs) {
      Lane lane = lanes.get(each.job().lane());
      if (lane != null && lane.serial() == each.job().serial()) {
        lane.shards().forEach(shard -> byShard.put(shard, each));
      }
    }
    return byShard;
  }

  static List<Gather.Question> questions(
      ListMultimap<Integer, Expected.Of> byShard, Function<List<Expected.Of>, Request> request) {
    return inCalls(byShard).stream()
        .map(call -> new Gather.Question(call.getKey(), request.apply(call.getValue())))
        .toList();
  }

  private static List<Map.Entry<Integer, List<Expected.Of>>> inCalls(
      ListMultimap<Integer, Expected.Of> byShard) {
    List<Map.Entry<Integer, List<Expected.Of>>> calls = new ArrayList<>();
    for (int shard : byShard.keySet()) {
      int tasks = TASKS_PER_QUESTION;
      for (Expected.Of each : byShard.get(shard)) {
        if (tasks >= TASKS_PER_QUESTION) {
          calls.add(Map.entry(shard, new ArrayList<>()));
          tasks = 0;
        }
        calls.getLast().getValue().add(each);
        tasks += each.tasks().size();
      }
    }
    return calls;
  }
}
