package dev.allot.gateway.job;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.FairGate;
import dev.allot.gateway.FreshViews;
import dev.allot.gateway.Gather;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.Tasks;
import dev.allot.shard.job.Expected;
import dev.allot.shard.job.JobPart;
import dev.allot.shard.job.JobRange;
import dev.allot.task.Reruns;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts and cancels the tasks of jobs. */
public final class JobCalls {
  private static final long CANCEL_HOLD_MS = 20_000;
  private static final int BYTES_PER_JOB = 300;

  /** One is for a job, and one for its rerun. Jobs that are being sent could cause any number. */
  private static final int MOST_RECOUNTS = 2;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final FairGate gate = new FairGate(256 << 20);

  public JobCalls(Loop loop, Router router, RpcClient rpc, FreshViews fresh) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void count(String lane, @Nullable String job, Reply<List<Job>> reply) {
    TaskRules.checkName("job", job);
    Reply<JobPage> whole =
        Reply.of(
            page -> {
              if (page.next() == null) {
                reply.ok(page.jobs());
              } else {
                reply.fail(
                    new ApiError(
                        ApiError.Code.TOO_LARGE,
                        "job: there are too many jobs for one reply; ask with paged=true"));
              }
            },
            reply::fail);
    count(lane, job, JobRange.ALL, whole);
  }

  /** A page's cursor is the first name that it leaves out. */
  public void page(String lane, @Nullable String after, Reply<JobPage> reply) {
    TaskRules.checkName("after", after);
    count(lane, null, new JobRange(requireNonNullElse(after, ""), null), reply);
  }

  private void count(String lane, @Nullable String job, JobRange range, Reply<JobPage> reply) {
    fresh.withLatestLeaves(
        lane, reply, leaves -> new Counting(lane, leaves, job, range, reply).ask(leaves, job));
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
    List<Gather.Question> questions = toEachShard(leaf, new Request.CancelJob(leaf.id(), job));
    Reply<JobPage> counted =
        Reply.of(page -> cancelRerun(leaf, job, page.jobs(), reply), reply::fail);
    Counting counting = new Counting(leaf.path(), List.of(leaf), job, JobRange.ALL, counted);
    new Gather<>(rpc, Response.Jobs.class, counting::add)
        .atOnce(questions, CANCEL_HOLD_MS, away -> counting.answer(job, away));
  }

