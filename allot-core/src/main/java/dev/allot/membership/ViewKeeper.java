package dev.allot.membership;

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

/** One incarnation's membership: it routes input to the parts, and installs each view. */
public final class ViewKeeper implements Membership {
  private static final int CHORE_TICKS = 20;

  private final Listener listener;
  private final Self self;
  private final Strain strain = new Strain();
  private final Pulse pulse;
  private final Watch watch;
  private final ViewFeed feed;
  private final Joiner joiner;
  private final Acceptor acceptor;
  private final Judge judge;
  private final Chair chair;
  private final Courier courier;
  private final Doorman doorman;
  private final Standing standing;
  private final Refresher refresher;
  private @Nullable Founder founder;
  private @Nullable Rescue rescue;
  private long tickedAtMs;
  private long ticks;

  public ViewKeeper(Context context, PeerConfig config, Listener listener) {
    this.listener = listener;
    self = new Self(context, config, new VoterDisk(context), own -> receive(context.self(), own));
    pulse = new Pulse(self);
    watch = new Watch(self, strain, pulse, this::submit, this::hail);
    feed = new ViewFeed(self, watch::neighbours, this::install);
    joiner = new Joiner(self);
    acceptor = new Acceptor(self, feed, joiner);
    judge = new Judge(self, watch::watch);
    chair = new Chair(self, judge, feed, joiner);
    courier = new Courier(self, chair, strain);
    doorman = new Doorman(self, joiner, this::submit, chair::waitingFor);
    standing = new Standing(self, watch, pulse, courier, feed);
    refresher = new Refresher(self, courier);
  }

  private void submit(Petition petition) {
    courier.submit(petition);
  }

  private void hail() {
    courier.hail();
  }

  @Override
  public void start() {
    self.disk().load();
    AgreedView stored = self.disk().view();
    if (stored != null) {
      self.hold(stored);
      judge.viewChanged();
    }
    joiner.start();
    tickedAtMs = self.nowMs();
    self.afterMs(self.random().nextLong(Watch.TICK_MS), this::tick);
  }

  private void tick() {
    long elapsedMs = self.nowMs() - tickedAtMs;
    tickedAtMs = self.nowMs();
    self.afterMs(Watch.TICK_MS, this::tick);
    strain.ticked(tickedAtMs, elapsedMs - Watch.TICK_MS);
    refresher.tick();
    if (!self.admitted()) {
      if (joiner.recovering()) {
        self.disk().whenDurable(() -> courier.submit(joiner.application()));
      }
      return;
    }
    pulse.tick();
    watch.tick();
    standing.tick();
    if (!standing.adrift()) {
      judge.advanceClock(Math.min(elapsedMs, 2 * Watch.TICK_MS));
    }
    if (judge.anyOverdue()) {
      courier.hail();
    }
    if (++ticks % CHORE_TICKS == 0 && chair.keepLinksWarm()) {
      doorman.beckonMissingSeeds();
    }
  }

  @Override
  public void receive(PeerId from, MembershipMessage message) {
    if (self.ended()) {
      return;
    }
    if (founder != null && !founder.done()) {
      founder.receive(from, message);
    }
    switch (message) {
      case Beat beat -> beat(from, beat);
      case Petitions batch -> {
        courier.receive(from, batch, self.admitted() || joiner.recovering());
        feed.heardOf(batch.epoch(), batch.replyTo());
      }
      case PetitionReceipt receipt -> courier.receive(receipt);
      case Latest latest -> {
        refresher.receive(latest);
        feed.heardOf(latest.epoch(), latest.holder());
      }
      case Proposal proposal -> acceptor.receive(proposal);
      case Promised _, Voted _, Outbid _ -> chair.receive(from, message);
      case RollCall call -> acceptor.receive(from, call);
      case Present present -> present(from, present);
      case Decided decided -> feed.receive(decided);
      case WholeView whole -> feed.receive(whole);
      case NewerView newer -> feed.heardOf(newer.epoch(), newer.holder());
      case FetchView fetch -> feed.receive(from, fetch);
      case Dismissed _ -> end("the pool has removed this incarnation");
      case Knock knock -> knock(knock);
      case Invitation invitation -> joiner.receive(invitation);
      case Referral referral -> joiner.receive(referral);
      case Beckon beckon -> joiner.receive(beckon);
    }
  }

  private void beat(PeerId from, Beat beat) {
    watch.receive(from, beat);
    if (!self.admitted() && beat.replyTo() == null) {
      joiner.heardFrom(from);
    } else if (beat.replyTo() != null) {
      feed.heardOf(beat.epoch(), beat.replyTo());
    } else {
      heardOf(beat.epoch(), from);
    }
  }

