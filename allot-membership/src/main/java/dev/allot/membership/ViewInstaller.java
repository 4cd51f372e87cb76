package dev.allot.membership;

import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipFact.ViewInstalled;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import java.util.List;

/** The one place where this peer's view moves on, and where its incarnation ends. */
public final class ViewInstaller {
  private final Self self;
  private final Parts parts;
  private final Membership.Listener listener;

  public ViewInstaller(Self self, Parts parts, Membership.Listener listener) {
    this.self = self;
    this.parts = parts;
    this.listener = listener;
  }

  public void install(AgreedView next, List<Decree> steps) {
    boolean wasAdmitted = self.admitted();
    boolean wasSeated = self.seated();
    boolean sameMembers =
        wasAdmitted
            && self.view().roster().equals(next.roster())
            && self.view().voters().equals(next.voters());
    if (wasAdmitted) {
      parts.heartbeats.noteArrivals(self.view(), steps);
    }
    AgreedView before = self.hasView() ? self.view() : null;
    self.hold(next);
    parts.briefings.viewChanged(before, steps);
    self.observe(new ViewInstalled(next));
    self.disk().stamp(next.level());
    if (wasSeated || self.seated()) {
      self.disk().setView(next, steps);
    }
    parts.operator.viewChanged();
    parts.removalPolicy.viewChanged();
    parts.proposer.viewChanged();
    if (wasAdmitted && !self.admitted()) {
      end("epoch " + next.epoch() + " leaves this incarnation out");
      return;
    }
    if (!self.admitted() && parts.joiner.hopeless()) {
      // The next incarnation starts from the disk, and must not find the same stale view there.
      self.disk().whenDurable(() -> end("this incarnation's request to join has lapsed"));
      return;
    }
    parts.joiner.viewChanged();
    parts.acceptor.viewChanged();
    if (self.admitted()) {
      if (!wasAdmitted || !next.ancestry().restarts().equals(self.disk().ancestry().restarts())) {
        self.disk().setAncestry(next.ancestry());
      }
      if (!wasAdmitted) {
        parts.heartbeats.admitted();
        self.log("admitted as " + self.id() + " by epoch " + next.epoch());
      }
      if (!sameMembers) {
        membersChanged(steps);
      }
      parts.watchedWorkers.viewChanged(steps);
      parts.standing.viewChanged();
      listener.viewChanged(next);
      parts.refresher.answer();
    }
  }

  private void membersChanged(List<Decree> steps) {
    parts.liveness.viewChanged();
    parts.witnesses.membersChanged();
    parts.heartbeats.membersChanged();
    parts.checkIns.membersChanged();
    parts.watchedWorkers.membersChanged(steps);
    parts.sponsor.viewChanged();
    parts.proposer.membersChanged();
    parts.joiner.rememberContacts();
  }

  public void end(String why) {
    if (self.ended()) {
      return;
    }
    self.log(why);
    self.end();
    parts.refresher.failDueBy(Long.MAX_VALUE);
    parts.operator.incarnationEnded(why);
    listener.removed();
  }
}
