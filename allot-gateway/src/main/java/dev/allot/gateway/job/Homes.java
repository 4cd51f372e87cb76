package dev.allot.gateway.job;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.RecordRow;
import dev.allot.shard.record.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Makes calls about many jobs, each to its home. */
public final class Homes {
  /** A shard handles all of a call in one turn of its loop. */
  private static final int JOBS_PER_CALL = 250;

  private static final int ROWS_PER_CALL = 2_000;

  private final RpcClient rpc;

  public Homes(RpcClient rpc) {
    this.rpc = rpc;
  }

  /**
   * One kind of call.
   *
   * @param rows those that an item has its home write, besides the job's own
   * @param onAnswer takes some of the items, with their answer
   * @param onFailure takes those that get none
   */
  public record Errand<T, R extends Response>(
      Function<List<T>, Request> request,
      Class<R> type,
      ToIntFunction<T> rows,
      BiConsumer<List<T>, R> onAnswer,
      BiConsumer<List<T>, RpcClient.Failure> onFailure) {}

  /** Each home gets one call at a time, and no more once one has failed. */
  public <T, R extends Response> void call(
      LaneTree lanes,
      Collection<T> items,
      Function<T, JobRef> jobOf,
      Errand<T, R> errand,
      Runnable then) {
    callEach(byHome(items, item -> jobOf.apply(item).homeIn(lanes)), errand, then);
  }

  private static <T> Map<Integer, List<T>> byHome(
      Collection<T> items, Function<T, Integer> homeOf) {
    return items.stream().collect(groupingBy(homeOf, TreeMap::new, toList()));
  }

  /** Asks about those jobs whose lanes live, and fails unless every home answers. */
  public <R extends Response> void read(
      LaneTree lanes,
      Collection<JobRef> names,
      Function<List<JobRef>, Request> request,
      Class<R> type,
      Reply<Map<List<JobRef>, R>> reply) {
    List<JobRef> living = names.stream().filter(name -> name.livesIn(lanes)).toList();
    read(byHome(living, name -> name.homeIn(lanes)), request, type, reply);
  }

  private <T, R extends Response> void read(
      Map<Integer, List<T>> byHome,
      Function<List<T>, Request> request,
      Class<R> type,
      Reply<Map<List<T>, R>> reply) {
    Map<List<T>, R> answers = new LinkedHashMap<>();
    List<ApiError> errors = new ArrayList<>();
    callEach(
        byHome,
        new Errand<>(
            request, type, _ -> 0, answers::put, (_, failure) -> errors.add(failure.toError())),
        () -> errors.stream().findFirst().ifPresentOrElse(reply::fail, () -> reply.ok(answers)));
  }

  private <T, R extends Response> void callEach(
      Map<Integer, List<T>> byHome, Errand<T, R> errand, Runnable then) {
    Countdown ends = new Countdown(byHome.size(), then);
    byHome.forEach((home, some) -> callInTurn(home, some, errand, ends));
  }

  private <T, R extends Response> void callInTurn(
      int home, List<T> left, Errand<T, R> errand, Countdown ends) {
    int count = 0;
    for (int rows = 0;
        count < Math.min(left.size(), JOBS_PER_CALL) && rows < ROWS_PER_CALL;
        count++) {
      rows += errand.rows().applyAsInt(left.get(count));
    }
    List<T> some = List.copyOf(left.subList(0, count));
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

  /** Answers with the records that have these ids, under their names. */
  public void findIds(int shardCount, Collection<Long> ids, Reply<Map<JobRef, JobRecord>> reply) {
    read(
        byHome(ids, id -> RecordStore.homeOf(id, shardCount)),
        some -> new Request.FindJobs(0, List.of(), some),
        Response.Records.class,
        reply.mapping(Homes::recordsIn));
  }

  /** Answers with the records that have these names, under those names. */
  public void find(LaneTree lanes, Collection<JobRef> names, Reply<Map<JobRef, JobRecord>> reply) {
    read(
        lanes,
        names,
        some -> new Request.FindJobs(lanes.version(), some, List.of()),
        Response.Records.class,
        reply.mapping(Homes::recordsIn));
  }

  /** Answers with their records as they are once sealed, under their names. */
  public void seal(LaneTree lanes, Collection<JobRef> jobs, Reply<Map<JobRef, JobRecord>> reply) {
    read(
        lanes,
        jobs,
        some -> new Request.SealJobs(lanes.version(), some),
        Response.Records.class,
        reply.mapping(Homes::recordsIn));
  }

  /** Answers with the job of this name, its rerun, that one's rerun and so on. */
  public void findLine(LaneTree lanes, JobRef name, Reply<List<JobRecord>> reply) {
    findLine(lanes, name, 2, reply);
  }

  /** They share a home and their names are known, so one call reads them at one moment. */
  private void findLine(LaneTree lanes, JobRef first, int most, Reply<List<JobRecord>> reply) {
    Consumer<Map<JobRef, JobRecord>> onFound =
        found -> {
          List<JobRecord> line = new ArrayList<>();
          for (JobRecord job = found.get(first); job != null; ) {
            line.add(job);
            JobRecord next = found.get(job.ref.nameOfRerun());
            job = next != null && next.ref.equals(job.ownRerun()) ? next : null;
          }
          if (line.size() == most && line.getLast().ownRerun() != null) {
            findLine(lanes, first, 8 * most, reply);
          } else {
            reply.ok(line);
          }
        };
    List<JobRef> names = Stream.iterate(first, JobRef::nameOfRerun).limit(most).toList();
    find(lanes, names, Reply.of(onFound, reply::fail));
  }

  private static Map<JobRef, JobRecord> recordsIn(Map<?, Response.Records> answers) {
    Map<JobRef, JobRecord> found = new LinkedHashMap<>();
    for (Response.Records answer : answers.values()) {
      for (RecordRow row : answer.rows()) {
        JobRecord record = new JobRecord(row);
        record.readAtAgeMs = requireNonNullElse(answer.homesAgeMs(), 0L);
        found.put(row.ref().name(), record);
      }
    }
    return found;
  }
}
