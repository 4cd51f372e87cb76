package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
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

/**
 * Tells the queues that wait for single tasks of this shard how those have ended. A task that is
 * awaited has a row of its watchers, which only a queue that is marked as watched looks for.
 */
public final class ItemWatches {

  /**
   * @param reruns those in which to seek the item if this task fails
   */
  private record Watcher(int shard, long queue, int index, List<JobRef> reruns) {}

  private record Watchers(List<Watcher> all) {}

  private record Answer(int shard, long queue, ItemEnding ending) {}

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
                answer(watcher, leftOut ? ItemEnding.FAILED : ItemEnding.MISSING);
                return;
              }
              TaskRow row =
                  Codec.PLAIN.decode(batch.require(RowKeys.task(key.task())), TaskRow.class);
              if (row.spec() != null) {
                watchers.put(key.task(), watcher);
              } else if (onlySuccesses) {
                answer(watcher, ItemEnding.SUCCEEDED);
              } else {
                String id = new TaskId(state.shard, key.task()).toString();
                tell(
                    watcher,
                    requireNonNull(
                        blocks.computeIfAbsent(row.resultBlock(), results::tasksById).get(id)));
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
    List<Watcher> known =
        stored == null ? List.of() : Codec.PLAIN.decode(stored, Watchers.class).all();
    batch.replace(
        RowKeys.watchers(task),
        stored,
        new Watchers(Stream.concat(known.stream(), more.stream()).distinct().toList()));
    TaskQueue queue = requireNonNull(parking.load(task.queue()));
    if (!queue.watched) {
      queue.watched = true;
      state.changed(queue);
    }
  }

  /** Call it when one of the queue's tasks gets its result. */
  public void finished(TaskQueue queue, Task task) {
    byte[] key =
        queue.watched ? RowKeys.watchers(requireNonNull(TaskId.parse(task.id())).ref()) : null;
    byte[] stored = key == null ? null : batch.read(key);
    if (key != null && stored != null) {
      batch.delete(new Store.Row(key, stored));
      Codec.PLAIN.decode(stored, Watchers.class).all().forEach(watcher -> tell(watcher, task));
    }
  }

  private void tell(Watcher watcher, Task task) {
    if (task.state() == Task.State.SUCCEEDED) {
      answer(watcher, ItemEnding.SUCCEEDED);
    } else if (task.wasSkipped()) {
      answer(watcher, ItemEnding.SKIPPED);
    } else if (watcher.reruns().isEmpty()) {
      answer(watcher, ItemEnding.FAILED);
    } else {
      // A rerun's key ends in the id of the task that it repeats.
      questions
          .computeIfAbsent(
              new Question(watcher.reruns(), watcher.shard(), watcher.queue()),
              _ -> new TreeMap<>())
          .put(watcher.index(), task.id());
    }
  }

  private void answer(Watcher watcher, ItemEnding ending) {
    answers.put(new Answer(watcher.shard(), watcher.queue(), ending), watcher.index());
  }

  /** Posts the letters of the batch that is about to be appended. */
  public void seal() {
    answers
        .asMap()
        .forEach(
            (to, indexes) ->
                mail.post(
                    to.shard(),
                    new Letter.ItemsEnded(to.queue(), to.ending(), List.copyOf(indexes))));
    questions.forEach(
        (of, items) ->
            ask(state, mail, new Letter.AskItems(of.jobs(), of.shard(), of.queue(), items)));
    answers.clear();
    questions.clear();
  }
}
