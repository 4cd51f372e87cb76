package dev.allot.gateway.lane;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.NewOptions;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.RpcClient;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import java.util.random.RandomGenerator;

/** Reads and replaces the lane file that is in force. */
public final class LaneCalls {
  private final RandomGenerator random;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final ConfigEditor editor;
  private final RevisionWatch watch;

  public LaneCalls(
      RandomGenerator random,
      Router router,
      RpcClient rpc,
      FreshViews fresh,
      ConfigEditor editor,
      RevisionWatch watch) {
    this.random = random;
    this.router = router;
    this.watch = watch;
    this.rpc = rpc;
    this.fresh = fresh;
    this.editor = editor;
  }

  public void read(Reply<Lanes> reply) {
    fresh.then(reply, view -> reply.ok(view.poolConfig().toLanes()));
  }

  public void set(Lanes lanes, boolean force, Precondition condition, Reply<Lanes> reply) {
    LaneTree.validate(lanes);
    Reply<PoolConfig> changed = reply.mapping(PoolConfig::toLanes);
    editor.change(
        condition.guard((poolConfig, revision) -> draft(poolConfig, lanes, force, true, revision)),
        // Only force can end tokens.
        force ? watch.holding(changed.mapping(RevisionWatch.Spread::poolConfig)) : changed);
  }

  public void preview(Lanes lanes, boolean force, Reply<Lanes> reply) {
    LaneTree.validate(lanes);
    fresh.then(
        reply,
        view ->
            draft(
                view.poolConfig(),
                lanes,
                force,
                false,
                reply.mapping(parts -> view.poolConfig().revise(0, parts).toLanes())));
  }

  private void draft(
      PoolConfig poolConfig, Lanes lanes, boolean force, boolean forReal, Reply<Revision> reply) {
    NewOptions.require(lanes, poolConfig.level());
    Revision parts = poolConfig.revisionTo(lanes, random, router::inReach);
    if (force) {
      reply.ok(parts);
      return;
    }
    PoolConfig next = poolConfig.revise(0, parts);
    Runnable agree = () -> reply.ok(parts);
    // The first count holds up no lane that is plainly in use.
    unlessInUse(
        poolConfig,
        next,
        false,
        reply,
        forReal ? () -> unlessInUse(poolConfig, next, true, reply, agree) : agree);
  }

  private void unlessInUse(
      PoolConfig before, PoolConfig after, boolean closing, Reply<?> reply, Runnable then) {
    new LanesInUse(before, after)
        .describe(
            rpc,
            closing,
            inUse -> {
              if (inUse == null) {
                then.run();
              } else {
                reply.fail(new ApiError(ApiError.Code.CONFLICT, inUse));
              }
            });
  }
}
