package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.spec.WaitKind;
import dev.allot.task.Reruns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What jobs mean, in few words: a job is its tasks, and each counts as its latest repeat does. It
 * forgets nothing, and knows jobs only by id.
 */
final class JobModel {
  /** What was sent this shortly before a start may have come after the verdict. */
  private static final long IN_FLIGHT_MS = 100;

  private final Map<String, Entry> tasks = new LinkedHashMap<>();
  private final List<Joint> joints = new ArrayList<>();

  /** {@code jobs} are those that the name meant when the task was first sent. */
  record Wait(WaitKind kind, String name, Set<Long> jobs) {}

  private record Joint(Set<Long> jobs, long atMs) {}

  static final class Entry {
    Task task;
    final long sentAtMs;
    @Nullable Wait wait;
    @Nullable Entry repeat;
    boolean judged;

    Entry(Task task) {
      this.task = task;
      sentAtMs = task.acceptedAtMs();
    }

    long job() {
      return requireNonNull(task.jobId());
    }

    boolean endedBy(long atMs) {
      return task.result() != null && task.result().finishedAtMs() <= atMs;
    }

    boolean unsuccessful() {
      return task.result() != null && task.state() != Task.State.SUCCEEDED && !task.wasSkipped();
    }

    Entry latestBy(long atMs) {
      return repeat != null && repeat.sentAtMs < atMs - IN_FLIGHT_MS ? repeat.latestBy(atMs) : this;
    }

    @Override
    public String toString() {
      return task.lane() + "/" + task.key() + " " + task.state();
    }
  }

  Entry saw(Task task) {
    Entry entry = tasks.computeIfAbsent(task.id(), _ -> new Entry(task));
    entry.task = task;
    Entry first = tasks.get(Reruns.repeatedBy(task.job(), task.key()));
    if (first != null) {
      first.repeat = entry;
      entry.wait = first.task.attempts() == 0 ? first.wait : null;
    }
    return entry;
  }

  void sentTogether(List<Entry> sent) {
    joints.add(
        new Joint(
            sent.stream().map(Entry::job).collect(Collectors.toSet()), sent.getFirst().sentAtMs));
  }

  private List<Entry> tasksOf(long job) {
    return tasks.values().stream().filter(entry -> entry.job() == job).toList();
  }

  Job.State stateOf(long job) {
    List<Entry> failed = tasksOf(job).stream().filter(Entry::unsuccessful).toList();
    if (tasksOf(job).stream().anyMatch(entry -> entry.task.result() == null)) {
      return Job.State.UNFINISHED;
    }
    if (failed.stream().anyMatch(entry -> entry.repeat == null)) {
      return Job.State.FAILED;
    }
    return failed.stream()
        .map(entry -> stateOf(requireNonNull(entry.repeat).job()))
        .reduce(Job.State.SUCCEEDED, Job.State::plus);
  }

  /** The jobs that hold the files of this one's items. */
  Set<Long> holdersOfFiles(long job) {
    return tasksOf(job).stream()
        .map(entry -> entry.latestBy(Long.MAX_VALUE))
        .filter(entry -> entry.task.state() == Task.State.SUCCEEDED)
        .map(Entry::job)
        .collect(Collectors.toSet());
  }

  /** The tasks that were cancelled as the job failed, and have not been repeated. */
  List<Entry> strandedBehind(long job) {
    return tasks.values().stream()
        .filter(entry -> entry.unsuccessful() && entry.repeat == null)
        .filter(entry -> entry.wait != null && entry.wait.jobs().equals(Set.of(job)))
        .filter(
            entry ->
                String.valueOf(Stage.resultOf(entry.task).reason()).contains("did not succeed"))
        .toList();
  }

  /** Judges each follower that has started or been skipped since the last call. */
  void checkFollowers(Map<String, Long> startsMs) {
    for (Entry entry : tasks.values()) {
      Long startMs = startsMs.get(entry.task.id());
      if (entry.wait != null && !entry.judged && (startMs != null || entry.task.wasSkipped())) {
        entry.judged = true;
        check(
            entry,
            entry.wait,
            startMs != null ? startMs : Stage.resultOf(entry.task).finishedAtMs());
      }
    }
  }

  private void check(Entry follower, Wait wait, long atMs) {
    boolean byItem = wait.kind() == WaitKind.EACH;
    List<Entry> items =
        (byItem ? wait.jobs() : withSiblings(wait.jobs(), atMs))
            .stream()
                .flatMap(job -> tasksOf(job).stream())
                .filter(entry -> entry.sentAtMs < atMs - IN_FLIGHT_MS)
                .filter(entry -> !byItem || Objects.equals(entry.task.item(), follower.task.item()))
                .map(entry -> entry.latestBy(atMs))
                .toList();
    String what = "%s, behind %s of %s".formatted(follower, wait.kind(), items);
    boolean failed = items.stream().anyMatch(Entry::unsuccessful);
    boolean skipped = follower.task.wasSkipped();
    assertThat(items).as(what).isNotEmpty().allMatch(entry -> entry.endedBy(atMs));
    boolean right =
        switch (wait.kind()) {
          case END -> !skipped;
          case FAILURE -> skipped != failed;
          default ->
              !failed && skipped == items.stream().allMatch(entry -> entry.task.wasSkipped());
        };
    assertThat(right).as(what).isTrue();
  }

  Set<Long> withSiblings(Set<Long> jobs, long atMs) {
    Set<Long> all = new TreeSet<>(jobs);
    joints.stream()
        .filter(
            joint ->
                joint.atMs() < atMs - IN_FLIGHT_MS && !Collections.disjoint(joint.jobs(), jobs))
        .forEach(joint -> all.addAll(joint.jobs()));
    return all.equals(jobs) ? all : withSiblings(all, atMs);
  }

  boolean anyInLane(Set<Long> jobs, String lane) {
    return jobs.stream().anyMatch(job -> tasksOf(job).getFirst().task.lane().equals(lane));
  }
}
