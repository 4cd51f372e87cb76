package dev.allot.sim.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.membership.message.MembershipFact;
import dev.allot.membership.rules.Quorums;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Censor;
import dev.allot.view.Decree;
import dev.allot.view.Excerpt;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Holds every view that any peer adopts to one history, and knows who has been removed in it. */
public final class ViewCheck implements Observer {
  /** Far more than any trial needs. */
  private static final int MOST_VIEWS = 5000;

  private final Consumer<View> onNewView;
  private final Map<Long, Long> chosenByEpoch = new HashMap<>();
  private final TreeMap<Long, AgreedView> views = new TreeMap<>();
  private final Map<PeerId, Long> lastEpochAsMember = new HashMap<>();

  /** Removed incarnations that a forced view lists again. They must stay suspects, and so idle. */
  private final Set<PeerId> revived = new HashSet<>();

  private final Map<Machine, Long> storedEpochs = new HashMap<>();

  /** Every state of every leaf, by the path that its tasks were sent to. */
  private final SetMultimap<String, Leaf> leaves = HashMultimap.create();

  /** One state of a lane. */
  record Leaf(int id, long serial, boolean passedOn, boolean stranded) {}

  public ViewCheck(Consumer<View> onNewView) {
    this.onNewView = onNewView;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    switch (fact) {
      case MembershipFact.DecreeChosen(Decree decree) ->
          chosen(machine, decree.epoch(), decree.id());
      case MembershipFact.RecoveryForced(AgreedView view) -> {
        chosen(machine, view.epoch(), view.id());
        // It goes on from the last view that a disk still has, which may be from before a removal.
        view.members().stream().map(Member::id).filter(this::removed).forEach(revived::add);
      }
      case MembershipFact.ViewInstalled(AgreedView view) -> installed(machine, view);
      case MembershipFact.ViewStored(long epoch) -> storedEpochs.merge(machine, epoch, Math::max);
      default -> {}
    }
  }

  private void chosen(Machine machine, long epoch, long viewId) {
    Long earlier = chosenByEpoch.putIfAbsent(epoch, viewId);
    Promise.AGREEMENT.require(
        earlier == null || earlier == viewId,
        "%s chose a second view for epoch %d",
        machine,
        epoch);
  }

  private void installed(Machine machine, AgreedView view) {
    Promise.AGREEMENT.require(
        Objects.equals(chosenByEpoch.get(view.epoch()), view.id()),
        "%s adopted a view for epoch %d that was not chosen",
        machine,
        view.epoch());
    if (view.isExcerpt()) {
      AgreedView whole = requireNonNull(views.get(view.epoch()));
      Promise.AGREEMENT.require(
          Excerpt.of(whole).equals(Excerpt.of(view))
              && (machine.credential() == null
                      ? whole.poolConfig()
                      : Censor.censored(
                          whole.poolConfig(), Iterables.find(view.members(), Member::workerOnly)))
                  .equals(view.poolConfig())
              && view.members().stream()
                  .allMatch(member -> member.equals(whole.member(member.id()))),
          "%s has a wrong excerpt of epoch %d",
          machine,
          view.epoch());
      return;
    }
    AgreedView known = views.putIfAbsent(view.epoch(), view);
    if (known == null) {
      onNewView.accept(view);
      Promise.PROGRESS.require(views.size() <= MOST_VIEWS, "views change without end");
      noteMembers(view);
      requireSeats(view);
      requireWorkersHoldNothing(view);
      noteLanes(view.poolConfig().lanes());
    } else {
      Promise.AGREEMENT.require(
          known.members().equals(view.members())
              && known.shards().equals(view.shards())
              && known.poolConfig().equals(view.poolConfig()),
          "%s derived a different view from the decree of epoch %d",
          machine,
          view.epoch());
    }
  }

  private void noteMembers(View view) {
    Long previousEpoch = views.lowerKey(view.epoch());
    for (Member member : view.members()) {
      if (revived.contains(member.id()) && member.state() == Member.State.SUSPECT) {
        continue;
      }
      Long last = lastEpochAsMember.get(member.id());
      Promise.RECOVERY.require(
          last == null || previousEpoch == null || last >= previousEpoch,
          "%s was removed after epoch %d, but is back in epoch %d",
          member.id(),
          last,
          view.epoch());
      lastEpochAsMember.merge(member.id(), view.epoch(), Math::max);
    }
  }

