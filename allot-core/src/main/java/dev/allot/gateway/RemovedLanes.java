package dev.allot.gateway;

import dev.allot.api.TaskRequest;
import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.LaneKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Tells a resend to a lane that has since been removed from a new task for it. The first may be
 * stored and run, so its sender must get its id. Only the second is an invalid request.
 */
final class RemovedLanes {
  private RemovedLanes() {}

  /** Answers false only if the removed lanes surely hold none of these tasks, and never will. */
  static void mayHoldAny(
      Caller caller, LaneTree lanes, List<TaskRequest> tasks, Consumer<Boolean> answer) {
    Map<Integer, List<LaneKey>> keysByShard = new TreeMap<>();
    for (TaskRequest task : tasks) {
      Lane lane = lanes.leaf(task.lane());
      if (lane != null && !lane.open() && task.key() != null) {
        keysByShard
            .computeIfAbsent(lane.shardOf(task.key()), _ -> new ArrayList<>())
            .add(new LaneKey(lane.id(), task.key()));
      }
    }
    List<Gather.Question> questions = new ArrayList<>();
    keysByShard.forEach(
        (shard, keys) ->
            questions.add(new Gather.Question(shard, new Request.FindKeys(lanes.version(), keys))));
    List<Boolean> found = new ArrayList<>();
    new Gather<>(caller, Response.KeysFound.class, keys -> found.add(keys.any()))
        .atOnce(
            questions,
            0,
            unreachable -> answer.accept(found.contains(true) || !unreachable.isEmpty()));
  }
}
