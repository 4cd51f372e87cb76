package dev.allot.workload.judge;

import dev.allot.workload.format.Workload.Group;
import java.util.List;

/**
 * A live peer in a snapshot.
 *
 * @param sick a fault has struck it, or it is joining or leaving
 * @param aboutToStart the slots of the runs that start on it within a hand-over's time
 */
record PeerState(String address, Group group, boolean sick, int aboutToStart, List<Occupant> runs) {
  double idle() {
    double idle = group.slots();
    for (Occupant run : runs) {
      idle -= run.given();
    }
    return Math.max(0, idle);
  }

  /** Whether a run is paused as it grows, where not all could reach their limits. */
  boolean pausedForMemory() {
    return runs.stream()
            .anyMatch(run -> run.paused() && run.profile.firstMb() < run.profile.lastMb())
        && runs.stream().mapToDouble(run -> run.profile.needs().limitMbOn(group)).sum()
            > (double) group.memoryMbOrDefault();
  }
}
