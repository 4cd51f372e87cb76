package dev.allot.gateway.job;

import dev.allot.api.ApiError;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.job.BlindStart;
import dev.allot.shard.job.JobProgress;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.job.Remains;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a job begin afresh if all that its name had before has expired. The old counts may still be
 * on the shards, and no shard can tell alone whether its part belongs to a job that goes on. So the
 * peer that takes a name's first tasks asks all of them, and has such counts deleted.
 */
final class JobRenewal {
  private static final int JOBS_REMEMBERED = 10_000;
  private static final String BUSY = "an expired job of this name is still being deleted";

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final ProgressReader reader;

  /** When this peer last sent each job a task that was accepted, the least recent job first. */
  private final SequencedMap<JobRef, Long> sentAtMs = new LinkedHashMap<>();

  /** Jobs that may have leftovers on shards that are away, so that each request must look again. */
  private final SequencedSet<JobRef> blind = new LinkedHashSet<>();

  JobRenewal(Loop loop, Router router, RpcClient rpc, ProgressReader reader) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.reader = reader;
  }

  void accepted(JobRef job, long atMs) {
    if (blind.contains(job)) {
      return;
    }
    sentAtMs.putLast(job, atMs);
    if (sentAtMs.size() > JOBS_REMEMBERED) {
      sentAtMs.pollFirstEntry();
    }
  }

  /** Answers with null once the request's tasks may be sent. */
  void renew(RequestJobs sent, Consumer<@Nullable ApiError> then) {
    List<JobRef> unsure = sent.jobs().stream().filter(job -> !isSurelyCurrent(job)).toList();
    if (unsure.isEmpty()) {
      then.accept(null);
      return;
    }
    reader.glance(
        sent.lanes(),
        unsure,
        pass -> {
          unsure.forEach(job -> noteIfBlind(sent, job, pass));
          forget(
              pass.gap() == null ? pass.leftovers() : List.of(),
              error -> {
                if (error == null) {
                  renew(sent, unsure, pass, then);
                } else {
                  then.accept(error);
                }
              });
        });
  }

  private void noteIfBlind(RequestJobs sent, JobRef job, ProgressReader.Pass pass) {
    long nowMs = loop.wallMs();
    BlindStart start =
        pass.of(job).tasks() == 0
            ? new BlindStart(nowMs, nowMs - router.view().charter().retentionMs())
            : pass.of(job).notes().blindStart();
    if (pass.gap() == null || start == null) {
      blind.remove(job);
      return;
    }
    sent.note(job, start);
    blind.addLast(job);
    if (blind.size() > JOBS_REMEMBERED) {
      blind.removeFirst();
    }
  }

  private void renew(
      RequestJobs sent,
      List<JobRef> unsure,
      ProgressReader.Pass pass,
      Consumer<@Nullable ApiError> then) {
    List<JobRef> expired = unsure.stream().filter(job -> isExpired(pass.of(job))).toList();
    // Counts of no tasks can only keep a job from ending, which is no reason to refuse it.
    boolean mustKnow = expired.stream().anyMatch(job -> pass.of(job).tasks() > 0);
    Set<JobRef> asked = new LinkedHashSet<>(expired);
    expired.stream()
        .filter(job -> pass.of(job).spansLanes())
        .forEach(
            job ->
                sent.lanes()
                    .leavesWithin(inLane(job, sent, pass).group())
                    .forEach(lane -> asked.add(JobRef.of(lane, job.job()))));
    reader.peek(
        asked, latest -> forget(sent, expired, latest, mustKnow ? then : _ -> then.accept(null)));
  }

  private boolean isSurelyCurrent(JobRef job) {
    Long atMs = sentAtMs.get(job);
    return atMs != null && loop.nowMs() - atMs < router.view().charter().retentionMs() / 2;
  }

  private static boolean isExpired(JobProgress job) {
    return job.hasCounts() && job.remains() != Remains.CURRENT;
  }

  private void forget(
      RequestJobs sent,
      List<JobRef> expired,
      ProgressReader.Pass pass,
      Consumer<@Nullable ApiError> then) {
    if (pass.gap() != null) {
      then.accept(
          new ApiError(
              ApiError.Code.UNAVAILABLE,
              "the pool cannot tell whether an earlier job '%s' has expired, so wait or use another name: %s"
                  .formatted(expired.getFirst().job(), pass.gap().message())));
      return;
    }
    Set<JobRef> doomed = new LinkedHashSet<>();
    for (JobRef job : expired) {
      List<JobRef> whole = partsOf(job, sent, pass);
      if (whole.stream().allMatch(part -> isExpired(pass.of(part)))) {
        String visible = sent.visibleIn(router.view().charter());
        whole.stream()
            .filter(
                part ->
                    part.equals(job) || Lane.within(sent.lanes().get(part.lane()).path(), visible))
            .forEach(doomed::add);
      }
    }
    List<ProgressReader.Part> parts =
        pass.parts().stream().filter(part -> doomed.contains(part.job())).toList();
    // Failures go last, so that what is left if this peer dies never looks like a success.
    forget(
        parts.stream().filter(part -> part.progress().unsuccessful() == 0).toList(),
        error -> {
          if (error != null) {
            then.accept(error);
          } else {
            forget(
                parts.stream().filter(part -> part.progress().unsuccessful() > 0).toList(), then);
          }
        });
  }

  private static LaneJob inLane(JobRef job, RequestJobs sent, ProgressReader.Pass pass) {
    return new LaneJob(sent.lanes().get(job.lane()).path(), pass.of(job).notes());
  }

  private static List<JobRef> partsOf(JobRef job, RequestJobs sent, ProgressReader.Pass pass) {
    return !pass.of(job).spansLanes()
        ? List.of(job)
        : pass.jobs().keySet().stream()
            .filter(other -> other.job().equals(job.job()))
            .filter(other -> inLane(job, sent, pass).belongsWith(inLane(other, sent, pass)))
            .toList();
  }

  private void forget(List<ProgressReader.Part> parts, Consumer<@Nullable ApiError> then) {
    Map<Integer, List<ProgressReader.Part>> byShard =
        parts.stream()
            .collect(
                Collectors.groupingBy(
                    ProgressReader.Part::shard, TreeMap::new, Collectors.toList()));
    List<ApiError> errors = new ArrayList<>();
    Countdown answers =
        new Countdown(
            byShard.size(), () -> then.accept(errors.isEmpty() ? null : errors.getFirst()));
    byShard.forEach(
        (shard, some) ->
            rpc.call(
                shard,
                new Request.ForgetJobs(
                    some.stream().map(ProgressReader.Part::job).toList(),
                    some.stream().map(part -> part.progress().lastBlock()).toList()),
                0,
                Response.Forgotten.class,
                forgotten -> {
                  if (!forgotten.all()) {
                    errors.add(new ApiError(ApiError.Code.UNAVAILABLE, BUSY));
                  }
                  answers.done();
                },
                failure -> {
                  errors.add(failure.toError());
                  answers.done();
                }));
  }
}
