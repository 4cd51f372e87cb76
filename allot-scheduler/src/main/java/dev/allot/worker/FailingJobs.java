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
  private static final int CHRONIC = 4;

  /** A job that has worked here has had many chances of a run of bad luck. */
  private static final int CHRONIC_AFTER_SUCCESS = 8;

  private static final int MAX_JOBS = 1_000;

  private final LinkedHashMap<Job, Streak> streaks =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private record Job(long lane, @Nullable String name) {
    static Job of(Assignment assignment) {
      return new Job(assignment.team().serial(), assignment.spec().job().name());
    }
  }

  private static final class Streak {
    int failures;
    boolean everSucceeded;
  }

  boolean shouldWarn(Assignment assignment) {
    Streak streak = streaks.get(Job.of(assignment));
    return streak != null && !assignment.warned() && streak.failures >= WARN_AFTER;
  }

  /** Answers whether this is a failure, and the latest of too many to be bad luck. */
  boolean note(Assignment assignment, Outcome outcome) {
    Streak streak = streaks.computeIfAbsent(Job.of(assignment), _ -> new Streak());
    if (streaks.size() > MAX_JOBS) {
      streaks.pollFirstEntry();
    }
    boolean failed = outcome.kind() == Outcome.Kind.RAN && outcome.ending() == Task.State.FAILED;
    if (failed && assignment.attempt() == 1) {
      return ++streak.failures >= (streak.everSucceeded ? CHRONIC_AFTER_SUCCESS : CHRONIC);
    }
    if (outcome.ending() == Task.State.SUCCEEDED) {
      streak.failures = 0;
      streak.everSucceeded = true;
    }
    return false;
  }
}
