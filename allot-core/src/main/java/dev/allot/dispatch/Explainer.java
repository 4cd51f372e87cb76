package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import dev.allot.api.Explanation;
import dev.allot.api.Explanation.Cause;
import dev.allot.api.Task;
import dev.allot.lane.Lane;
import dev.allot.scheduler.Partition;
import dev.allot.scheduler.PoolLoad;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.Scheduler;
import dev.allot.shard.Holder;
import dev.allot.shard.TaskQueue;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Says why a task is in its state. */
final class Explainer {
  private static final int LANES_NAMED = 3;

  private static final String STUCK =
      ", with tasks that hold too much memory to be suspended, and will repay that";

  private final OwnedShard owned;
  private final Scheduler scheduler;
  private final PoolLoad load;
  private final CapPermits permits;
  private final View view;

  Explainer(OwnedShard owned, Scheduler scheduler, CapPermits permits, View view) {
    this.owned = owned;
    this.scheduler = scheduler;
    this.permits = permits;
    this.view = view;
    load = scheduler.load();
  }

  Explanation explain(Task task, TaskRef ref) {
    if (task.result() != null) {
      return say(
          Cause.FINISHED, "It has finished: %s.", task.state().name().toLowerCase(Locale.ROOT));
    }
    TaskQueue queue = owned.shard.tasks().queueOf(ref);
    Lane lane = view.charter().lanes().get(queue.key().lane());
    if (task.state() == Task.State.WAITING) {
      return explainWait(queue, lane, owned.shard.tasks().tasksAhead(ref) * lane.shards().size());
    }
    String peer = requireNonNull(task.peers()).getLast();
    if (Boolean.TRUE.equals(task.suspended())) {
      return say(
          Cause.SUSPENDED,
          "It is suspended on peer %s, as another task needed its slot, and will go on. Lane %s %s.",
          peer,
          lane.path(),
          use(lane));
    }
    return say(Cause.RUNNING, "It is with peer %s, on attempt %d.", peer, task.attempts());
  }

  private Explanation explainWait(TaskQueue queue, Lane lane, long ahead) {
    Holder holder = queue.holder();
    Partition partition = requireNonNull(owned.partitions.get(holder));
    Shape shape = queue.key().shape();
    if (view.charter().lanes().lineage(lane.id()).stream().anyMatch(Lane::paused)) {
      return say(Cause.PAUSED, "Lane %s is paused.", lane.path());
    }
    Ring.Fit fit = scheduler.ring().fit(shape);
    if (fit.peers() == 0) {
      return say(
          Cause.NO_ELIGIBLE_PEER,
          "None of the %d peers has %s.",
          view.members().size(),
          describe(shape));
    }
    Lane cap = permits.blockingCap(owned, lane.id(), fit.width());
    if (cap != null) {
      return say(
          Cause.CAPPED,
          "Lane %s is capped at %d slots; this task needs %d, behind about %d tasks.",
          cap.path(),
          cap.cap(),
          fit.width(),
          ahead);
    }
    if (!owned.shard.backlogOf(holder).canFund(fit.width())) {
      return say(
          Cause.NO_ALLOWANCE,
          "Shard %d has spent its allowance, and waits for the pool to mint more.",
          owned.shard.id());
    }
    if (shape.pinned() && partition.pinnedRoom() < fit.width()) {
      return say(
          Cause.OVER_SHARE,
          "It may not be suspended, and lane %s already runs all such tasks that it may: %.1f slots, its share when every lane is busy.",
          lane.path(),
          scheduler.sureShare(lane.id()));
    }
    return explainPlaceInLine(partition.standing().grade(), lane, ahead, fit.peers());
  }

  private Explanation explainPlaceInLine(Standing.Grade grade, Lane lane, long ahead, int peers) {
    if (grade == Standing.Grade.STOPPED) {
      return say(
          Cause.OVER_SHARE,
          "The peers cannot keep up, and lane %s is ahead of one that they hold up. About %d of its tasks are ahead of this one.",
          lane.path(),
          ahead);
    }
    if (!grade.pays() && load.running(lane.id()) > load.due(lane.id())) {
      return say(
          Cause.OVER_SHARE,
          "Lane %s is over its share: it %s. About %d of its tasks are ahead of this one.",
          lane.path(),
          use(lane),
          ahead);
    }
    String others = grade.takesBack() ? borrowers() : "";
    if (ahead > 0) {
      return say(
          Cause.BEHIND_OTHERS,
          "It is behind about %d tasks of lane %s, which %s.%s",
          ahead,
          lane.path(),
          use(lane),
          others);
    }
    return say(
        Cause.NEXT_IN_LINE,
        "It is next in lane %s, and waits for a slot on one of the %d peers that fit it.%s",
        lane.path(),
        peers,
        others);
  }

  /** Names who holds the slots that a lane is owed and could not take back. */
  private String borrowers() {
    List<String> over =
        view.charter().lanes().leavesWithin("").stream()
            .filter(lane -> excess(lane) >= 1)
            .sorted(Comparator.comparingDouble(this::excess).reversed())
            .limit(LANES_NAMED)
            .map(
                lane ->
                    "lane " + lane.path() + " " + use(lane) + (load.stuck(lane.id()) ? STUCK : ""))
            .toList();
    return over.isEmpty() ? "" : " Over their shares: " + String.join("; ", over) + ".";
  }

  private double excess(Lane lane) {
    return load.running(lane.id()) - load.due(lane.id());
  }

  private String use(Lane lane) {
    return String.format(
        Locale.ROOT,
        "uses %.0f slots and is due %.1f",
        load.running(lane.id()),
        load.due(lane.id()));
  }

  private static String describe(Shape shape) {
    List<String> needs = new ArrayList<>();
    needs.add(shape.slots() == 1 ? "a slot" : shape.slots() + " slots");
    if (shape.memoryMb() > 0) {
      needs.add(shape.memoryMb() + " MiB for tasks");
    }
    if (!shape.labels().isEmpty()) {
      needs.add("the labels " + shape.labels());
    }
    return String.join(" and ", needs);
  }

  @FormatMethod
  private static Explanation say(Cause cause, String format, Object... values) {
    return new Explanation(cause, String.format(Locale.ROOT, format, values));
  }
}
