package dev.allot.cli.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Json;
import dev.allot.api.OpenPart;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.output.ProgressBar;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.spec.FileSpec;
import dev.allot.task.TaskRules;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a whole job first, and then sends it in batches. */
public final class JobSender {
  static final int BATCH_TASKS = 5_000;
  private static final long BATCH_BYTES = 1 << 20;
  private static final int NAME_DIGITS = 12;
  private static final String UNNAMED = "(this job)";
  private static final Pattern TASK_INDEX = Pattern.compile("^tasks\\[(\\d+)][.:] ?");
  private static final ObjectMapper JSON = Json.builder().build();

  /** What only a submission checks. The first has each, so that a bad one stores nothing. */
  private record Kind(String lane, @Nullable Long timeLimitMs, List<String> after) {}

  private final AllotClient client;
  private final JobSource source;
  private final Hasher fingerprint = Hashing.sha256().newHasher();
  private final LongStream.Builder keyHashes = LongStream.builder();
  private final LongStream.Builder numbers = LongStream.builder();
  private final Map<String, Long> unsentByLane = new TreeMap<>();
  private final Map<Kind, JobSource.Item> firstOfKind = new LinkedHashMap<>();
  private final List<JobSource.Item> batch = new ArrayList<>();
  private final AtomicLong stored = new AtomicLong();

  private long total;
  private long withOwnKeys;
  private boolean anyPositions;
  private boolean limited;
  private long largestBytes = 1;
  private int largestSize = -1;
  private long known;

  /** One request is on its way at a time, so tasks keep their order, and none follows a refusal. */
  private Future<?> onItsWay = CompletableFuture.completedFuture(null);

  /** It keeps the job open until all is sent. A single request needs none. */
  private @Nullable String part;

  /** The open parts of earlier submissions, for which this one's now stands. */
  private final List<OpenPart> superseded = new ArrayList<>();

  private JobSender(AllotClient client, JobSource source) {
    this.client = client;
    this.source = source;
  }

  /**
   * Sends what the pool lacks of the job that has this name. With no name it is a new job, unless
   * all its tasks bring keys, which say that sending them again means the same tasks.
   */
  public static SentJob send(
      AllotClient client, JobSource source, @Nullable String name, PrintWriter err)
      throws IOException {
    return new JobSender(client, source).send(name, err);
  }

  private SentJob send(@Nullable String name, PrintWriter err) throws IOException {
    source.forEach(item -> survey(item, name));
    if (total == 0) {
      throw ApiException.invalid("the job has no tasks");
    }
    if (anyPositions && name != null && withOwnKeys < total && mayBeKeyedByLine(name)) {
      throw ApiException.invalid(
          "job %s has tasks with no position, so these lines could be those or new ones; give each line a key, such as %<s:LINE to repeat a task and %<s:POSITION to add one"
              .formatted(name));
    }
    var keys =
        new JobKeys(
            keyHashes.build().toArray(),
            withOwnKeys == 0 && !anyPositions ? numbers.build().toArray() : new long[0]);
    checkRepeats(keys, requireNonNullElse(name, UNNAMED));

    String job = name != null ? name : newName();
    List<Job> earlier = name == null && withOwnKeys < total ? List.of() : inItsLanes(job);
    if (total > 1
        && (withOwnKeys > 0 || !earlier.isEmpty() || (name != null && total <= BATCH_TASKS))) {
      inBatches(source, () -> check(job));
    }
    boolean othersAreOpen = choosePart(keys, earlier);
    try (var _ = new ExitGuard(() -> err.println("\nallot: " + standing(job) + howToResume(job)));
        var progress = new ProgressBar(err, "accepted", total)) {
      Runnable onAnswer = () -> progress.show(stored.get());
      try {
        sendAll(() -> flush(job, false, onAnswer));
        if (part != null) {
          flush(job, true, () -> {});
        }
      } finally {
        awaitAnswer();
      }
    }
    if (othersAreOpen && !closeCompletedParts(job)) {
      err.println(
          "allot: another submission of the job has not finished. If it has stopped, repeat it, or"
              + " give up its rest with `allot job close`.");
    }
    return new SentJob(job, unsentByLane.keySet(), stored.get(), knownBefore(job, earlier));
  }