  private void knock(Knock knock) {
    doorman.receive(knock);
    if (self.hasView() && knock.pool() == self.pool()) {
      feed.heardOf(knock.epoch(), knock.peer().address());
    }
  }

  private void present(PeerId from, Present present) {
    if (rescue != null) {
      rescue.receive(present);
    }
    chair.receive(from, present);
    feed.heardOf(present.epoch(), present.peer().address());
  }

  /** The one place where this peer's view moves on. */
  private void install(AgreedView next, List<Decree> steps) {
    boolean wasAdmitted = self.admitted();
    boolean wasSeated = self.seated();
    boolean sameMembers = wasAdmitted && self.view().roster().equals(next.roster());
    self.hold(next);
    self.observe(new ViewInstalled(next));
    if (wasSeated || self.seated()) {
      self.disk().setView(next, steps);
    }
    if (founder != null && !founder.done()) {
      founder.viewChanged();
    }
    judge.viewChanged();
    chair.viewChanged();
    if (wasAdmitted && !self.admitted()) {
      end("epoch " + next.epoch() + " leaves this incarnation out");
      return;
    }
    if (!self.admitted() && joiner.hopeless()) {
      // The next incarnation starts from the disk, and must not find the same stale view there.
      self.disk().whenDurable(() -> end("this incarnation's request to join has lapsed"));
      return;
    }
    acceptor.viewChanged();
    if (self.admitted()) {
      if (!wasAdmitted) {
        watch.admitted();
        self.log("admitted as " + self.id() + " by epoch " + next.epoch());
      }
      if (!sameMembers) {
        membersChanged();
      }
      standing.viewChanged();
      listener.viewChanged(next);
      refresher.answer();
    }
  }

  private void membersChanged() {
    pulse.viewChanged();
    watch.membersChanged();
    doorman.viewChanged();
    chair.keepLinksWarm();
    joiner.rememberContacts();
  }

  private void end(String why) {
    if (self.ended()) {
      return;
    }
    self.log(why);
    self.end();
    refresher.failDueBy(Long.MAX_VALUE);
    if (rescue != null && !rescue.done()) {
      rescue.fail(ApiError.Code.UNAVAILABLE, why + "; try again");
    }
    listener.removed();
  }

  @Override
  public void refused(Address address) {
    if (self.ended()) {
      return;
    }
    if (self.hasView()) {
      courier.refused(address);
    }
    if (self.admitted()) {
      watch.refused(address);
    } else {
      joiner.refused(address);
    }
  }

  @Override
  public void doubt(PeerId member) {
    watch.doubt(member);
  }

  @Override
  public void heardOf(long epoch, PeerId member) {
    feed.heardOfSoon(epoch, member);
  }

  @Override
  public void found(Lanes lanes, String adminTokenHash, int shards, Reply<View> reply) {
    if (founder != null && !founder.done()) {
      reply.fail(new ApiError(ApiError.Code.CONFLICT, "the pool is being founded already"));
      return;
    }
    founder = new Founder(self, feed, lanes, adminTokenHash, shards, reply);
    founder.start();
  }

  @Override
  public void propose(Amendment amendment) {
    if (self.admitted()) {
      courier.submit(new Amend(amendment));
    }
  }

  @Override
  public void refresh(Reply<View> reply) {
    if (self.admitted() && !self.ended()) {
      refresher.refresh(reply);
    } else {
      reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, joiner.waitingFor()));
    }
  }

  @Override
  public void drain() {
    standing.drain();
  }

  @Override
  public void leave() {
    standing.leave();
  }

  @Override
  public boolean inTouch() {
    return !self.ended() && standing.inTouch();
  }

  @Override
  public List<String> waitingFor() {
    List<String> reasons =
        new ArrayList<>(self.admitted() ? standing.waitingFor() : List.of(joiner.waitingFor()));
    chair.waitingFor().ifPresent(reasons::add);
    if (self.disk().stalled()) {
      reasons.add("This peer cannot write its membership state. Its disk may be full.");
    }
    return List.copyOf(reasons);
  }

  @Override
  public void forceRecovery(boolean confirmed, Reply<String> whatCouldBeLost) {
    if (rescue != null && !rescue.done()) {
      whatCouldBeLost.fail(new ApiError(ApiError.Code.CONFLICT, "a recovery is under way"));
      return;
    }
    rescue = new Rescue(self, joiner, confirmed, whatCouldBeLost);
    rescue.start();
  }
}
