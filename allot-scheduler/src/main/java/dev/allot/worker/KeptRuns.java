package dev.allot.worker;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.env.RunHandle;
import dev.allot.lane.LaneTree;
import dev.allot.spec.TaskSpec;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The claims that would outlive this process, each from a few seconds into its run until its shard
 * has recorded the outcome.
 */
final class KeptRuns {
  /** A shard's wait begins at the removal, which comes well within this time. */
  private static final long REMOVAL_MS = 30_000;

  private final Map<Key, RunHandle> handles = new LinkedHashMap<>();
  private final Map<Key, Integer> lanes = new HashMap<>();

  private record Key(int shard, long claim) {}

  /**
   * What never changes of a run.
   *
   * @param opened the task with its secrets, as a new process has no keys at first
   */
  @Since(7)
  record KeptClaim(
      int shard,
      Assignment assignment,
      TaskSpec opened,
      Map<String, List<String>> devices,
      long limitMb,
      long startedAtWallMicros) {}

  /** Its clock, and what else decides its end and its charge. */
  @Since(7)
  record KeptProgress(
      double speed,
      boolean paused,
      long activeMicros,
      double givenMicros,
      long slowedMicros,
      long pausedMicros,
      @Nullable Long timeLimitMs,
      long beyondLimitMs,
      boolean warningToCome,
      List<Integer> lenders,
      @Since(8) @Nullable Boolean stoppedAtLimit,
      @Since(8) @Nullable Long pausedForMicros) {}

  void add(int shard, Assignment assignment, RunHandle handle) {
    var key = new Key(shard, assignment.claim());
    handles.put(key, handle);
    lanes.put(key, assignment.team().lane());
  }

  /** The longest that any of them could still be adopted after this process's end. */
  long patienceMs(LaneTree tree) {
    return lanes.values().stream()
        .mapToLong(lane -> tree.lostAfterMsOf(lane) + REMOVAL_MS)
        .max()
        .orElse(0);
  }

  void seal(boolean wanted) {
    handles.values().forEach(handle -> handle.seal(wanted));
  }

  boolean has(int shard, long claim) {
    return handles.containsKey(new Key(shard, claim));
  }

  boolean isEmpty() {
    return handles.isEmpty();
  }

  /** One that was cut short for a stop is of no use. */
  void ended(int shard, Outcome outcome) {
    RunHandle handle = isEmpty() ? null : handles.get(new Key(shard, outcome.claim()));
    if (handle != null && outcome.cause() == Outcome.Cause.PEER_STOPPED) {
      release(shard, outcome.claim());
    } else if (handle != null) {
      handle.saveOutcome(Codec.PLAIN.encode(outcome));
    }
  }

  void release(int shard, long claim) {
    RunHandle handle = isEmpty() ? null : handles.remove(new Key(shard, claim));
    if (handle != null) {
      lanes.remove(new Key(shard, claim));
      handle.release();
    }
  }
}
