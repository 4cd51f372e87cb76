package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import dev.allot.api.Explanation;
import dev.allot.api.Task;
import dev.allot.fair.Urgency;
import dev.allot.lane.Lane;
import dev.allot.shard.TaskQueue;
import dev.allot.task.Shape;
import dev.allot.task.TaskRef;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.Locale;

/** Says why a task waits. */
final class Explainer {
  private Explainer() {}

  static Explanation explainStarted(Task task) {
    if (task.state() == Task.State.RUNNING) {
      return say(
          Explanation.Cause.RUNNING,
          "It is with peer %s, on attempt %d.",
          requireNonNull(task.peers()).getLast(),
          task.attempts());
    }
    return say(
        Explanation.Cause.FINISHED,
        "It has finished: %s.",
        task.state().name().toLowerCase(Locale.ROOT));
  }

  static Explanation explain(
      Contender contender, TaskRef task, View view, PoolLoad load, CapPermits permits) {
    TaskQueue queue = contender.shard.tasks().queueOf(task);
    Shape shape = queue.key().shape();
    Lane lane = view.charter().lanes().get(contender.holder.lane());
    if (contender.paused) {
      return say(Explanation.Cause.PAUSED, "Lane %s is paused.", lane.path());
    }
    long eligible =
        view.members().stream()
            .filter(peer -> peer.state() == Member.State.UP && shape.fits(peer))
            .count();
    if (eligible == 0) {
      return say(
          Explanation.Cause.NO_ELIGIBLE_PEER,
          "None of the %d peers has %s.",
          view.members().size(),
          describe(shape));
    }
    long ahead = contender.shard.tasks().tasksAhead(task) * lane.shards().size();
    Lane cap = permits.blockingCap(contender, shape.slots());
    if (cap != null) {
      return say(
          Explanation.Cause.CAPPED,
          "Lane %s is capped at %d slots; this task needs %d, behind about %d tasks.",
          cap.path(),
          cap.cap(),
          shape.slots(),
          ahead);
    }
    if (!contender.shard.canFund(queue)) {
      return say(
          Explanation.Cause.NO_ALLOWANCE,
          "Shard %d has spent its allowance, and waits for the pool to mint more.",
          contender.shard.id());
    }

    return explainPlaceInLine(contender, lane, load.running(lane.id()), ahead, eligible);
  }

  private static Explanation explainPlaceInLine(
      Contender contender, Lane lane, long running, long ahead, long eligible) {
    double due = contender.clock.rate();
    if (contender.braked) {
      return say(
          Explanation.Cause.OVER_SHARE,
          "The peers cannot keep up, and lane %s is ahead of one that they hold up. About %d of its tasks are ahead of this one.",
          lane.path(),
          ahead);
    }
    if (contender.standing.urgency() == Urgency.BORROW && running > due) {
      return say(
          Explanation.Cause.OVER_SHARE,
          "Lane %s is over its share: it uses %d slots and is due %.1f. About %d of its tasks are ahead of this one.",
          lane.path(),
          running,
          due,
          ahead);
    }
    if (ahead > 0) {
      return say(
          Explanation.Cause.BEHIND_OTHERS,
          "It is behind about %d tasks of lane %s, which uses %d slots and is due %.1f.",
          ahead,
          lane.path(),
          running,
          due);
    }
    return say(
        Explanation.Cause.NEXT_IN_LINE,
        "It is next in lane %s, and waits for a slot on one of the %d peers that fit it.",
        lane.path(),
        eligible);
  }

  private static String describe(Shape shape) {
    String slots = shape.slots() == 1 ? "a slot" : shape.slots() + " slots";
    return shape.labels().isEmpty() ? slots : slots + " and the labels " + shape.labels();
  }

  @FormatMethod
  private static Explanation say(Explanation.Cause cause, String format, Object... values) {
    return new Explanation(cause, String.format(Locale.ROOT, format, values));
  }
}
