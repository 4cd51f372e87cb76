package dev.allot.gateway.lane;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.gateway.call.MemberPoll;
import dev.allot.gateway.call.WholeViews;
import dev.allot.membership.detector.VoterLiveness;
import dev.allot.membership.rules.Quorums;
import dev.allot.rpc.RpcClient;
import dev.allot.view.JoinTokens;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Waits until no member judges tokens by a view from before a revision. A member takes tokens only
 * while it has lately heard that most voters have no later view. So once most of them have the
 * revision, any other member soon has it too, or knows that it is cut off.
 */
public final class RevisionWatch {
  private static final long PATIENCE_MS = VoterLiveness.ADRIFT_MS + 500;

  private static final ApiError UNCONFIRMED =
      new ApiError(
          ApiError.Code.UNAVAILABLE,
          "the change is agreed, but most voters have not confirmed it, so some peers may still take the old tokens; see `allot status`");

  private final Loop loop;
  private final WholeViews whole;
  private final RpcClient rpc;

  public RevisionWatch(Loop loop, WholeViews whole, RpcClient rpc) {
    this.loop = loop;
    this.whole = whole;
    this.rpc = rpc;
  }

  /**
   * A configuration that has gone to the members.
   *
   * @param silentPeers the hosts of the members that did not confirm it, and are cut off if they
   *     lack it
   */
  public record Spread(PoolConfig poolConfig, List<String> silentPeers) {}

  /** Passes a changed configuration on once the members have it. */
  public Reply<PoolConfig> holding(Reply<Spread> reply) {
    return Reply.of(
        poolConfig ->
            whole.get(
                Reply.of(
                    view -> new Wait(poolConfig, view, reply).poll.begin(view),
                    _ -> reply.fail(UNCONFIRMED))),
        reply::fail);
  }

  private final class Wait {
    private final PoolConfig poolConfig;
    private final Reply<Spread> reply;
    private final Map<PeerId, String> lacking = new HashMap<>();
    private final Set<PeerId> votersLacking;
    private final int majority;
    private final MemberPoll poll;
    private Loop.Timer deadline;

    Wait(PoolConfig poolConfig, View view, Reply<Spread> reply) {
      this.poolConfig = poolConfig;
      this.reply = reply;
      // A worker that is revoked stays a member until its lease has ended, and cannot answer.
      JoinTokens valid = JoinTokens.NONE.following(poolConfig);
      view.members().stream()
          .filter(
              member -> member.credential() == null || valid.termsOf(member.credential()) != null)
          .forEach(member -> lacking.put(member.id(), member.host()));
      votersLacking = new HashSet<>(view.voters().stream().map(Member::id).toList());
      majority = Quorums.majority(votersLacking.size());
      poll =
          new MemberPoll(
              loop, rpc, known -> known.revision() >= poolConfig.revision(), this::confirmedBy);
      deadline = loop.afterMs(PATIENCE_MS, this::end);
    }

    private void confirmedBy(PeerId member) {
      lacking.remove(member);
      if (votersLacking.remove(member) && votersLacking.size() == majority - 1) {
        deadline.cancel();
        deadline = loop.afterMs(PATIENCE_MS, this::end);
      }
      if (lacking.isEmpty()) {
        end();
      }
    }

    private void end() {
      poll.end();
      deadline.cancel();
      if (lacking.isEmpty() || votersLacking.size() < majority) {
        reply.ok(new Spread(poolConfig, lacking.values().stream().sorted().toList()));
      } else {
        reply.fail(UNCONFIRMED);
      }
    }
  }
}
