package dev.allot.gateway.job;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.gateway.FreshViews;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.job.JobProgress;
import dev.allot.shard.job.JobRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds up how far jobs have got, over all the shards that their lanes have now. */
public final class ProgressReader {
  private final RpcClient rpc;
  private final FreshViews fresh;

  /**
   * One pass over the shards, which answer at different moments.
   *
   * @param gap why some shard's part is left out, or null if none is
   */
  record Pass(Map<JobRef, JobProgress> jobs, @Nullable ApiError gap) {
    JobProgress of(JobRef job) {
      return jobs.getOrDefault(job, JobProgress.NONE);
    }

    /**
     * Whether the job was complete at the moment between an earlier pass and this one. One pass
     * could miss a task that the job's last task sent to a shard which had answered already.
     */
    boolean confirms(Pass earlier, JobRef job) {
      return gap == null
          && earlier.gap == null
          && earlier.of(job).complete()
          && of(job).complete()
          && of(job).tasks() == earlier.of(job).tasks();
    }
  }

  public ProgressReader(RpcClient rpc, FreshViews fresh) {
    this.rpc = rpc;
    this.fresh = fresh;
  }

  /**
   * A shard with unfinished tasks of the jobs may hold its answer for {@code holdMs}. A pass that
   * is held ends early at a task that did not succeed.
   */
  void read(Collection<JobRef> jobs, long holdMs, Consumer<Pass> then) {
    read(jobs, holdMs, true, then);
  }

  /** Unlike {@link #read}, it does not make the jobs keep their counts. */
  void peek(Collection<JobRef> jobs, Consumer<Pass> then) {
    read(jobs, 0, false, then);
  }

  private void read(Collection<JobRef> jobs, long holdMs, boolean awaited, Consumer<Pass> then) {
    if (jobs.isEmpty()) {
      then.accept(new Pass(Map.of(), null));
      return;
    }
    fresh.then(
        Reply.of(_ -> {}, error -> then.accept(new Pass(Map.of(), error))),
        view -> new Reading(holdMs, awaited, then).ask(view.charter().lanes(), jobs));
  }

  private final class Reading {
    private final long holdMs;
    private final boolean awaited;
    private final Map<JobRef, JobProgress> sums = new LinkedHashMap<>();
    private final Countdown end;
    private @Nullable ApiError gap;

    Reading(long holdMs, boolean awaited, Consumer<Pass> then) {
      this.awaited = awaited;
      this.holdMs = holdMs;
      end = new Countdown(1, () -> then.accept(new Pass(new LinkedHashMap<>(sums), gap)));
    }

    void ask(LaneTree lanes, Collection<JobRef> jobs) {
      Map<Integer, List<JobRef>> byShard = new TreeMap<>();
      for (JobRef job : jobs) {
        Lane lane = lanes.get(job.lane());
        for (int shard : lane.serial() == job.serial() ? lane.shards() : List.<Integer>of()) {
          byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(job);
        }
      }
      Countdown answers = new Countdown(byShard.size(), end::done);
      byShard.forEach(
          (shard, asked) ->
              rpc.call(
                  shard,
                  awaited
                      ? new Request.AwaitJobs(lanes.version(), asked, holdMs)
                      : new Request.PeekJobs(lanes.version(), asked),
                  holdMs,
                  Response.JobsProgress.class,
                  answer -> {
                    add(asked, answer.jobs());
                    answers.done();
                  },
                  failure -> {
                    gap = failure.toError();
                    answers.done();
                  }));
    }

    private void add(List<JobRef> asked, List<JobProgress> parts) {
      for (int i = 0; i < asked.size(); i++) {
        sums.merge(asked.get(i), parts.get(i), JobProgress::plus);
      }
      if (holdMs > 0 && parts.stream().anyMatch(part -> part.unsuccessful() > 0)) {
        gap = new ApiError(ApiError.Code.UNAVAILABLE, "the other shards were not waited for");
        end.done();
      }
    }
  }
}
