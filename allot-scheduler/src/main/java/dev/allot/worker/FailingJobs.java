package dev.allot.worker;

import dev.allot.api.Task;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The jobs whose latest tasks have failed on this worker. A job's shards cannot see each other's
 * failures, so the worker tells each of them, before it fails their tasks too.
 */
final class FailingJobs {
  private static final int WARN_AFTER = 2;
  private static final int MAX_JOBS = 100;

  private final LinkedHashMap<Job, Integer> streaks = new LinkedHashMap<>();

  private record Job(long lane, @Nullable String name) {
    static Job of(Assignment assignment) {
      return new Job(assignment.team().serial(), assignment.request().job());
    }
  }

  boolean shouldWarn(Assignment assignment) {
    return !streaks.isEmpty()
        && !assignment.warned()
        && streaks.getOrDefault(Job.of(assignment), 0) >= WARN_AFTER;
  }

  void note(Assignment assignment, Outcome outcome) {
    boolean failed = outcome.kind() == Outcome.Kind.RAN && outcome.ending() == Task.State.FAILED;
    if (failed && assignment.attempt() == 1) {
      streaks.merge(Job.of(assignment), 1, Integer::sum);
      if (streaks.size() > MAX_JOBS) {
        streaks.pollFirstEntry();
      }
    } else if (outcome.ending() == Task.State.SUCCEEDED && !streaks.isEmpty()) {
      streaks.remove(Job.of(assignment));
    }
  }
}
