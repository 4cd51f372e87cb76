package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.model.ItemEnding;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.KeyRow;
import dev.allot.shard.model.Letter;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRef;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the queues that wait for single tasks of this shard how those have ended. A task that is
 * awaited has a row of its watchers, which only a queue that is marked as watched looks for.
 */
public final class ItemWatches {
  /** A row with this many watchers becomes a page, and the next ones begin it anew. */
  private static final int FULL_PAGE = 500;

  /**
   * @param reruns those in which to seek the item if this task fails
   */
  private record Watcher(int shard, long queue, int index, List<JobRef> reruns) {}

  private record Watchers(List<Watcher> all, @Since(8) @Nullable Integer pages) {}

  private record Answer(int lane, int shard, long queue, ItemEnding ending) {}

  private record Question(List<JobRef> jobs, int shard, long queue) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final Parking parking;
  private final JobRows rows;
  private final Results results;
  private final JobMail mail;

  // What the open batch will post.
  private final ListMultimap<Answer, Integer> answers =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private final Map<Question, Map<Integer, String>> questions = new LinkedHashMap<>();

  public ItemWatches(
      ShardState state,
      ShardBatch batch,
      Parking parking,
      JobRows rows,
      Results results,
      JobMail mail) {
    this.state = state;
    this.batch = batch;
    this.parking = parking;
    this.rows = rows;
    this.results = results;
    this.mail = mail;
  }

  /** Posts each item to the first shard that may have its key. */
  static void ask(ShardState state, JobMail mail, Letter.AskItems asked) {
    post(state, mail, asked, List::getFirst);
  }

  private static void post(
      ShardState state,
      JobMail mail,
      Letter.AskItems asked,
      Function<List<Integer>, Integer> choice) {
    JobRef job = asked.jobs().getFirst();
    Map<Integer, Map<Integer, String>> byShard = new TreeMap<>();
    asked
        .items()
        .forEach(
            (index, item) ->
                byShard
                    .computeIfAbsent(
                        choice.apply(holdersOf(state, job, item)), _ -> new TreeMap<>())
                    .put(index, item));
    byShard.forEach(
        (shard, items) ->
            mail.post(
                shard, new Letter.AskItems(asked.jobs(), asked.shard(), asked.queue(), items)));
  }

  /** Any shard can say that a dead lane has no such task. */
  private static List<Integer> holdersOf(ShardState state, JobRef job, String item) {
    return job.livesIn(state.lanes)
        ? state.lanes.get(job.lane()).shardsOf(keyOf(job, item))
        : List.of(state.shard);
  }

  private static String keyOf(JobRef job, String item) {
    return job.job() + ":" + item;
  }

  public void receive(Letter.AskItems asked) {
    JobRef job = asked.jobs().getFirst();
    List<JobRef> reruns = List.copyOf(asked.jobs().subList(1, asked.jobs().size()));
    JobTally tally = rows.tallyOf(job);
    // Otherwise a result must be read, which costs as much as its whole block.
    boolean onlySuccesses = tally.unsuccessful() + tally.skipped() == 0;
    Map<Long, Map<String, Task>> blocks = new HashMap<>();
    Map<Integer, String> elsewhere = new TreeMap<>();
    ListMultimap<TaskRef, Watcher> watchers =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    asked
        .items()
        .forEach(
            (index, item) -> {
              Watcher watcher = new Watcher(asked.shard(), asked.queue(), index, reruns);
              KeyRow key =
                  job.livesIn(state.lanes)
                      ? batch.get(RowKeys.key(job.lane(), keyOf(job, item)), KeyRow.class)
                      : null;
              if (key == null && nextHolder(holdersOf(state, job, item)) != state.shard) {
                elsewhere.put(index, item);
                return;
              }
              if (key == null || key.jobId() != job.id()) {
                // A rerun is asked only for a task that has failed, and may have left it out.
                boolean leftOut = TaskId.parse(item) != null && tally.mayHaveExpired() == 0;
                answer(job.lane(), watcher, leftOut ? ItemEnding.FAILED : ItemEnding.MISSING);
                return;
              }
              TaskRow row =
                  Codec.PLAIN.decode(batch.require(RowKeys.task(key.task())), TaskRow.class);
              if (row.spec() != null) {
                watchers.put(key.task(), watcher);
              } else if (onlySuccesses) {
                answer(job.lane(), watcher, ItemEnding.SUCCEEDED);
              } else {
                String id = new TaskId(state.shard, key.task()).toString();
                Task task = blocks.computeIfAbsent(row.resultBlock(), results::tasksById).get(id);
                tell(job.lane(), List.of(watcher), key.task(), endingOf(requireNonNull(task)));
              }
            });
    watchers.asMap().forEach(this::watch);
    post(
        state,
        mail,
        new Letter.AskItems(asked.jobs(), asked.shard(), asked.queue(), elsewhere),
        this::nextHolder);
  }

