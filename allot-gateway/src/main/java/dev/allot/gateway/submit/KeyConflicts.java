package dev.allot.gateway.submit;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.TaskRequest;
import dev.allot.env.Countdown;
import dev.allot.env.Sealer;
import dev.allot.gateway.call.FreshViews;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.LaneKey;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the tasks that would be refused as conflicts, and stores none. A submission takes the other
 * tasks of its batch, which is wrong if a conflict means that a job's keys have shifted.
 */
public final class KeyConflicts {
  private static final int MAX_KEYS_PER_PIECE = 250;

  record Item(int place, LaneKey key, long digest, String account) {}

  private final RpcClient rpc;
  private final FreshViews fresh;

  public KeyConflicts(RpcClient rpc, FreshViews fresh) {
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void find(List<TaskRequest> tasks, Caller caller, Reply<List<Integer>> reply) {
    TaskRules.checkCount(tasks.size());
    // An older tree may lack the lane, or the shards to which it has spread. Of a sender only the
    // account counts here, which no secret changes.
    fresh.then(
        reply,
        view ->
            find(
                tasks,
                Senders.of(tasks, caller, view.poolConfig(), Sealer.NONE),
                view.poolConfig().lanes(),
                reply));
  }

  private void find(
      List<TaskRequest> tasks,
      List<Optional<Sender>> senders,
      LaneTree lanes,
      Reply<List<Integer>> reply) {
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      TaskRequest task = tasks.get(i);
      String problem = TaskRules.problem(task);
      if (problem != null) {
        throw ApiException.invalid("tasks[" + i + "]." + problem);
      }
      Lane lane = lanes.leaf(task.lane());
      if (lane != null && task.key() != null) {
        items.add(
            new Item(
                i,
                new LaneKey(lane.id(), task.key()),
                TaskRules.digest(task),
                senders.get(i).map(Sender::account).orElse("")));
      }
    }
    compare(lanes, items, reply);
  }

  /**
   * Answers with the places of those that are in conflict. Each shard is asked a piece at a time.
   */
  void compare(LaneTree lanes, List<Item> items, Reply<List<Integer>> reply) {
    ListMultimap<Integer, Item> byShard = MultimapBuilder.treeKeys().arrayListValues().build();
    for (Item item : items) {
      lanes
          .get(item.key.lane())
          .shardsOf(item.key.key())
          .forEach(shard -> byShard.put(shard, item));
    }
    List<Integer> found = new ArrayList<>();
    List<ApiError> errors = new ArrayList<>();
    Countdown shards =
        new Countdown(
            byShard.keySet().size(),
            () ->
                errors.stream()
                    .findFirst()
                    .ifPresentOrElse(
                        reply::fail, () -> reply.ok(found.stream().sorted().toList())));
    for (int shard : byShard.keySet()) {
      askNext(
          shard,
          Lists.partition(byShard.get(shard), MAX_KEYS_PER_PIECE).iterator(),
          found,
          errors,
          shards::done);
    }
  }

  /** Answers with those of the keys that the lane has. */
  public void stored(LaneTree lanes, int lane, List<String> keys, Reply<Set<String>> reply) {
    ListMultimap<Integer, LaneKey> byShard = MultimapBuilder.treeKeys().arrayListValues().build();
    for (String key : keys) {
      lanes.get(lane).shardsOf(key).forEach(shard -> byShard.put(shard, new LaneKey(lane, key)));
    }
    Set<String> found = new HashSet<>();
    List<ApiError> errors = new ArrayList<>();
    Countdown answers =
        new Countdown(
            byShard.keySet().size(),
            () -> errors.stream().findFirst().ifPresentOrElse(reply::fail, () -> reply.ok(found)));
    for (int shard : byShard.keySet()) {
      List<LaneKey> asked = List.copyOf(byShard.get(shard));
      rpc.call(
          shard,
          new Request.FindKeys(lanes.version(), asked, List.of()),
          0,
          Response.KeysFound.class,
          answer -> {
            answer.places().forEach(place -> found.add(asked.get(place).key()));
            answers.done();
          },
          failure -> {
            errors.add(failure.toError());
            answers.done();
          });
    }
  }

  private void askNext(
      int shard,
      Iterator<List<Item>> left,
      List<Integer> found,
      List<ApiError> errors,
      Runnable done) {
    if (!left.hasNext() || !errors.isEmpty()) {
      done.run();
      return;
    }
    List<Item> items = left.next();
    rpc.call(
        shard,
        new Request.CompareKeys(
            items.stream().map(Item::key).toList(),
            items.stream().map(Item::digest).toList(),
            items.stream().map(Item::account).toList()),
        0,
        Response.Conflicts.class,
        conflicts -> {
          conflicts.places().forEach(place -> found.add(items.get(place).place()));
          askNext(shard, left, found, errors, done);
        },
        failure -> {
          errors.add(failure.toError());
          done.run();
        });
  }
}
