package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.CONSERVATION;
import static dev.allot.sim.check.Promise.ONE_RESULT;
import static dev.allot.sim.check.Promise.PLACEMENT;
import static dev.allot.sim.check.Promise.RECOVERY;
import static dev.allot.sim.check.Promise.SUSPENSION;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Objects;

/** Holds a task's result and its charge to the runs that the workers recorded. */
final class ResultCheck {
  private static final int TIME_LIMIT_EXIT_CODE = 124;
  private static final int MOST_EVICTIONS = 10;

  private ResultCheck() {}

  static void check(TaskStory story, Task.State state, Result result, boolean cancelAsked) {
    switch (state) {
      case CANCELLED -> ONE_RESULT.require(cancelAsked, "nobody cancelled %s", story);
      case LOST ->
          ONE_RESULT.require(
              Boolean.TRUE.equals(story.request().atMostOnce()), "%s was dropped as lost", story);
      default ->
          ONE_RESULT.require(
              story.runs.stream().anyMatch(run -> gave(run, result)),
              "no run of %s gave %s",
              story,
              result);
    }
    if (state == Task.State.SUCCEEDED || state == Task.State.FAILED) {
      RECOVERY.require(
          story.runs.stream().allMatch(run -> run.attempt <= result.attempt()),
          "%s took its result from the superseded attempt %d",
          story,
          result.attempt());
      story.runs.stream()
          .filter(run -> gave(run, result))
          .forEach(run -> checkTime(story, run, result));
    }
    checkCharge(story, state, result);
    checkEvictions(story, state, result);
  }

  /** An evicted run gives no result, and no task is evicted for ever or against its wish. */
  private static void checkEvictions(TaskStory story, Task.State state, Result result) {
    List<TaskStory.Run> stopped = story.runs.stream().filter(run -> run.stopped).toList();
    int most =
        Boolean.TRUE.equals(story.request().preemptible())
            ? Math.min(stopped.size(), MOST_EVICTIONS)
            : 0;
    ONE_RESULT.require(
        result.evictions() == null || result.evictions() <= most,
        "%s was evicted %s times",
        story,
        result.evictions());
    ONE_RESULT.require(
        stopped.stream().filter(run -> run.takenForEvicted).count()
            <= Objects.requireNonNullElse(result.evictions(), 0),
        "%s started again after a stop that its result does not count as an eviction",
        story);
    boolean byItself =
        (state == Task.State.SUCCEEDED || state == Task.State.FAILED)
            && !Objects.equals(result.exitCode(), TIME_LIMIT_EXIT_CODE);
    ONE_RESULT.require(
        !byItself || stopped.stream().noneMatch(run -> gave(run, result)),
        "%s took its result from attempt %d, which was cut short",
        story,
        result.attempt());
  }

  private static void checkTime(TaskStory story, TaskStory.Run run, Result result) {
    long ranMs = run.ranMicros() / 1000;
    Long sleepMs = story.request().sleepMs();
    if (Objects.equals(result.exitCode(), TIME_LIMIT_EXIT_CODE)) {
      long countedMs = run.limitedMicros() / 1000;
      SUSPENSION.require(
          countedMs >= story.timeLimitMs, "%s met its time limit after %d ms", story, countedMs);
    } else if (sleepMs != null && Objects.equals(result.exitCode(), 0)) {
      SUSPENSION.require(ranMs >= sleepMs, "%s slept %d ms, but ran %d", story, sleepMs, ranMs);
      PLACEMENT.require(sleepMs <= story.timeLimitMs, "%s ran past its time limit", story);
    }
  }

  /** A task pays for its recorded run, and for its failed attempts, and for each only once. */
  private static void checkCharge(TaskStory story, Task.State state, Result result) {
    boolean mayRetry = story.request().retries() != null;
    long mostMs =
        story.runs.stream()
            .filter(run -> run.endMicros >= 0 && (mayRetry || run.attempt == result.attempt()))
            .mapToLong(TaskStory.Run::slotMs)
            .sum();
    long leastMs =
        state == Task.State.SUCCEEDED
            ? lengthMs(story.request())
                * story.request().slotsOrDefault()
                * requireNonNullElse(story.request().machines(), 1)
            : 0;
    CONSERVATION.require(
        leastMs <= result.chargedMs() && result.chargedMs() <= mostMs,
        "%s was charged %d, not from %d to %d",
        story,
        result.chargedMs(),
        leastMs,
        mostMs);
  }

  /** However it is slowed, a task that succeeds has done all its work. */
  private static long lengthMs(TaskRequest request) {
    List<String> command = request.command();
    if (command == null) {
      return requireNonNull(request.sleepMs());
    }
    return command.size() == 2 ? (long) (Double.parseDouble(command.getLast()) * 1000) : 0;
  }

  private static boolean gave(TaskStory.Run run, Result result) {
    return run.attempt == result.attempt()
        && run.peer.toString().equals(result.peer())
        && run.endMicros >= 0;
  }
}
