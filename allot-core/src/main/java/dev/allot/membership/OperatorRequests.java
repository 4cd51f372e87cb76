package dev.allot.membership;

import java.util.Optional;
import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.membership.MembershipFact.ViewInstalled;
import dev.allot.membership.MembershipMessage.Beat;
import dev.allot.membership.MembershipMessage.Beckon;
import dev.allot.membership.MembershipMessage.Decided;
import dev.allot.membership.MembershipMessage.Dismissed;
import dev.allot.membership.MembershipMessage.FetchView;
import dev.allot.membership.MembershipMessage.Invitation;
import dev.allot.membership.MembershipMessage.Knock;
import dev.allot.membership.MembershipMessage.Latest;
import dev.allot.membership.MembershipMessage.NewerView;
import dev.allot.membership.MembershipMessage.Outbid;
import dev.allot.membership.MembershipMessage.PetitionReceipt;
import dev.allot.membership.MembershipMessage.Petitions;
import dev.allot.membership.MembershipMessage.Present;
import dev.allot.membership.MembershipMessage.Promised;
import dev.allot.membership.MembershipMessage.Proposal;
import dev.allot.membership.MembershipMessage.Referral;
import dev.allot.membership.MembershipMessage.RollCall;
import dev.allot.membership.MembershipMessage.Voted;
import dev.allot.membership.MembershipMessage.WholeView;
import dev.allot.membership.Petition.Amend;
import dev.allot.view.AgreedView;
import dev.allot.view.Amendment;
import dev.allot.view.Decree;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the two things that only an operator may start, one of each at a time. */
final class OperatorRequests {
  private final Self self;
  private final ViewFeed feed;
  private final Joiner joiner;
  private @Nullable Founder founder;
  private @Nullable Rescue rescue;

  OperatorRequests(Self self, ViewFeed feed, Joiner joiner) {
    this.self = self;
    this.feed = feed;
    this.joiner = joiner;
  }

  void found(Lanes lanes, String adminTokenHash, int shards, Reply<View> reply) {
    if (founding().isPresent()) {
      reply.fail(new ApiError(ApiError.Code.CONFLICT, "the pool is being founded already"));
      return;
    }
    founder = new Founder(self, feed, lanes, adminTokenHash, shards, reply);
    founder.start();
  }

  void forceRecovery(boolean confirmed, Reply<String> whatCouldBeLost) {
    if (rescuing().isPresent()) {
      whatCouldBeLost.fail(new ApiError(ApiError.Code.CONFLICT, "a recovery is under way"));
      return;
    }
    rescue = new Rescue(self, joiner, confirmed, whatCouldBeLost);
    rescue.start();
  }

  /** Sees every message, besides the part that it is meant for. */
  void overhear(PeerId from, MembershipMessage message) {
    founding().ifPresent(open -> open.receive(from, message));
    if (message instanceof Present present) {
      rescuing().ifPresent(open -> open.receive(present));
    }
  }

  void viewChanged() {
    founding().ifPresent(Founder::viewChanged);
  }

  void incarnationEnded(String why) {
    rescuing().ifPresent(open -> open.fail(ApiError.Code.UNAVAILABLE, why + "; try again"));
  }

  private Optional<Founder> founding() {
    return Optional.ofNullable(founder).filter(attempt -> !attempt.done());
  }

  private Optional<Rescue> rescuing() {
    return Optional.ofNullable(rescue).filter(attempt -> !attempt.done());
  }
}
