package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Submission;
import dev.allot.node.http.ApiRequest;
import dev.allot.rpc.RpcClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Parsing a flood, and refusing it task by task, would take the cores that the pool is short of. So
 * after a submission is refused for overload, its lane's long ones are refused unread, until one of
 * its others ends and so makes room.
 */
final class FloodedLanes {
  private static final ApiError OVERLOADED = RpcClient.Failure.OVERLOADED.toError();
  private static final int LONG_BODY_BYTES = 4 << 10;

  /** In case it has no others. That is some 250 times what it took to parse and refuse. */
  private static final long PAUSE_NANOS_PER_TASK = 500_000;

  private static final int MOST_TASKS_COUNTED = 1_000;

  private final Map<String, Long> pausedUntilNanos = new ConcurrentHashMap<>();

  /** Throws {@link ApiException} if the first task's lane is paused. */
  void check(ApiRequest request) {
    if (pausedUntilNanos.isEmpty() || request.bodyBytes() < LONG_BODY_BYTES) {
      return;
    }
    long nowNanos = System.nanoTime();
    pausedUntilNanos.values().removeIf(untilNanos -> untilNanos - nowNanos < 0);
    String lane = request.peek("/tasks/0/lane");
    if (lane != null && pausedUntilNanos.containsKey(lane)) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, OVERLOADED.message() + "; nothing was stored");
    }
  }

  void answered(String lane, List<Submission> answers) {
    if (answers.stream().allMatch(answer -> OVERLOADED.equals(answer.error()))) {
      long pauseNanos = PAUSE_NANOS_PER_TASK * Math.min(answers.size(), MOST_TASKS_COUNTED);
      pausedUntilNanos.put(lane, System.nanoTime() + pauseNanos);
    } else {
      pausedUntilNanos.remove(lane);
    }
  }
}