  /**
   * The lane may have spread since this shard took such keys. It is this shard if there is no
   * other.
   */
  private int nextHolder(List<Integer> holders) {
    return holders.get(Math.min(holders.indexOf(state.shard) + 1, holders.size() - 1));
  }

  private void watch(TaskRef task, Collection<Watcher> more) {
    byte[] stored = batch.read(RowKeys.watchers(task));
    Watchers known =
        stored == null ? new Watchers(List.of(), null) : Codec.PLAIN.decode(stored, Watchers.class);
    if (known.all().size() >= FULL_PAGE && state.level >= 8) {
      int page = requireNonNullElse(known.pages(), 0) + 1;
      batch.insert(RowKeys.watchers(task, page), new Watchers(known.all(), null));
      known = new Watchers(List.of(), page);
    }
    List<Watcher> all = Stream.concat(known.all().stream(), more.stream()).distinct().toList();
    batch.replace(RowKeys.watchers(task), stored, new Watchers(all, known.pages()));
    TaskQueue queue = requireNonNull(parking.load(task.queue()));
    if (!queue.watched) {
      queue.watched = true;
      state.changed(queue);
    }
  }

  /** Call it when one of the queue's tasks gets its result. */
  public void finished(TaskQueue queue, Task task) {
    if (queue.watched) {
      TaskRef ref = requireNonNull(TaskId.parse(task.id())).ref();
      receive(new Letter.TellWatchers(queue.key().lane(), ref, 0, endingOf(task)));
    }
  }

  /** Page 0 is the task's own row, which counts the others. */
  public void receive(Letter.TellWatchers due) {
    byte[] key =
        due.page() == 0 ? RowKeys.watchers(due.task()) : RowKeys.watchers(due.task(), due.page());
    byte[] stored = batch.read(key);
    if (stored == null) {
      return;
    }
    batch.delete(new Store.Row(key, stored));
    Watchers watchers = Codec.PLAIN.decode(stored, Watchers.class);
    tell(due.lane(), watchers.all(), due.task(), due.ending());
    int next = requireNonNullElse(watchers.pages(), due.page() - 1);
    if (next > 0) {
      mail.post(state.shard, new Letter.TellWatchers(due.lane(), due.task(), next, due.ending()));
    }
  }

  private static ItemEnding endingOf(Task task) {
    if (task.state() == Task.State.SUCCEEDED) {
      return ItemEnding.SUCCEEDED;
    }
    return task.wasSkipped() ? ItemEnding.SKIPPED : ItemEnding.FAILED;
  }

  private void tell(int lane, List<Watcher> watchers, TaskRef task, ItemEnding ending) {
    for (Watcher watcher : watchers) {
      if (ending != ItemEnding.FAILED || watcher.reruns().isEmpty()) {
        answer(lane, watcher, ending);
      } else {
        // A rerun's key ends in the id of the task that it repeats.
        questions
            .computeIfAbsent(
                new Question(watcher.reruns(), watcher.shard(), watcher.queue()),
                _ -> new TreeMap<>())
            .put(watcher.index(), new TaskId(state.shard, task).toString());
      }
    }
  }

  private void answer(int lane, Watcher watcher, ItemEnding ending) {
    answers.put(new Answer(lane, watcher.shard(), watcher.queue(), ending), watcher.index());
  }

  /** Posts the letters of the batch that is about to be appended. */
  public void seal() {
    answers
        .asMap()
        .forEach(
            (to, indexes) ->
                mail.post(
                    to.shard(),
                    to.lane(),
                    new Letter.ItemsEnded(to.queue(), to.ending(), List.copyOf(indexes))));
    questions.forEach(
        (of, items) ->
            ask(state, mail, new Letter.AskItems(of.jobs(), of.shard(), of.queue(), items)));
    answers.clear();
    questions.clear();
  }
}
