package dev.allot.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.KeyRow;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.queue.WaitingItems;
import dev.allot.shard.result.Bookmark;
import dev.allot.shard.result.ListedPart;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.TaskRef;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists a shard's tasks in steps: the unfinished ones by queue, then the results, newest first. It
 * keeps no index. A step looks over the open queues and claims, which memory bounds, and reads a
 * fixed amount from the disk, so with a rare filter it may find nothing.
 */
public final class TaskListing {
  // Work is counted in bytes decoded. A step's takes about half a millisecond.
  private static final int WORK_PER_STEP = 48 << 10;
  private static final int WORK_PER_READ = 400;
  private static final int WORK_PER_CAUSE = 2 << 10;
  private static final int BYTES_PASSED_PER_WORK = 8;

  private static final int FOLDED_PER_WORK = 4;
  private static final int ROWS_PER_SCAN = 64;

  /** A result is dated by its worker, and its block by the owner. */
  private static final long CLOCK_SLACK_MS = 60_000;

  /** More than a block has tasks. */
  private static final int PLACES_PER_PART = 1 << 10;

  private static final List<Task.State> FINAL =
      List.of(Task.State.SUCCEEDED, Task.State.FAILED, Task.State.CANCELLED, Task.State.LOST);
  private static final Comparator<TaskRef> BY_PLACE =
      Comparator.comparingLong(TaskRef::queue).thenComparingLong(TaskRef::index);

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final Parking parking;
  private final Tasks tasks;
  private final Results results;
  private final Runnable flush;

