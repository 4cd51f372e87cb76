package dev.allot.gateway.job;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.FairGate;
import dev.allot.gateway.FreshViews;
import dev.allot.gateway.Gather;
import dev.allot.lane.Lane;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.Tasks;
import dev.allot.shard.job.JobPart;
import dev.allot.shard.job.Remains;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts and cancels the tasks of jobs. */
public final class JobCalls {
  private static final long CANCEL_HOLD_MS = 20_000;
  private static final int BYTES_PER_JOB = 300;

  private final Loop loop;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final FairGate gate = new FairGate(256 << 20);

  public JobCalls(Loop loop, RpcClient rpc, FreshViews fresh) {
    this.loop = loop;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void count(String lane, @Nullable String job, Reply<List<Job>> reply) {
    TaskRules.checkName("job", job);
    fresh.withLatestLeaves(lane, reply, leaves -> count(lane, leaves, job, reply));
  }

  private void count(String lane, List<Lane> leaves, @Nullable String job, Reply<List<Job>> reply) {
    List<Gather.Question> questions = new ArrayList<>();
    Gather.byShard(leaves)
        .forEach(
            (shard, lanes) ->
                questions.add(new Gather.Question(shard, new Request.CountJobs(lanes, job))));
    Sums sums = new Sums(job == null, reply);
    long jobs = job == null ? (long) questions.size() * Tasks.MAX_JOBS_LISTED : leaves.size();
    gate.pass(
        lane,
        jobs * BYTES_PER_JOB,
        release ->
            new Gather<>(rpc, Response.Jobs.class, sums::add)
                .staggered(
                    loop,
                    questions,
                    unreachable -> {
                      sums.answer(unreachable);
                      release.run();
                    }));
  }

  public void cancel(String lane, String job, Reply<List<Job>> reply) {
    TaskRules.checkName("job", job);
    fresh.withLatestLeaves(
        lane,
        reply,
        leaves -> {
          Lane leaf =
              leaves.stream().filter(each -> each.path().equals(lane)).findAny().orElse(null);
          if (leaf == null) {
            throw ApiException.invalid("lane: '" + lane + "' is a group; name the job's own lane");
          }
          cancel(leaf, job, reply);
        });
  }

  private void cancel(Lane leaf, String job, Reply<List<Job>> reply) {
    List<Gather.Question> questions =
        leaf.shards().stream()
            .map(shard -> new Gather.Question(shard, new Request.CancelJob(leaf.id(), job)))
            .toList();
    Sums sums = new Sums(false, reply);
    new Gather<>(rpc, Response.Jobs.class, sums::add)
        .atOnce(questions, CANCEL_HOLD_MS, sums::answer);
  }

  /** Adds up the shards' counts. The answer is whole, or an error. */
  private static final class Sums {
    private final boolean everyJob;
    private final Reply<List<Job>> reply;
    private final Map<String, JobPart> byName = new TreeMap<>();
    private boolean tooMany;

    Sums(boolean everyJob, Reply<List<Job>> reply) {
      this.everyJob = everyJob;
      this.reply = reply;
    }

    void add(Response.Jobs answer) {
      tooMany |= everyJob && answer.jobs().size() > Tasks.MAX_JOBS_LISTED;

      if (!tooMany) {
        answer
            .jobs()
            .forEach(
                part ->
                    byName.merge(
                        part.counts().lane() + " " + part.counts().job(), part, JobPart::plus));
      }
    }

    void answer(List<Integer> unreachable) {
      if (!unreachable.isEmpty()) {
        reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(unreachable)));
      } else if (tooMany) {
        reply.fail(
            new ApiError(
                ApiError.Code.TOO_LARGE,
                "job: there are too many jobs to list; name one, or a narrower lane"));
      } else {
        // The shards drop an expired job one by one, so what is left of it may not be whole.
        Set<String> current =
            byName.values().stream()
                .filter(part -> part.remains() == Remains.CURRENT)
                .map(part -> part.counts().job())
                .collect(Collectors.toSet());
        reply.ok(
            byName.values().stream()
                .filter(part -> current.contains(part.counts().job()))
                .map(JobPart::toJob)
                .toList());
      }
    }
  }
}
