package dev.allot.shard.job;

import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.env.Room;
import dev.allot.shard.ShardState;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.queue.NewTask;
import dev.allot.shard.store.DigestIndex;
import dev.allot.shard.store.KeyRow;
import dev.allot.shard.store.QueueRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's side of {@link Expected} tasks. It notes them beside the tasks that it has of their
 * jobs, though they are mostly bound for other shards, since those may be out of reach.
 */
public final class Expectations {
  /** Of one job. They are written with each change of its counts. */
  private static final int MOST_NOTED = 400;

  /** Those of requests that are under way leave room for those of requests that have failed. */
  private static final int MOST_UNDER_WAY = MOST_NOTED / 2;

  /** More than this many at once go in the job's list. */
  private static final int MOST_AT_ONCE = 64;

  private static final int ROUNDS_PER_RETENTION = 8;
  private static final long LONGEST_ROUND_MS = 3_600_000;
  private static final long TIDY_EVERY_MS = 5_000;
  private static final long REST_PER_JOB_MS = 100;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows rows;
  private final Function<TaskRef, @Nullable Task> finder;
  private BiConsumer<List<JobRef>, Runnable> tidier = (_, then) -> then.run();
  private long tidyAtAgeMs;
  private final ExpectedLists lists;
  private JobRows.@Nullable Cursor round;
  private long roundAtAgeMs;
  private boolean roundWaits;

  public Expectations(
      ShardState state, ShardBatch batch, JobRows rows, Function<TaskRef, @Nullable Task> finder) {
    this.state = state;
    this.batch = batch;
    this.rows = rows;
    this.finder = finder;
    lists = rows.newLists();
    roundAtAgeMs = state.ageMs;
  }

  /** The tidier has those tasks of the jobs struck off that have arrived, and then says so. */
  public void tidyBy(BiConsumer<List<JobRef>, Runnable> newTidier) {
    tidier = newTidier;
  }

  /** A task that expired before anyone looked for it would be missing for good. */
  public void tick() {
    tidyOpenQueues();
    if (!roundWaits) {
      goRound();
    }
  }

  /** Looks at all jobs, a page at a time, as most that lack tasks have no open queue. */
  private void goRound() {
    if (round == null) {
      // It goes by the shard's age, so that new owners neither repeat it nor put it off.
      long everyMs = Math.clamp(rows.retentionMs / ROUNDS_PER_RETENTION, 1, LONGEST_ROUND_MS);
      if (state.ageMs / everyMs > roundAtAgeMs / everyMs) {
        roundAtAgeMs = state.ageMs;
        round = rows.of(rows.lanesWithin(""), null);
      }
    } else if (!round.done()) {
      List<JobRef> jobs =
          round.nextPage().stream()
              .filter(counts -> !counts.notes().expected().isEmpty())
              .map(counts -> JobRef.of(state.lanes.get(counts.key().lane()), counts.key().job()))
              .distinct()
              .toList();
      if (!jobs.isEmpty()) {
        roundWaits = true;
        tidier.accept(jobs, () -> roundWaits = false);
      }
    } else if (!hasRoom() || !lists.sweepSome((job, list) -> list.equals(listOf(job)))) {
      round = null;
    }
  }

  private void tidyOpenQueues() {
    if (state.ageMs < tidyAtAgeMs) {
      return;
    }
    List<JobRef> jobs =
        state.queues.values().stream()
            .filter(queue -> !queue.notes.expected().isEmpty())
            .map(queue -> JobRef.of(state.lanes.get(queue.key().lane()), queue.key().job()))
            .distinct()
            .toList();
    long restMs = TIDY_EVERY_MS + REST_PER_JOB_MS * jobs.size();
    tidyAtAgeMs = Long.MAX_VALUE;
    Runnable rest = () -> tidyAtAgeMs = state.ageMs + restMs;
    if (jobs.isEmpty()) {
      rest.run();
    } else {
      tidier.accept(jobs, rest);
    }
  }

  /** Notes what a call expects of the jobs to which it has added a task, in the same batch. */
  public void admitted(List<NewTask> tasks, List<Admitted> answers) {
    Map<JobRef, List<Expected>> unnoted = new HashMap<>();
    for (int i = 0; i < tasks.size(); i++) {
      NewTask task = tasks.get(i);
      String name = task.request().job();
      if (name == null || (task.expected().isEmpty() && unnoted.isEmpty())) {
        continue;
      }
      JobRef job = JobRef.of(state.lanes.get(task.lane()), name);
      if (!task.expected().isEmpty()) {
        unnoted.put(job, task.expected());
      }
      List<Expected> due =
          answers.get(i).status() == Submission.Status.ACCEPTED ? unnoted.remove(job) : null;
      if (due != null) {
        List<Expected> unknown = unnoted(job, due);
        expect(job, unknown.stream().limit(roomWithin(MOST_UNDER_WAY, job)).toList());
      }
    }
  }

