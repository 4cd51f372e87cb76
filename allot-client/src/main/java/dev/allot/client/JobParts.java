package dev.allot.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import dev.allot.api.OpenPart;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The parts of one call, by their jobs' names. */
final class JobParts implements AutoCloseable {
  /** By job, the parts that a client has left open. Calls that go on with one take turns. */
  static final class Unclosed {
    private final ConcurrentMap<String, List<JobPart>> byJob = new ConcurrentHashMap<>();
    private final Semaphore turn = new Semaphore(1);

    boolean isEmpty() {
      return byJob.isEmpty();
    }
  }

  private final Unclosed unclosed;
  private final List<JobPart> justNamed = new ArrayList<>();
  private final List<String> takenUp = new ArrayList<>();
  private final Map<String, List<JobPart>> byJob = new HashMap<>();

  JobParts(Unclosed unclosed) {
    this.unclosed = unclosed;
  }

  /** Takes all of a call's tasks, before any is sent. */
  void expect(List<TaskRequest> tasks) {
    // A task that has no lane is for the pool to refuse, which names it.
    byName(tasks.stream().filter(task -> task.jobSize() == null && task.lane() != null))
        .forEach(
            (job, its) -> {
              var own = new JobPart(job, its);
              var parts = new ArrayList<>(takeUp(job));
              if (parts.stream().noneMatch(earlier -> earlier.holds(own))) {
                parts.add(own);
              }
              byJob.put(job, parts);
            });
  }

  private List<JobPart> takeUp(String job) {
    if (!unclosed.byJob.containsKey(job)) {
      return List.of();
    }
    if (takenUp.isEmpty()) {
      unclosed.turn.acquireUninterruptibly();
    }
    takenUp.add(job);
    // Its name stays, so that other threads know to wait.
    return requireNonNullElse(unclosed.byJob.put(job, List.of()), List.of());
  }

  /** The parts to name in a request that has these tasks. */
  List<OpenPart> declare(List<TaskRequest> tasks) {
    List<OpenPart> declared = new ArrayList<>();
    justNamed.clear();
    forEachPart(
        tasks,
        (part, its) -> {
          if (!part.isOpen()) {
            justNamed.add(part);
          }
          declared.addAll(part.declare(its));
        });
    return declared;
  }

  /** The pool has taken the latest request back, with the parts that it would have opened. */
  void withdraw() {
    justNamed.forEach(JobPart::withdraw);
  }

  void settle(List<TaskRequest> answered) {
    forEachPart(answered, JobPart::settle);
  }

  /** A later call of this client closes each part that is still open, by sending the rest. */
  @Override
  public void close() {
    byJob.forEach(
        (job, parts) -> {
          List<JobPart> open = parts.stream().filter(JobPart::isOpen).toList();
          if (!open.isEmpty()) {
            unclosed.byJob.merge(
                job, open, (a, b) -> Stream.concat(a.stream(), b.stream()).toList());
          }
        });
    takenUp.forEach(job -> unclosed.byJob.remove(job, List.of()));
    if (!takenUp.isEmpty()) {
      unclosed.turn.release();
    }
  }

  private void forEachPart(List<TaskRequest> tasks, BiConsumer<JobPart, List<TaskRequest>> action) {
    byName(tasks.stream().filter(task -> byJob.containsKey(task.job())))
        .forEach(
            (job, its) ->
                requireNonNull(byJob.get(job)).stream()
                    .filter(part -> part.sharesALaneWith(its))
                    .forEach(part -> action.accept(part, its)));
  }

  private static Map<String, List<TaskRequest>> byName(Stream<TaskRequest> tasks) {
    return tasks
        .filter(task -> task.job() != null)
        .collect(groupingBy(task -> requireNonNull(task.job())));
  }
}
