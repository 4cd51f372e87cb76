package dev.allot.membership;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.DiskException;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.membership.consensus.Founding;
import dev.allot.membership.detector.Heartbeats;
import dev.allot.membership.local.Self;
import dev.allot.membership.local.VoterDisk;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.Petition.Amend;
import dev.allot.membership.rules.LeaveRules;
import dev.allot.membership.rules.Quorums;
import dev.allot.view.AgreedView;
import dev.allot.view.Amendment;
import dev.allot.view.AuditStamp;
import dev.allot.view.Decree;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One incarnation's membership: it keeps time for the parts, and takes the peer's requests. */
public final class ViewKeeper implements Membership {
  private static final long READ_AGAIN_MS = 1000;
  private static final int CHORE_TICKS = 20;

  /** Only the proposer knows which suspects are excused, so the other voters seldom remind it. */
  private static final int REMINDER_TICKS = 8;

  private static final int GRANT_TICKS = 4;

  private static final String MOVED_OR_COPIED =
      "This data folder was last used on another machine, at another path or under another node id, so this peer waits to be told why. Stop it. If the folder was moved, run `allot folder moved DIR`. If it is a copy, empty it, or found a new pool on the copies with `allot folder refound DIR`. A folder that moves by design needs --node-id.";

  private static final String COPIED_BACK =
      "This data folder's files are copies, and may be older than what the pool has done since, so this peer waits to be told why. Stop it. If they are the latest, or the other peers go on with their own folders, run `allot folder moved DIR`. If the whole pool is to go back to its copies, run `allot folder refound DIR`.";

  private static final String FOLDER_OF_A_STABLE_PEER =
      "This data folder is a stable peer's, and the pool may need it. Start the peer without --worker-only, drain it, and empty the folder first.";

  private final Self self;
  private final Parts parts;
  private final ViewInstaller installer;
  private final Inbox inbox;
  private long tickedAtMs;
  private long ticks;

  /** Why it does nothing: it cannot use its data folder yet, or cannot speak the pool's level. */
  private @Nullable String heldUpBecause;

  public ViewKeeper(Context context, PeerConfig config, long memoryMb, Listener listener) {
    self =
        new Self(
            context,
            config,
            memoryMb,
            new VoterDisk(context, config.node()),
            own -> receive(context.self(), own));
    context.network().identify(context.self());
    parts = new Parts(self, context.loop(), this::install);
    installer = new ViewInstaller(self, parts, listener);
    inbox = new Inbox(self, parts, installer);
  }

  private void install(AgreedView next, List<Decree> steps) {
    if (next.level() <= self.release().highestLevel()) {
      installer.install(next, steps);
    } else if (self.admitted()) {
      installer.end("epoch " + next.epoch() + " leaves this incarnation out");
    } else {
      // This release may have made another view of the decrees than the members did.
      heldUpBecause = self.release().whyNotAt(next.level());
      self.log(heldUpBecause);
      self.end();
      parts.operator.incarnationEnded(heldUpBecause);
    }
  }

  @Override
  public void start(@Nullable Address member, boolean onceWritable, boolean wasMember) {
    try {
      self.disk().load();
      heldUpBecause = null;
    } catch (DiskException e) {
      String reason =
          "This peer waits until it can read its membership state (%s). Check its disk."
              .formatted(e.getMessage());
      if (!reason.equals(heldUpBecause)) {
        self.log(reason);
      }
      heldUpBecause = reason;
      self.afterMs(READ_AGAIN_MS, () -> start(member, onceWritable, wasMember));
      return;
    }
    if (self.disk().ofAnotherNode()) {
      heldUpBecause = MOVED_OR_COPIED;
      self.log(MOVED_OR_COPIED);
      return;
    }
    AgreedView stored = self.disk().view();
    if (self.workerOnly() && stored != null) {
      heldUpBecause = FOLDER_OF_A_STABLE_PEER;
      self.log(FOLDER_OF_A_STABLE_PEER);
      return;
    }
    // A worker's folder holds nothing that could take the pool back.
    if (self.disk().copiedBack() && !self.workerOnly()) {
      heldUpBecause = COPIED_BACK;
      self.log(COPIED_BACK);
      return;
    }
    if (stored != null) {
      self.hold(stored);
      parts.briefings.viewChanged(null, List.of());
      parts.removalPolicy.viewChanged();
    }
    if (onceWritable) {
      self.disk().touch();
    }
    parts.joiner.start(member, wasMember);
    tickedAtMs = self.nowMs();
    self.afterMs(self.random().nextLong(Heartbeats.TICK_MS), this::tick);
  }

