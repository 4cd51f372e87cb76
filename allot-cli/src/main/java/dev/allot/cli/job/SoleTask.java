package dev.allot.cli.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.api.Times;
import dev.allot.client.AllotClient;
import dev.allot.client.EarlierTasks;
import dev.allot.task.TaskRules;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a single task of a named job, so that sending it again adds nothing, while a different task
 * can still join the job. Its key follows from what it is.
 */
public final class SoleTask {
  private static final int MOST_KEYS_TRIED_AT_ONCE = 256;
  private static final int MOST_CHARS_TRIED_AT_ONCE = 1 << 20;

  /** What release 0.5.0 gave a single task. */
  private static final Pattern RANDOM_KEY =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private SoleTask() {}

  public static Submission send(AllotClient client, TaskRequest task) {
    // Everyone in the lane sees keys, and could test guesses at a password against one. So tasks
    // that differ only in their variables' values share a stem, and are told apart by a number.
    Map<String, String> names =
        task.env() == null ? null : Maps.transformValues(task.env(), _ -> "");
    long digest = TaskRules.digest(task.toBuilder().env(names).build());
    String stem = "task-" + HexFormat.of().toHexDigits(digest) + "-";
    int atOnce =
        Math.clamp(
            MOST_CHARS_TRIED_AT_ONCE / (1 + TaskRules.size(task)), 1, MOST_KEYS_TRIED_AT_ONCE);
    String firstKey =
        mustSearch(client, task) ? knownKey(client, task, stem, atOnce).orElse(stem + 0) : stem + 0;
    Submission sent = client.submit(task.withKey(firstKey));
    for (int next = firstKey.equals(stem + 0) ? 1 : 0;
        sent.status() == Submission.Status.CONFLICT; ) {
      List<TaskRequest> tries =
          IntStream.range(next, next + atOnce).mapToObj(n -> task.withKey(stem + n)).toList();
      List<Integer> taken = client.conflicts(tries);
      int free =
          IntStream.range(0, atOnce).filter(i -> !taken.contains(i)).findFirst().orElse(atOnce - 1);
      sent = client.submit(tries.get(free));
      next += free + 1;
    }
    return sent;
  }

  /**
   * A number below the task's own is free again once its task has expired. Until that can have
   * happened, a search finds only random keys, which is not worth listing a large job each time.
   */
  private static boolean mustSearch(AllotClient client, TaskRequest task) {
    Job job = jobOf(client, task);
    if (job == null || job.total() <= TaskQuery.MAX_LIMIT) {
      return job != null;
    }
    String given = client.lanes().retention();
    Duration retention =
        given == null ? Lanes.DEFAULT_RETENTION : requireNonNull(Times.parse(given));
    // The other half allows for a clock that is off.
    return System.currentTimeMillis() - requireNonNullElse(job.acceptedAtMs(), 0L)
        >= retention.toMillis() / 2;
  }

  private static @Nullable Job jobOf(AllotClient client, TaskRequest task) {
    try {
      return client.jobs(task.lane(), task.job()).stream()
          .filter(part -> part.lane().equals(task.lane()))
          .findAny()
          .orElse(null);
    } catch (ApiException e) {
      // Those are for the submission to refuse, which names the task.
      if (e.error().code() == ApiError.Code.INVALID
          || e.error().code() == ApiError.Code.FORBIDDEN) {
        return null;
      }
      throw e;
    }
  }

  /** The key under which the job has this very task. */
  private static Optional<String> knownKey(
      AllotClient client, TaskRequest task, String stem, int atOnce) {
    List<String> keys =
        EarlierTasks.keysOf(client, task.lane(), requireNonNull(task.job()))
            .filter(key -> key.startsWith(stem) || RANDOM_KEY.matcher(key).matches())
            .toList();
    TaskQuery inJob = TaskQuery.ALL.inLane(task.lane()).ofJob(task.job());
    for (List<String> some : Lists.partition(keys, atOnce)) {
      List<Integer> taken = client.conflicts(some.stream().map(task::withKey).toList());
      for (int i = 0; i < some.size(); i++) {
        // A key that has just expired is in no conflict either.
        if (!taken.contains(i)
            && client.allTasks(inJob.withKey(some.get(i))).findAny().isPresent()) {
          return Optional.of(some.get(i));
        }
      }
    }
    return Optional.empty();
  }
}
