package dev.allot.membership;

import dev.allot.env.Loop;
import dev.allot.membership.consensus.Acceptor;
import dev.allot.membership.consensus.PetitionForwarder;
import dev.allot.membership.consensus.Proposer;
import dev.allot.membership.consensus.RoomMaker;
import dev.allot.membership.consensus.ViewRefresher;
import dev.allot.membership.detector.CheckIns;
import dev.allot.membership.detector.Crowding;
import dev.allot.membership.detector.DelayMeter;
import dev.allot.membership.detector.Heartbeats;
import dev.allot.membership.detector.LocalHealth;
import dev.allot.membership.detector.OwnDuties;
import dev.allot.membership.detector.OwnLoss;
import dev.allot.membership.detector.RemovalPolicy;
import dev.allot.membership.detector.Sentinel;
import dev.allot.membership.detector.Sluggishness;
import dev.allot.membership.detector.SuspectCalls;
import dev.allot.membership.detector.SuspicionPolicy;
import dev.allot.membership.detector.VoterLiveness;
import dev.allot.membership.detector.WatchedWorkers;
import dev.allot.membership.detector.Witnesses;
import dev.allot.membership.join.JoinSponsor;
import dev.allot.membership.join.Joiner;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition;
import dev.allot.membership.spread.Briefings;
import dev.allot.membership.spread.ViewFeed;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import java.util.List;
import java.util.function.BiConsumer;

/** The parts of one incarnation's membership, wired together. */
public final class Parts {
  final LocalHealth health = new LocalHealth();
  public final VoterLiveness liveness;
  public final Witnesses witnesses;
  final Sluggishness sluggishness;
  final DelayMeter meter;
  final OwnDuties ownDuties;
  public final Heartbeats heartbeats;
  public final CheckIns checkIns;
  public final WatchedWorkers watchedWorkers;
  final SuspectCalls suspectCalls;
  public final Briefings briefings;
  final ViewFeed feed;
  public final Joiner joiner;
  public final Acceptor acceptor;
  final RoomMaker roomMaker;
  public final RemovalPolicy removalPolicy;
  public final Proposer proposer;
  final PetitionForwarder forwarder;
  final Sentinel sentinel;
  final OwnLoss ownLoss;
  public final JoinSponsor sponsor;
  public final OwnStanding standing;
  public final ViewRefresher refresher;
  public final OperatorRequests operator;

  Parts(Self self, Loop loop, BiConsumer<AgreedView, List<Decree>> install) {
    liveness = new VoterLiveness(self);
    witnesses = new Witnesses(self);
    sluggishness = new Sluggishness(loop);
    meter = new DelayMeter(loop);
    heartbeats =
        new Heartbeats(self, health, liveness, witnesses, sluggishness, meter, this::submit);
    ownDuties = new OwnDuties(self, meter, sluggishness, heartbeats, this::submit);
    checkIns = new CheckIns(self, health, liveness);
    briefings = new Briefings(self);
    watchedWorkers = new WatchedWorkers(self, health, liveness, briefings, this::submit);
    suspectCalls = new SuspectCalls(self, health);
    feed = new ViewFeed(self, briefings, heartbeats::neighbours, install);
    joiner = new Joiner(self, health);
    acceptor = new Acceptor(self, feed, joiner);
    roomMaker = new RoomMaker(self);
    Crowding crowding = new Crowding(self);
    removalPolicy = new RemovalPolicy(self, health, crowding);
    SuspicionPolicy suspicionPolicy = new SuspicionPolicy(self, witnesses, removalPolicy);
    proposer = new Proposer(self, suspicionPolicy, removalPolicy, crowding, feed, joiner);
    forwarder = new PetitionForwarder(self, proposer, health, liveness, checkIns);
    standing = new OwnStanding(self, health, heartbeats, checkIns, liveness, forwarder, feed);
    sponsor =
        new JoinSponsor(self, joiner, forwarder::submit, proposer::waitingFor, standing::inTouch);
    sentinel =
        new Sentinel(self, health, petition -> proposer.take(List.of(petition)), this::submit);
    ownLoss = new OwnLoss(self, this::submit);
    refresher = new ViewRefresher(self, forwarder);
    operator = new OperatorRequests(self, feed, joiner);
  }

  private void submit(Petition petition) {
    forwarder.submit(petition);
  }
}