  @Override
  public @Nullable Address dismissedBy() {
    return inbox.dismissedBy;
  }

  private void tick() {
    long elapsedMs = self.nowMs() - tickedAtMs;
    tickedAtMs = self.nowMs();
    self.afterMs(Heartbeats.TICK_MS, this::tick);
    parts.health.ticked(tickedAtMs, elapsedMs - Heartbeats.TICK_MS);
    parts.sluggishness.ticked(elapsedMs - Heartbeats.TICK_MS);
    parts.refresher.tick();
    if (!self.admitted()) {
      if (parts.joiner.recovering()) {
        self.disk().whenDurable(() -> parts.forwarder.submit(parts.joiner.application()));
      }
      return;
    }
    parts.liveness.tick();
    parts.heartbeats.tick();
    parts.checkIns.tick();
    parts.suspectCalls.tick();
    parts.standing.tick();
    ticks++;
    watchSuspects(elapsedMs);
    parts.ownDuties.tick();
    if (ticks % GRANT_TICKS == 0 && parts.proposer.warm() && anyStopPlanned()) {
      // What held up a grant may have ended with the last view, and nobody asks for another.
      parts.forwarder.hail();
    }
    parts.ownLoss.tick();
    parts.sentinel.tick(parts.ownLoss.standsAside());
    // Peers that have all moved may know no address but those of their seeds.
    if (ticks % CHORE_TICKS == 0 && (parts.proposer.warm() || (self.seated() && !inTouch()))) {
      parts.sponsor.beckonMissingSeeds();
    }
  }

  private boolean anyStopPlanned() {
    return self.view().members().stream().anyMatch(member -> member.plannedStop().requested());
  }

  @Override
  public boolean slow() {
    return parts.sluggishness.slow()
        || (self.admitted() && (self.member().silent() || self.member().resting()));
  }

  @Override
  public boolean relieved() {
    return self.admitted() && self.member().relieved();
  }

  @Override
  public void synced(long tookMs) {
    parts.meter.synced(tookMs);
  }

  private void watchSuspects(long elapsedMs) {
    if (!parts.standing.adrift()) {
      parts.removalPolicy.advanceClock(Math.min(elapsedMs, 2 * Heartbeats.TICK_MS));
    }
    if (self.firstVoter()) {
      parts.removalPolicy.probeSilent();
    }
    if ((self.firstVoter() || ticks % REMINDER_TICKS == 0) && parts.removalPolicy.anyOverdue()) {
      parts.forwarder.hail();
    }
  }

  @Override
  public void receive(PeerId from, MembershipMessage message) {
    if (heldUpBecause == null) {
      inbox.receive(from, message);
    }
  }

  @Override
  public void refused(Address address) {
    if (self.ended()) {
      return;
    }
    if (self.hasView()) {
      parts.forwarder.refused(address);
    }
    if (self.admitted()) {
      parts.heartbeats.refused(address);
      parts.checkIns.refused(address);
      parts.watchedWorkers.refused(address);
    } else {
      parts.joiner.refused(address);
    }
  }

  @Override
  public void need(PeerId member) {
    parts.heartbeats.need(member);
  }

  @Override
  public void doubt(List<PeerId> peers) {
    parts.sentinel.tell(peers);
  }

  @Override
  public void heardOf(long epoch, PeerId member) {
    parts.feed.heardOfSoon(epoch, member);
  }

