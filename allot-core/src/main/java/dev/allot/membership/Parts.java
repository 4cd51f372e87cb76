package dev.allot.membership;

import dev.allot.env.Loop;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import java.util.List;
import java.util.function.BiConsumer;

/** The parts of one incarnation's membership, wired together. */
final class Parts {
  final Strain strain = new Strain();
  final Pulse pulse;
  final Witnesses witnesses;
  final Sluggishness sluggishness;
  final Watch watch;
  final ViewFeed feed;
  final Joiner joiner;
  final Acceptor acceptor;
  final Probation probation;
  final Chair chair;
  final Courier courier;
  final Doorman doorman;
  final OwnStanding standing;
  final Refresher refresher;
  final OperatorRequests operator;

  Parts(Self self, Loop loop, BiConsumer<AgreedView, List<Decree>> install) {
    pulse = new Pulse(self);
    witnesses = new Witnesses(self);
    sluggishness = new Sluggishness(loop);
    watch = new Watch(self, strain, pulse, witnesses, sluggishness, this::submit);
    feed = new ViewFeed(self, watch::neighbours, install);
    joiner = new Joiner(self, strain);
    acceptor = new Acceptor(self, feed, joiner);
    Crowding crowding = new Crowding(self);
    probation = new Probation(self, strain, crowding);
    Judge judge = new Judge(self, witnesses, probation);
    chair = new Chair(self, judge, probation, crowding, feed, joiner, new Originals(self, strain));
    courier = new Courier(self, chair, strain, pulse);
    doorman = new Doorman(self, joiner, courier::submit, chair::waitingFor);
    standing = new OwnStanding(self, strain, watch, pulse, courier, feed);
    refresher = new Refresher(self, courier);
    operator = new OperatorRequests(self, feed, joiner);
  }

  private void submit(Petition petition) {
    courier.submit(petition);
  }
}
