package dev.allot.view.plan;

import static com.google.common.base.Preconditions.checkArgument;

import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides who holds each shard in the next view. It is a pure function of its arguments.
 *
 * <p>A replica that cannot serve is replaced at once. Every other move waits until its set is
 * whole, swaps one replica, and happens only if it spreads the duties better. None happens while a
 * set waits for an absent disk, as the load is uneven only until that is back.
 */
public final class ShardPlanner {
  private final long epoch;
  private final List<SetDraft> drafts;
  private final ReplicaPlacement placement;
  private final Succession succession;
  private final Absences absences;

  private ShardPlanner(
      List<SetDraft> drafts,
      Collection<Member> members,
      Set<PeerId> sidelined,
      Map<PeerId, Room> rooms,
      long epoch,
      int level) {
    this.epoch = epoch;
    absences = new Absences(members, sidelined, rooms, level);
    this.drafts = drafts;
    succession = new Succession(members);
    this.placement = new ReplicaPlacement(members, sidelined, rooms, drafts);
  }

  public static ShardTable founding(int shards, Collection<Member> members, long epoch) {
    checkArgument(members.size() >= ReplicaSet.COPIES, "a pool needs at least 3 peers");
    ReplicaSet vacant = ReplicaSet.founding(epoch, List.of());
    List<SetDraft> drafts =
        IntStream.range(0, shards).mapToObj(s -> new SetDraft(s, vacant)).toList();
    ReplicaPlacement placement = new ReplicaPlacement(members, Set.of(), Map.of(), drafts);
    drafts.forEach(placement::found);
    boolean moved = true;
    while (moved) {
      moved = false;
      for (SetDraft draft : drafts) {
        moved |= placement.improveAtOnce(draft);
      }
    }
    new Ownership(drafts, drafts, new Succession(members)).spread();
    return new ShardTable(
        drafts.stream().map(draft -> ReplicaSet.founding(epoch, draft.seats())).toList(),
        List.of());
  }

  /** Returns {@code previous} itself if nothing changes, and keeps unchanged sets' objects. */
  public static ShardTable next(
      ShardTable previous,
      Collection<Member> members,
      List<ShardAmendment> amendments,
      long newEpoch,
      int level) {
    Map<NodeId, Member> newDisks =
        members.stream()
            .filter(Member::newDisk)
            .collect(Collectors.toMap(Member::node, member -> member, (one, _) -> one));
    Map<Long, Member> byDisk =
        members.stream().collect(Collectors.toMap(Member::disk, member -> member, (one, _) -> one));
    List<SetDraft> drafts =
        IntStream.range(0, previous.count())
            .mapToObj(s -> new SetDraft(s, previous.set(s).withReplacements(byDisk, newDisks)))
            .toList();
    Set<PeerId> sidelined = new TreeSet<>(previous.sidelined());
    Map<PeerId, Room> rooms = new TreeMap<>();
    previous.tightDisks().forEach(disk -> rooms.put(disk.member(), disk.room()));
    for (ShardAmendment amendment : amendments) {
      int shard = amendment.shard();
      if (shard >= 0 && shard < drafts.size() && previous.set(shard).term() == amendment.term()) {
        amend(drafts.get(shard), amendment, sidelined, rooms, members.size());
      }
    }
    Predicate<PeerId> gone = id -> members.stream().noneMatch(member -> member.id().equals(id));
    sidelined.removeIf(gone);
    List<ShardTable.TightDisk> tightDisks =
        rooms.entrySet().stream()
            .filter(disk -> disk.getValue() != Room.AMPLE && !gone.test(disk.getKey()))
            .map(disk -> new ShardTable.TightDisk(disk.getKey(), disk.getValue()))
            .toList();
    List<ReplicaSet> sets =
        new ShardPlanner(drafts, members, sidelined, rooms, newEpoch, level).plan();
    ShardTable next = new ShardTable(sets, List.copyOf(sidelined), tightDisks);
    return next.equals(previous) ? previous : next;
  }

  private static void amend(
      SetDraft draft,
      ShardAmendment amendment,
      Set<PeerId> sidelined,
      Map<PeerId, Room> rooms,
      int members) {
    switch (amendment) {
      case ShardAmendment.Whole _ -> draft.markWhole();
      case ShardAmendment.Steady _ -> draft.markSteady();
      case ShardAmendment.EndGrace _ -> draft.endGrace();
      case ShardAmendment.Lacks lacks -> draft.markLacking(lacks.replica());
      case ShardAmendment.Sideline sideline -> {
        if (sideline.broken() || sidelined.size() < ShardTable.mostSidelined(members)) {
          sidelined.add(sideline.replica());
        }
      }
      case ShardAmendment.Reinstate reinstate -> sidelined.remove(reinstate.member());
      case ShardAmendment.DiskRoom disk -> rooms.put(disk.member(), disk.room());
      case ShardAmendment.Quarantine stop -> draft.quarantine(stop.error());
      case ShardAmendment.Waiting waiting ->
          draft.markWaiting(waiting.reason(), waiting.bestDisks());
      case ShardAmendment.Force _ -> draft.force();
    }
  }

  private List<ReplicaSet> plan() {
    drafts.forEach(placement::repair);
    boolean awaiting = drafts.stream().map(this::finish).anyMatch(Absences::displaced);
    new Ownership(drafts, movable(), succession).introduce();
    // In order of reversed bits, so that a newcomer's shards are far apart and serve many lanes.
    movable().stream()
        .filter(_ -> !awaiting)
        .sorted(
            Comparator.comparing(draft -> Integer.reverse(draft.shard()), Integer::compareUnsigned))
        .forEach(placement::improveGently);
    Ownership ownership = new Ownership(drafts, movable(), succession);
    drafts.stream()
        .filter(draft -> draft.needsOwner() || succession.shouldTakeOver(draft))
        .forEach(ownership::appoint);
    if (succession.calm() && drafts.stream().noneMatch(this::moving)) {
      ownership.spread();
    }
    return drafts.stream().map(this::finish).toList();
  }

  private ReplicaSet finish(SetDraft draft) {
    return absences.judge(draft.base(), draft.finish(epoch));
  }

  private List<SetDraft> movable() {
    return drafts.stream().filter(draft -> draft.settled() && placement.allFit(draft)).toList();
  }

  /** Owners that were evened out while sets still move would have to be evened out again. */
  private boolean moving(SetDraft draft) {
    return draft.changed()
        || (!draft.settled() && placement.allFit(draft) && draft.base().waiting() == null);
  }
}
