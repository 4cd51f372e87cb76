package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.LEVEL;

import dev.allot.codec.NewPart;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.membership.message.MembershipFact;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.Map;

/**
 * Simulated peers all run one build, and so could read anything. This stands in for the earlier
 * release, which could not.
 */
public final class LevelCheck implements Observer {
  private final Map<PeerId, View> firstAtItsLevel = new HashMap<>();
  private int highestAgreed;

  public LevelCheck(int foundingLevel) {
    highestAgreed = foundingLevel;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled(AgreedView view)) {
      agreed(view);
      firstAtItsLevel.merge(
          peer, view, (first, next) -> next.level() > first.level() ? next : first);
    } else if (fact instanceof MembershipFact.RecoveryForced(AgreedView view)) {
      // The operator's word stands for a quorum, and may keep a finish that nobody had installed.
      agreed(view);
    } else if (fact instanceof MembershipFact.ViewStored(long epoch)) {
      int stamp = machine.disk().stamp();
      LEVEL.require(stamp <= highestAgreed, "%s is stamped %d, which no view has", machine, stamp);
      View first = firstAtItsLevel.get(peer);
      LEVEL.require(
          first == null || epoch < first.epoch() || stamp >= first.level(),
          "%s stored epoch %d under the stamp %d",
          machine,
          epoch,
          stamp);
    }
  }

  private void agreed(AgreedView view) {
    highestAgreed = Math.max(highestAgreed, view.level());
    for (Member member : view.members()) {
      LEVEL.require(
          member.release().speaks(view.level()),
          "%s is at level %d, and has %s",
          view,
          view.level(),
          member);
    }
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    check(envelope.body());
  }

  /** Fails if a peer must not send or store this yet. */
  public void check(Object value) {
    NewPart part =
        highestAgreed < Release.OWN.highestLevel() ? NewPart.in(value, highestAgreed) : null;
    if (part != null) {
      throw LEVEL.broken(
          "a %s is sent or stored at level %d, with %s",
          value.getClass().getSimpleName(), highestAgreed, part);
    }
  }
}
