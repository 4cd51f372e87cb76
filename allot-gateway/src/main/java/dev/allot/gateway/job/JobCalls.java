package dev.allot.gateway.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FairGate;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.Gather;
import dev.allot.gateway.call.SharedReads;
import dev.allot.gateway.lane.AuditStamps;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobCounts;
import dev.allot.shard.record.JobIndex;
import dev.allot.shard.record.JobRecord;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads, closes and cancels jobs. */
public final class JobCalls {

  private static final int BYTES_PER_JOB = 300;

  /** To ask every home costs about as much as to count this many jobs. */
  private static final int JOBS_PER_LISTING = 200;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  public final Homes homes;
  public final AuditStamps stamps;
  private final FairGate gate = new FairGate(256 << 20);

  /** In jobs. A page asks its shards all at once, so few are made together. */
  private final FairGate listings = new FairGate(8 * JobQuery.MAX_LIMIT);

  private final SharedReads<PageAsked, JobPage> pages = new SharedReads<>();

  private record PageAsked(JobQuery query, @Nullable String after) {}

  public JobCalls(Loop loop, Router router, RpcClient rpc, FreshViews fresh, AuditStamps stamps) {
    this.stamps = stamps;
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
    homes = new Homes(rpc);
  }

  /** The jobs of one name, in a lane and those under it. */
  public void count(String lane, String job, Reply<List<Job>> reply) {
    TaskRules.checkName("job", job);
    fresh.withLatestLeaves(
        lane, reply, leaves -> count(lane, leaves, job, "", reply.mapping(JobPage::jobs)));
  }

  public void page(JobQuery query, @Nullable String after, Reply<JobPage> reply) {
    TaskRules.checkName("after", after);
    pages.ask(new PageAsked(query, after), reply, shared -> readPage(query, after, shared));
  }

  private void readPage(JobQuery query, @Nullable String after, Reply<JobPage> reply) {
    String lane = requireNonNullElse(query.lane(), "");
    fresh.withLatestLeaves(
        lane,
        reply,
        leaves -> {
          JobIndex.Place place = JobLister.placeOf(after);
          if (place == null) {
            pageByName(query, leaves, requireNonNullElse(after, ""), reply);
            return;
          }
          listings.pass(
              lane,
              query.limit() + leaves.size() + JOBS_PER_LISTING,
              release -> list(query, leaves, place, release, reply));
        });
  }

  private void list(
      JobQuery query,
      List<Lane> leaves,
      JobIndex.Place after,
      Runnable release,
      Reply<JobPage> reply) {
    Reply<JobPage> releasing =
        Reply.of(
            page -> {
              reply.ok(page);
              release.run();
            },
            error -> {
              reply.fail(error);
              release.run();
            });
    new JobLister(rpc, router.view(), query, leaves, releasing)
        .list(
            after,
            () -> {
              if (after.equals(JobIndex.Place.FIRST)) {
                pageByName(query, leaves, "", releasing);
              } else {
                releasing.fail(
                    new ApiError(
                        ApiError.Code.UNAVAILABLE,
                        "a shard that was restored is still indexing its jobs"));
              }
            });
  }

  /** Serves until the index is built. Its cursor is the first name that it leaves out. */
  private void pageByName(JobQuery query, List<Lane> leaves, String from, Reply<JobPage> reply) {
    count(
        requireNonNullElse(query.lane(), ""),
        leaves,
        null,
        from,
        reply.mapping(page -> cut(page, query)));
  }

  /** It keeps all the lanes of its first name, even if those are too many. */
  private static JobPage cut(JobPage page, JobQuery query) {
    List<Job> wanted = page.jobs().stream().filter(job -> query.wants(job.state())).toList();
    List<String> names = wanted.stream().map(Job::job).sorted(JobRange.ORDER).toList();
    String until =
        names.stream()
            .skip(query.limit())
            .filter(name -> !name.equals(names.getFirst()))
            .findFirst()
            .orElse(page.next());
    JobRange kept = JobRange.ALL.before(until);
    return new JobPage(wanted.stream().filter(job -> kept.contains(job.job())).toList(), until);
  }

