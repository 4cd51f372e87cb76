package dev.allot.gateway.lane;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.gateway.FreshViews;
import dev.allot.gateway.NewOptions;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.RpcClient;
import dev.allot.view.Charter;
import dev.allot.view.Revision;
import java.util.random.RandomGenerator;

/** Reads and replaces the lane file that is in force. */
public final class LaneCalls {
  private final RandomGenerator random;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final CharterEditor editor;
  private final RevisionWatch watch;

  public LaneCalls(
      RandomGenerator random,
      Router router,
      RpcClient rpc,
      FreshViews fresh,
      CharterEditor editor,
      RevisionWatch watch) {
    this.random = random;
    this.router = router;
    this.watch = watch;
    this.rpc = rpc;
    this.fresh = fresh;
    this.editor = editor;
  }

  public void read(Reply<Lanes> reply) {
    fresh.then(reply, view -> reply.ok(view.charter().toLanes()));
  }

  public void set(Lanes lanes, boolean force, Precondition condition, Reply<Lanes> reply) {
    LaneTree.validate(lanes);
    Reply<Charter> changed = reply.mapping(Charter::toLanes);
    editor.change(
        condition.guard((charter, revision) -> draft(charter, lanes, force, revision)),
        // Only force can end tokens.
        force ? watch.holding(changed) : changed);
  }

  public void preview(Lanes lanes, boolean force, Reply<Lanes> reply) {
    LaneTree.validate(lanes);
    fresh.then(
        reply,
        view ->
            draft(
                view.charter(),
                lanes,
                force,
                reply.mapping(parts -> view.charter().revise(0, parts).toLanes())));
  }

  private void draft(Charter charter, Lanes lanes, boolean force, Reply<Revision> reply) {
    NewOptions.require(lanes, charter.level());
    Revision parts = charter.revisionTo(lanes, random, router::inReach);
    if (force) {
      reply.ok(parts);
      return;
    }
    new LanesInUse(charter, charter.revise(0, parts))
        .describe(
            rpc,
            inUse -> {
              if (inUse == null) {
                reply.ok(parts);
              } else {
                reply.fail(new ApiError(ApiError.Code.CONFLICT, inUse));
              }
            });
  }
}