  /** Release 0.7.0 dropped a line's position and keyed it by number. So may a program. */
  private boolean mayBeKeyedByLine(String job) throws IOException {
    Set<String> unplaced =
        inItsLanes(job).stream()
            .flatMap(one -> client.allTasks(TaskQuery.ALL.inLane(one.lane()).ofJob(job)))
            .filter(task -> task.position() == null)
            .flatMap(task -> Stream.ofNullable(task.key()))
            .collect(Collectors.toSet());
    var found = new AtomicBoolean();
    source.forEach(
        item -> {
          TaskRequest task = item.task();
          if (task.key() == null && isMoved(item) && unplaced.contains(job + ":" + item.number())) {
            found.set(true);
          }
        });
    return found.get();
  }

  private static boolean isMoved(JobSource.Item item) {
    return requireNonNullElse(item.task().position(), item.number()) != item.number();
  }

  private List<Job> inItsLanes(String job) {
    return unsentByLane.keySet().stream()
        .flatMap(lane -> JobWatcher.inLane(client, lane, job).stream())
        .toList();
  }

  /** A task is also a duplicate if this command's own try stored it, and got no answer. */
  private long knownBefore(String job, List<Job> earlier) {
    long before = earlier.stream().mapToLong(Job::total).sum();
    long most = Math.min(known, before);
    try {
      return most == 0
          ? 0
          : Math.clamp(
              stored.get() + before - inItsLanes(job).stream().mapToLong(Job::total).sum(),
              0,
              most);
    } catch (ApiException _) {
      // All is stored, so the command must not fail.
      return most;
    }
  }

  /** Returns whether the job has open parts besides, whose tasks this submission may lack. */
  private boolean choosePart(JobKeys keys, List<Job> earlier) {
    boolean others = false;
    for (Job job : earlier) {
      for (String open : job.openParts()) {
        if (keys.areThoseOf(open)) {
          part = open;
        } else if (keys.include(open)) {
          superseded.add(new OpenPart(job.lane(), job.job(), open, 0L, true));
        } else {
          others = true;
        }
      }
    }
    if (part == null && (total > batchTasks() || !superseded.isEmpty())) {
      part = keys.newPart();
    }
    return others;
  }

  /** This submission may have brought the rest of others. Returns whether that leaves none open. */
  private boolean closeCompletedParts(String job) {
    SetMultimap<String, String> lanesByPart = LinkedHashMultimap.create();
    List<Job> jobs = client.jobs(null, job);
    jobs.forEach(one -> one.openParts().forEach(open -> lanesByPart.put(open, one.lane())));
    boolean all = true;
    for (String open : lanesByPart.keySet()) {
      Set<String> lanes = lanesByPart.get(open);
      if (Collections.disjoint(lanes, unsentByLane.keySet())) {
        continue;
      }
      Stream<Task> tasks =
          lanes.stream()
              .flatMap(
                  lane ->
                      client
                          .allTasks(TaskQuery.ALL.inLane(lane).ofJob(job))
                          .filter(task -> task.lane().equals(lane)));
      long left = JobKeys.lacking(tasks, job, open).orElse(Long.MAX_VALUE);
      all &= left == 0;
      // Its own sender's count is stale. Expired tasks are not listed, so it is only ever lowered.
      if (left == 0 || (lanes.size() == 1 && left < JobWatcher.sum(jobs).missing())) {
        var _ =
            client.submit(
                new TaskBatch(
                    List.of(),
                    lanes.stream()
                        .map(lane -> new OpenPart(lane, job, open, left, left == 0))
                        .toList()));
      }
    }
    return all;
  }

