package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.env.Room;
import dev.allot.shard.claim.Cancellations;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.Dependency;
import dev.allot.shard.model.ItemEnding;
import dev.allot.shard.model.ItemFront;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.WaitKind;
import dev.allot.task.TaskRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Lets tasks start as their items of another job succeed. A queue's gate opens when that job is
 * whole, so an item that is not there then never comes. The queue then asks the {@link ItemWatches}
 * of the shards that have the items' keys.
 */
public final class ItemWaits {

  /** Ends the reason of a task whose item has failed. */
  public static final String FAILED = ", which did not succeed";

  /** Ends that of a task whose item was not there. */
  public static final String MISSING = ", which does not exist, or has expired";

  private static final int TASKS_PER_BATCH = 1_000;

  private final ShardState state;
  private final ShardBatch batch;
  private final Parking parking;
  private final JobMail mail;
  private final Cancellations cancellations;

  /** None of them is parked, so a new owner finds them all. */
  private final SequencedSet<TaskQueue> toAsk = new LinkedHashSet<>();

  private boolean asking;

  public ItemWaits(
      ShardState state,
      ShardBatch batch,
      Parking parking,
      JobMail mail,
      Cancellations cancellations) {
    this.state = state;
    this.batch = batch;
    this.parking = parking;
    this.mail = mail;
    this.cancellations = cancellations;
    for (TaskQueue queue : state.queues.values()) {
      if (queue.items != null && queue.items.anyInDoubt()) {
        // An owner of 0.9.0 asks for no claimed task.
        queue.items.asked = false;
      }
      if (queue.mustAskForItems()) {
        toAsk.add(queue);
      }
    }
  }

  public int queuesToAsk() {
    return toAsk.size();
  }

  /** Call it when the queue's gate has opened. */
  void opened(TaskQueue queue) {
    if (queue.mustAskForItems()) {
      toAsk.add(queue);
      askSome();
    }
  }

  /** Call it when only other jobs hold the queue back, as its items may expire meanwhile. */
  void askEarly(TaskQueue queue) {
    requireNonNull(queue.items).early = true;
    opened(queue);
  }

  /** A shard has gone back in time, which voids every answer that the queue has had. */
  void awaitAgain(TaskQueue queue) {
    List<TaskRef> claimed =
        LongStream.range(0, queue.claims == 0 ? 0 : ItemFront.MOST_TASKS)
            .mapToObj(index -> new TaskRef(queue.id, index))
            .filter(state.claims::containsKey)
            .toList();
    requireNonNull(queue.items).awaitAgain(claimed.stream().mapToInt(task -> (int) task.index()));
    claimed.stream().filter(queue::hasBack).forEach(queue::takeBack);
  }

  /** A forced recovery may have lost the question, its answer or the item. */
  void askAgain(long id) {
    TaskQueue queue = requireNonNull(parking.load(id));
    requireNonNull(queue.items).asked = false;
    state.changed(queue);
    opened(queue);
  }

  /** Asks for a part of what is due, and for the next once that is committed. */
  public void askSome() {
    if (asking || toAsk.isEmpty() || !batch.room().atLeast(Room.SCARCE)) {
      return;
    }
    asking = true;
    for (int tasks = 0; tasks < TASKS_PER_BATCH && !toAsk.isEmpty(); ) {
      TaskQueue queue = toAsk.removeFirst();
      tasks += queue.mustAskForItems() ? ask(queue) : 0;
    }
    batch.afterCommit(
        () -> {
          asking = false;
          askSome();
        });
  }

  private int ask(TaskQueue queue) {
    ItemFront front = requireNonNull(queue.items);
    Map<Integer, String> items = new TreeMap<>();
    for (int index : front.awaiting()) {
      Claim claim = state.claims.get(new TaskRef(queue.id, index));
      if (claim == null ? front.isUnclaimed(index) : claim.state() != Claim.State.CANCELLED) {
        items.put(index, String.valueOf(queue.load(index).spec().item()));
      } else {
        front.remove(index);
      }
    }
    ItemWatches.ask(
        state, mail, new Letter.AskItems(sourcesOf(queue), state.shard, queue.id, items));
    front.asked = true;
    state.changed(queue);
    return items.size();
  }

  private static List<JobRef> sourcesOf(TaskQueue queue) {
    return queue.key().after().stream()
        .filter(on -> on.kind() == WaitKind.EACH)
        .map(Dependency::ref)
        .toList();
  }

  public void receive(Letter.ItemsEnded ended) {
    TaskQueue queue = parking.load(ended.queue());
    if (queue == null || queue.items == null) {
      return;
    }
    if (ended.ending() != ItemEnding.SUCCEEDED && queue.awaitsJobs()) {
      // The queue may yet be skipped. If not, it asks again.
      return;
    }
    if (ended.ending() == ItemEnding.MISSING) {
      // An item that has expired or is lost does not run again.
      ended.indexes().stream().filter(queue.items::wasReady).forEach(i -> release(queue, i));
      state.changed(queue);
    }
    // A question that came twice in one batch is answered twice in one letter.
    List<Integer> indexes =
        ended.indexes().stream().distinct().filter(queue.items::awaits).toList();
    if (ended.ending() == ItemEnding.SUCCEEDED) {
      indexes.forEach(index -> release(queue, index));
      state.changed(queue);
      return;
    }
    for (int i = 0; i < indexes.size(); i++) {
      // The result of a cancelled task holds its whole request.
      if (!batch.hasRoom()) {
        mail.post(
            state.shard,
            queue.key().lane(),
            new Letter.ItemsEnded(queue.id, ended.ending(), indexes.subList(i, indexes.size())));
        return;
      }
      int index = indexes.get(i);
      if (queue.items.isUnclaimed(index) || queue.hasBack(new TaskRef(queue.id, index))) {
        OpenTask task = queue.load(index);
        cancellations.cancelWaiting(task, reasonOf(ended.ending(), describeItem(queue, task)));
      }
      // One that runs has started on a true success, and is left to end.
      queue.items.remove(index);
      state.changed(queue);
    }
  }

  private static void release(TaskQueue queue, int index) {
    requireNonNull(queue.items).release(index);
    var task = new TaskRef(queue.id, index);
    if (queue.hasBack(task)) {
      queue.takeBack(task);
    }
  }

  private static String reasonOf(ItemEnding ending, String item) {
    return switch (ending) {
      case SKIPPED -> Task.SKIPPED + Gates.WAS_TO_FOLLOW + item + ", which was skipped";
      case MISSING -> Gates.WAS_TO_FOLLOW + item + MISSING;
      case FAILED, SUCCEEDED -> Gates.WAS_TO_FOLLOW + item + FAILED;
    };
  }

  /** Why a task waits that {@link TaskQueue#awaitsItem}. */
  public String explain(TaskQueue queue, long index) {
    return "It starts once " + describeItem(queue, queue.load(index)) + " has succeeded.";
  }

  private String describeItem(TaskQueue queue, OpenTask task) {
    return "item "
        + task.spec().item()
        + " of "
        + sourcesOf(queue).getFirst().describeTo(queue.key().lane(), state.lanes);
  }
}
