package dev.allot.membership.detector;

import dev.allot.env.PacketLoss;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition;
import dev.allot.view.Member;
import dev.allot.view.Member.Probation;
import dev.allot.view.ProbationChange;
import dev.allot.view.ReplicaSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Puts this peer on probation while it loses many packets, or while its disk hangs and another's
 * stop may count on it. The sentinels end that of a stable peer, and a worker ends its own.
 */
public final class OwnLoss {
  private static final long ASK_AGAIN_MS = 1000;
  private static final long SLOW_WRITE_MS = 2000;

  private final Self self;
  private final Consumer<Petition> submit;
  private boolean standsAside;
  private boolean stopIsNear;
  private long testDiskAtMs = Long.MIN_VALUE;
  private long askAtMs = Long.MIN_VALUE;

  public OwnLoss(Self self, Consumer<Petition> submit) {
    this.self = self;
    this.submit = submit;
  }

  public boolean standsAside() {
    return standsAside;
  }

  public void tick() {
    boolean stoodAside = standsAside;
    boolean lossy = self.loss() == PacketLoss.Degree.HEAVY;
    standsAside = (lossy || diskFailsAStop()) && (self.workerOnly() || canBeSpared());
    if (standsAside && !stoodAside) {
      self.log(
          lossy
              ? "this peer loses many packets, so it asks to be given no work; check its network"
              : "this peer's disk hangs, so it asks that no stop count on it; check its disk");
    }
    if (standsAside == self.member().silent()) {
      askAtMs = self.nowMs();
    } else if ((standsAside || self.workerOnly()) && self.nowMs() >= askAtMs) {
      askAtMs = self.nowMs() + ASK_AGAIN_MS;
      Probation stage = standsAside ? Probation.SILENT : Probation.NONE;
      submit.accept(
          new Petition.Amend(new ProbationChange(List.of(self.id()), stage, self.wallMs())));
    }
  }

  /** A turn lasts at least 5 s, and a hang would otherwise take 30 s to show, or never. */
  private boolean diskFailsAStop() {
    if (self.nowMs() >= testDiskAtMs) {
      testDiskAtMs = self.nowMs() + ASK_AGAIN_MS;
      stopIsNear =
          !self.workerOnly()
              && self.view().roster().stable().stream()
                  .filter(peer -> !peer.id().equals(self.id()))
                  .map(Member::plannedStop)
                  .anyMatch(stop -> stop.hasTurn() && !stop.granted());
      if (stopIsNear) {
        self.disk().touch();
      }
    }
    return stopIsNear && self.disk().busyMs() >= SLOW_WRITE_MS;
  }

  private boolean canBeSpared() {
    List<Member> stable = self.view().roster().stable();
    return stable.size() > ReplicaSet.COPIES
        && stable.stream().filter(peer -> peer.silent() && !peer.id().equals(self.id())).count()
            < Probation.few(stable.size());
  }
}
