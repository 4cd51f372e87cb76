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
import dev.allot.env.PeerId;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.WholeViews;
import dev.allot.gateway.lane.AuditStamps;
import dev.allot.gateway.lane.Precondition;
import dev.allot.membership.Membership;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.PlannedStop.Kind;
import dev.allot.view.StopAmendment;
import dev.allot.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  public StopCalls(
      Loop loop, FreshViews fresh, WholeViews whole, Membership membership, AuditStamps stamps) {
    this.stamps = stamps;
    this.loop = loop;
    this.fresh = fresh;
    this.whole = whole;
    this.membership = membership;
  }

  public void list(Reply<Stops> reply) {
    fresh.then(reply, _ -> whole.get(reply.mapping(view -> listOf(view).stops())));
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
                  insist(
                      epoch,
                      named(view, request),
                      terms,
                      stamps.next(condition),
                      loop.nowMs() + DEADLINE_MS,
                      reply);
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

  private Set<PeerId> named(View view, StopRequest request) {
    Peers pool = new PeerList(view, null, loop.wallMs()).peers();
    Set<String> ids =
        request.peers().stream()
            .flatMap(name -> PeerNames.peersOf(name, pool).stream())
            .map(Peers.Peer::id)
            .collect(Collectors.toSet());
    return Stream.concat(view.members().stream(), view.away().stream())
        .map(Member::id)
        .filter(id -> request.all() || ids.contains(id.toString()))
        .collect(Collectors.toSet());
  }

  /** Repeats the request until no peer is left that it would change. No terms cancel a stop. */
  private void insist(
      long epoch,
      Set<PeerId> named,
      PlannedStop.@Nullable Terms terms,
      AuditStamp stamp,
      long deadlineMs,
      Reply<Stops> reply) {
    whole.then(
        reply,
        view -> {
          List<PeerId> left =
              Stream.concat(
                      view.members().stream()
                          .filter(peer -> lacks(peer.plannedStop(), epoch, terms)),
                      view.away().stream().filter(_ -> terms == null))
                  .map(Member::id)
                  .filter(named::contains)
                  .toList();
          if (left.isEmpty()) {
            if (terms == null) {
              refuseIfGranted(view, named);
            }
            reply.ok(listOf(view).stops());
            return;
          }
          if (loop.nowMs() >= deadlineMs) {
            throw new ApiException(
                ApiError.Code.UNAVAILABLE,
                "the pool did not agree in time; the request may yet apply");
          }
          membership.propose(
              terms == null
                  ? new StopAmendment.CancelLeave(epoch, left, stamp)
                  : new StopAmendment.AskLeave(epoch, left, terms, stamp));
          loop.afterMs(REPEAT_MS, () -> insist(epoch, named, terms, stamp, deadlineMs, reply));
        });
  }

  private static void refuseIfGranted(View view, Set<PeerId> named) {
    List<Member> going =
        view.members().stream()
            .filter(peer -> named.contains(peer.id()) && peer.plannedStop().granted())
            .toList();
    if (!going.isEmpty()) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "it is too late to call off the stop of %s, which is granted; any others are called off. If such a peer waits for the pool's tasks, ask for its stop or restart again with --task-wait 0s"
              .formatted(StopList.names(going)));
    }
  }

  private static boolean lacks(PlannedStop stop, long epoch, PlannedStop.@Nullable Terms terms) {
    return stop.epoch() <= epoch
        && (terms == null ? stop.requested() && !stop.granted() : stop.changesWith(terms));
  }
}
