package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.LaneKey;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Whether tasks' lanes take them. A task that was sent before its lane was removed, or a limit
 * lowered, may be stored and run. So a resend must get its id, and only a new task is invalid.
 */
public final class Admissibility {
  private static final int MOST_PARTS = 100_000;
  private static final long MOST_REMAINING = 1_000_000_000_000L;

  private Admissibility() {}

  /** Why the task's lane takes no such task now, starting with the field at fault, or null. */
  static @Nullable String problem(TaskRequest task, LaneTree lanes) {
    Lane lane = lanes.open(task.lane());
    if (lane == null) {
      return "lane: there is no lane '" + task.lane() + "'";
    }
    if (!lane.leaf()) {
      return "lane: '" + task.lane() + "' is a group; tasks go to a lane under it";
    }
    return lanes.timeLimitProblem(lane.id(), task.timeLimitMs());
  }

  /** Why one of a request's parts is invalid, starting with the field at fault, or null. */
  static @Nullable String problem(List<OpenPart> parts, LaneTree lanes) {
    if (parts.size() > MOST_PARTS) {
      return "parts: a request takes at most %d, not %d".formatted(MOST_PARTS, parts.size());
    }
    for (int i = 0; i < parts.size(); i++) {
      String problem = problem(parts.get(i), lanes);
      if (problem != null) {
        return "parts[" + i + "]." + problem;
      }
    }
    return null;
  }

  private static @Nullable String problem(OpenPart part, LaneTree lanes) {
    if (lanes.leaf(part.lane()) == null) {
      return "lane: there is no lane '" + part.lane() + "' that holds tasks";
    }
    if (part.remaining() != null && (part.remaining() < 0 || part.remaining() > MOST_REMAINING)) {
      return "remaining: must be between 0 and " + MOST_REMAINING;
    }
    String problem = TaskRules.nameProblem("job", part.job());
    return problem != null ? problem : TaskRules.nameProblem("part", part.part());
  }

  /** Fails the reply, or runs {@code send} if the tasks are admissible or may be a resend. */
  static void check(
      RpcClient rpc,
      LaneTree lanes,
      List<TaskRequest> tasks,
      Function<TaskRequest, @Nullable String> problemOf,
      Reply<?> reply,
      Runnable send) {
    mayHoldAny(
        rpc,
        lanes,
        tasks.stream()
            .filter(
                task ->
                    problemOf.apply(task) != null
                        && task.key() != null
                        && lanes.leaf(task.lane()) != null)
            .map(
                task ->
                    new LaneKey(
                        requireNonNull(lanes.leaf(task.lane())).id(), requireNonNull(task.key())))
            .toList(),
        resent -> {
          for (int i = 0; i < tasks.size(); i++) {
            String problem = problemOf.apply(tasks.get(i));
            if (problem != null && (!resent || lanes.leaf(tasks.get(i).lane()) == null)) {
              reply.fail(new ApiError(ApiError.Code.INVALID, "tasks[" + i + "]." + problem));
              return;
            }
          }
          send.run();
        });
  }

  /** Answers false only if the lanes surely hold none of these keys, and never will. */
  public static void mayHoldAny(
      RpcClient rpc, LaneTree lanes, List<LaneKey> sought, Consumer<Boolean> answer) {
    Map<Integer, List<LaneKey>> keysByShard = new TreeMap<>();
    for (LaneKey key : sought) {
      for (int shard : lanes.get(key.lane()).shardsOf(key.key())) {
        keysByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(key);
      }
    }
    List<Gather.Question> questions = new ArrayList<>();
    keysByShard.forEach(
        (shard, keys) ->
            questions.add(
                new Gather.Question(
                    shard, new Request.FindKeys(lanes.version(), keys, List.of()))));
    List<Boolean> found = new ArrayList<>();
    new Gather<>(rpc, Response.KeysFound.class, keys -> found.add(!keys.places().isEmpty()))
        .atOnce(
            questions,
            0,
            unreachable -> answer.accept(found.contains(true) || !unreachable.isEmpty()));
  }
}