  /**
   * A pool of few voters may need an operator, so no suspect loses its vote, unless it is stopping
   * and another peer gets that vote.
   */
  private void requireSeats(AgreedView view) {
    if (view.voters().size() == Quorums.MAX) {
      return;
    }
    AgreedView before = views.get(view.epoch() - 1);
    for (Member member : view.roster().stable()) {
      boolean keepsSeat =
          member.state() == Member.State.SUSPECT
              && before != null
              && before.voterIds().contains(member.id())
              && !(member.stopping() && wouldHaveGrownToFourOrEight(before, view));
      Promise.PROGRESS.require(
          view.voterIds().contains(member.id())
              || !(member.state() == Member.State.UP || keepsSeat),
          "%s has no vote in epoch %d",
          member.id(),
          view.epoch());
    }
  }

  private static boolean wouldHaveGrownToFourOrEight(AgreedView before, AgreedView view) {
    int seats = before.voters().size();
    int claims = view.roster().stable().size() + view.stoppedVoters().size();
    // A draining peer's seat may lapse in the same view, and nobody need take that.
    long drained =
        before.voterIds().stream()
            .filter(id -> !view.voterIds().contains(id))
            .map(view::member)
            .filter(
                peer -> peer != null && peer.state() == Member.State.DRAINING && !peer.stopping())
            .count();
    return view.voters().size() >= seats - drained
        && ((seats < 4 && claims >= 4) || (seats < 8 && claims >= 8));
  }

  private static void requireWorkersHoldNothing(AgreedView view) {
    Stream.concat(
            view.voterIds().stream(),
            view.shards().sets().stream().flatMap(set -> set.replicas().stream()))
        .map(view::member)
        .filter(Objects::nonNull)
        .forEach(
            member ->
                Promise.DURABILITY.require(
                    !member.workerOnly(),
                    "%s is worker-only, and has a seat in epoch %d",
                    member.id(),
                    view.epoch()));
  }

  private void noteLanes(LaneTree tree) {
    for (Lane leaf : tree.leavesWithin("")) {
      boolean passedOn = !leaf.path().equals(leaf.sentTo());
      leaves.put(
          leaf.sentTo(), new Leaf(leaf.id(), leaf.serial(), passedOn, tree.stranded(leaf.id())));
    }
  }

  /** For a pool that is restored from that one, whose members must all count as removed. */
  public void succeed(View original) {
    original.members().forEach(member -> lastEpochAsMember.put(member.id(), original.epoch()));
  }

  /** The check of a pool that is restored now. It also knows those that were removed earlier. */
  public ViewCheck successor() {
    ViewCheck next = new ViewCheck(_ -> {});
    next.lastEpochAsMember.putAll(lastEpochAsMember);
    return next;
  }

  /** The states of all the lanes that have had this name. */
  Set<Leaf> leavesNamed(String path) {
    return leaves.get(path);
  }

  /** The newest view that any peer has adopted. */
  public View latest() {
    return views.lastEntry().getValue();
  }

  /** The machines whose disks have ever synced the view of this epoch, or a later one. */
  public List<Machine> keepersOf(long epoch) {
    return storedEpochs.keySet().stream()
        .filter(disk -> storedEpochs.getOrDefault(disk, 0L) >= epoch)
        .toList();
  }

  public int fewestVotersSince(long epoch) {
    return views.tailMap(epoch).values().stream()
        .mapToInt(view -> view.voters().size())
        .min()
        .orElseThrow();
  }

  /** Whether some view from this epoch on takes no tasks for the lane. */
  boolean closedSince(String lane, long epoch) {
    return takesTasksSince(lane, epoch).anyMatch(open -> !open);
  }

  /** Whether such a view is followed by one that takes them. */
  boolean reopenedSince(String lane, long epoch) {
    return takesTasksSince(lane, epoch).dropWhile(open -> open).anyMatch(open -> open);
  }

  private Stream<Boolean> takesTasksSince(String path, long epoch) {
    return views.tailMap(epoch).values().stream()
        .map(view -> view.poolConfig().lanes().leaf(path))
        .map(lane -> lane != null && lane.open());
  }

  /** Whether some peer has adopted a view that no longer has this member. */
  public boolean removed(PeerId member) {
    return removedBy(member, views.lastKey());
  }

  boolean removedBy(PeerId member, long epoch) {
    return lastEpochAsMember.getOrDefault(member, epoch) < epoch;
  }
}
