package dev.allot.membership;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.consensus.ForcedRecovery;
import dev.allot.membership.consensus.Founder;
import dev.allot.membership.consensus.Founding;
import dev.allot.membership.join.Joiner;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Knock;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.spread.ViewFeed;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the two things that only an operator may start, one of each at a time. */
public final class OperatorRequests {
  private static final int MAX_KNOCKERS = 8;

  /** Longer than a joiner takes to go round its contacts, if most of them are dead. */
  private static final long KNOCK_REMEMBERED_MS = 120_000;

  private final Self self;
  private final ViewFeed feed;
  private final Joiner joiner;

  /** Peers that wait to join. They may be the only others that a recovery can go on with. */
  private final Expiring<Address, Member> knockers;

  private @Nullable Founder founder;
  private @Nullable ForcedRecovery recovery;

  OperatorRequests(Self self, ViewFeed feed, Joiner joiner) {
    this.self = self;
    this.feed = feed;
    this.joiner = joiner;
    knockers = new Expiring<>(self, MAX_KNOCKERS);
  }

  void found(Founding founding, Reply<View> reply) {
    if (founding().isPresent()) {
      reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, "the pool is being founded already"));
      return;
    }
    founder = new Founder(self, feed, founding, reply);
    founder.start();
  }

  void forceRecovery(boolean confirmed, AuditStamp stamp, Reply<String> whatCouldBeLost) {
    if (rescuing().isPresent()) {
      whatCouldBeLost.fail(new ApiError(ApiError.Code.CONFLICT, "a recovery is under way"));
      return;
    }
    recovery = new ForcedRecovery(self, this::waitingPeers, confirmed, stamp, whatCouldBeLost);
    recovery.start();
  }

  /** A knocker with a voter's disk could be a stale copy of it, and must not speak for it. */
  private Stream<Member> waitingPeers() {
    Stream<Member> seatless =
        knockers.values().stream()
            .filter(peer -> self.hasView() && self.view().voterOn(peer.disk()) == null);
    return Stream.concat(joiner.restartedVoters().stream(), seatless);
  }

  /** Sees every message, besides the part that it is meant for. */
  void overhear(PeerId from, MembershipMessage message) {
    founding().ifPresent(open -> open.receive(from, message));
    if (message instanceof Present present) {
      rescuing().ifPresent(open -> open.receive(present));
    } else if (message instanceof Knock knock && !knock.peer().workerOnly()) {
      knockers.put(knock.peer().address(), knock.peer(), KNOCK_REMEMBERED_MS);
    }
  }

  public void viewChanged() {
    knockers.clear();
    founding().ifPresent(Founder::viewChanged);
  }

  public void incarnationEnded(String why) {
    rescuing().ifPresent(open -> open.fail(ApiError.Code.UNAVAILABLE, why + "; try again"));
  }

  boolean busy() {
    return founding().isPresent() || rescuing().isPresent();
  }

  private Optional<Founder> founding() {
    return Optional.ofNullable(founder).filter(attempt -> !attempt.done());
  }

  private Optional<ForcedRecovery> rescuing() {
    return Optional.ofNullable(recovery).filter(attempt -> !attempt.done());
  }
}