  /** The pool would take the first of two different tasks with one key, and all the others. */
  private void checkRepeats(JobKeys keys, String job) throws IOException {
    if (withOwnKeys == 0 && !anyPositions) {
      return;
    }
    LongPredicate isRepeated = keys.repeated();
    Map<Long, Long> digests = new HashMap<>();
    Set<Long> items = new HashSet<>();
    source.forEach(
        item -> {
          long key = JobKeys.hash(item, job);
          if (isRepeated.test(key)) {
            if (item.task().key() == null && !items.add(key)) {
              throw ApiException.invalid(
                  "%s: an earlier line is item %d too; give each its own position, or a key"
                      .formatted(
                          item.origin().get(),
                          requireNonNullElse(item.task().position(), item.number())));
            }
            long digest = TaskRules.digest(item.task());
            if (digests.computeIfAbsent(key, _ -> digest) != digest) {
              throw ApiException.invalid(
                  item.origin().get()
                      + ": an earlier line has a different task under the key "
                      + Templates.keyIn(item.task(), job, item.number()));
            }
          }
        });
  }

  private String newName() {
    if (withOwnKeys < total) {
      fingerprint.putUnencodedChars(UUID.randomUUID().toString());
    }
    return "job-" + fingerprint.hash().toString().substring(0, NAME_DIGITS);
  }

  private void sendAll(Runnable onBatch) throws IOException {
    // In a limited job, a line that was sent ahead would start before those that it passed.
    if (total <= batchTasks() || firstOfKind.size() == 1 || limited) {
      inBatches(source, onBatch);
      return;
    }
    inBatches(firstOfKind.values()::forEach, onBatch);
    Set<Long> sent =
        firstOfKind.values().stream().map(JobSource.Item::number).collect(Collectors.toSet());
    inBatches(
        action ->
            source.forEach(
                item -> {
                  if (!sent.contains(item.number())) {
                    action.accept(item);
                  }
                }),
        onBatch);
  }

  private void inBatches(JobSource items, Runnable onBatch) throws IOException {
    int batchTasks = batchTasks();
    items.forEach(
        item -> {
          batch.add(item);
          if (batch.size() == batchTasks) {
            endBatch(onBatch);
          }
        });
    endBatch(onBatch);
  }

  private int batchTasks() {
    return Math.clamp(BATCH_BYTES / Math.max(largestBytes, largestSize), 1, BATCH_TASKS);
  }

  private void endBatch(Runnable onBatch) {
    if (!batch.isEmpty()) {
      onBatch.run();
      batch.clear();
    }
  }

  private List<TaskRequest> batchIn(String job) {
    return batch.stream().map(item -> inJob(item, job)).toList();
  }

  private static TaskRequest inJob(JobSource.Item item, String job) {
    TaskRequest task = item.task();
    // A line may say which item it is, as over HTTP.
    Long own =
        task.afterEach() == null ? task.position() : Task.itemOf(job, task.key(), task.position());
    return Templates.inJob(task, job, item.number()).toBuilder()
        .position(requireNonNullElse(own, item.number()))
        .build();
  }

