package dev.allot.client;

import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.LaterTask;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tasks that go out in one request, and again until each has a final status or patience ends. */
final class SubmissionBatch {
  private static final int MAX_TASKS = 10_000;

  /** Far below a peer's limit on a request, so that one batch never holds a peer up for long. */
  private static final int MAX_BYTES = 1 << 20;

  private static final int MAX_LATER_BYTES = 8 << 20;

  private static final Pattern TASK_INDEX = Pattern.compile("^tasks\\[(\\d+)]");

  private record Request(List<TaskRequest> tasks, @Nullable List<LaterTask> later) {}

  private record Reply(List<Submission> tasks) {}

  private record Conflicts(List<Integer> conflicts) {}

  private final int firstIndex;

  /** As the caller gave them, so some have no key. */
  private final List<TaskRequest> given;

  /** As they are sent. */
  private final List<TaskRequest> tasks;

  private final List<Submission> outcomes = new ArrayList<>();
  private final LastTasks lasts;

  private SubmissionBatch(
      List<TaskRequest> callersList, int firstIndex, List<TaskRequest> tasks, LastTasks lasts) {
    this.lasts = lasts;
    this.firstIndex = firstIndex;
    this.given = callersList.subList(firstIndex, firstIndex + tasks.size());
    this.tasks = new ArrayList<>(tasks);
    var unsent = new ApiError(ApiError.Code.UNAVAILABLE, "not sent");
    tasks.forEach(task -> outcomes.add(withoutId(task, Submission.Status.REFUSED, unsent)));
  }

  /** Gives every task a key, and cuts the list into requests. */
  static List<SubmissionBatch> split(List<TaskRequest> given) {
    return split(given, (_, _) -> List.of());
  }

  /** {@code earlier} gives the keys that a lane's job has already. */
  static List<SubmissionBatch> split(
      List<TaskRequest> given, BiFunction<String, String, List<String>> earlier) {
    LastTasks lasts = new LastTasks();
    List<TaskRequest> tasks = withJobSizes(given, earlier, lasts);
    var batches = new ArrayList<SubmissionBatch>();
    var open = new ArrayList<TaskRequest>();
    int openBytes = 0;
    int firstIndex = 0;
    for (TaskRequest task : tasks) {
      TaskRequest keyed = keyed(task);
      int bytes = sizeOf(keyed);
      if (!open.isEmpty() && (open.size() == MAX_TASKS || openBytes + bytes > MAX_BYTES)) {
        batches.add(new SubmissionBatch(tasks, firstIndex, open, lasts));
        firstIndex += open.size();
        open.clear();
        openBytes = 0;
      }
      open.add(keyed);
      openBytes += bytes;
    }
    if (!open.isEmpty()) {
      batches.add(new SubmissionBatch(tasks, firstIndex, open, lasts));
    }
    return batches;
  }

  /** A job may take several requests, and nothing is to start after it before the last. */
  private static List<TaskRequest> withJobSizes(
      List<TaskRequest> tasks, BiFunction<String, String, List<String>> earlier, LastTasks lasts) {
    Set<List<String>> listed = new HashSet<>();
    Map<List<String>, Set<Object>> members = new HashMap<>();
    Map<List<String>, String> lastNewKeys = new HashMap<>();
    for (int place = 0; place < tasks.size(); place++) {
      TaskRequest task = tasks.get(place);
      if (task.job() != null) {
        List<String> part = Arrays.asList(task.lane(), task.job());
        Set<Object> keys = members.computeIfAbsent(part, _ -> new HashSet<>());
        if (task.jobSize() == null && listed.add(part)) {
          keys.addAll(earlier.apply(task.lane(), task.job()));
        }
        boolean isNew = keys.add(requireNonNullElseGet(task.key(), Object::new));
        if (isNew && task.key() != null) {
          lastNewKeys.put(part, task.key());
        }
        if (isNew && task.jobSize() == null) {
          lasts.add(place, task);
        }
      }
    }
    Map<String, Integer> lanes = new HashMap<>();
    members.keySet().forEach(part -> lanes.merge(part.getLast(), 1, Integer::sum));
    return tasks.stream()
        .map(
            task ->
                lanes.getOrDefault(task.job(), 1) == 1 || task.jobLanes() != null
                    ? task
                    : task.toBuilder().jobLanes(lanes.get(task.job())).build())
        .map(
            task -> {
              List<String> part = Arrays.asList(task.lane(), task.job());
              Set<Object> job = members.get(part);
              if (job == null || job.size() == 1 || task.jobSize() != null) {
                return task;
              }
              TaskRequest.Builder sized = task.toBuilder().jobSize(job.size());
              // A key that this client makes up may yet be replaced.
              if (task.key() != null && task.jobLastKey() == null) {
                sized.jobLastKey(lastNewKeys.get(part));
              }
              return sized.build();
            })
        .toList();
  }

  static void prepareJson() {
    Stream.of(TaskRequest.class, Request.class).forEach(type -> PeerReply.JSON.writerFor(type));
    Stream.of(JsonNode.class, Reply.class, Task.class)
        .forEach(type -> PeerReply.JSON.readerFor(type));
  }

  void refuse(ApiError cause) {
    unsettled()
        .forEach(
            index -> record(index, withoutId(tasks.get(index), Submission.Status.REFUSED, cause)));
  }