  /** The rerun may no longer stand for the job, as the cancel itself can add failures. */
  private void cancelRerun(Lane leaf, String job, List<Job> counts, Reply<List<Job>> reply) {
    Job own = counts.isEmpty() ? null : counts.getFirst();
    if (own == null || own.failed() + own.cancelled() + own.lost() == 0) {
      reply.ok(counts);
      return;
    }
    String rerun = Reruns.nameAfter(job);
    List<JobPart> parts = new ArrayList<>();
    new Gather<>(rpc, Response.Jobs.class, answer -> parts.addAll(answer.jobs()))
        .atOnce(
            toEachShard(leaf, new Request.CountJobs(List.of(leaf.id()), rerun, "")),
            0,
            away -> {
              if (!away.isEmpty()) {
                reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(away)));
              } else if (own.rerun() != null
                  || parts.stream()
                      .reduce(JobPart::plus)
                      .filter(sum -> repeats(sum, own))
                      .isPresent()) {
                Counting again =
                    new Counting(
                        leaf.path(),
                        List.of(leaf),
                        job,
                        JobRange.ALL,
                        reply.mapping(JobPage::jobs));
                cancel(leaf, rerun, Reply.of(_ -> again.ask(List.of(leaf), job), reply::fail));
              } else {
                reply.ok(counts);
              }
            });
  }

  /** One that is older than the job belongs to an earlier use of its name. */
  private static boolean repeats(JobPart rerun, Job job) {
    return rerun.progress().notes().repeatedIds() != 0
        && rerun.times().acceptedAtMs() >= requireNonNullElse(job.acceptedAtMs(), 0L);
  }

  private static List<Gather.Question> toEachShard(Lane leaf, Request request) {
    return leaf.shards().stream().map(shard -> new Gather.Question(shard, request)).toList();
  }

  /** The count of one job, or of a page of jobs, with their reruns. It is whole, or an error. */
  private final class Counting {
    private final String scope;
    private final Map<String, Lane> ownLeaves;
    private final @Nullable String job;
    private final Reply<JobPage> reply;
    private final JobSums sums = new JobSums(router.view().charter().retentionMs());
    private final SetMultimap<String, String> lanesByRerunSought = HashMultimap.create();
    private final Set<String> soughtOutside = new HashSet<>();

    /** The names of which every shard has given all. */
    private JobRange range;

    private final List<Lane> leaves;
    private int recounts;

    Counting(
        String scope,
        List<Lane> leaves,
        @Nullable String job,
        JobRange range,
        Reply<JobPage> reply) {
      this.scope = scope;
      this.leaves = leaves;
      ownLeaves = leaves.stream().collect(toMap(Lane::path, leaf -> leaf, (first, _) -> first));
      this.job = job;
      this.range = range;
      this.reply = reply;
    }

    void ask(List<Lane> leaves, @Nullable String name) {
      String from = name == null ? range.from() : "";
      List<Gather.Question> questions = new ArrayList<>();
      Gather.byShard(leaves)
          .forEach(
              (shard, lanes) ->
                  questions.add(
                      new Gather.Question(shard, new Request.CountJobs(lanes, name, from))));
      long jobs = name == null ? (long) questions.size() * Tasks.MAX_JOBS_LISTED : leaves.size();
      gate.pass(
          scope,
          jobs * BYTES_PER_JOB,
          release ->
              new Gather<>(rpc, Response.Jobs.class, this::add)
                  .staggered(
                      loop,
                      questions,
                      unreachable -> {
                        answer(name, unreachable);
                        release.run();
                      }));
    }

    void add(Response.Jobs answer) {
      range = range.before(answer.until());
      answer.jobs().forEach(sums::add);
    }

    void answer(@Nullable String name, List<Integer> unreachable) {
      if (!unreachable.isEmpty()) {
        reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(unreachable)));
        return;
      }
      if (name == null) {
        sums.retain(range::contains);
      }
      sums.leaveOutLeftovers();
      seekReruns();
    }

    private boolean isWanted(String name) {
      return job == null ? range.contains(name) : job.equals(name);
    }

    private void seekReruns() {
      ListMultimap<String, Lane> unread = LinkedListMultimap.create();
      for (Job failed : sums.needingReruns()) {
        String rerun = Reruns.nameAfter(failed.job());
        Lane leaf = ownLeaves.get(failed.lane());
        if (leaf != null
            && !isWanted(rerun)
            && !lanesByRerunSought.containsEntry(rerun, leaf.path())) {
          unread.put(rerun, leaf);
        }
      }
      if (unread.isEmpty()) {
        seekPartsOutside();
        return;
      }
      String rerun = unread.keySet().iterator().next();
      List<Lane> leaves =
          unread.get(rerun).stream()
              .filter(leaf -> lanesByRerunSought.put(rerun, leaf.path()))
              .sorted(Comparator.comparingInt(Lane::id))
              .toList();
      ask(leaves, rerun);
    }

    /** The caller learns nothing of such a part but that it has been sent. */
    private void seekPartsOutside() {
      for (Map.Entry<String, String> lacking :
          sums.groupsToSearch(scope, this::isWanted).entrySet()) {
        String name = lacking.getKey();
        if (soughtOutside.add(name)) {
          fresh.withLatestLeaves(
              lacking.getValue(),
              reply,
              all ->
                  ask(
                      all.stream().filter(leaf -> !Lane.within(leaf.path(), scope)).toList(),
                      name));
          return;
        }
      }
      List<Expected.Of> expected = recounts < MOST_RECOUNTS ? sums.expected(ownLeaves) : List.of();
      new ArrivalCheck(rpc, leaves, 0).check(expected, Reply.of(this::end, reply::fail));
    }

    private void end(boolean outOfDate) {
      if (outOfDate) {
        Counting again = new Counting(scope, leaves, job, range, reply);
        again.recounts = recounts + 1;
        again.ask(leaves, job);
      } else {
        reply.ok(new JobPage(sums.jobs(scope, this::isWanted), range.until()));
      }
    }
  }
}
