package dev.allot.cli.job;

import com.google.common.collect.Maps;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.client.AllotClient;
import dev.allot.task.TaskRules;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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
    Submission sent = client.submit(task.withKey(stem + 0));
    for (int next = 1; sent.status() == Submission.Status.CONFLICT; ) {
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
}
