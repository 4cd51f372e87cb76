package dev.allot.gateway.job;

import com.google.common.collect.Multimaps;
import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Makes calls about many jobs, each to its home. */
public final class Homes {
  /** A shard handles all of a call in one turn of its loop. */
  private static final int JOBS_PER_CALL = 250;

  private final RpcClient rpc;

  public Homes(RpcClient rpc) {
    this.rpc = rpc;
  }

  /**
   * One kind of call.
   *
   * @param onAnswer takes some of the items, with their answer
   * @param onFailure takes those that get none
   */
  record Errand<T, R extends Response>(
      Function<List<T>, Request> request,
      Class<R> type,
      BiConsumer<List<T>, R> onAnswer,
      BiConsumer<List<T>, RpcClient.Failure> onFailure) {}

  /** Each home gets one call at a time, and no more once one has failed. */
  <T, R extends Response> void call(
      LaneTree lanes,
      Collection<T> items,
      Function<T, JobRef> jobOf,
      Errand<T, R> errand,
      Runnable then) {
    Map<Integer, List<T>> byHome = new TreeMap<>();
    for (T item : items) {
      int home = jobOf.apply(item).homeIn(lanes);
      byHome.computeIfAbsent(home, _ -> new ArrayList<>()).add(item);
    }
    callEach(byHome, errand, then);
  }

  private <T, R extends Response> void callEach(
      Map<Integer, List<T>> byHome, Errand<T, R> errand, Runnable then) {
    Countdown ends = new Countdown(byHome.size(), then);
    byHome.forEach((home, some) -> callInTurn(home, some, errand, ends));
  }

  private <T, R extends Response> void callInTurn(
      int home, List<T> left, Errand<T, R> errand, Countdown ends) {
    List<T> some = List.copyOf(left.subList(0, Math.min(left.size(), JOBS_PER_CALL)));
    rpc.call(
        home,
        errand.request().apply(some),
        0,
        errand.type(),
        answer -> {
          errand.onAnswer().accept(some, answer);
          if (some.size() == left.size()) {
            ends.done();
          } else {
            callInTurn(home, left.subList(some.size(), left.size()), errand, ends);
          }
        },
        failure -> {
          errand.onFailure().accept(left, failure);
          ends.done();
        });
  }

  /** Answers with the records of those jobs that exist, under their ids. */
  void findIds(int shardCount, Collection<Long> ids, Reply<Map<Long, JobRecord>> reply) {
    Map<Long, JobRecord> found = new HashMap<>();
    List<ApiError> errors = new ArrayList<>();
    callEach(
        Multimaps.asMap(Multimaps.index(ids, id -> RecordStore.homeOf(id, shardCount))),
        new Errand<>(
            some -> new Request.FindJobs(0, List.of(), some),
            Response.Records.class,
            (_, answer) -> answer.rows().forEach(row -> found.put(row.id(), new JobRecord(row))),
            (_, failure) -> errors.add(failure.toError())),
        () -> {
          if (errors.isEmpty()) {
            reply.ok(found);
          } else {
            reply.fail(errors.getFirst());
          }
        });
  }

  /** Answers with the records that have these names, under those names. */
  public void find(LaneTree lanes, Collection<JobRef> names, Reply<Map<JobRef, JobRecord>> reply) {
    Map<JobRef, JobRecord> found = new HashMap<>();
    List<ApiError> errors = new ArrayList<>();
    call(
        lanes,
        names.stream().filter(name -> name.livesIn(lanes)).toList(),
        name -> name,
        new Errand<>(
            some -> new Request.FindJobs(lanes.version(), some, List.of()),
            Response.Records.class,
            (_, answer) ->
                answer.rows().forEach(row -> found.put(row.ref().name(), new JobRecord(row))),
            (_, failure) -> errors.add(failure.toError())),
        () -> {
          if (errors.isEmpty()) {
            reply.ok(found);
          } else {
            reply.fail(errors.getFirst());
          }
        });
  }
}
