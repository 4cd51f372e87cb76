package dev.allot.membership.consensus;

import dev.allot.env.PeerId;
import dev.allot.membership.join.Joiner;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.local.VoterDisk;
import dev.allot.membership.message.Ballot;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.NewerView;
import dev.allot.membership.message.MembershipMessage.Outbid;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.message.MembershipMessage.Promised;
import dev.allot.membership.message.MembershipMessage.Proposal;
import dev.allot.membership.message.MembershipMessage.RollCall;
import dev.allot.membership.message.MembershipMessage.Voted;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.message.Vote;
import dev.allot.membership.rules.Quorums;
import dev.allot.membership.spread.ViewFeed;
import org.jspecify.annotations.Nullable;

/**
 * The voter's half of Paxos. It answers only with what is durable. A restarted voter answers too,
 * from its disk, and the proposer tells the two apart: see {@link Quorums#isQuorum}.
 */
public final class Acceptor {
  /** Long enough after a recovery's last roll call for its view to have come. */
  private static final long FORCING_REMEMBERED_MS = 4 * ForcedRecovery.REPEAT_MS;

  private static final int MAX_FORCING = 8192;

  private final Self self;
  private final ViewFeed feed;
  private final Joiner joiner;
  private final Expiring<Long, Long> forcing;

  /** The last proposal that came ahead of its view. */
  private @Nullable Proposal early;

  public Acceptor(Self self, ViewFeed feed, Joiner joiner) {
    this.self = self;
    this.feed = feed;
    this.joiner = joiner;
    forcing = new Expiring<>(self, MAX_FORCING);
  }

  public void receive(Proposal proposal) {
    boolean founding = proposal.epoch() == 0;
    if (proposal.epoch() > self.epoch()) {
      early = proposal;
      feed.heardOf(proposal.epoch(), proposal.replyTo());
    } else if (proposal.epoch() < self.epoch() || (founding && self.pool() != 0)) {
      reply(proposal, new NewerView(self.epoch(), self.address()));
    } else if ((founding && !self.workerOnly())
        || (self.seated() && joiner.mayVote() && proposal.viewId() == self.viewId())) {
      vote(proposal);
    }
  }

  public void viewChanged() {
    Proposal waiting = early;
    early = null;
    if (waiting != null && waiting.epoch() == self.epoch()) {
      receive(waiting);
    }
  }

  private void vote(Proposal proposal) {
    VoterDisk disk = self.disk();
    Vote before = disk.vote();
    Ballot ballot = proposal.ballot();
    if (before.promised().above(ballot)) {
      reply(proposal, new Outbid(proposal.viewId(), before.promised()));
      return;
    }
    MembershipMessage answer;
    if (proposal.decree() == null) {
      disk.setVote(new Vote(ballot, before.acceptedIn(), before.accepted()));
      Application application = self.admitted() ? null : joiner.application();
      answer =
          new Promised(
              proposal.viewId(), disk.id(), disk.vote(), application, RefoundDate.toTell(self));
    } else {
      disk.setVote(new Vote(ballot, ballot, proposal.decree()));
      answer = new Voted(proposal.viewId(), disk.id(), ballot);
    }
    disk.whenDurable(() -> reply(proposal, answer));
  }

  private void reply(Proposal proposal, MembershipMessage answer) {
    self.send(proposal.replyTo(), proposal.ballot().proposer(), answer);
  }

  public void receive(PeerId from, RollCall call) {
    if (joiner.hasTwin()) {
      return;
    }
    if (call.forcing()) {
      forcing.put(call.nonce(), call.nonce(), FORCING_REMEMBERED_MS);
    }
    Present present =
        new Present(
            call.nonce(),
            self.pool(),
            self.ancestry(),
            self.epoch(),
            self.viewId(),
            self.description(),
            self.admitted(),
            self.disk().vote(),
            call.forcing() && forcing.values().stream().anyMatch(nonce -> nonce < call.nonce()),
            RefoundDate.toTell(self));
    self.send(call.replyTo(), from, present);
    feed.heardOf(call.epoch(), call.replyTo());
  }
}
