package dev.allot.membership;

import java.util.function.BiConsumer;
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

/** The parts of one incarnation's membership, wired together. */
final class Parts {
  final Strain strain = new Strain();
  final Pulse pulse;
  final Witnesses witnesses;
  final Watch watch;
  final ViewFeed feed;
  final Joiner joiner;
  final Acceptor acceptor;
  final Judge judge;
  final Chair chair;
  final Courier courier;
  final Doorman doorman;
  final OwnStanding standing;
  final Refresher refresher;
  final OperatorRequests operator;

  Parts(Self self, BiConsumer<AgreedView, List<Decree>> install) {
    pulse = new Pulse(self);
    witnesses = new Witnesses(self);
    watch = new Watch(self, strain, pulse, witnesses, this::submit);
    feed = new ViewFeed(self, watch::neighbours, install);
    joiner = new Joiner(self);
    acceptor = new Acceptor(self, feed, joiner);
    judge = new Judge(self, witnesses);
    chair = new Chair(self, judge, feed, joiner);
    courier = new Courier(self, chair, strain);
    doorman = new Doorman(self, joiner, courier::submit, chair::waitingFor);
    standing = new OwnStanding(self, watch, pulse, courier, feed);
    refresher = new Refresher(self, courier);
    operator = new OperatorRequests(self, feed, joiner);
  }

  private void submit(Petition petition) {
    courier.submit(petition);
  }
}
