package dev.allot.shard.store;

import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds the shards and lanes whose steps are too long for a peer to answer in time, so that the
 * operator hears of them and not of a slow machine. It outlasts terms, as such a shard moves often.
 */
public final class ShardCosts {
  /** Starts each of its {@link #troubles}. */
  public static final String LATE_FROM_WORK = "is held up by its work on shard ";

  private static final long LONG_STEP_MS = 50;

  /** The first steps of a new process are long too, but do not add up to this. */
  private static final long TROUBLE_FROM_MS = 1_000;

  private static final long REMEMBERED_MS = 60_000;

  /** Reading the thread's CPU time takes a system call. */
  private static final long CPU_READ_EVERY_MS = 10;

  private record Source(int shard, int lane) {}

  private static final class Cost {
    long sinceMs;
    long sumMs;
    long troubledUntilMs = Long.MIN_VALUE;
    String words = "";
  }

  private final Loop loop;
  private final Supplier<LaneTree> lanes;
  private final Consumer<String> log;
  private final Map<Source, Cost> costs = new LinkedHashMap<>();
  private long cpuReadAtMs = Long.MIN_VALUE / 2;
  private long cpuThenMicros;

  public ShardCosts(Loop loop, Supplier<LaneTree> lanes, Consumer<String> log) {
    this.loop = loop;
    this.lanes = lanes;
    this.log = log;
  }

  /** Runs a step. Work that is no one lane's has the root. */
  public void meter(int shard, int lane, String what, Runnable step) {
    long beganMs = loop.nowMs();
    if (beganMs - cpuReadAtMs >= CPU_READ_EVERY_MS) {
      cpuReadAtMs = beganMs;
      cpuThenMicros = loop.cpuMicros();
    }
    long fromMicros = cpuThenMicros;
    step.run();
    long tookMs = loop.nowMs() - beganMs;
    if (tookMs >= LONG_STEP_MS) {
      count(
          new Source(shard, lane), what, Math.min(tookMs, (loop.cpuMicros() - fromMicros) / 1000));
    }
  }

  private void count(Source source, String what, long cpuMs) {
    if (cpuMs < LONG_STEP_MS) {
      return;
    }
    long nowMs = loop.nowMs();
    costs.values().removeIf(old -> nowMs - old.sinceMs > REMEMBERED_MS && !troubles(old));
    Cost cost = costs.computeIfAbsent(source, _ -> new Cost());
    cost.sinceMs = cost.sumMs == 0 ? nowMs : cost.sinceMs;
    cost.sumMs += cpuMs;
    if (cost.sumMs >= TROUBLE_FROM_MS) {
      LaneTree tree = lanes.get();
      boolean ofLane = source.lane != Lane.ROOT && tree.has(source.lane);
      cost.words =
          "%s%d: a step of %s%s took %d ms of CPU time. If this lasts, look for a job to cancel or close"
              .formatted(
                  LATE_FROM_WORK,
                  source.shard,
                  what,
                  ofLane ? " in lane " + tree.get(source.lane).path() : "",
                  cpuMs);
      if (!troubles(cost)) {
        log.accept("this peer " + cost.words);
      }
      cost.troubledUntilMs = nowMs + REMEMBERED_MS;
    }
  }

  private boolean troubles(Cost cost) {
    return loop.nowMs() < cost.troubledUntilMs;
  }

  /** As words to follow this peer's name. */
  public List<String> troubles() {
    return costs.values().stream().filter(this::troubles).map(cost -> cost.words).toList();
  }
}
