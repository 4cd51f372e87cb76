package dev.allot.membership.consensus;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.Latest;
import dev.allot.membership.message.Petition.Inquiry;
import dev.allot.view.View;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The callers that wait for a view as new as any decided before they asked. */
public final class ViewRefresher {
  private static final long TIMEOUT_MS = 3000;
  private static final long OVERDUE_MS = 500;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private record Call(Reply<View> reply, long deadlineMs, long epoch) {}

  private final Self self;
  private final PetitionForwarder forwarder;
  private final NavigableMap<Long, Call> calls = new TreeMap<>();
  private long lastNonce;

  public ViewRefresher(Self self, PetitionForwarder forwarder) {
    this.self = self;
    this.forwarder = forwarder;
  }

  public void refresh(Reply<View> reply) {
    calls.put(++lastNonce, new Call(reply, self.nowMs() + TIMEOUT_MS, UNKNOWN));
    inquire();
  }

  /** An answer to the latest call serves all earlier ones. */
  private void inquire() {
    long waitedMs = self.nowMs() + TIMEOUT_MS - calls.firstEntry().getValue().deadlineMs();
    forwarder.submit(
        new Inquiry(self.id(), self.address(), calls.lastKey(), waitedMs >= OVERDUE_MS));
  }

  public void receive(Latest latest) {
    Inquiry other = latest.passOnTo();
    if (other != null) {
      self.send(
          other.replyTo(),
          other.asker(),
          new Latest(latest.nonce(), latest.epoch(), self.address(), null));
      return;
    }
    calls
        .headMap(latest.nonce(), true)
        .replaceAll(
            (_, call) ->
                new Call(call.reply(), call.deadlineMs(), Math.min(call.epoch(), latest.epoch())));
    answer();
  }

  public void answer() {
    while (!calls.isEmpty() && calls.firstEntry().getValue().epoch() <= self.epoch()) {
      calls.pollFirstEntry().getValue().reply().ok(self.view());
    }
  }

  public void tick() {
    failDueBy(self.nowMs());
    if (!calls.isEmpty()) {
      inquire();
    }
  }

  public void failDueBy(long deadlineMs) {
    while (!calls.isEmpty() && calls.firstEntry().getValue().deadlineMs() <= deadlineMs) {
      String message =
          "this peer is cut off from most of the pool; try another, or see `allot status`";
      calls
          .pollFirstEntry()
          .getValue()
          .reply()
          .fail(new ApiError(ApiError.Code.UNAVAILABLE, message));
    }
  }
}
