package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.PLACEMENT;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.membership.rules.Quorums;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Every life of a cordoned peer is cordoned, and it starts nothing once it has heard so. */
public final class CordonCheck implements Observer {
  private final Set<PeerId> cordoned = new HashSet<>();

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled(AgreedView view)) {
      Member self = view.member(peer);
      cordoned.remove(peer);
      if (self != null) {
        boolean due =
            view.poolConfig().cordons(self) || self.plannedStop().hasTurn() || mustHalt(view);
        PLACEMENT.require(self.cordoned() == due, "%s has lost track of %s", view, self);
        if (self.cordoned()) {
          cordoned.add(peer);
        }
      }
    }
  }

  /**
   * Whether the pool cannot work without its stopping peers. It needs three disks, most of the
   * members that stay, and most of eight seats if it has had so many. Asking the product would let
   * a wrong halt pass.
   */
  private static boolean mustHalt(AgreedView view) {
    List<Member> staying =
        view.roster().stable().stream().filter(member -> !member.stopping()).toList();
    long working = staying.stream().filter(each -> each.state() != Member.State.SUSPECT).count();
    return staying.size() < view.roster().stable().size()
        && (working < 3
            || 2 * working <= Math.min(staying.size(), Quorums.MAX)
            || (view.voters().size() >= 8 && working < 5));
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    PLACEMENT.require(!cordoned.contains(peer), "%s is cordoned, and started %s", machine, taskId);
  }
}
