package dev.allot.worker;

import dev.allot.task.Clearance;
import dev.allot.task.Preemption;
import dev.allot.task.Victim;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Works out the part of a peer's price that says what evictions could free. */
final class Clearances {
  private Clearances() {}

  /**
   * Null if no task is preemptible.
   *
   * @param free the slots and devices that no task has, with all of the peer's memory
   * @param countedMb the memory that a task keeps from the newcomer
   */
  static @Nullable Clearance of(
      Collection<Tenant> tasks, Clearance.Space free, ToLongFunction<Tenant> countedMb) {
    if (tasks.stream().allMatch(task -> task.preemption() == Preemption.FORBIDDEN)) {
      return null;
    }
    Clearance.Space coming = free;
    long takenMb = 0;
    boolean underWay = false;
    List<Clearance.Candidate> candidates = new ArrayList<>();
    for (Tenant task : tasks) {
      var its =
          new Clearance.Space(
              task.paused() ? 0 : task.slots(),
              task.guaranteed() ? task.slots() : 0,
              countedMb.applyAsLong(task),
              task.devices());
      takenMb += its.memoryMb();
      Victim victim = task.asVictim();
      if (victim != null) {
        candidates.add(new Clearance.Candidate(victim, its));
      } else if (task.preemption() == Preemption.UNDER_WAY) {
        coming = coming.plus(its);
        underWay = true;
      }
    }
    candidates.sort(Comparator.comparingLong(each -> each.victim().ageMs()));
    return new Clearance(
        coming.plus(new Clearance.Space(0, 0, -takenMb, Map.of())), underWay, candidates);
  }
}