  @Override
  public void found(Founding founding, Reply<View> reply) {
    if (mayLead(reply)) {
      parts.operator.found(founding, reply);
    }
  }

  /** Whether this peer can found or recover a pool. */
  private boolean mayLead(Reply<?> orElse) {
    if (self.workerOnly()) {
      orElse.fail(
          new ApiError(
              ApiError.Code.INVALID, "this peer is worker-only; give the --url of a stable peer"));
      return false;
    }
    if (heldUpBecause != null) {
      orElse.fail(new ApiError(ApiError.Code.UNAVAILABLE, heldUpBecause));
    }
    return heldUpBecause == null;
  }

  @Override
  public void propose(Amendment amendment) {
    if (self.admitted()) {
      parts.forwarder.submit(new Amend(amendment));
    }
  }

  @Override
  public void refresh(Reply<View> reply) {
    if (self.admitted() && !self.ended()) {
      parts.refresher.refresh(reply);
    } else {
      reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, parts.joiner.waitingFor()));
    }
  }

  @Override
  public void makeRoom(int bytes, Reply<View> reply) {
    parts.roomMaker.makeRoom(bytes, reply);
  }

  @Override
  public void testDisk() {
    self.disk().touch();
  }

  @Override
  public void stepDownIfUnwritable() {
    if (self.admitted()) {
      parts.standing.stepDownIfUnwritable();
    }
  }

  @Override
  public boolean steppingDown() {
    return parts.standing.steppingDown();
  }

  @Override
  public void drain() {
    parts.standing.drain();
  }

  @Override
  public void stop() {
    parts.standing.stop();
  }

  @Override
  public void leave() {
    parts.standing.leave();
  }

  @Override
  public boolean mayBeListed() {
    return !self.disk().unused() || parts.joiner.applied();
  }

  @Override
  public long formerPool() {
    return self.disk().formerPool();
  }

  @Override
  public List<Long> refoundedFrom() {
    return self.disk().refoundedFrom();
  }

  @Override
  public long pool() {
    return self.pool();
  }

  @Override
  public boolean drained() {
    return inbox.dismissedAsDrained
        || parts.standing.drainEndsWithRemoval()
        || (self.hasView() && new LeaveRules(self.view()).drained(self.id()));
  }

  @Override
  public boolean halting() {
    return parts.standing.adrift() || new LeaveRules(self.view()).halting();
  }

  @Override
  public boolean inTouch() {
    return inTouchForMs() > 0;
  }

  @Override
  public long inTouchForMs() {
    return self.ended() ? 0 : parts.standing.inTouchForMs();
  }

  @Override
  public boolean strainedBySuspects() {
    return Quorums.strainedBySuspects(
        self.view(), voter -> parts.liveness.unheardSinceJoining(voter.id()));
  }

  @Override
  public void resign() {
    parts.standing.resign();
  }

  @Override
  public @Nullable Outlook outlookIfCutOff() {
    return parts.standing.outlookIfCutOff();
  }

  @Override
  public List<String> waitingFor() {
    if (heldUpBecause != null) {
      return List.of(heldUpBecause);
    }
    List<String> reasons =
        new ArrayList<>(
            self.admitted() ? parts.standing.waitingFor() : List.of(parts.joiner.waitingFor()));

    parts.proposer.waitingFor().ifPresent(reasons::add);
    if (self.disk().hung()) {
      reasons.add(
          "This peer's disk hangs, so it takes no part in the pool until the disk answers. Check the disk.");
    } else if (self.disk().stalled()) {
      reasons.add(
          "This peer cannot write its membership state, so it cannot agree to changes of the pool. Free some space on its disk; its log has the error.");
    }
    return List.copyOf(reasons);
  }

  @Override
  public void forceRecovery(boolean confirmed, AuditStamp stamp, Reply<String> whatCouldBeLost) {
    if (mayLead(whatCouldBeLost)) {
      parts.operator.forceRecovery(confirmed, stamp, whatCouldBeLost);
    }
  }
}
