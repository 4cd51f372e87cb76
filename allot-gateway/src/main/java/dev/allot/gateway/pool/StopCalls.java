package dev.allot.gateway.pool;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Peers;
import dev.allot.api.Reply;
import dev.allot.api.StopRequest;
import dev.allot.api.StopRequest.Action;
import dev.allot.api.Stops;
import dev.allot.api.Times;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.WholeViews;
import dev.allot.gateway.lane.AuditStamps;
import dev.allot.gateway.lane.Precondition;
import dev.allot.membership.Membership;
import dev.allot.rpc.RpcClient;
import dev.allot.view.AuditStamp;
import dev.allot.view.PlannedStop;
import dev.allot.view.PlannedStop.Kind;
import dev.allot.view.StopAmendment;
import dev.allot.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks the voters for leave to stop on behalf of peers, and answers once the view has the request.
 */
public final class StopCalls {
  private static final long DEADLINE_MS = 8_000;
  private static final long REPEAT_MS = 200;

  private final Loop loop;
  private final FreshViews fresh;
  private final WholeViews whole;
  private final Membership membership;
  private final AuditStamps stamps;
  private final RpcClient rpc;
  private @Nullable GrantWatch grantWatch;

  public StopCalls(
      Loop loop,
      RpcClient rpc,
      FreshViews fresh,
      WholeViews whole,
      Membership membership,
      AuditStamps stamps) {
    this.stamps = stamps;
    this.loop = loop;
    this.rpc = rpc;
    this.fresh = fresh;
    this.whole = whole;
    this.membership = membership;
  }

  public void list(Reply<Stops> reply) {
    fresh.then(reply, _ -> whole.then(reply, view -> answer(view, reply)));
  }

  private void answer(View view, Reply<Stops> reply) {
    StopList list = listOf(view);
    if (!list.poolHasStopped()) {
      reply.ok(list.stops(Set.of()));
      return;
    }
    // This peer exits after one such grant, so it never sees another.
    if (grantWatch == null) {
      grantWatch = new GrantWatch(loop, rpc, view);
    }
    grantWatch.withSilent(silent -> reply.ok(list.stops(silent)));
  }

  private StopList listOf(View view) {
    return new StopList(view, loop.wallMs());
  }

  public void plan(Action action, StopRequest request, Precondition condition, Reply<Stops> reply) {
    if (request.all() != request.peers().isEmpty()
        || request.peers().stream().anyMatch(Objects::isNull)) {
      throw ApiException.invalid("peers: give either the names of some peers, or all: true");
    }
    PlannedStop.Terms terms = action == Action.CANCEL ? null : termsOf(action, request);
    fresh.then(
        reply,
        _ ->
            whole.then(
                reply,
                view -> {
                  condition.check(view.poolConfig());
                  if (listOf(view).poolIsStopping()
                      && (!request.all() || action == Action.RESTART)) {
                    throw new ApiException(
                        ApiError.Code.CONFLICT,
                        "the whole pool is stopping; `allot stops cancel --all` calls that off");
                  }
                  long epoch =
                      Math.min(view.epoch(), requireNonNullElse(request.epoch(), Long.MAX_VALUE));
                  StopOrder order =
                      new StopOrder(epoch, named(view, request, terms == null), terms);
                  if (terms != null) {
                    order.requirePossible(view);
                  }
                  insist(order, stamps.next(condition), loop.nowMs() + DEADLINE_MS, reply);
                }));
  }

  private static PlannedStop.Terms termsOf(Action action, StopRequest request) {
    int percent = requireNonNullElse(request.percent(), StopRequest.DEFAULT_PERCENT);
    if (percent < 1 || percent > 100) {
      throw ApiException.invalid("percent: must be from 1 to 100");
    }
    Duration wait = request.taskWait() == null ? null : Times.parse(request.taskWait());
    if (request.taskWait() != null && wait == null) {
      throw ApiException.invalid("task_wait: must be a time such as 90s or 10m");
    }
    Kind ofStop = request.all() ? Kind.POOL : Kind.STOP;
    return new PlannedStop.Terms(
        action == Action.RESTART ? Kind.RESTART : ofStop,
        percent,
        wait == null ? null : wait.toMillis());
  }

  private List<Peers.Peer> named(View view, StopRequest request, boolean toCancel) {
    Peers pool = new PeerList(view, null, loop.wallMs()).peers();
    Set<String> listed =
        listOf(view).stops(Set.of()).stops().stream()
            .map(Stops.Stop::id)
            .collect(Collectors.toSet());
    return request.peers().stream()
        .flatMap(
            name ->
                PeerNames.among(peer -> toCancel && listed.contains(peer.id()), name, pool)
                    .stream())
        .toList();
  }

  /** Repeats the order until no peer is left that it would change. */
  private void insist(StopOrder order, AuditStamp stamp, long deadlineMs, Reply<Stops> reply) {
    whole.then(
        reply,
        view -> {
          StopAmendment left = order.leftToDo(view, stamp);
          if (left == null) {
            order.requirePossible(view);
            answer(view, reply);
            return;
          }
          if (loop.nowMs() >= deadlineMs) {
            throw new ApiException(
                ApiError.Code.UNAVAILABLE,
                "the pool did not agree in time; the request may yet apply");
          }
          membership.propose(left);
          loop.afterMs(REPEAT_MS, () -> insist(order, stamp, deadlineMs, reply));
        });
  }
}
