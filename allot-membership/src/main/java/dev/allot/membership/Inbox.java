package dev.allot.membership;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Beat;
import dev.allot.membership.message.MembershipMessage.Beckon;
import dev.allot.membership.message.MembershipMessage.Briefing;
import dev.allot.membership.message.MembershipMessage.CheckIn;
import dev.allot.membership.message.MembershipMessage.CheckedIn;
import dev.allot.membership.message.MembershipMessage.Decided;
import dev.allot.membership.message.MembershipMessage.Dismissed;
import dev.allot.membership.message.MembershipMessage.FetchView;
import dev.allot.membership.message.MembershipMessage.Invitation;
import dev.allot.membership.message.MembershipMessage.Knock;
import dev.allot.membership.message.MembershipMessage.Latest;
import dev.allot.membership.message.MembershipMessage.MakeRoom;
import dev.allot.membership.message.MembershipMessage.NewerView;
import dev.allot.membership.message.MembershipMessage.Outbid;
import dev.allot.membership.message.MembershipMessage.PetitionReceipt;
import dev.allot.membership.message.MembershipMessage.Petitions;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.message.MembershipMessage.Promised;
import dev.allot.membership.message.MembershipMessage.Proposal;
import dev.allot.membership.message.MembershipMessage.Referral;
import dev.allot.membership.message.MembershipMessage.RollCall;
import dev.allot.membership.message.MembershipMessage.RoomMade;
import dev.allot.membership.message.MembershipMessage.Voted;
import dev.allot.membership.message.MembershipMessage.WholeView;
import dev.allot.view.AgreedView;
import org.jspecify.annotations.Nullable;

/** Hands each message to its part, and follows up any sign in it of a later view. */
final class Inbox {
  private final Self self;
  private final Parts parts;
  private final ViewInstaller installer;
  @Nullable Address dismissedBy;
  boolean dismissedAsDrained;

  Inbox(Self self, Parts parts, ViewInstaller installer) {
    this.self = self;
    this.parts = parts;
    this.installer = installer;
  }

  void receive(PeerId from, MembershipMessage message) {
    if (self.ended()
        || (message instanceof FetchView search
            && search.admitted()
            && parts.sponsor.refusesForItsPool(search.pool(), search.replyTo(), from))
        || fromStranger(message)) {
      return;
    }
    parts.operator.overhear(from, message);

    switch (message) {
      case Beat beat -> beat(from, beat);
      case CheckIn checkIn -> {
        if (self.admitted() && !self.workerOnly()) {
          parts.watchedWorkers.receive(from, checkIn);
        }
      }
      case CheckedIn answer -> {
        parts.checkIns.receive(from, answer);
        parts.feed.heardOf(answer.epoch(), answer.watcher());
      }
      case Petitions batch -> {
        parts.forwarder.receive(from, batch, self.admitted() || parts.joiner.recovering());
        parts.feed.heardOf(batch.epoch(), batch.replyTo());
      }
      case MembershipMessage.Doubt doubt -> parts.sentinel.receive(from, doubt);
      case MembershipMessage.FoundSilent finding -> parts.sentinel.receive(from, finding);
      case MembershipMessage.Poll poll -> parts.sentinel.receive(from, poll);
      case MembershipMessage.Polled answer -> parts.sentinel.receive(from, answer);
      case PetitionReceipt receipt -> parts.forwarder.receive(receipt);
      case Latest latest -> {
        parts.refresher.receive(latest);
        parts.feed.heardOf(latest.epoch(), latest.holder());
      }
      case Proposal proposal -> parts.acceptor.receive(proposal);
      case Promised _, Voted _, Outbid _ -> parts.proposer.receive(from, message);
      case RollCall call -> parts.acceptor.receive(from, call);
      case Present present -> present(from, present);
      case MakeRoom question -> parts.roomMaker.receive(from, question);
      case RoomMade answer -> parts.roomMaker.receive(answer);
      case Decided _, WholeView _ when self.workerOnly() -> {}
      case Briefing news -> parts.feed.receive(news);
      case Decided decided -> parts.feed.receive(decided);
      case WholeView(AgreedView view) when unasked(from, view) -> parts.feed.decline();
      case WholeView whole -> parts.feed.receive(whole);
      case NewerView newer -> {
        parts.checkIns.calledBy(from);
        parts.feed.heardOf(newer.epoch(), newer.holder());
      }
      case FetchView fetch -> parts.feed.receive(from, fetch);
      case Dismissed(Address by, boolean drained) -> {
        dismissedAsDrained = drained;
        dismissedBy = by;
        installer.end("the pool has removed this incarnation");
      }
      case Knock knock -> knock(knock);
      case Invitation invitation -> parts.joiner.receive(from, invitation);
      case Referral referral when self.admitted() -> parts.standing.refused(referral.reason());
      case Referral referral -> parts.joiner.receive(from, referral);
      case Beckon beckon -> parts.joiner.receive(beckon);
    }
  }

  /** A stranger's knock is answered with the reason, and its ballots name no view of this peer. */
  private boolean fromStranger(MembershipMessage message) {
    return switch (message) {
      case Petitions batch -> self.strangerTo(batch.pool(), batch.ancestry());
      case Present present -> self.strangerTo(present.pool(), present.ancestry());
      case FetchView fetch -> self.strangerTo(fetch.pool(), fetch.ancestry());
      case WholeView(AgreedView view) -> self.strangerTo(view.pool(), view.ancestry());
      default -> false;
    };
  }

  /**
   * Any pool that remembers this peer's address may call there, such as one that was founded on
   * copies. So a peer with no pool takes a view only from where its knocks led, or if that lists
   * its disk, or for an operator.
   */
  private boolean unasked(PeerId from, AgreedView view) {
    long disk = self.disk().id();
    return self.pool() == 0
        && !parts.joiner.wasAnsweredBy(from)
        && view.roster().onDisk(disk) == null
        && view.voterOn(disk) == null
        && !parts.operator.busy();
  }

  private void beat(PeerId from, Beat beat) {
    parts.heartbeats.receive(from, beat);
    if (!self.admitted() && beat.replyTo() == null) {
      parts.joiner.heardFrom(from);
    } else if (beat.replyTo() != null) {
      parts.feed.heardOf(beat.epoch(), beat.replyTo());
    } else {
      parts.feed.heardOfSoon(beat.epoch(), from);
    }
  }

  private void knock(Knock knock) {
    parts.sponsor.receive(knock);
    if (self.hasView()
        && knock.pool() == self.pool()
        && !knock.ancestry().partsFrom(self.ancestry())) {
      parts.feed.heardOf(knock.epoch(), knock.peer().address());
    }
  }

  private void present(PeerId from, Present present) {
    if (parts.joiner.receive(present)) {
      return;
    }
    parts.proposer.receive(from, present);
    parts.feed.heardOf(present.epoch(), present.peer().address());
  }
}
