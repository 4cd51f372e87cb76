package dev.allot.client;

import dev.allot.api.OpenPart;
import dev.allot.api.TaskRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one call has yet to send of the jobs of one name. The pool keeps them open until then. */
final class JobPart {
  /** As either client or a peer makes it. A user's own key may begin alike. */
  static final Pattern MADE_UP =
      Pattern.compile(
          SubmissionBatch.MADE_UP + "([0-9a-f-]{32,36}(-again-.{8})?|.+-[0-9a-f]{16}(-\\d+)?)");

  /** A task is known by its lane and key, or by all of it if its sender gave it no key. */
  private record Identity(String lane, Object keyOrTask) {
    static Identity of(TaskRequest task) {
      String key = task.key();
      return key == null || MADE_UP.matcher(key).matches()
          ? new Identity(task.lane(), task.toBuilder().key(null).build())
          : new Identity(task.lane(), key);
    }
  }

  private final String job;
  private final Map<Identity, Integer> owed;
  private final Map<String, Long> owedByLane = new TreeMap<>();

  /** Of the owed keys. Empty until it has a name, and if some task has no key. */
  private final Map<String, Long> digestByLane = new HashMap<>();

  /** Null until a request has declared it. */
  private @Nullable String name;

  JobPart(String job, List<TaskRequest> tasks) {
    this.job = job;
    owed = count(tasks);
    tasks.forEach(task -> owedByLane.merge(task.lane(), 1L, Long::sum));
  }

  /** For a request that has these of its tasks. One that has them all needs no part. */
  List<OpenPart> declare(List<TaskRequest> sent) {
    Map<String, Long> left = new TreeMap<>(owedByLane);
    Map<Identity, Integer> sending = among(sent);
    sending.forEach((task, count) -> left.merge(task.lane(), (long) -count, Long::sum));
    boolean last = left.values().stream().allMatch(count -> count == 0);
    if (name == null && last) {
      return List.of();
    }
    String part = name != null ? name : newName();
    name = part;
    Map<String, Long> digests = new HashMap<>(digestByLane);
    subtract(sending, digests);
    return left.entrySet().stream()
        .map(
            lane ->
                new OpenPart(
                    lane.getKey(),
                    job,
                    part,
                    lane.getValue(),
                    last,
                    lane.getValue() == 0 ? null : digests.get(lane.getKey())))
        .toList();
  }

  void settle(List<TaskRequest> answered) {
    Map<Identity, Integer> done = among(answered);
    subtract(done, digestByLane);
    done.forEach(
        (task, count) -> {
          owed.computeIfPresent(task, (_, had) -> had > count ? had - count : null);
          owedByLane.merge(task.lane(), (long) -count, Long::sum);
        });
  }

  private void subtract(Map<Identity, Integer> tasks, Map<String, Long> digests) {
    tasks.forEach(
        (task, count) -> {
          if (count.equals(owed.get(task)) && task.keyOrTask() instanceof String key) {
            digests.computeIfPresent(task.lane(), (_, sum) -> sum - OpenPart.digestOf(key));
          }
        });
  }

  /** A job of the same name in another lane is another job. */
  boolean sharesALaneWith(List<TaskRequest> tasks) {
    return tasks.stream()
        .anyMatch(task -> task.lane() != null && owedByLane.containsKey(task.lane()));
  }

  void withdraw() {
    name = null;
    digestByLane.clear();
  }

  boolean isOpen() {
    return name != null && !owed.isEmpty();
  }

  boolean holds(JobPart other) {
    return other.owed.entrySet().stream()
        .allMatch(task -> task.getValue() <= owed.getOrDefault(task.getKey(), 0));
  }

  /** Closing X/n closes every X/*, so a program that repeats its call ends the job. */
  private String newName() {
    for (Identity task : owed.keySet()) {
      if (!(task.keyOrTask() instanceof String key)) {
        digestByLane.clear();
        return UUID.randomUUID().toString();
      }
      digestByLane.merge(task.lane(), OpenPart.digestOf(key), Long::sum);
    }
    return Long.toHexString(OpenPart.digestOf(new TreeMap<>(digestByLane).toString()))
        + "/"
        + UUID.randomUUID();
  }

  private Map<Identity, Integer> among(List<TaskRequest> tasks) {
    Map<Identity, Integer> counts = count(tasks);
    counts.replaceAll((task, count) -> Math.min(count, owed.getOrDefault(task, 0)));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private static Map<Identity, Integer> count(List<TaskRequest> tasks) {
    Map<Identity, Integer> counts = new HashMap<>();
    tasks.forEach(task -> counts.merge(Identity.of(task), 1, Integer::sum));
    return counts;
  }
}
