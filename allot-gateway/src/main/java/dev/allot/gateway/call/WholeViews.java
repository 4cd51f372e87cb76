package dev.allot.gateway.call;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets a view with every member, for the few calls that need one. A stable peer has it, and a
 * worker borrows its home's, once for all who wait.
 */
public final class WholeViews {
  private static final long TIMEOUT_MS = 1_500;
  private static final long KEEP_MS = 60_000;
  private static final long CATCH_UP_MS = 50;
  private static final int MAX_TRIES = 10;

  private static final ApiError OUT_OF_REACH =
      new ApiError(
          ApiError.Code.UNAVAILABLE,
          "this worker-only peer cannot get the list of members just now; ask a stable peer");

  private final Context context;
  private final Router router;
  private final RpcClient rpc;
  private List<Reply<View>> next = new ArrayList<>();
  private boolean asking;
  private @Nullable View borrowed;
  private Loop.@Nullable Timer expiry;

  public WholeViews(Context context, Router router, RpcClient rpc) {
    this.context = context;
    this.router = router;
    this.rpc = rpc;
  }

  /** Runs the action on a whole view as new as this peer's. What it throws fails the reply. */
  public void then(Reply<?> reply, Consumer<View> action) {
    get(
        Reply.of(
            view -> {
              try {
                action.accept(view);
              } catch (ApiException e) {
                reply.fail(e.error());
              }
            },
            reply::fail));
  }

  public void get(Reply<View> reply) {
    if (router.view().isExcerpt()) {
      next.add(reply);
      askForNext();
    } else {
      reply.ok(router.view());
    }
  }

  private void askForNext() {
    if (!asking && !next.isEmpty()) {
      asking = true;
      List<Reply<View>> waiting = next;
      next = new ArrayList<>();
      ask(waiting, router.view().epoch(), MAX_TRIES);
    }
  }

  private void ask(List<Reply<View>> waiting, long leastEpoch, int triesLeft) {
    View known = borrowed;
    rpc.ask(
        router.homeOf(context.self()),
        id -> new CallMessage.ReadView(id, known == null ? 0 : known.epoch()),
        TIMEOUT_MS,
        response -> {
          if (!(response instanceof Response.Viewed answer)) {
            answer(waiting, each -> each.fail(OUT_OF_REACH));
            return;
          }
          View view = answer.view() == null ? known : answer.view();
          if (view != null && view.epoch() >= leastEpoch) {
            keep(view);
            answer(waiting, each -> each.ok(view));
          } else if (triesLeft > 1) {
            context.loop().afterMs(CATCH_UP_MS, () -> ask(waiting, leastEpoch, triesLeft - 1));
          } else {
            answer(waiting, each -> each.fail(OUT_OF_REACH));
          }
        });
  }

  private void keep(View view) {
    borrowed = view;
    if (expiry != null) {
      expiry.cancel();
    }
    expiry = context.loop().afterMs(KEEP_MS, () -> borrowed = null);
  }

  private void answer(List<Reply<View>> waiting, Consumer<Reply<View>> outcome) {
    asking = false;
    waiting.forEach(outcome);
    askForNext();
  }
}
