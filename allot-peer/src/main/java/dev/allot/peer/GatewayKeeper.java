package dev.allot.peer;

import dev.allot.api.ApiError;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.env.Scope;
import dev.allot.gateway.Gateway;
import dev.allot.gateway.call.CallNotes;
import dev.allot.gateway.job.JobErrands;
import dev.allot.gateway.lane.AuditStamps;
import dev.allot.membership.Membership;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.Shard;
import dev.allot.view.View;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the gateway after an internal error. Clients send a failed request to the next peer, and
 * every gateway reads the same views and answers, so an error that stopped one peer would stop them
 * all. A gateway holds nothing but calls in progress, and their clients try again.
 */
final class GatewayKeeper {
  private static final long CHORES_AFTER_MS = 5_000;
  private static final ApiError FAILED =
      new ApiError(
          ApiError.Code.UNAVAILABLE,
          "this peer hit an internal error; try again, and if it repeats, report the peer's log");

  private final Context context;
  private final Router router;
  private final Membership membership;
  private final IntFunction<@Nullable Shard> ownShards;
  private final OpenReplies replies;
  private final AuditStamps stamps;

  // These outlast a gateway, as calls' ids must keep growing and shards keep their errands.
  final RpcClient rpc;
  private final JobErrands errands;
  final CallNotes notes;

  private Scope scope;
  private Gateway gateway;

  GatewayKeeper(
      Context context,
      Router router,
      Membership membership,
      IntFunction<@Nullable Shard> ownShards,
      OpenReplies replies,
      AuditStamps stamps) {
    this.stamps = stamps;
    this.context = context;
    this.router = router;
    this.membership = membership;
    this.ownShards = ownShards;
    this.replies = replies;
    Scope lasting = new Scope(context.loop(), this::guarded);
    rpc = new RpcClient(lasting, router, membership::inTouch);
    errands = new JobErrands(router, rpc);
    notes = new CallNotes(context.self(), lasting, router, rpc);
    scope = new Scope(context.loop(), this::guarded);
    gateway = new Gateway(context.on(scope), router, rpc, membership, ownShards, stamps);
  }

  Gateway gateway() {
    return gateway;
  }

  void guarded(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException defect) {
      context.trace().bug("calls in progress were dropped after an internal error", defect);
      scope.close();
      scope = new Scope(context.loop(), this::guarded);
      gateway = new Gateway(context.on(scope), router, rpc, membership, ownShards, stamps);
      // Its chores begin with a view. Not at once, as that may be what failed.
      scope.afterMs(CHORES_AFTER_MS, () -> gateway.viewChanged(router.view()));
      replies.abandon(FAILED);
    }
  }

  void opened(Shard shard) {
    errands.serve(shard);
  }

  void viewChanged(View view) {
    guarded(() -> rpc.viewChanged(view));
    guarded(() -> gateway.viewChanged(view));
  }

  void receive(PeerId from, CallMessage.Answer answer) {
    guarded(() -> rpc.receive(from, answer));
  }
}
