package dev.allot.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ArrayIndexes;
import dev.allot.api.AuditPage;
import dev.allot.api.AuditQuery;
import dev.allot.api.Charges;
import dev.allot.api.Demand;
import dev.allot.api.ExecFrame;
import dev.allot.api.ExecRequest;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobCancel;
import dev.allot.api.JobChange;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.OpenPart;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.RerunProgress;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.api.Usage;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of one pool, safe to share between threads.
 *
 * <p>Each call moves on to another peer and tries again while the pool cannot serve it, for as long
 * as {@link ClientConfig#patience}. After that, and at once for a mistake in the call, it throws
 * {@link ApiException}.
 *
 * <p>Where a call takes a task's id, a key that has a colon will do, such as {@code JOB:ITEM}.
 */
public final class AllotClient {
  /** The pool has some of a larger array before the rest is sent. */
  public static final int ELEMENTS_PER_REQUEST = SubmissionBatch.MAX_TASKS;

  private static final Duration LONG_POLL = Duration.ofSeconds(5);

  private static final Duration CANCEL_HOLD = Duration.ofSeconds(20);
  private static final Duration RERUN_HOLD = Duration.ofSeconds(20);

  /** A peer gives each shard this long to read its charges. */
  private static final Duration CHARGES_HOLD = Duration.ofSeconds(15);

  private static final long PAST_ANY_OUTPUT = (1L << 53) - 1;

  private final ClientConfig config;
  private final Failover failover;
  private final JobParts.Unclosed unclosed = new JobParts.Unclosed();
  private final OwedKeys owedKeys = new OwedKeys();

  public AllotClient(ClientConfig config) {
    this(config, null);
  }

  /**
   * @param onWait if given, the client also spends its patience on peers that it has never reached,
   *     as they may be restarting. It is told the cause, once.
   */
  public AllotClient(ClientConfig config, @Nullable Consumer<String> onWait) {
    this.config = config;
    failover = new Failover(config, onWait);
  }

  public ClientConfig config() {
    return config;
  }

  /**
   * Prepares the JSON of submitting on another thread. That is a third of the life of a program
   * which submits once and ends, so such a program calls this first.
   */
  public static void warmUp() {
    Thread.ofPlatform().name("warm-up").daemon().start(SubmissionBatch::prepareJson);
  }

  /**
   * Submits any number of tasks, and returns their statuses in the same order. A task with no key
   * gets a random one, so no resend runs it twice. A task is left {@code REFUSED} or {@code
   * UNKNOWN} only when patience ends; send it again with the key in its status.
   *
   * <p>A job that the call leaves half sent stays open until this client has sent the rest, or the
   * whole call is repeated with the same keys, or {@link #closeJob} is called.
   *
   * @throws ApiException if a task is invalid. Its request stored nothing, but a long list takes
   *     several requests, and the earlier ones stand.
   */
  public List<Submission> submit(List<TaskRequest> tasks) {
    var outcomes = new Submission[tasks.size()];
    List<SubmissionBatch> batches = SubmissionBatch.split(tasks);
    boolean poolServes = true;
    if (batches.size() > 1) {
      try {
        List<Integer> order = SendingOrder.of(List.copyOf(tasks), this::nameOfJob);
        if (IntStream.range(0, order.size()).anyMatch(at -> order.get(at) != at)) {
          batches = SubmissionBatch.split(tasks, order);
        }
      } catch (ApiException _) {
        poolServes = false;
      }
    }
    try (var parts = new JobParts(unclosed)) {
      if (batches.size() > 1 || !unclosed.isEmpty()) {
        parts.expect(tasks);
      }
      Set<String> spoilt = new HashSet<>();
      for (SubmissionBatch batch : batches) {
        batch.refuseFollowersOf(spoilt);
        poolServes = poolServes && batch.send(failover, parts, owedKeys);
        spoilt.addAll(batch.spoiltJobs());
        batch.copyOutcomesTo(outcomes);
      }
    }
    return new ArrayList<>(List.of(outcomes));
  }

  /** Empty if the pool shows no such job, and then it is for the pool to refuse a follower. */
  private Optional<String> nameOfJob(long id) {
    try {
      return Optional.of(job(id).job());
    } catch (ApiException e) {
      if (e.error().code() == ApiError.Code.UNAVAILABLE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * Sends an array of any size, as {@link TaskBatch#array} describes it, and answers as for one
   * task. That must have a job and a key, and the indexes must be in order. It is safe to repeat.
   *
   * @param beforeRequest runs before each of its requests, and may hold up the rest
   */
  public Submission submitArray(TaskRequest task, List<Long> indexes, Runnable beforeRequest) {
    String part = "array/" + UUID.randomUUID();
    Submission first = null;
    for (int from = 0; from < indexes.size(); from += ELEMENTS_PER_REQUEST) {
      beforeRequest.run();
      int to = Math.min(indexes.size(), from + ELEMENTS_PER_REQUEST);
      long left = (long) indexes.size() - to;
      List<OpenPart> parts =
          from == 0 && left == 0
              ? null
              : List.of(
                  new OpenPart(task.lane(), requireNonNull(task.job()), part, left, left == 0));
      Submission answer =
          submit(
                  new TaskBatch(
                      List.of(task), parts, ArrayIndexes.format(indexes.subList(from, to))))
              .getFirst();
      if (answer.error() != null) {
        return first != null && answer.status() == Submission.Status.REFUSED
            ? new Submission(null, answer.key(), Submission.Status.UNKNOWN, answer.error())
            : answer;
      }
      first = requireNonNullElse(first, answer);
    }
    return requireNonNull(first, "an array has at least one index");
  }

  /**
   * Sends one request, for a caller that names a job's parts itself, as when the job does not fit
   * in memory. One that has no tasks throws if the pool cannot serve it.
   */
  public List<Submission> submit(TaskBatch request) {
    return prepare(request).get();
  }

  /**
   * Encodes a request, so that a caller can do that while the pool works on the one before. The
   * result's {@code get} sends it, as {@link #submit(TaskBatch)} does.
   */
  public Supplier<List<Submission>> prepare(TaskBatch request) {
    if (request.tasks().isEmpty()) {
      return () -> {
        var _ = failover.send(Call.idempotentPost("/v1/tasks", request));
        return List.of();
      };
    }
    return SubmissionBatch.of(request).prepare(failover, request.partsOrDefault(), owedKeys);
  }

  public Submission submit(TaskRequest task) {
    return submit(List.of(task)).getFirst();
  }

  /** The places of the tasks whose keys belong to different tasks. It stores nothing. */
  public List<Integer> conflicts(List<TaskRequest> tasks) {
    return SubmissionBatch.split(tasks).stream()
        .flatMap(batch -> batch.conflicts(failover))
        .toList();
  }

  /**
   * Submits a task, writes every byte of its two streams, and returns it with its result. {@code
   * out} gets the output of the attempt that counts: as it comes or, if the task has retries, at
   * the end. {@code err} gets every attempt's.
   *
   * @throws OutputLostException if what was written is not all of it
   */
  public Task run(TaskRequest task, OutputStream out, OutputStream err) throws IOException {
    Submission sent = submit(task.toBuilder().followed(true).build());
    if (sent.error() != null) {
      throw new ApiException(
          sent.error().code(),
          "%s (key %s): %s".formatted(sent.status(), sent.key(), sent.error().message()));
    }
    try (OutputSink sink =
        task.hasRetries() ? OutputSink.lastAttempt(out) : OutputSink.oneCopy(out)) {
      return await(requireNonNull(sent.id()), sink, OutputSink.everyAttempt(err));
    }
  }

  public Task task(String id) {
    return task(id, Duration.ZERO);
  }

  /** Returns as soon as the task has a result, or else as it stands after the wait. */
  public Task task(String id, Duration wait) {
    return failover.send(Call.get(taskPath(id)).holding(wait)).as(Task.class);
  }

  /** Waits for the task's result, however long that takes. */
  public Task await(String id) {
    Task task;
    do {
      task = task(id, LONG_POLL);
    } while (task.result() == null);
    return task;
  }

  /**
   * Waits for the task's result, and gives its streams to the sinks as they come, each on a thread
   * of its own. Output of over 8 MiB is sure to be there only if the task is {@code followed}.
   *
   * @throws OutputLostException if a sink did not get all of the last attempt's stream, also if the
   *     task was cancelled or lost
   */
  public Task await(String id, OutputSink out, OutputSink err) throws IOException {
    return new OutputTailer(this, id, out, err).follow();
  }

  /** Tells a followed task's peer that its reader has given up, so that the task need not wait. */
  public void stopReading(String id) {
    for (Output.Stream stream : Output.Stream.values()) {
      try {
        var _ = output(id, new OutputQuery(null, stream, PAST_ANY_OUTPUT, 0, true));
      } catch (ApiException _) {
        // The peer forgets a silent reader by itself, after a minute.
      }
    }
  }

  /**
   * Returns the task with the result that stands, which is not the cancellation if it had one. A
   * running task may take its grace period to end.
   */
  public Task cancel(String id) {
    // A key may name a later task by the time that a late copy arrives.
    String meant = id.contains(":") ? task(id).id() : id;
    Call call = Call.idempotentPost(taskPath(meant) + "/cancel", Map.of()).taking(CANCEL_HOLD);
    Task task = failover.send(call).as(Task.class);
    return task.result() != null ? task : await(id);
  }

  /** Signals the present attempt of a running task. */
  public Task signal(String id, TaskSignal signal) {
    return failover
        .sendAtRevision(
            Call.post(taskPath(id) + "/signal", signal), Call.get(taskPath(id) + "/revision"))
        .as(Task.class);
  }

  /** Stops the present attempt of a {@code requeueable} task, which then waits to start again. */
  public Task requeue(String id) {
    Task task = task(id);
    Map<String, Integer> body = Map.of("attempt", Math.max(1, task.attempts()));
    return failover
        .send(Call.idempotentPost(taskPath(task.id()) + "/requeue", body))
        .as(Task.class);
  }

  /**
   * Enters a running task. The command starts only with {@link RemoteCommand#run}, so no retry of
   * this call runs it twice. The caller must close what it gets.
   */
  public RemoteCommand exec(String id, ExecRequest request) {
    var connection = new CompletableFuture<UpgradedConnection>();
    var upgrade =
        new Call.Upgrade(
            request, ExecFrame.PROTOCOL, ExecFrame.LONGEST_SILENCE, connection::complete);
    var _ = failover.send(Call.post(taskPath(id) + "/exec", upgrade));
    return new RemoteCommand(connection.join());
  }

  public Explanation why(String id) {
    return failover.send(Call.get(taskPath(id) + "/why")).as(Explanation.class);
  }

  /** A piece of an attempt's standard output; of the latest if {@code attempt} is null. */
  public Output output(String id, @Nullable Integer attempt, long offset) {
    return output(id, OutputQuery.of(attempt, Output.Stream.STDOUT, offset));
  }

  public Output output(String id, OutputQuery query) {
    Call call =
        Call.get(taskPath(id) + "/output")
            .with("attempt", query.attempt())
            .with("stream", word(query.stream()))
            .with("offset", query.offset())
            .with("reader", query.reader())
            .with("ahead", query.ahead())
            .with("raw", true)
            .holding(Duration.ofMillis(query.waitMs()));
    return requireNonNull(failover.send(call).output(), "the peer's reply has no output");
  }

  /**
   * One page of finished tasks.
   *
   * @param lane a lane or group; null for all
   * @param job null for the tasks of any job or none
   * @param after the last page's {@code next}; null for the oldest result kept
   */
  public ResultPage results(
      @Nullable String lane, @Nullable String job, @Nullable String after, Duration wait) {
    Call call = Call.get("/v1/results").with("lane", lane).with("job", job).with("after", after);
    return failover.send(call.holding(wait)).as(ResultPage.class);
  }

  public ResultPage results(@Nullable String lane, @Nullable String after, Duration wait) {
    return results(lane, null, after, wait);
  }

  /**
   * The endless feed of pages, which together hold each finished task once. A quiet lane gives an
   * empty page every few seconds. Keep a page's {@code next} to carry on from there later.
   */
  public Stream<ResultPage> follow(@Nullable String lane, @Nullable String after) {
    return Stream.iterate(
        results(lane, after, Duration.ZERO), page -> results(lane, page.next(), LONG_POLL));
  }

  /**
   * The tasks that have finished by now, read a page at a time. If a shard stays out of reach until
   * patience ends, the stream throws in place of ending.
   */
  public Stream<Task> finished(@Nullable String lane, @Nullable String job) {
    var end = new FeedEnd(config.patience());
    return Stream.iterate(
            Optional.of(results(lane, job, null, Duration.ZERO)),
            Optional::isPresent,
            last ->
                last.filter(page -> !end.isReached(page))
                    .map(page -> results(lane, job, page.next(), Duration.ZERO)))
        .flatMap(page -> page.orElseThrow().tasks().stream());
  }

  /**
   * One page of the tasks that match, in any state.
   *
   * @param after the last page's {@code next}; null for the first page
   */
  public TaskPage tasks(TaskQuery query, @Nullable String after, int limit) {
    return page(query, after, limit).as(TaskPage.class);
  }

  private PeerReply page(TaskQuery query, @Nullable String after, int limit) {
    String states = query.states().stream().map(AllotClient::word).collect(Collectors.joining(","));
    Call call =
        Call.get("/v1/tasks")
            .with("lane", query.lane())
            .with("job", query.job())
            .with("state", states)
            .with("host", query.host())
            .with("key", query.key())
            .with("tag", query.tag())
            .with(
                "finished_since_ms", query.finishedSinceMs() == 0 ? null : query.finishedSinceMs())
            .with("fold", query.fold())
            .with("after", after)
            .with("limit", limit);
    try {
      return failover.send(call.with("brief", query.brief()));
    } catch (ApiException e) {
      // While a pool of 0.9.0 is upgraded, a job's own sacct may reach a peer that lacks it.
      if (query.brief() == null || !e.error().message().startsWith("brief")) {
        throw e;
      }
      return failover.send(call);
    }
  }

  /**
   * The tasks that match, read a page at a time: the unfinished ones, oldest first, and then the
   * finished ones, newest first. One that finishes meanwhile may come twice. If a shard is out of
   * reach, the stream throws in place of ending.
   */
  public Stream<Task> tasks(TaskQuery query) {
    return StreamSupport.stream(
        new TaskPages(after -> page(query, after, TaskQuery.MAX_LIMIT)), false);
  }

  /** As {@link #tasks(TaskQuery)}, but it waits for a shard until patience ends. */
  public Stream<Task> allTasks(TaskQuery query) {
    return StreamSupport.stream(new TaskPages(after -> wholePage(query, after)), false);
  }

  /** As {@link #allTasks}, by pages, which say what a query that folds has folded. */
  public Stream<TaskPage> allPages(TaskQuery query) {
    return pages(after -> wholePage(query, after).as(TaskPage.class), TaskPage::next);
  }

  private PeerReply wholePage(TaskQuery query, @Nullable String after) {
    var end = new FeedEnd(config.patience());
    while (true) {
      PeerReply page = page(query, after, TaskQuery.MAX_LIMIT);
      if (!page.body().hasNonNull("unreachable_shards")) {
        return page;
      }
      end.pauseFor(requireNonNull(page.as(TaskPage.class).unreachableShards()));
    }
  }

  /**
   * What finished tasks were charged, over whole days in UTC, for up to a year back.
   *
   * @param since the first day, as a date such as 2027-01-31 or a time ago such as 90d; null for
   *     30d
   * @param until the last day, given in the same way; null for today
   */
  public Charges charges(
      @Nullable String lane, Charges.By by, @Nullable String since, @Nullable String until) {
    Call call =
        Call.get("/v1/charges")
            .taking(CHARGES_HOLD)
            .with("lane", lane)
            .with("by", word(by))
            .with("since", since)
            .with("until", until);
    return failover.send(call).as(Charges.class);
  }

  /** The counts of one job or of all, in each lane under {@code lane}. */
  public List<Job> jobs(@Nullable String lane, @Nullable String job) {
    Call call = Call.get("/v1/jobs").with("lane", lane).with("job", job);
    List<Job> jobs = new ArrayList<>();
    String after = null;
    do {
      JobPage page = failover.send(call.with("after", after)).as(JobPage.class);
      jobs.addAll(page.jobs());
      after = page.next();
    } while (after != null);
    return jobs;
  }

  /** One page of jobs, of which the newest come on the first. {@code after} is null for that. */
  public JobPage jobPage(JobQuery query, @Nullable String after) {
    String states =
        query.states().stream().map(AllotClient::word).sorted().collect(Collectors.joining(","));
    Call call =
        Call.get("/v1/jobs")
            .with("lane", query.lane())
            .with("state", states.isEmpty() ? null : states)
            .with(
                "limit",
                query.limit() == JobQuery.MAX_LIMIT ? null : Integer.toString(query.limit()))
            .with("after", after);
    return failover.send(call).as(JobPage.class);
  }

  /** It reads each page when that is needed. */
  public Stream<Job> allJobs(JobQuery query) {
    return pages(after -> jobPage(query, after), JobPage::next)
        .flatMap(page -> page.jobs().stream());
  }

  private static <P> Stream<P> pages(
      Function<@Nullable String, P> read, Function<P, @Nullable String> next) {
    return Stream.iterate(
            Optional.of(read.apply(null)), Optional::isPresent, page -> page.map(next).map(read))
        .map(Optional::orElseThrow);
  }

  public Job job(long id) {
    return failover.send(Call.get("/v1/jobs/" + id)).as(Job.class);
  }

  public Job jobWithSpareId(long id) {
    return failover.send(Call.get("/v1/spare-ids/" + id)).as(Job.class);
  }

  /** Declares a job whole as it is, though its sender meant to send more. */
  public List<Job> closeJob(String lane, String job) {
    Call call = Call.post("/v1/jobs/close", Map.of("lane", lane, "job", job));
    return sendToJob(call, lane, job).as(JobPage.class).jobs();
  }

  /** When this returns, the pool grants no further task of the job until it is released. */
  public List<Job> holdJob(String lane, String job) {
    return changeJob(new JobChange(lane, job, true, null));
  }

  /** Lets a job's tasks start, also those that were sent held. */
  public List<Job> releaseJob(String lane, String job) {
    return changeJob(new JobChange(lane, job, false, null));
  }

  public List<Job> changeJob(JobChange change) {
    Call call = Call.post("/v1/jobs/change", change);
    return sendToJob(call, change.lane(), change.job()).as(JobPage.class).jobs();
  }

  private PeerReply sendToJob(Call change, String lane, String job) {
    return failover.sendAtRevision(
        change, Call.get("/v1/jobs/revision").with("lane", lane).with("job", job));
  }

  /** Runs some of an ended job's tasks again, as a new job. It is safe to repeat. */
  public RerunProgress rerunJob(JobRerun rerun) {
    RerunProgress progress;
    do {
      Call call = Call.idempotentPost("/v1/jobs/rerun", rerun).taking(RERUN_HOLD);
      progress = sendToJob(call, rerun.lane(), rerun.job()).as(RerunProgress.class);
      rerun = rerun.from(progress.next());
    } while (progress.next() != null);
    return progress;
  }

  /**
   * Cancels what is unfinished of a job in one lane. Returns its counts, or none if there is no
   * such job. Tasks with a long grace period may still be running.
   */
  public List<Job> cancelJob(String lane, String job) {
    return cancelJob(new JobCancel(lane, job));
  }

  public List<Job> cancelJob(JobCancel cancel) {
    Call call = Call.post("/v1/jobs/cancel", cancel).taking(CANCEL_HOLD);
    return sendToJob(call, cancel.lane(), cancel.job()).as(JobPage.class).jobs();
  }

  /** The lane or group whose jobs its tasks may name. It is empty for the whole pool. */
  public String scope() {
    return failover.send(Call.get("/v1/rights")).body().path("lane").asText();
  }

  public Lanes lanes() {
    return failover.send(Call.get("/v1/lanes")).as(Lanes.class);
  }

  /** Replaces the weight tree, whole or not at all. */
  public Lanes setLanes(Lanes lanes) {
    return failover.change(Call.put("/v1/lanes", lanes)).as(Lanes.class);
  }

  /** Answers as {@link #setLanes} would, and changes nothing. */
  public Lanes previewLanes(Lanes lanes) {
    return failover.send(Call.post("/v1/lanes/preview", lanes)).as(Lanes.class);
  }

  public Peers peers() {
    return failover.send(Call.get("/v1/peers")).as(Peers.class);
  }

  public LedgerReport ledger() {
    return failover.send(Call.get("/v1/ledger")).as(LedgerReport.class);
  }

  /** What waits only for machines. It needs a token for the whole pool. */
  public Demand demand() {
    return failover.send(Call.get("/v1/demand")).as(Demand.class);
  }

  public PoolStatus status() {
    return failover.send(Call.get("/v1/status")).as(PoolStatus.class);
  }

  /** Slot-time due and received over the last {@code since}, in that many equal steps. */
  public Usage usage(Duration since, int steps) {
    return failover
        .send(Call.get("/v1/usage").with("since", since.toMillis() + "ms").with("steps", steps))
        .as(Usage.class);
  }

  /** The files that a lane's tasks are sent, and those that they collect. */
  public LaneFiles files(String lane) {
    return new LaneFiles(this, new RemoteDepot(failover, lane));
  }

  public PoolAdmin admin() {
    return new PoolAdmin(failover);
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String taskPath(String id) {
    if (id.isEmpty()) {
      throw ApiException.invalid("id: it is empty");
    }
    return "/v1/tasks/" + Call.escape(id);
  }

  /**
   * A page of the audit log. The times are dates, or times ago such as {@code 7d}. {@code after} is
   * null for the first page, and then the last page's cursor.
   */
  public AuditPage audit(
      AuditQuery query, @Nullable String since, @Nullable String until, @Nullable String after) {
    return failover
        .send(
            Call.get("/v1/audit")
                .with("lane", query.lane())
                .with("by", query.by())
                .with("action", query.action())
                .with("subject", query.subject())
                .with("since", since)
                .with("until", until)
                .with("after", after))
        .as(AuditPage.class);
  }
}