  /**
   * A line that was added or removed shifts the keys after it. Sending those that then look new
   * would run some tasks twice and others never.
   */
  private void check(String job) {
    List<Integer> conflicts;
    try {
      conflicts = client.conflicts(batchIn(job));
    } catch (ApiException e) {
      throw new ApiException(e.error().code(), withOrigin(batch, e.error().message()));
    }
    if (!conflicts.isEmpty()) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          batch.get(conflicts.getFirst()).origin().get()
              + ": conflict: the lane has a different task, or another account's, under its key, "
              + batchIn(job).get(conflicts.getFirst()).key()
              + "\nNothing was sent. A job's tasks cannot change, and new lines go at the end of"
              + " its file. To run these as a new job, give another name with --job.");
    }
  }

  private void survey(JobSource.Item item, @Nullable String name) {
    String job = requireNonNullElse(name, UNNAMED);
    TaskRequest task = item.task();
    String problem = TaskRules.problem(task.toBuilder().job(job).build());
    if (problem != null) {
      throw ApiException.invalid(item.origin().get() + ": " + problem);
    }
    int size = TaskRules.size(task);
    if (task.key() != null || size > largestSize) {
      largestSize = Math.max(largestSize, size);
      measure(item);
    }
    if (firstOfKind.size() < batchTasks()) {
      firstOfKind.putIfAbsent(new Kind(task.lane(), task.timeLimitMs(), task.awaitedJobs()), item);
    }
    keyHashes.add(JobKeys.hash(item, job));
    numbers.add(item.number());
    unsentByLane.merge(task.lane(), 1L, Long::sum);
    if (unsentByLane.size() > 1) {
      throw ApiException.invalid(
          "%s: lane: '%s' is not that of the earlier tasks, and a job has one lane; send each lane's tasks as a job of their own"
              .formatted(item.origin().get(), task.lane()));
    }
    withOwnKeys += task.key() == null ? 0 : 1;
    anyPositions |= isMoved(item);
    limited |= task.maxRunning() != null;

    total++;
  }

  /**
   * This takes longer than all the checks, so it is only for the largest tasks, and for those with
   * keys, which may name the job. Escapes can make another's JSON six times as long, which is still
   * within a request's limit.
   */
  private void measure(JobSource.Item item) {
    try {
      // What a resend may state anew must not give the same tasks a new name.
      List<String> send = item.task().send();
      byte[] json =
          JSON.writeValueAsBytes(
              item.task().toBuilder()
                  .hold(null)
                  .beginAtMs(null)
                  .position(null)
                  .send(send == null ? null : send.stream().map(FileSpec::contentIn).toList())
                  .build());
      fingerprint.putLong(item.number()).putBytes(json);
      largestBytes = Math.max(largestBytes, json.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The part closes only once every task is known to be stored, and to be this sender's. */
  private void flush(String job, boolean closing, Runnable onAnswer) {
    batch.forEach(item -> unsentByLane.merge(item.task().lane(), -1L, Long::sum));
    List<OpenPart> parts = new ArrayList<>();
    String own = part;
    if (own != null) {
      unsentByLane.forEach((lane, left) -> parts.add(new OpenPart(lane, job, own, left, closing)));
      parts.addAll(superseded);
      superseded.clear();
    }
    List<JobSource.Item> items = List.copyOf(batch);
    Supplier<List<Submission>> request = client.prepare(new TaskBatch(batchIn(job), parts));
    awaitAnswer();
    var sending =
        new FutureTask<>(
            () -> {
              submit(request, items, job);
              onAnswer.run();
            },
            true);
    onItsWay = sending;
    Thread.ofPlatform().name("sender").daemon().start(sending);
  }

  private void awaitAnswer() {
    try {
      onItsWay.get();
    } catch (InterruptedException _) {
      onItsWay.cancel(true);
      Thread.currentThread().interrupt();
      throw new ApiException(ApiError.Code.UNAVAILABLE, "interrupted");
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  private void submit(Supplier<List<Submission>> request, List<JobSource.Item> items, String job) {
    List<Submission> outcomes;
    try {
      outcomes = request.get();
    } catch (ApiException e) {
      throw stopped(e.error().code(), withOrigin(items, e.error().message()), job);
    }
    stored.addAndGet(outcomes.stream().filter(outcome -> outcome.error() == null).count());
    known +=
        outcomes.stream()
            .filter(outcome -> outcome.status() == Submission.Status.DUPLICATE)
            .count();
    for (int i = 0; i < outcomes.size(); i++) {
      ApiError error = outcomes.get(i).error();
      if (error != null) {
        throw stopped(error.code(), items.get(i).origin().get() + ": " + error.message(), job);
      }
    }
  }

  private static String withOrigin(List<JobSource.Item> items, String message) {
    Matcher index = TASK_INDEX.matcher(message);
    if (!index.find()) {
      return message;
    }
    return items.get(Integer.parseInt(index.group(1))).origin().get()
        + ": "
        + message.substring(index.end());
  }

  private ApiException stopped(ApiError.Code code, String cause, String job) {
    String advice =
        switch (code) {
          case CONFLICT -> " The name is taken by other tasks; give another with --job.";
          case UNAVAILABLE, LANE_FULL -> howToResume(job);
          default -> stored.get() == 0 ? "" : howToResume(job);
        };
    return new ApiException(code, cause + "\n" + standing(job) + advice);
  }

  private String standing(String job) {
    return "%s of %s of %s are known to be accepted."
        .formatted(Text.count(stored.get()), Text.count(total, "task"), job);
  }

  private String howToResume(String job) {
    return withOwnKeys == total
        ? " Run the command again to send the rest."
        : " Run the command again with --job " + job + " to send the rest.";
  }
}