  /** With {@code spare}, it is the job that has this among its spare ids. */
  public void withId(long id, boolean spare, Reply<Job> reply) {
    ApiError absent =
        new ApiError(ApiError.Code.NOT_FOUND, "id: there is no job " + id + ", or it has expired");
    LongFunction<Reply<List<Job>>> counted =
        own ->
            Reply.of(
                jobs ->
                    jobs.stream()
                        .filter(job -> job.id() == own)
                        .findAny()
                        .ifPresentOrElse(reply::ok, () -> reply.fail(absent)),
                reply::fail);
    Consumer<Map<JobRef, JobRecord>> onFound =
        found ->
            found.values().stream()
                .filter(job -> spare == (job.id != id))
                .findAny()
                .ifPresentOrElse(
                    job -> fresh.then(reply, _ -> countOne(job.ref.name(), counted.apply(job.id))),
                    () -> reply.fail(absent));
    homes.findIds(router.view().shards().count(), List.of(id), Reply.of(onFound, reply::fail));
  }

  /** The caller must have seen the latest view, in which the lane may have spread. */
  public void countOne(JobRef job, Reply<List<Job>> reply) {
    if (job.livesIn(lanes())) {
      Lane leaf = lanes().get(job.lane());
      count(leaf.path(), List.of(leaf), job.job(), "", reply.mapping(JobPage::jobs));
    } else {
      reply.ok(List.of());
    }
  }

  public int level() {
    return router.view().level();
  }

  public LaneTree lanes() {
    return router.view().poolConfig().lanes();
  }

  private void count(
      String scope, List<Lane> leaves, @Nullable String job, String from, Reply<JobPage> reply) {
    List<Gather.Question> questions = new ArrayList<>();
    Gather.byShard(leaves)
        .forEach(
            (shard, ids) ->
                questions.add(new Gather.Question(shard, new Request.CountJobs(ids, job, from))));
    long jobs = job == null ? (long) questions.size() * JobCounts.MAX_JOBS_LISTED : leaves.size();
    JobSums sums = new JobSums(lanes(), new JobRange(from, null));
    gate.pass(
        scope,
        jobs * BYTES_PER_JOB,
        release ->
            new Gather<>(rpc, Response.Jobs.class, answer -> sums.add(answer.counted()))
                .staggered(
                    loop,
                    questions,
                    unreachable -> {
                      answer(sums, unreachable, reply);
                      release.run();
                    }));
  }

  /** The answer is whole, or an error. */
  private void answer(JobSums sums, List<Integer> unreachable, Reply<JobPage> reply) {
    if (!unreachable.isEmpty()) {
      reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(unreachable)));
      return;
    }
    homes.find(
        lanes(),
        sums.unrecorded(),
        reply.mapping(
            records -> {
              sums.addRecords(records);
              return sums.page();
            }));
  }

  /** The name of a job in its own lane. The caller must have seen the latest view. */
  public JobRef nameOf(String lane, String job) {
    TaskRules.checkName("job", job);
    Lane leaf = lanes().leaf(lane);
    if (leaf == null) {
      throw ApiException.invalid(
          lanes().leavesWithin(lane).isEmpty()
              ? "lane: there is no lane '" + lane + "'"
              : "lane: '" + lane + "' is a group; name the job's own lane");
    }
    return JobRef.named(leaf, job);
  }

  /** Adds what holds up these jobs, which a task waits for, to its explanation. */
  public void explain(Explanation why, List<JobRef> awaited, Reply<Explanation> reply) {
    Consumer<String> answer =
        more -> reply.ok(new Explanation(why.cause(), (why.message() + " " + more).strip()));
    homes.find(
        lanes(),
        awaited,
        Reply.of(
            records ->
                answer.accept(
                    awaited.stream()
                        .map(job -> records.get(job.name()))
                        .filter(record -> record != null && !record.whole())
                        .map(record -> lackOf(requireNonNull(record)))
                        .findFirst()
                        .orElse("")),
            error -> answer.accept("That cannot be checked now: " + error.message() + ".")));
  }

  private static String lackOf(JobRecord job) {
    long tasks = job.total().tasks();
    String lack =
        job.missing() > 0
            ? "The pool has %d of the %d tasks of job %s."
                .formatted(tasks, tasks + job.missing(), job.ref.job())
            : "Job %s is still being sent.".formatted(job.ref.job());
    return lack
        + " If its sender has stopped, send the job again under that name, or close or cancel it.";
  }
}
