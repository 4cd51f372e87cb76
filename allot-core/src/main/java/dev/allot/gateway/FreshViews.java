package dev.allot.gateway;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.membership.Membership;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks the voters for the latest view, once for all who wait, before an answer that a stale one
 * would spoil.
 */
final class FreshViews {
  private final Membership membership;
  private List<Reply<View>> next = new ArrayList<>();
  private boolean asking;

  FreshViews(Membership membership) {
    this.membership = membership;
  }

  /** Runs the action on a view as new as any decided before now. What it throws fails the reply. */
  void then(Reply<?> reply, Consumer<View> action) {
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

  private void answer(List<Reply<View>> waiting, Consumer<Reply<View>> outcome) {
    asking = false;
    waiting.forEach(outcome);
    ask();
  }
}
