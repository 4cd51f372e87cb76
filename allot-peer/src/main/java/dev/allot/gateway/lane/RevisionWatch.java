package dev.allot.gateway.lane;

import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.Charter;
import dev.allot.view.Member;
import java.util.Collection;

/** Waits until the members have a revision, as each judges tokens by its own view. */
public final class RevisionWatch {
  /** A member that is silent for this long counts as cut off. */
  private static final long PATIENCE_MS = 5_000;

  private static final long ATTEMPT_MS = 1_000;
  private static final long FIRST_PAUSE_MS = 5;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;

  public RevisionWatch(Loop loop, Router router, RpcClient rpc) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
  }

  /** Passes a changed charter on once the members have it. */
  Reply<Charter> holding(Reply<Charter> reply) {
    return Reply.of(charter -> await(charter.revision(), () -> reply.ok(charter)), reply::fail);
  }

  private void await(long revision, Runnable done) {
    Collection<Member> members = router.view().members();
    Countdown left = new Countdown(members.size(), done);
    long deadlineMs = loop.nowMs() + PATIENCE_MS;
    members.forEach(member -> ask(member.id(), revision, FIRST_PAUSE_MS, deadlineMs, left));
  }

  private void ask(PeerId member, long revision, long pauseMs, long deadlineMs, Countdown left) {
    if (router.view().member(member) == null || loop.nowMs() >= deadlineMs) {
      left.done();
      return;
    }
    rpc.ask(
        member,
        CallMessage.ReadRevision::new,
        ATTEMPT_MS,
        answer -> {
          if (answer instanceof Response.AtRevision(long known) && known >= revision) {
            left.done();
          } else {
            long nextPauseMs = Math.min(2 * pauseMs, ATTEMPT_MS);
            loop.afterMs(pauseMs, () -> ask(member, revision, nextPauseMs, deadlineMs, left));
          }
        });
  }
}
