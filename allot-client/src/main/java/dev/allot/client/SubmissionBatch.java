package dev.allot.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.OpenPart;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tasks that go out in one request, and again until each has a final status or patience ends. */
final class SubmissionBatch {
  /** Such a key may be drawn again, in a form that names the first. */
  static final String MADE_UP = "auto-";

  static final int MAX_TASKS = 10_000;

  /** Far below a peer's limit on a request, so that one batch never holds a peer up for long. */
  private static final int MAX_BYTES = 1 << 20;

  private static final Pattern TASK_INDEX = Pattern.compile("^tasks\\[(\\d+)]");

  private record Reply(List<Submission> tasks) {}

  private record Conflicts(List<Integer> conflicts) {}

  /** Of its tasks in the caller's list. */
  private final List<Integer> places;

  /** As the caller gave them, so some have no key. */
  private final List<TaskRequest> given;

  /** As they are sent. */
  private final List<TaskRequest> tasks;

  private final List<Submission> outcomes = new ArrayList<>();

  /** Whether the pool may have acted on an earlier try. */
  private boolean mayHaveArrived;

  private boolean followsAnother;

  /** See {@link TaskBatch#array}. */
  private @Nullable String array;

  private SubmissionBatch(
      List<TaskRequest> callersList, List<Integer> places, List<TaskRequest> tasks) {
    this.places = places;
    this.given = places.stream().map(callersList::get).toList();
    this.tasks = new ArrayList<>(tasks);
    var unsent = new ApiError(ApiError.Code.UNAVAILABLE, "not sent");
    tasks.forEach(task -> outcomes.add(withoutId(task, Submission.Status.REFUSED, unsent)));
  }

  static SubmissionBatch of(TaskBatch request) {
    List<TaskRequest> given = request.tasks();
    var batch =
        new SubmissionBatch(
            List.copyOf(given),
            inOrder(given),
            given.stream().map(SubmissionBatch::keyed).toList());
    batch.array = request.array();
    return batch;
  }

  private static List<Integer> inOrder(List<TaskRequest> tasks) {
    return IntStream.range(0, tasks.size()).boxed().toList();
  }

  static List<SubmissionBatch> split(List<TaskRequest> tasks) {
    return split(tasks, inOrder(tasks));
  }

  /** Gives every task a key, and cuts the list into requests, in the order of these places. */
  static List<SubmissionBatch> split(List<TaskRequest> list, List<Integer> order) {
    List<TaskRequest> tasks = List.copyOf(list);
    var batches = new ArrayList<SubmissionBatch>();
    var open = new ArrayList<TaskRequest>();
    int openBytes = 0;
    int firstIndex = 0;
    for (int place : order) {
      TaskRequest keyed = keyed(tasks.get(place));
      int bytes = json(keyed).length;
      if (!open.isEmpty() && (open.size() == MAX_TASKS || openBytes + bytes > MAX_BYTES)) {
        batches.add(
            new SubmissionBatch(tasks, order.subList(firstIndex, firstIndex + open.size()), open));
        firstIndex += open.size();
        open.clear();
        openBytes = 0;
      }
      open.add(keyed);
      openBytes += bytes;
    }
    if (!open.isEmpty()) {
      batches.add(new SubmissionBatch(tasks, order.subList(firstIndex, order.size()), open));
    }
    batches.stream().skip(1).forEach(batch -> batch.followsAnother = true);
    return batches;
  }

