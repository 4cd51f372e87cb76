package dev.allot.gateway.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.gateway.FreshViews;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.job.BlindStart;
import dev.allot.shard.job.Expected;
import dev.allot.shard.job.JobNotes;
import dev.allot.shard.job.JobProgress;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.job.Remains;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds up how far jobs have got, over all the shards that their lanes have now. */
public final class ProgressReader {
  /** A shard reads all of a question in one turn of its loop. */
  private static final int JOBS_PER_QUESTION = 250;

  /** A call that times out is sent again, and makes submissions to that owner wait. */
  private static final long UNHURRIED_MS = 10_000;

  private final RpcClient rpc;
  private final FreshViews fresh;

  /**
   * One pass over the shards, which answer at different moments.
   *
   * @param parts what the sums are made of
   * @param leftovers parts of earlier uses of the names, which are in no sum
   * @param gap why some shard's part is left out, or null if none is
   */
  record Pass(
      Map<JobRef, JobProgress> jobs,
      List<Part> parts,
      List<Part> leftovers,
      @Nullable ApiError gap) {
    JobProgress of(JobRef job) {
      return jobs.getOrDefault(job, JobProgress.NONE);
    }

    List<Expected.Of> expected() {
      return jobs.entrySet().stream()
          .map(job -> new Expected.Of(job.getKey(), job.getValue().notes().expected()))
          .filter(each -> !each.tasks().isEmpty())
          .toList();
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

  /** What one shard has of a job. */
  record Part(int shard, JobRef job, JobProgress progress) {}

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

  /** Answers only if a task of the jobs fails within {@code holdMs}. */
  void awaitFailure(Collection<JobRef> jobs, long holdMs, Consumer<Pass> then) {
    Reading reading =
        new Reading(
            holdMs,
            true,
            pass -> {
              if (pass.gap() != null
                  && pass.jobs().values().stream().anyMatch(job -> job.unsuccessful() > 0)) {
                then.accept(pass);
              }
            });
    reading.untilFailure = true;
    fresh.then(Reply.of(_ -> {}, _ -> {}), view -> reading.ask(view.charter().lanes(), jobs));
  }

  /** Unlike {@link #read}, it does not make the jobs keep their counts. */
  void peek(Collection<JobRef> jobs, Consumer<Pass> then) {
    read(jobs, 0, false, then);
  }

  /** As {@link #peek}, without asking whether the lanes have spread since this tree. */
  void glance(LaneTree lanes, Collection<JobRef> jobs, Consumer<Pass> then) {
    new Reading(0, false, then).ask(lanes, jobs);
  }

  /** Has the expected tasks struck off that have arrived. */
  void tidy(LaneTree lanes, Collection<JobRef> jobs, Runnable then) {
    ArrivalCheck arrivals = new ArrivalCheck(rpc, lanesOf(jobs, lanes), UNHURRIED_MS);
    Reply<Boolean> end = Reply.of(_ -> then.run(), _ -> then.run());
    new Reading(UNHURRIED_MS, false, pass -> arrivals.checkAll(pass.expected(), end))
        .ask(lanes, jobs);
  }

  private static List<Lane> lanesOf(Collection<JobRef> jobs, LaneTree lanes) {
    return jobs.stream().map(job -> lanes.get(job.lane())).toList();
  }

  private void read(Collection<JobRef> jobs, long holdMs, boolean awaited, Consumer<Pass> then) {
    if (jobs.isEmpty()) {
      then.accept(new Pass(Map.of(), List.of(), List.of(), null));
      return;
    }
    fresh.then(
        Reply.of(_ -> {}, error -> then.accept(new Pass(Map.of(), List.of(), List.of(), error))),
        view -> {
          LaneTree lanes = view.charter().lanes();
          Consumer<Pass> next = awaited ? pass -> checkArrivals(lanes, jobs, pass, then) : then;
          new Reading(holdMs, awaited, next).ask(lanes, jobs);
        });
  }

  private void checkArrivals(
      LaneTree lanes, Collection<JobRef> jobs, Pass pass, Consumer<Pass> then) {
    new ArrivalCheck(rpc, lanesOf(jobs, lanes), 0)
        .check(
            pass.gap() == null ? pass.expected() : List.of(),
            Reply.of(
                arrived -> {
                  if (arrived) {
                    new Reading(0, true, then).ask(lanes, jobs);
                  } else {
                    then.accept(pass);
                  }
                },
                error ->
                    then.accept(new Pass(pass.jobs(), pass.parts(), pass.leftovers(), error))));
  }

  private final class Reading {
    private final long holdMs;
    private final boolean awaited;
    private final Map<JobRef, List<Part>> found = new LinkedHashMap<>();
    private final Countdown end;
    private Collection<JobRef> all = List.of();
    private @Nullable LaneTree tree;
    private @Nullable ApiError gap;
    private boolean cutShortByExpired;
    private boolean untilFailure;
    private boolean judgesLeftovers = true;

    Reading(long holdMs, boolean awaited, Consumer<Pass> then) {
      this.awaited = awaited;
      this.holdMs = holdMs;
      end =
          new Countdown(
              1,
              () -> {
                if (cutShortByExpired) {
                  read(all, 0, then);
                } else {
                  seekOtherLanes(then);
                }
              });
    }

    /** Whether counts that span lanes are leftovers depends on the job's other lanes. */
    private void seekOtherLanes(Consumer<Pass> then) {
      LaneTree lanes = requireNonNull(tree);
      Map<JobRef, List<JobRef>> others = new LinkedHashMap<>();
      for (JobRef job : judgesLeftovers ? found.keySet() : Set.<JobRef>of()) {
        JobNotes notes =
            BlindStart.leftovers(partsOf(job), part -> part).stream()
                .map(JobProgress::notes)
                .reduce(JobNotes.NONE, JobNotes::merge);
        if (notes.spansLanes()) {
          others.put(
              job,
              lanes.leavesWithin(notes.groupAround(lanes.get(job.lane()).path())).stream()
                  .map(lane -> JobRef.of(lane, job.job()))
                  .filter(other -> !other.equals(job))
                  .toList());
        }
      }
      if (others.isEmpty() || gap != null) {
        then.accept(pass(others.keySet()));
        return;
      }
      Reading elsewhere =
          new Reading(
              0,
              false,
              seen -> {
                gap = seen.gap();
                others
                    .entrySet()
                    .removeIf(job -> gap == null && !livedOn(job.getKey(), job.getValue(), seen));
                then.accept(pass(others.keySet()));
              });
      elsewhere.judgesLeftovers = false;
      elsewhere.ask(lanes, others.values().stream().flatMap(List::stream).distinct().toList());
    }

    private boolean livedOn(JobRef job, List<JobRef> others, Pass seen) {
      return others.stream()
          .map(
              other ->
                  seen.parts().stream()
                      .filter(part -> part.job().equals(other))
                      .map(Part::progress)
                      .toList())
          .anyMatch(otherLane -> BlindStart.livedOn(partsOf(job), otherLane));
    }

    private List<JobProgress> partsOf(JobRef job) {
      return requireNonNull(found.get(job)).stream().map(Part::progress).toList();
    }

    /** The jobs that may have lived on keep all their parts. */
    private Pass pass(Set<JobRef> livedOn) {
      Map<JobRef, JobProgress> sums = new LinkedHashMap<>();
      List<Part> own = new ArrayList<>();
      List<Part> leftovers = new ArrayList<>();
      found.forEach(
          (job, parts) -> {
            List<Part> older =
                judgesLeftovers && !livedOn.contains(job)
                    ? BlindStart.leftovers(parts, Part::progress)
                    : List.of();
            List<Part> rest =
                parts.stream().filter(part -> !older.contains(part) && counts(part)).toList();
            leftovers.addAll(older);
            own.addAll(rest);
            sums.put(
                job, rest.stream().map(Part::progress).reduce(JobProgress.NONE, JobProgress::plus));
          });
      return new Pass(sums, own, leftovers, gap);
    }

    /** An expired failure ends no wait until all shards can say whose it is. */
    private boolean counts(Part part) {
      return gap == null
          || !awaited
          || part.progress().unsuccessful() == 0
          || part.progress().remains() == Remains.CURRENT;
    }

    void ask(LaneTree lanes, Collection<JobRef> jobs) {
      all = jobs;
      tree = lanes;
      Map<Integer, List<JobRef>> byShard = new TreeMap<>();
      for (JobRef job : jobs) {
        Lane lane = lanes.get(job.lane());
        for (int shard : lane.serial() == job.serial() ? lane.shards() : List.<Integer>of()) {
          byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(job);
        }
      }
      List<Map.Entry<Integer, List<JobRef>>> questions = new ArrayList<>();
      byShard.forEach(
          (shard, all) ->
              Lists.partition(all, JOBS_PER_QUESTION)
                  .forEach(some -> questions.add(Map.entry(shard, List.copyOf(some)))));
      Countdown answers = new Countdown(questions.size(), end::done);
      questions.forEach(question -> ask(lanes, question.getKey(), question.getValue(), answers));
    }

    private void ask(LaneTree lanes, int shard, List<JobRef> asked, Countdown answers) {
      rpc.call(
          shard,
          awaited
              ? new Request.AwaitJobs(lanes.version(), asked, holdMs, untilFailure)
              : new Request.PeekJobs(lanes.version(), asked),
          holdMs,
          Response.JobsProgress.class,
          answer -> {
            add(shard, asked, answer.jobs());
            answers.done();
          },
          failure -> {
            gap = failure.toError();
            answers.done();
          });
    }

    private void add(int shard, List<JobRef> asked, List<JobProgress> parts) {
      for (int i = 0; i < asked.size(); i++) {
        List<Part> ofJob = found.computeIfAbsent(asked.get(i), _ -> new ArrayList<>());
        if (parts.get(i).hasCounts()) {
          ofJob.add(new Part(shard, asked.get(i), parts.get(i)));
        }
      }
      List<JobProgress> failed = parts.stream().filter(part -> part.unsuccessful() > 0).toList();
      if (awaited && holdMs > 0 && !failed.isEmpty()) {
        cutShortByExpired = failed.stream().noneMatch(part -> part.remains() == Remains.CURRENT);
        gap = new ApiError(ApiError.Code.UNAVAILABLE, "the other shards were not waited for");
        end.done();
      }
    }
  }
}
