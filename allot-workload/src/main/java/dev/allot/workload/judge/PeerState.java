package dev.allot.workload.judge;

import dev.allot.workload.dues.TaskKind;
import dev.allot.workload.format.Workload.Group;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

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

  /** How many more such tasks it has devices for, if the runs that are gone gave theirs back. */
  double devicesFor(TaskKind.Needs needs, Predicate<Occupant> gone) {
    double tasks = Double.POSITIVE_INFINITY;
    for (Map.Entry<String, Integer> need : needs.devices().entrySet()) {
      int free = group.devices().getOrDefault(need.getKey(), 0);
      for (Occupant run : runs) {
        free -= gone.test(run) ? 0 : run.profile.needs().devices().getOrDefault(need.getKey(), 0);
      }
      tasks = Math.min(tasks, Math.floor((double) Math.max(0, free) / need.getValue()));
    }
    return tasks;
  }

  /** Whether a run is paused as it grows, where not all could reach their limits. */
  boolean pausedForMemory() {
    return runs.stream()
            .anyMatch(run -> run.paused() && run.profile.firstMb() < run.profile.lastMb())
        && runs.stream().mapToDouble(run -> run.profile.needs().limitMbOn(group)).sum()
            > (double) group.memoryMbOrDefault();
  }
}
