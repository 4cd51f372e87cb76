package dev.allot.cli.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.api.Times;
import dev.allot.client.AllotClient;
import dev.allot.task.TaskRules;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Sends a single task of a named job, so that sending it again adds nothing, while a different task
 * can still join the job. Its key follows from what it is.
 */
public final class SoleTask {
  private static final int MOST_KEYS_TRIED_AT_ONCE = 256;
  private static final int MOST_CHARS_TRIED_AT_ONCE = 1 << 20;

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
    Job job = JobWatcher.inLane(client, task.lane(), requireNonNull(task.job())).orElse(null);
    boolean searched = job != null && mustSearch(client, job);
    Optional<String> known = searched ? knownKey(client, task, stem, atOnce) : Optional.empty();
    String firstKey = known.orElse(stem + 0);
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
    // This command's own try may have stored it, and got no answer.
    boolean isNew = job == null || (searched && known.isEmpty());
    return isNew && sent.status() == Submission.Status.DUPLICATE
        ? new Submission(sent.id(), sent.key(), Submission.Status.ACCEPTED, null, sent.jobId())
        : sent;
  }

  /**
   * A number below the task's own is free again once its task has expired. Until that can have
   * happened, a search would find nothing new.
   */
  private static boolean mustSearch(AllotClient client, Job job) {
    if (job.total() <= TaskQuery.MAX_LIMIT) {
      return true;
    }
    String given = client.lanes().retention();
    Duration retention =
        given == null ? Lanes.DEFAULT_RETENTION : requireNonNull(Times.parse(given));
    // The other half allows for a clock that is off.
    return System.currentTimeMillis() - requireNonNullElse(job.acceptedAtMs(), 0L)
        >= retention.toMillis() / 2;
  }

  /** The key under which the job has this very task. */
  private static Optional<String> knownKey(
      AllotClient client, TaskRequest task, String stem, int atOnce) {
    TaskQuery inJob = TaskQuery.ALL.inLane(task.lane()).ofJob(task.job());
    List<String> keys =
        client
            .allTasks(inJob)
            .filter(each -> each.lane().equals(task.lane()))
            .map(each -> requireNonNull(each.key()))
            .filter(key -> key.startsWith(stem))
            .toList();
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