  static void prepareJson() {
    Stream.of(TaskRequest.class, TaskBatch.class).forEach(type -> PeerReply.JSON.writerFor(type));
    Stream.of(JsonNode.class, Reply.class, Task.class)
        .forEach(type -> PeerReply.JSON.readerFor(type));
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
        if (tasks.get(index).awaitedJobs().stream().anyMatch(jobs::contains)) {
          record(index, withoutId(tasks.get(index), Submission.Status.REFUSED, cause));
        }
      }
    } while (jobs.addAll(spoiltJobs()));
  }

  /** Sets its outcomes at their tasks' places. */
  void copyOutcomesTo(Submission[] all) {
    IntStream.range(0, places.size()).forEach(i -> all[places.get(i)] = outcomes.get(i));
  }

  /** The places, in the caller's list, of the tasks that would conflict. */
  Stream<Integer> conflicts(Failover failover) {
    try {
      PeerReply response = failover.send(Call.idempotentPost("/v1/conflicts", TaskBatch.of(tasks)));
      return response.as(Conflicts.class).conflicts().stream().map(places::get);
    } catch (ApiException e) {
      throw renumber(e, unsettled());
    }
  }

  /** Returns whether every task got a final status. */
  boolean send(Failover failover, JobParts parts, OwedKeys owed) {
    List<Integer> sent = unsettled();
    takeKeysFrom(owed);
    try {
      List<OpenPart> declared = parts.declare(sent.stream().map(given::get).toList());
      return send(failover, declared, encode(sent, declared));
    } catch (ApiException e) {
      if (outcomes.stream().allMatch(outcome -> outcome.id() == null)) {
        parts.withdraw();
      }
      throw e;
    } finally {
      leaveKeysIn(owed);
      parts.settle(
          sent.stream().filter(index -> isFinal(outcomes.get(index))).map(given::get).toList());
    }
  }

  Supplier<List<Submission>> prepare(Failover failover, List<OpenPart> parts, OwedKeys owed) {
    takeKeysFrom(owed);
    var unused = new AtomicReference<@Nullable Call>(encode(unsettled(), parts));
    return () -> {
      // Once it has been sent, some of its tasks may have their answers, or other keys.
      Call first = unused.getAndSet(null);
      if (first == null) {
        forEachOpenMadeUpKey(owed::forget);
      }
      try {
        var _ = send(failover, parts, first != null ? first : encode(unsettled(), parts));
        return outcomes;
      } finally {
        leaveKeysIn(owed);
      }
    };
  }

  private void takeKeysFrom(OwedKeys owed) {
    if (owed.isEmpty()) {
      return;
    }
    // Those that bring their keys come first, so that no other task takes one of them.
    forEachOpenMadeUpKey(owed::forget);
    for (int index : unsettled()) {
      String key = given.get(index).key() == null ? owed.take(given.get(index)) : null;
      if (key != null) {
        tasks.set(index, given.get(index).withKey(key));
      }
    }
  }

  private void leaveKeysIn(OwedKeys owed) {
    forEachOpenMadeUpKey(owed::remember);
  }

  private void forEachOpenMadeUpKey(BiConsumer<TaskRequest, String> action) {
    for (int index : unsettled()) {
      String key = requireNonNull(tasks.get(index).key());
      if (JobPart.MADE_UP.matcher(key).matches()) {
        action.accept(given.get(index), key);
      }
    }
  }

  private Call encode(List<Integer> open, List<OpenPart> parts) {
    var request =
        new TaskBatch(
            open.stream().map(tasks::get).toList(), parts.isEmpty() ? null : parts, array);
    return Call.idempotentPost("/v1/tasks", new Call.Encoded(json(request)));
  }

  private boolean send(Failover failover, List<OpenPart> parts, Call first) {
    Failover.Attempts attempts = failover.begin();
    List<Integer> open = unsettled();
    if (open.isEmpty()) {
      return true;
    }
    for (Call call = first; ; call = encode(open, parts)) {
      PeerReply response =
          tasks.size() == 1 ? attempts.submit(call, tasks.getFirst()) : attempts.send(call);
      if (response != null && response.body().path("tasks").size() == open.size()) {
        List<Submission> replies = response.as(Reply.class).tasks();
        for (int i = 0; i < open.size(); i++) {
          record(open.get(i), replies.get(i));
        }
      } else if (response != null && !response.isTransient() && !hidesStoredTasks(response)) {
        throw renumber(response.failure(), open);
      } else {
        // Only a status for each task says that a request which arrived stored nothing.
        var status = attempts.lastWasSent() ? Submission.Status.UNKNOWN : Submission.Status.REFUSED;
        ApiError cause = attempts.lastFailure().error();
        open.forEach(index -> record(index, withoutId(tasks.get(index), status, cause)));
      }
      mayHaveArrived |= attempts.lastWasSent();
      open = unsettled();
      open.forEach(this::redrawKeyIfRefused);
      if (open.isEmpty() || !attempts.prepareNext()) {
        return open.isEmpty();
      }
    }
  }

  /** A proxy's 404 ends only a call that has surely stored nothing, as at a wrong address. */
  private boolean hidesStoredTasks(PeerReply response) {
    return (mayHaveArrived || followsAnother)
        && response.failure().error().code() == ApiError.Code.UNAVAILABLE;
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
                match -> "tasks[" + places.get(sent.get(Integer.parseInt(match.group(1)))) + "]");
    return new ApiException(failure.error().code(), message);
  }

  /**
   * A key picks one of the lane's shards, and that one may be out of reach for long. A key that
   * this client made up, and that nothing can have stored, is therefore replaced. Its job may lack
   * the task until a key names the old one. An item of a limited job keeps its key, as it would
   * stand behind later ones on another shard.
   */
  private void redrawKeyIfRefused(int index) {
    TaskRequest task = given.get(index);
    boolean inOrder = task.maxRunning() != null && task.position() != null;
    if (task.key() == null
        && !inOrder
        && outcomes.get(index).status() == Submission.Status.REFUSED) {
      String old = requireNonNull(tasks.get(index).key());
      tasks.set(index, task.job() != null ? task.withKey(OwedKeys.again(old)) : keyed(task));
    }
  }

  private static TaskRequest keyed(TaskRequest task) {
    return task.key() == null ? task.withKey(MADE_UP + UUID.randomUUID().toString()) : task;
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

  private static byte[] json(Object value) {
    try {
      return PeerReply.JSON.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
