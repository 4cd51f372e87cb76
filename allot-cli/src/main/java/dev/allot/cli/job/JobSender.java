package dev.allot.cli.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Json;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.output.ProgressBar;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.EarlierTasks;
import dev.allot.task.TaskRules;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a whole job first, and then sends it in batches. */
public final class JobSender {
  private static final int BATCH_TASKS = 5_000;
  private static final long BATCH_BYTES = 4 << 20;
  private static final int NAME_DIGITS = 12;
  private static final String UNNAMED = "(this job)";
  private static final Pattern TASK_INDEX = Pattern.compile("^tasks\\[(\\d+)][.:] ?");
  private static final ObjectMapper JSON = Json.builder().build();

  private final AllotClient client;
  private final JobSource source;
  private final Hasher fingerprint = Hashing.sha256().newHasher();
  private final Map<String, Integer> sizeByLane = new TreeMap<>();
  private final SendOrder order = new SendOrder();
  private boolean limited;
  private boolean sized;
  private @Nullable String oversized;
  private final List<JobSource.Item> batch = new ArrayList<>();
  private long total;
  private long withOwnKeys;
  private long largestBytes = 1;
  private final AtomicLong stored = new AtomicLong();
  private long known;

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
    JobSizes sizes = new JobSizes();
    source.forEach(
        item -> {
          survey(item, name);
          String key =
              Templates.keyIn(item.task(), requireNonNullElse(name, UNNAMED), item.number());
          sizes.add(item.task().lane(), key);
          order.add(item, key, batchTasks());
        });
    EarlierTasks earlier = new EarlierTasks(client);
    List<String> resumed =
        name == null
            ? List.of()
            : sizes.lanes().stream().filter(lane -> earlier.exists(lane, name)).toList();
    // Only the pool knows whether a job that it has already has that task.
    if (oversized != null && resumed.isEmpty()) {
      throw ApiException.invalid(oversized);
    }
    sizeByLane.putAll(sizes.byLane());
    if (!resumed.isEmpty()) {
      takeInEarlierTasks(requireNonNull(name), resumed, sizes);
    }
    if (total == 0) {
      throw ApiException.invalid("the job has no tasks");
    }
    checkRepeats(sizes, requireNonNullElse(name, UNNAMED));
    if (limited && sizeByLane.size() > 1) {
      throw ApiException.invalid("max_running: a job that has a limit must be in one lane");
    }
    String job = name != null ? name : newName();
    if (total > 1
        && (withOwnKeys > 0 || !resumed.isEmpty() || (name != null && total <= BATCH_TASKS))) {
      inBatches(source, () -> check(job));
    }
    try (var _ = new ExitGuard(() -> err.println("\nallot: " + standing(job) + howToResume(job)));
        var progress = new ProgressBar(err, "accepted", total)) {
      sendAll(
          job,
          name != null || total > batchTasks(),
          () -> {
            flush(job);
            progress.show(stored.get());
          });
    }
    return new SentJob(job, sizeByLane.keySet(), stored.get(), known);
  }

  private void takeInEarlierTasks(String job, List<String> lanes, JobSizes sizes)
      throws IOException {
    Map<String, JobSizes.Overlap> overlaps = new HashMap<>();
    lanes.forEach(
        lane -> overlaps.put(lane, new KnownJob(client, lane, job).overlapWith(sizes, sized)));
    overlaps.forEach((lane, keys) -> sizeByLane.put(lane, keys.all()));
    source.forEach(
        item -> {
          String key = Templates.keyIn(item.task(), job, item.number());
          JobSizes.Overlap keys = overlaps.get(item.task().lane());
          if (keys != null && !keys.isOther().test(key)) {
            order.endWith(item, key);
          }
        });
  }

  /** The pool would take the first of two different tasks with one key, and all the others. */
  private void checkRepeats(JobSizes sizes, String job) throws IOException {
    if (withOwnKeys == 0) {
      return;
    }
    Map<List<String>, Long> digests = new HashMap<>();
    source.forEach(
        item -> {
          String lane = item.task().lane();
          String key = Templates.keyIn(item.task(), job, item.number());
          if (sizes.isRepeated(lane, key)) {
            long digest = TaskRules.digest(item.task());
            if (digests.computeIfAbsent(List.of(lane, key), _ -> digest) != digest) {
              throw ApiException.invalid(
                  item.origin().get()
                      + ": an earlier line has a different task under the key "
                      + key);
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

  private void sendAll(String job, boolean staged, Runnable onBatch) throws IOException {
    for (JobSource stage : staged ? order.stages(source, job) : List.of(source)) {
      inBatches(stage, onBatch);
    }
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
    return Math.clamp(BATCH_BYTES / largestBytes, 1, BATCH_TASKS);
  }

  private void endBatch(Runnable onBatch) {
    onBatch.run();
    batch.clear();
  }

  private List<TaskRequest> batchIn(String job) {
    return batch.stream().map(item -> inJob(item, job)).toList();
  }

  /** Each task says how large the job is and how it ends, so that nothing starts after a part. */
  private TaskRequest inJob(JobSource.Item item, String job) {
    int spanned = Math.max(sizeByLane.size(), requireNonNullElse(item.task().jobLanes(), 0));
    TaskRequest task = Templates.inJob(item.task(), job, item.number());
    String lastKey =
        task.jobLastKey() != null ? task.jobLastKey() : order.lastKey(task.lane(), job);
    return task.toBuilder()
        .jobLastKey(lastKey)
        .position(item.task().key() == null ? null : positionOf(item))
        .jobSize(
            Math.max(
                sizeByLane.getOrDefault(item.task().lane(), 1),
                requireNonNullElse(item.task().jobSize(), 0)))
        .jobLanes(spanned > 1 ? spanned : null)
        .build();
  }

  /**
   * A rerun's tasks have no numbers of their own, and keep the places of those that they repeat.
   */
  private static @Nullable Long positionOf(JobSource.Item item) {
    return item.number() == 0 ? item.task().position() : Long.valueOf(item.number());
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
      throw new ApiException(e.error().code(), withOrigin(e.error().message()));
    }
    if (!conflicts.isEmpty()) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          batch.get(conflicts.getFirst()).origin().get()
              + ": conflict: the lane has a different task, or another account's, under its key, "
              + batchIn(job).get(conflicts.getFirst()).key()
              + "\nNothing was sent. A job's tasks cannot change, and new lines go at the end of"
              + " its file. To run these as a new job, give another name with "
              + source.nameOption()
              + ".");
    }
  }

  private void survey(JobSource.Item item, @Nullable String name) {
    String problem =
        TaskRules.problemEvenIfStored(
            item.task().toBuilder()
                .job(requireNonNullElse(name, UNNAMED))
                .jobLastKey(null)
                .build());
    if (problem != null) {
      throw ApiException.invalid(item.origin().get() + ": " + problem);
    }
    String ifNew = TaskRules.problemIfNew(item.task());
    if (ifNew != null && oversized == null) {
      oversized = item.origin().get() + ": " + ifNew;
    }
    withOwnKeys += item.task().key() == null ? 0 : 1;
    try {
      byte[] json = JSON.writeValueAsBytes(item.task());
      fingerprint.putLong(item.number()).putBytes(json);
      largestBytes = Math.max(largestBytes, json.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    limited |= item.task().maxRunning() != null;
    sized |= item.task().jobSize() != null;
    total++;
  }

  private void flush(String job) {
    List<Submission> outcomes;
    try {
      outcomes = client.submit(withCopies(batchIn(job), job)).subList(0, batch.size());
    } catch (ApiException e) {
      throw stopped(e.error().code(), withOrigin(e.error().message()), job);
    }
    stored.addAndGet(outcomes.stream().filter(outcome -> outcome.error() == null).count());
    known +=
        outcomes.stream()
            .filter(outcome -> outcome.status() == Submission.Status.DUPLICATE)
            .count();
    for (int i = 0; i < outcomes.size(); i++) {
      ApiError error = outcomes.get(i).error();
      if (error != null) {
        throw stopped(error.code(), batch.get(i).origin().get() + ": " + error.message(), job);
      }
    }
  }

  /**
   * A task names only one that is to come. So that the first, small request names several, a lane's
   * task is repeated in it, which stores nothing more.
   */
  private List<TaskRequest> withCopies(List<TaskRequest> tasks, String job) {
    if (stored.get() > 0 || tasks.size() == total) {
      return tasks;
    }
    Set<String> lanes = new HashSet<>();
    Stream<TaskRequest> copies =
        tasks.stream()
            .filter(task -> lanes.add(task.lane()))
            .flatMap(
                task ->
                    order.laterKeys(task.lane(), job).stream()
                        .map(key -> task.toBuilder().jobLastKey(key).build()));
    return Stream.concat(tasks.stream(), copies.limit(batchTasks() - tasks.size())).toList();
  }

  private String withOrigin(String message) {
    Matcher index = TASK_INDEX.matcher(message);
    if (!index.find()) {
      return message;
    }
    return batch.get(Integer.parseInt(index.group(1))).origin().get()
        + ": "
        + message.substring(index.end());
  }

  private ApiException stopped(ApiError.Code code, String cause, String job) {
    String advice =
        switch (code) {
          case CONFLICT ->
              " The name is taken by other tasks; give another with " + source.nameOption() + ".";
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