  public void note(List<Expected.Of> jobs, Runnable reply) {
    for (Expected.Of each : jobs) {
      JobRef job = each.job();
      List<Expected> unknown = unnoted(job, each.tasks());
      if (each.span() != null && isOurs(job) && !unknown.isEmpty() && hasRoom()) {
        rows.holdPlace(job.lane(), job.job(), each.span());
      }
      note(job, unknown);
    }
    batch.afterCommit(reply);
  }

  private void note(JobRef job, List<Expected> tasks) {
    int room = Math.min(MOST_AT_ONCE, roomWithin(MOST_NOTED, job));
    List<QueueRow> counts = countsOf(job);
    if (tasks.size() <= room || counts.isEmpty() || !hasRoom()) {
      expect(job, tasks.stream().limit(room).toList());
      return;
    }
    Long list = listOf(job);
    if (list == null) {
      list = counts.getFirst().id();
      expect(job, List.of(Expected.list(list)));
    }
    lists.add(list, job, tasks);
  }

  private void expect(JobRef job, List<Expected> tasks) {
    if (isOurs(job) && !tasks.isEmpty()) {
      rows.expect(job.lane(), job.job(), tasks);
    }
  }

  /** Those of the tasks that are neither here nor in the job's notes. */
  private List<Expected> unnoted(JobRef job, List<Expected> tasks) {
    Set<Expected> had = new HashSet<>(noted(job));
    return tasks.stream().filter(task -> !had.contains(task) && !hasKey(job, task)).toList();
  }

  private int roomWithin(int most, JobRef job) {
    return Math.max(0, most - noted(job).size());
  }

  private List<Expected> noted(JobRef job) {
    return countsOf(job).stream().flatMap(counts -> counts.notes().expected().stream()).toList();
  }

  private List<QueueRow> countsOf(JobRef job) {
    return isOurs(job) ? rows.countsOf(job.lane(), job.job()) : List.of();
  }

  private @Nullable Long listOf(JobRef job) {
    return noted(job).stream()
        .filter(Expected::standsForList)
        .map(Expected::digest)
        .findFirst()
        .orElse(null);
  }

  /** Answers with a page of the job's list, which is empty if it has none here. */
  public void list(JobRef job, long from, Consumer<Expected.Page> reply) {
    Long list = listOf(job);
    Expected.Page page = list == null ? new Expected.Page(List.of(), null) : lists.page(list, from);
    batch.afterCommit(() -> reply.accept(page));
  }

  /** Answers with the matches that it has of each task, in order. */
  public void find(List<Expected.Of> jobs, Consumer<List<Integer>> reply) {
    List<Integer> matches = new ArrayList<>();
    for (Expected.Of each : jobs) {
      Map<Expected, Integer> byDigest = new HashMap<>();
      for (Expected task : each.tasks()) {
        matches.add(
            hasKey(each.job(), task)
                ? task.matchesNeeded()
                : byDigest.computeIfAbsent(
                    new Expected(null, task.digest(), task.twins()),
                    _ -> twinsOf(each.job(), task)));
      }
    }
    batch.afterCommit(() -> reply.accept(matches));
  }

  /** Forgets expected tasks that have arrived. */
  public void strikeOff(List<Expected.Of> jobs, Runnable reply) {
    for (Expected.Of each : jobs) {
      Long list = listOf(each.job());
      if (list != null && lists.strikeOff(list, each.tasks())) {
        rows.strikeOff(each.job().lane(), each.job().job(), List.of(Expected.list(list)));
      }
      if (isOurs(each.job())) {
        rows.strikeOff(each.job().lane(), each.job().job(), each.tasks());
      }
    }
    batch.afterCommit(reply);
  }

  /** A key that a task of another job has taken does not count. */
  private boolean hasKey(JobRef job, Expected task) {
    KeyRow known =
        task.key() == null || !isOurs(job)
            ? null
            : batch.get(RowKeys.key(job.lane(), task.key()), KeyRow.class);
    if (known == null || task.twins() == 0 || known.digest() == task.digest()) {
      return known != null;
    }
    Task holder = finder.apply(known.task());
    return holder != null && job.job().equals(holder.job());
  }

  private int twinsOf(JobRef job, Expected task) {
    return task.twins() > 0 && isOurs(job)
        ? DigestIndex.count(batch, job.lane(), task.digest(), task.twins())
        : 0;
  }

  /** What is left of a fuller disk is for running tasks and cancels. */
  private boolean hasRoom() {
    return batch.room().atLeast(Room.SHORT);
  }

  private boolean isOurs(JobRef job) {
    return state.lanes.get(job.lane()).serial() == job.serial();
  }
}
