package dev.allot.membership.rules;

import dev.allot.env.PeerId;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import dev.allot.view.ReplicaSet;
import dev.allot.view.View;
import dev.allot.view.plan.ReplicaPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * When a member may go. One that drains may be wiped afterwards, so nothing may depend on its disk.
 * One that stops keeps its disk, and only spares the pool a failover. The proposer applies these
 * rules, as peers that judged themselves could each count on the others to stay.
 */
public record LeaveRules(AgreedView view) {
  /** Whether the view lets the member go, once its own tasks are over. */
  public boolean mayGo(Member member) {
    if (member.state() != State.DRAINING) {
      return false;
    }
    if (member.workerOnly()) {
      return true;
    }
    return member.stopping()
        ? !halting() && holdings(member).allMatch(set -> handedOver(set, member))
        : staying().count() >= ReplicaSet.COPIES && holdings(member).findAny().isEmpty();
  }

  /** A suspect may yet be restored, so it is waited for. */
  private boolean handedOver(ReplicaSet set, Member member) {
    return set.steady()
        ? !set.seated(member.id())
        : set.whole() && heirs().limit(ReplicaSet.COPIES).allMatch(heir -> set.seated(heir.id()));
  }

  /** Whether the pool cannot work without the members that are stopping, or have just stopped. */
  public boolean halting() {
    return halting(view);
  }

  public static boolean halting(View view) {
    return halting(view.roster().stable(), view.voters().size());
  }

  static boolean halting(List<Member> members, int voters) {
    return members.stream().anyMatch(Member::stopping)
        && !Headcount.afterStopOf(Member::stopping, members, voters).works();
  }

  /** Whether that incarnation was let go after a drain, so that its disk is not needed. */
  public boolean drained(PeerId id) {
    return view.gone().stream().anyMatch(gone -> gone.id().equals(id) && gone.drains());
  }

  /** What holds up the members that want to go, in sentences for an operator. */
  public List<String> waitingFor() {
    List<String> reasons = new ArrayList<>();
    if (halting()) {
      reasons.add(
          "The pool cannot work without the peers that are stopping, or have stopped, so all its peers are cordoned. A stopping peer exits once the running tasks have ended, or its grace has. Start it again, or add a peer.");
    }
    List<Member> draining = view.roster().stable().stream().filter(Member::drains).toList();
    List<Member> holding =
        draining.stream().filter(member -> holdings(member).findAny().isPresent()).toList();
    if (!draining.isEmpty() && staying().count() < ReplicaSet.COPIES) {
      reasons.add(
          "The drain of %s waits, as each shard needs 3 peers that stay, and there are only %d. Add a peer, or start those that are down."
              .formatted(names(draining), staying().count()));
    } else if (!holding.isEmpty() && heirs().count() < ReplicaSet.COPIES) {
      reasons.add(
          "The drain of %s waits, as fewer than 3 of the peers that stay have room on their disks. Free some space, or add a peer."
              .formatted(names(holding)));
    }
    return reasons;
  }

  /** Whether the peer's disk has a vote or a shard, which it could not serve as a worker. */
  public boolean needsDiskOf(Member peer) {
    return view.voterOn(peer.disk()) != null || holdings(peer).findAny().isPresent();
  }

  /** The shards that may still need the member's disk. */
  public Stream<ReplicaSet> holdings(Member member) {
    return view.shards().sets().stream().filter(set -> set.lists(member));
  }

  private Stream<Member> staying() {
    return view.roster().stable().stream().filter(member -> member.state() == State.UP);
  }

  private Stream<Member> heirs() {
    return view.roster().stable().stream()
        .filter(member -> !member.stopping())
        .filter(member -> ReplicaPlacement.mayInherit(member, view.shards().room(member.id())));
  }

  private static String names(List<Member> members) {
    return members.size() == 1 ? members.getFirst().name() : members.size() + " peers";
  }
}
