package dev.allot.gateway.call;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.membership.Membership;
import dev.allot.routing.Router;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks the voters for the latest view, once for all who wait, before an answer that a stale one
 * would spoil.
 */
public final class FreshViews {
  private final Loop loop;
  private final Router router;
  private final Membership membership;
  private List<Reply<View>> next = new ArrayList<>();
  private boolean asking;

  public FreshViews(Loop loop, Router router, Membership membership) {
    this.loop = loop;
    this.router = router;
    this.membership = membership;
  }

  /** Runs the action on a view as new as any decided before now. What it throws fails the reply. */
  public void then(Reply<?> reply, Consumer<View> action) {
    next.add(
        Reply.of(
            view -> {
              try {
                action.accept(view);
              } catch (ApiException e) {
                reply.fail(e.error());
              }
            },
            reply::fail));
    ask();
  }

  /** Runs the action on the leaves within a lane, which may have been made a moment ago. */
  public void withLeaves(String lane, Reply<?> reply, Consumer<List<Lane>> action) {
    List<Lane> known = router.view().poolConfig().lanes().leavesWithin(lane);
    if (!known.isEmpty()) {
      action.accept(known);
    } else {
      withLatestLeaves(lane, reply, action);
    }
  }

  /**
   * As {@link #withLeaves}, for an answer that must cover shards to which a lane has just spread.
   */
  public void withLatestLeaves(String lane, Reply<?> reply, Consumer<List<Lane>> action) {
    then(
        reply,
        view -> {
          List<Lane> leaves = view.poolConfig().lanes().leavesWithin(lane);
          if (leaves.isEmpty()) {
            throw ApiException.invalid("lane: there is no lane '" + lane + "'");
          }
          action.accept(leaves);
        });
  }

  private void ask() {
    if (asking || next.isEmpty()) {
      return;
    }
    asking = true;
    List<Reply<View>> waiting = next;
    next = new ArrayList<>();
    membership.refresh(
        Reply.of(
            view -> answer(waiting, each -> each.ok(view)),
            error -> answer(waiting, each -> each.fail(error))));
  }

  /** Not inside membership's call, which an error in a waiter would leave half done. */
  private void answer(List<Reply<View>> waiting, Consumer<Reply<View>> outcome) {
    asking = false;
    waiting.forEach(each -> loop.atEndOfTurn(() -> outcome.accept(each)));
    loop.atEndOfTurn(this::ask);
  }
}