  /** {@code flush} appends the open batch, so that a scan sees its rows. */
  public TaskListing(
      ShardState state,
      ShardBatch batch,
      JobRows jobs,
      Parking parking,
      Tasks tasks,
      Results results,
      Runnable flush) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.parking = parking;
    this.tasks = tasks;
    this.results = results;
    this.flush = flush;
  }

  /**
   * It does not confirm that this is still the owner, so the caller must know that it was when the
   * page was asked for. {@code causeOf} says why a task waits.
   */
  public void step(
      TaskQuery query,
      Bookmark from,
      int limit,
      Function<TaskRef, Explanation.Cause> causeOf,
      Consumer<ListedPart> reply) {
    batch.cold.then(
        () -> new Step(query, limit, causeOf).take(from), part -> answer(from, part, reply));
  }

  private void answer(Bookmark from, ListedPart part, Consumer<ListedPart> reply) {
    // A disk that has failed reads as empty.
    if (from.stage() == Bookmark.Stage.FINISHED || (batch.allCommitted() && batch.writable())) {
      reply.accept(part);
    } else {
      batch.afterCommit(() -> reply.accept(part));
    }
  }

  /** Waiting tasks that one entry will stand for. */
  private record Fold(OpenTask first, Explanation.Cause cause, WaitingItems items, TaskRef last) {}

  private final class Step {
    final List<ListedPart.Entry> found = new ArrayList<>();
    private final TaskQuery query;
    private final String subtree;
    private final int limit;
    private final Function<TaskRef, Explanation.Cause> causeOf;
    private long work;
    private @Nullable Fold fold;

    Step(TaskQuery query, int limit, Function<TaskRef, Explanation.Cause> causeOf) {
      this.query = query;
      this.limit = limit;
      this.causeOf = causeOf;
      subtree = requireNonNullElse(query.lane(), "");
    }

    ListedPart take(Bookmark from) {
      if (from.stage() == Bookmark.Stage.FINISHED) {
        return new ListedPart(state.shard, found, finished(from, results.committedUpTo()));
      }
      flush.run();
      return new ListedPart(state.shard, found, query.key() != null ? byKey(from) : all(from));
    }

    Bookmark byKey(Bookmark from) {
      String key = requireNonNull(query.key());
      for (Lane lane : state.lanes.leavesWithin(subtree)) {
        if (lane.id() < from.at() || !lane.shardsOf(key).contains(state.shard)) {
          continue;
        }
        if (full()) {
          return Bookmark.unfinished(lane.id(), 0);
        }
        work += WORK_PER_READ;
        KeyRow row = batch.get(RowKeys.key(lane.id(), key), KeyRow.class);
        if (row != null) {
          // Its result may be in a large block.
          work += WORK_PER_STEP / 2;
          offer(row.task(), Bookmark.unfinished(lane.id() + 1L, 0));
        }
      }
      return Bookmark.END;
    }

    Bookmark all(Bookmark from) {
      if (from.stage() == Bookmark.Stage.NARROWING) {
        return narrow(from);
      }
      boolean wantsUnfinished = query.wants(Task.State.RUNNING) || wantsWaiting();
      Bookmark next = wantsUnfinished ? unfinished(from) : null;
      if (next != null) {
        return next;
      }
      return FINAL.stream().anyMatch(query::wants)
          ? narrow(Bookmark.narrowing(0, 0, Long.MAX_VALUE))
          : Bookmark.END;
    }

    /** Null once it has passed them all. */
    private @Nullable Bookmark unfinished(Bookmark from) {
      Parking.Page page =
          parking.page(from.at(), lane -> wantsWaiting() && within(lane), query.job());
      List<TaskQueue> queues = page.queues().stream().filter(this::wanted).toList();
      List<TaskRef> firstClaimed = claimed(queues, from);
      PeekingIterator<TaskRef> claimed = Iterators.peekingIterator(firstClaimed.iterator());
      for (TaskQueue queue : queues) {
        while (claimed.hasNext() && claimed.peek().queue() == queue.id) {
          TaskRef task = claimed.next();
          offer(task, Bookmark.after(task));
          // Those that lack the wanted tag fill no page, and there may be more behind them.
          if (full() || (!claimed.hasNext() && firstClaimed.size() == claimsPerStep())) {
            return Bookmark.after(task);
          }
        }
        long index = Math.max(queue.head(), queue.id == from.at() ? from.passed() : 0);
        boolean any =
            (wantsWaiting() && queue.waiting() > 0) || (queue.items != null && queue.claims > 0);
        Bookmark next = any ? inPlace(queue, index) : null;
        endFold();
        if (next != null) {
          return next;
        }
      }
      return page.next() == null ? null : Bookmark.unfinished(page.next(), 0);
    }

    /** The first that have left their places in these queues, which is before each one's head. */
    private List<TaskRef> claimed(List<TaskQueue> queues, Bookmark from) {
      Set<Long> ids =
          queues.stream()
              .filter(queue -> queue.items == null)
              .map(queue -> queue.id)
              .collect(Collectors.toSet());
      TaskRef first = new TaskRef(from.at(), from.passed());
      return state.claims.values().stream()
          .filter(claim -> wanted(claim) && ids.contains(claim.task().queue()))
          .map(Claim::task)
          .filter(task -> BY_PLACE.compare(task, first) >= 0)
          .collect(Comparators.least(claimsPerStep(), BY_PLACE));
    }

    private int claimsPerStep() {
      return query.tag() == null ? limit : TaskQuery.MAX_LIMIT;
    }

    /**
     * Those from the head on, which were never claimed unless they start in any order. Null once it
     * has passed them all.
     */
    private @Nullable Bookmark inPlace(TaskQueue queue, long fromIndex) {
      byte[] end = RowKeys.task(new TaskRef(queue.id, Long.MAX_VALUE));
      Explanation.Cause cause = null;
      Explanation.Cause causeByItem = null;
      long index = foldKnown(queue, fromIndex);
      while (!full()) {
        work += WORK_PER_READ;
        int maxRows = Math.min(ROWS_PER_SCAN, limit);
        List<Store.Row> rows =
            batch.scan(RowKeys.task(new TaskRef(queue.id, index)), end, maxRows, WORK_PER_STEP);
        if (rows.isEmpty()) {
          return null;
        }
        for (int i = 0; i < rows.size() && (i == 0 || !full()); i++) {
          TaskRef ref = new TaskRef(queue.id, RowKeys.numberOf(rows.get(i).key()));
          long from = index;
          index = ref.index() + 1;
          work +=
              (rows.get(i).value().length + WORK_PER_READ / 4)
                  / (fold == null ? 1 : FOLDED_PER_WORK);
          OpenTask open = state.cache.parts.read(ref, rows.get(i).value());
          Claim claim = state.claims.get(ref);
          if (claim != null) {
            if (wanted(claim)) {
              endFold();
              offer(ref, Bookmark.after(ref));
            }
          } else if (open != null && wantsWaiting() && queue.awaitsItem(ref.index())) {
            causeByItem = causeByItem == null ? explain(ref) : causeByItem;
            addWaiting(open, causeByItem);
          } else if (open != null && wantsWaiting()) {
            // Behind the first, a queue's tasks all wait for the same thing.
            cause = cause == null || cause == Explanation.Cause.NEXT_IN_LINE ? explain(ref) : cause;
            addWaiting(open, cause);
            if (query.folds() && queue.items == null) {
              queue.waitingItems.offer(from, ref.index(), open.spec(), queue.head());
            }
          }
        }
      }
      return Bookmark.unfinished(queue.id, index);
    }

    /** Lists the tasks whose items the queue knows, and gives the index after them. */
    private long foldKnown(TaskQueue queue, long fromIndex) {
      WaitingItems known = queue.waitingItems;
      List<OpenTask> first =
          query.folds() && known.count() > 1 && fromIndex <= queue.head()
              ? queue.firstUnclaimed(1)
              : List.of();
      if (first.isEmpty()) {
        return fromIndex;
      }
      WaitingItems.Bits items = known.bits();
      work += items.bits().length;
      add(
          first.getFirst(),
          explain(first.getFirst().ref()),
          Bookmark.unfinished(queue.id, known.upTo()),
          items);
      return known.upTo();
    }

    private void addWaiting(OpenTask open, Explanation.Cause cause) {
      if (fold != null && fold.items().add(open.spec())) {
        fold = new Fold(fold.first(), fold.cause(), fold.items(), open.ref());
        return;
      }
      endFold();
      WaitingItems items = new WaitingItems();
      if (query.folds() && items.add(open.spec())) {
        fold = new Fold(open, cause, items, open.ref());
      } else {
        add(open, cause, Bookmark.after(open.ref()), null);
      }
    }

    private void endFold() {
      if (fold != null) {
        add(fold.first(), fold.cause(), Bookmark.after(fold.last()), fold.items().bits());
        fold = null;
      }
    }

    private void add(
        OpenTask open, Explanation.Cause cause, Bookmark after, WaitingItems.@Nullable Bits items) {
      Task task = results.describe(open, Task.State.WAITING, Claim.first(open.ref()), null);
      if (query.wantsTagsOf(task)) {
        work += open.common() == null ? 0 : TaskRules.sizeOfTags(task.tags());
        found.add(new ListedPart.Entry(task.withCause(cause), after, items));
      }
    }

    /** The queues' counts tell which blocks can have a wanted result. */
    private Bookmark narrow(Bookmark from) {
      JobRows.Span span = jobs.spanFrom(from.at(), subtree, query.job(), this::hasWantedResult);
      long toBlock = Math.max(from.passed(), span.toBlock());
      long floor = Math.min(from.floor(), span.fromBlock());
      if (span.unreadLane() == null) {
        return finished(Bookmark.finished(toBlock - 1, 0, floor), state.nextBlock);
      }
      // A lane that has more jobs than fill a page has results all over.
      return span.unreadLane() > from.at()
          ? Bookmark.narrowing(span.unreadLane(), toBlock, floor)
          : Bookmark.finished(state.nextBlock - 1, 0, 0);
    }

    Bookmark finished(Bookmark from, long blocksUpTo) {
      long floor = Math.max(from.floor(), state.firstBlock);
      for (long block = Math.min(from.at(), blocksUpTo - 1); block >= floor; block--) {
        long passed = block == from.at() ? from.passed() : 0;
        Bookmark next =
            full() ? Bookmark.finished(block, passed, floor) : inBlock(block, passed, floor);
        if (next != null) {
          return next;
        }
      }
      return Bookmark.END;
    }

    /** Null once it has passed them all. */
    private @Nullable Bookmark inBlock(long block, long passed, long floor) {
      byte[] row = batch.require(RowKeys.results(block));
      work += WORK_PER_READ + row.length / BYTES_PASSED_PER_WORK;
      ResultBlock read = Codec.PLAIN.decode(row, ResultBlock.class);
      long recordedAtMs = read.mark().dateMs();
      if (recordedAtMs > 0 && recordedAtMs + CLOCK_SLACK_MS < query.finishedSinceMs()) {
        return Bookmark.END;
      }
      List<ResultBlock.LaneResults> parts = read.lanes();
      for (long part = passed / PLACES_PER_PART; part < parts.size(); part++) {
        List<Task> ofLane = wantedIn(parts.get((int) part));
        long first = part * PLACES_PER_PART;
        for (long place = Math.max(passed, first); place < first + ofLane.size(); place++) {
          Task task = ofLane.get((int) (place - first));
          if (wanted(task)) {
            Bookmark after = Bookmark.finished(block, place + 1, floor);
            found.add(new ListedPart.Entry(task, after));
            if (found.size() == limit) {
              return after;
            }
          }
        }
      }
      return null;
    }

    private List<Task> wantedIn(ResultBlock.LaneResults part) {
      if (!within(part.lane())
          || FINAL.stream().noneMatch(s -> query.wants(s) && part.mayHave(s))) {
        return List.of();
      }
      boolean brief = query.brief() != null;
      work += brief ? part.encoded().length : part.fullBytes();
      return brief ? Lists.transform(part.tasks(), task -> task.withRequest(null)) : part.tasks();
    }

    private void offer(TaskRef ref, Bookmark after) {
      byte[] row = batch.require(RowKeys.task(ref));
      work += WORK_PER_READ + row.length;
      Task task = tasks.describe(ref, row);
      if (wanted(task)) {
        boolean waits = task.state() == Task.State.WAITING;
        found.add(new ListedPart.Entry(waits ? task.withCause(explain(ref)) : task, after));
      }
    }

    private Explanation.Cause explain(TaskRef ref) {
      work += WORK_PER_CAUSE;
      return causeOf.apply(ref);
    }

    private boolean full() {
      return found.size() >= limit || work >= WORK_PER_STEP;
    }

    private boolean wantsWaiting() {
      return query.wants(Task.State.WAITING) && query.host() == null;
    }

    private boolean wanted(TaskQueue queue) {
      return !queue.idle() && passes(query.job(), queue.key().job()) && within(queue.key().lane());
    }

    /** One that is stopping has its result already. */
    private boolean wanted(Claim claim) {
      if (claim.state() == Claim.State.WAITING) {
        return wantsWaiting();
      }
      return claim.state() != Claim.State.CANCELLED
          && query.wants(Task.State.RUNNING)
          && isAmong(query.host(), claim.host());
    }

    private boolean wanted(Task task) {
      return query.wants(task.state())
          && query.wantsTagsOf(task)
          && (task.result() == null || task.result().finishedAtMs() >= query.finishedSinceMs())
          && passes(query.job(), task.job())
          && isAmong(query.host(), task.result() == null ? task.host() : task.result().host());
    }

    private boolean hasWantedResult(QueueRow queue) {
      return FINAL.stream().anyMatch(s -> query.wants(s) && queue.toJob("").count(s) > 0);
    }

    private boolean within(int lane) {
      return Lane.within(state.lanes.get(lane).path(), subtree);
    }

    /** A task on several machines lists them all. */
    private static boolean isAmong(@Nullable String host, @Nullable String hosts) {
      return host == null || (hosts != null && ("," + hosts + ",").contains("," + host + ","));
    }

    private static boolean passes(@Nullable String filter, @Nullable String value) {
      return filter == null || Objects.equals(filter, value);
    }
  }
}
