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
 * Puts this peer on probation while it loses many packets. The sentinels end that of a stable peer,
 * and a worker ends its own.
 */
public final class OwnLoss {
  private static final long ASK_AGAIN_MS = 1000;

  private final Self self;
  private final Consumer<Petition> submit;
  private boolean standsAside;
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
    standsAside = self.loss() == PacketLoss.Degree.HEAVY && (self.workerOnly() || canBeSpared());
    if (standsAside && !stoodAside) {
      self.log("this peer loses many packets, so it asks to be given no work; check its network");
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

  private boolean canBeSpared() {
    List<Member> stable = self.view().roster().stable();
    return stable.size() > ReplicaSet.COPIES
        && stable.stream().filter(peer -> peer.silent() && !peer.id().equals(self.id())).count()
            < Probation.few(stable.size());
  }
}
