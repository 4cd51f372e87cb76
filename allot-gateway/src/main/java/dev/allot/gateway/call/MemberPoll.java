package dev.allot.gateway.call;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Asks each member again and again, until its view is new enough or the poll is ended. */
public final class MemberPoll {
  private static final long ATTEMPT_MS = 1_000;
  private static final long FIRST_PAUSE_MS = 5;

  /** A peer that asked a whole fleet in one step would be taken for silent. */
  private static final int ASKED_PER_MS = 128;

  private final Loop loop;
  private final RpcClient rpc;
  private final Predicate<Response.AtRevision> newEnough;
  private final Consumer<PeerId> onConfirmed;
  private boolean over;

  public MemberPoll(
      Loop loop,
      RpcClient rpc,
      Predicate<Response.AtRevision> newEnough,
      Consumer<PeerId> onConfirmed) {
    this.loop = loop;
    this.rpc = rpc;
    this.newEnough = newEnough;
    this.onConfirmed = onConfirmed;
  }

  public void begin(View view) {
    askSome(List.copyOf(view.members()));
  }

  private void askSome(List<Member> unasked) {
    int count = Math.min(ASKED_PER_MS, unasked.size());
    unasked.subList(0, count).forEach(member -> ask(member.id(), FIRST_PAUSE_MS));
    if (count < unasked.size() && !over) {
      loop.afterMs(1, () -> askSome(unasked.subList(count, unasked.size())));
    }
  }

  public void end() {
    over = true;
  }

  private void ask(PeerId member, long pauseMs) {
    if (over) {
      return;
    }
    rpc.ask(
        member,
        CallMessage.ReadRevision::new,
        ATTEMPT_MS,
        answer -> {
          if (answer instanceof Response.AtRevision known && newEnough.test(known) && !over) {
            onConfirmed.accept(member);
          } else {
            loop.afterMs(pauseMs, () -> ask(member, Math.min(2 * pauseMs, ATTEMPT_MS)));
          }
        });
  }
}
