package dev.allot.view.plan;

import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ReplicaSet.Grace;
import dev.allot.view.Seat;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a set waits for the disks that have left it. A grace period begins only as a set
 * stops being whole, so no run of faults can prolong it. See journal/absent-peers.md.
 */
final class Absences {
  private static final int FROM_LEVEL = 7;

  /** A set lists its earlier ones until it is whole, and every view carries them. */
  private static final int MOST_TERMS = 32;

  private final Set<Long> serving = new HashSet<>();
  private final Set<Long> stopping = new HashSet<>();

  /** These wait for their shards to be whole without them. */
  private final Set<Long> givingUp = new HashSet<>();

  private final int level;

  /**
   * A peer that is sidelined as slow is absent, but one that is short of room must be rid of its
   * copies.
   */
  Absences(Collection<Member> members, Set<PeerId> sidelined, Map<PeerId, Room> rooms, int level) {
    this.level = level;
    for (Member member : members) {
      if (member.drains() || rooms.getOrDefault(member.id(), Room.AMPLE) != Room.AMPLE) {
        givingUp.add(member.disk());
      } else if (member.state() == Member.State.DRAINING) {
        stopping.add(member.disk());
      } else if (member.sound() && !sidelined.contains(member.id())) {
        serving.add(member.disk());
      }
    }
  }

  /** The planned set, with its grace period begun or ended if that is due. */
  ReplicaSet judge(ReplicaSet before, ReplicaSet planned) {
    if (before.whole() && !planned.whole() && level >= FROM_LEVEL) {
      ReplicaSet patient = planned.with(Grace.OPEN);
      return mayWait(patient) ? patient : planned;
    }
    return planned.inGrace() && !mayWait(planned) ? planned.with(Grace.OVER) : planned;
  }

  /** Whether seats have changed hands that are to change back, or have only just done so. */
  static boolean displaced(ReplicaSet set) {
    return set.inGrace() && (!set.absent().isEmpty() || set.seats().stream().anyMatch(set::mayLag));
  }

  private boolean mayWait(ReplicaSet set) {
    boolean holdsUpAStop =
        set.steady() && set.seats().stream().map(Seat::disk).anyMatch(stopping::contains);
    return !set.forced()
        && !holdsUpAStop
        && set.earlier().size() <= MOST_TERMS
        && set.seats().size() <= set.lastWhole().size()
        && set.absent().stream().allMatch(this::expectedBack)
        && set.everySeat().stream().map(Seat::disk).noneMatch(givingUp::contains);
  }

  /** One that serves and has no seat was moved on purpose. */
  private boolean expectedBack(Seat seat) {
    return !seat.forgotten() && seat.replacement() == 0 && !serving.contains(seat.disk());
  }
}
