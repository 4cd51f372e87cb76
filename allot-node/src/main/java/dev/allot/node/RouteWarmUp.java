package dev.allot.node;

import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Envelope;
import dev.allot.log.Log;
import dev.allot.node.http.DryRun;
import dev.allot.node.http.Route;
import dev.allot.peer.Wire;
import dev.allot.shard.model.KeyRow;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.usage.LaneCharges;
import java.util.List;

/**
 * Does at a peer's start what its first task would otherwise wait for. In a large pool that task
 * may come after hours, and its team is the one that expects a quick start.
 */
final class RouteWarmUp {
  /** What a shard writes for a task, from its admission to its result. */
  private static final List<Class<?>> STORED =
      List.of(
          TaskRow.class,
          KeyRow.class,
          QueueRow.class,
          ShardRecord.class,
          ResultBlock.class,
          Task[].class,
          LaneCharges.class);

  private RouteWarmUp() {}

  static void inBackground(List<Route> routes, Log log) {
    Thread.ofPlatform()
        .name("warm-up")
        .daemon()
        .start(
            () -> {
              Wire.CODEC.prepare(List.of(Envelope.class));
              Wire.CODEC.prepare(Wire.FAMILIES);
              DryRun.submitJobs(routes, log);
              Codec.PLAIN.prepare(STORED);
            });
  }
}