  /** Those with a task that is in conflict, or follows one. */
  Set<String> spoiltJobs() {
    return IntStream.range(0, tasks.size())
        .filter(index -> isFinal(outcomes.get(index)) && outcomes.get(index).error() != null)
        .mapToObj(index -> tasks.get(index).job())
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** The pool does this within one request, and knows nothing of a call's earlier ones. */
  void refuseFollowersOf(Set<String> spoilt) {
    var cause =
        new ApiError(
            ApiError.Code.CONFLICT, "it waits for a job of which an earlier task was in conflict");
    Set<String> jobs = new HashSet<>(spoilt);
    do {
      for (int index = 0; index < tasks.size() && !jobs.isEmpty(); index++) {
        if (tasks.get(index).afterOrDefault().stream().anyMatch(jobs::contains)) {
          record(index, withoutId(tasks.get(index), Submission.Status.REFUSED, cause));
        }
      }
    } while (jobs.addAll(spoiltJobs()));
  }

  Stream<TaskRequest> tasks() {
    return tasks.stream();
  }

  List<Submission> outcomes() {
    return outcomes;
  }

  /** The places, in the caller's list, of the tasks that would conflict. */
  Stream<Integer> conflicts(Failover failover) {
    try {
      PeerReply response =
          failover.send(Call.idempotentPost("/v1/conflicts", new Request(tasks, null)));
      return response.as(Conflicts.class).conflicts().stream().map(place -> firstIndex + place);
    } catch (ApiException e) {
      throw renumber(e, unsettled());
    }
  }

  /** Returns whether every task got a final status. */
  boolean send(Failover failover) {
    Failover.Attempts attempts = failover.begin();
    List<Integer> open = unsettled();
    if (open.isEmpty()) {
      return true;
    }
    List<LaterTask> later = later();
    do {
      var request =
          new Request(open.stream().map(tasks::get).toList(), later.isEmpty() ? null : later);
      Call call = Call.idempotentPost("/v1/tasks", request);
      PeerReply response =
          tasks.size() == 1 ? attempts.submit(call, tasks.getFirst()) : attempts.send(call);
      if (response != null && response.body().path("tasks").size() == open.size()) {
        List<Submission> replies = response.as(Reply.class).tasks();
        for (int i = 0; i < open.size(); i++) {
          record(open.get(i), replies.get(i));
        }
      } else if (response != null && !response.isTransient()) {
        throw renumber(response.failure(), open);
      } else {
        // Only a status for each task says that a request which arrived stored nothing.
        var status = attempts.lastWasSent() ? Submission.Status.UNKNOWN : Submission.Status.REFUSED;
        ApiError cause = attempts.lastFailure().error();
        open.forEach(index -> record(index, withoutId(tasks.get(index), status, cause)));
      }
      open = unsettled();
      open.forEach(this::redrawKeyIfRefused);
    } while (!open.isEmpty() && attempts.prepareNext());
    return open.isEmpty();
  }

  private List<LaterTask> later() {
    List<LaterTask> later = new ArrayList<>();
    int bytes = 0;
    for (LaterTask each : lasts.after(given, firstIndex + given.size())) {
      bytes += sizeOf(each.task());
      if (bytes > MAX_LATER_BYTES) {
        break;
      }
      later.add(each);
    }
    return later;
  }

  /**
   * A refusal speaks for one request only: an earlier one with a lost outcome may have stored it. A
   * conflict that it follows would have stopped that one too.
   */
  private void record(int index, Submission latest) {
    boolean stillUnknown =
        outcomes.get(index).status() == Submission.Status.UNKNOWN
            && latest.status() == Submission.Status.REFUSED
            && !isFinal(latest);
    outcomes.set(
        index,
        stillUnknown
            ? withoutId(tasks.get(index), Submission.Status.UNKNOWN, latest.error())
            : latest);
  }

  /**
   * A peer counts tasks from the start of its request, and the caller from the start of its list.
   */
  private ApiException renumber(ApiException failure, List<Integer> sent) {
    String message =
        TASK_INDEX
            .matcher(failure.error().message())
            .replaceFirst(
                match ->
                    "tasks[" + (firstIndex + sent.get(Integer.parseInt(match.group(1)))) + "]");
    return new ApiException(failure.error().code(), message);
  }

  /**
   * A key picks one of the lane's shards, and that one may be out of reach for long. A key that
   * this client made up, and that nothing can have stored, is therefore replaced.
   */
  private void redrawKeyIfRefused(int index) {
    if (outcomes.get(index).status() == Submission.Status.REFUSED) {
      tasks.set(index, keyed(given.get(index)));
    }
  }

  private static TaskRequest keyed(TaskRequest task) {
    return task.key() == null ? task.withKey(UUID.randomUUID().toString()) : task;
  }

  private List<Integer> unsettled() {
    return IntStream.range(0, tasks.size())
        .filter(index -> !isFinal(outcomes.get(index)))
        .boxed()
        .toList();
  }

  private static boolean isFinal(Submission outcome) {
    return switch (outcome.status()) {
      case ACCEPTED, DUPLICATE, CONFLICT -> true;
      // A task that follows a conflict must not be resent alone, as it would then be accepted.
      case REFUSED -> outcome.error() != null && outcome.error().code() == ApiError.Code.CONFLICT;
      case UNKNOWN -> false;
    };
  }

  private static Submission withoutId(
      TaskRequest task, Submission.Status status, @Nullable ApiError cause) {
    return new Submission(null, task.key(), status, cause);
  }

  private static int sizeOf(TaskRequest task) {
    try {
      return PeerReply.JSON.writeValueAsBytes(task).length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
