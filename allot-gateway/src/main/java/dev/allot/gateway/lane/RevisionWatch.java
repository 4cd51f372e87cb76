package dev.allot.gateway.lane;

import dev.allot.api.Reply;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.gateway.call.WholeViews;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Waits until the members have a revision, as each judges tokens by its own view. */
public final class RevisionWatch {
  /** A member that is silent for this long counts as cut off. */
  private static final long PATIENCE_MS = 5_000;

  private static final long ATTEMPT_MS = 1_000;
  private static final long FIRST_PAUSE_MS = 5;

  private final Loop loop;
  private final WholeViews whole;
  private final RpcClient rpc;

  public RevisionWatch(Loop loop, WholeViews whole, RpcClient rpc) {
    this.loop = loop;
    this.whole = whole;
    this.rpc = rpc;
  }

  /** Passes a changed configuration on once the members have it. */
  public Reply<PoolConfig> holding(Reply<PoolConfig> reply) {
    return Reply.of(
        poolConfig -> await(poolConfig.revision(), () -> reply.ok(poolConfig)), reply::fail);
  }

  private void await(long revision, Runnable done) {
    whole.get(Reply.of(view -> await(view.members(), revision, done), _ -> done.run()));
  }

  private void await(Collection<Member> members, long revision, Runnable done) {
    Countdown left = new Countdown(members.size(), done);
    long deadlineMs = loop.nowMs() + PATIENCE_MS;
    members.forEach(member -> ask(member, revision, FIRST_PAUSE_MS, deadlineMs, left));
  }

  /** A fleet nearly always has some worker that has just vanished, so those are not waited for. */
  private void ask(
      @Nullable Member member, long revision, long pauseMs, long deadlineMs, Countdown left) {
    if (member == null
        || (member.workerOnly() && member.state() == Member.State.SUSPECT)
        || loop.nowMs() >= deadlineMs) {
      left.done();
      return;
    }
    rpc.ask(
        member.id(),
        CallMessage.ReadRevision::new,
        ATTEMPT_MS,
        answer -> {
          if (answer instanceof Response.AtRevision(long known) && known >= revision) {
            left.done();
          } else {
            long nextPauseMs = Math.min(2 * pauseMs, ATTEMPT_MS);
            Reply<View> again =
                Reply.of(
                    view -> ask(view.member(member.id()), revision, nextPauseMs, deadlineMs, left),
                    _ -> left.done());
            loop.afterMs(pauseMs, () -> whole.get(again));
          }
        });
  }
}
