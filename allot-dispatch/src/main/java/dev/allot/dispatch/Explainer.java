package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.FormatMethod;
import dev.allot.api.Attempt;
import dev.allot.api.Decimals;
import dev.allot.api.Explanation;
import dev.allot.api.Explanation.Cause;
import dev.allot.api.Pause;
import dev.allot.api.Task;
import dev.allot.api.Times;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.Ring;
import dev.allot.shard.claim.Retries;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.task.Obstacle;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.task.TaskRef;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says why a task is in its state. */
final class Explainer {
  private static final int LANES_NAMED = 3;
  private static final Set<Cause> BEHIND_ITS_LANE =
      Set.of(
          Cause.CAPPED, Cause.OVER_SHARE, Cause.NO_ROOM, Cause.BEHIND_OTHERS, Cause.NEXT_IN_LINE);

  private final OwnedShard owned;
  private final Scheduling scheduler;
  private final LaneReadings load;
  private final Limits limits;
  private final View view;
  private final List<Trouble> troubles;

  Explainer(
      OwnedShard owned, Scheduling scheduler, Limits limits, View view, List<Trouble> troubles) {
    this.troubles = troubles;
    this.owned = owned;
    this.scheduler = scheduler;
    this.limits = limits;
    this.view = view;
    load = scheduler.readings();
  }

  Explanation explain(Task task, TaskRef ref) {
    if (task.result() != null) {
      String reason = task.result().reason();
      return say(
          Cause.FINISHED,
          "It has finished: %s%s.",
          task.state().name().toLowerCase(Locale.ROOT),
          reason == null ? "" : " (" + reason + ")");
    }
    Explanation parked = owned.shard.adoptions().explain(ref);
    parked = parked == null ? owned.shard.gangs().explain(ref) : parked;
    if (parked != null) {
      return parked;
    }
    TaskQueue queue = owned.shard.tasks().queueOf(ref);
    Lane lane = view.poolConfig().lanes().get(queue.key().lane());
    if (queue.pausing.contains(ref) && Retries.cameTooEarly(task.earlierAttempts())) {
      return say(
          Cause.AFTER_JOB,
          "A job whose files it takes has more tasks to run, so it waits for that job again.");
    }
    if (task.state() == Task.State.WAITING) {
      return queue.pausing.contains(ref)
          ? say(
              Cause.RETRY_PAUSE,
              "Attempt %d failed, and it pauses before its retry.",
              task.attempts())
          : withEviction(task, withStall(lane, explainWait(queue, lane, tasksAhead(ref, lane))));
    }
    String peer = requireNonNullElse(task.host(), requireNonNull(task.peers()).getLast());
    if (queue.lanePart().meter().evictions().underWay(ref)) {
      return say(
          Cause.RUNNING,
          "It is being evicted from %s, as lane %s borrows, and is in its grace period. It will run again, and this attempt is free.",
          peer,
          lane.path());
    }
    if (Boolean.TRUE.equals(task.suspended())
        && queue.key().shape().usesFileStore()
        && peerLacksFileStore(task)) {
      return say(
          Cause.FILE_STORE,
          "It is suspended on %s, which cannot reach the file store. It will go on by itself, and holds no slot meanwhile.",
          peer);
    }
    if (Boolean.TRUE.equals(task.suspended())) {
      return say(
          Cause.SUSPENDED,
          "It is suspended on %s, where it waits for memory, for word from the pool, for its"
              + " output to be stored, or for its peer's health check. It will go on by itself.",
          peer);
    }
    Double speed = task.speed();
    if (speed != null && speed < 1) {
      List<String> lenders = load.lenders(lane.id()).stream().map(Lane::path).toList();
      return say(
          Cause.RUNNING,
          "It is running on %s, on attempt %d, slowed to %.0f%% of its slots%s. Lane %s %s.",
          peer,
          task.attempts(),
          100 * speed,
          lenders.isEmpty() ? "" : " for " + String.join(", ", lenders),
          lane.path(),
          use(lane));
    }
    return say(Cause.RUNNING, "It is running on %s, on attempt %d.", peer, task.attempts());
  }

  private static Explanation withEviction(Task task, Explanation plain) {
    Attempt last = Retries.justPreempted(task.earlierAttempts());
    return last == null
        ? plain
        : say(
            plain.cause(),
            "Attempt %d was %s, at no charge. %s",
            last.attempt(),
            requireNonNull(last.reason()),
            plain.message());
  }

  /** No scheduler can tell that a task waits for another, so the user is told to consider it. */
  private Explanation withStall(Lane lane, Explanation plain) {
    long stalledForMs = load.stalledForMs(lane.id());
    if (stalledForMs == 0 || !BEHIND_ITS_LANE.contains(plain.cause())) {
      return plain;
    }
    return say(
        plain.cause(),
        "%s The lane is stalled: its own tasks fill its share, and none has ended for %s. If they"
            + " wait for this task, they will wait for ever, so send it to another lane.",
        plain.message(),
        Times.roughly(stalledForMs));
  }

  private String heldOutOfReach(Limit limit) {
    List<String> shards = limits.silentUnder(limit.lane()).stream().map(String::valueOf).toList();
    return shards.isEmpty()
        ? ""
        : " Part of the %s may be held by %s %s, which cannot be reached."
            .formatted(
                limit.currency().neverSlowed() ? "sure share" : "cap",
                shards.size() == 1 ? "shard" : "shards",
                String.join(", ", shards));
  }

  private Explanation explainWait(TaskQueue queue, Lane lane, long ahead) {
    LanePart lanePart = queue.lanePart();
    Shape shape = lanePart.shapeOf(queue);
    if (view.poolConfig().awaitsResume()) {
      return new Explanation(Cause.PAUSED, Pause.NOTICE);
    }
    Lane paused = view.poolConfig().lanes().pauseOn(lane.id());
    if (paused != null) {
      return say(Cause.PAUSED, "Lane %s is paused.", paused.path());
    }
    Ring.Fit fit = scheduler.ring().fit(shape);
    if (fit.peers() == 0) {
      return explainNoPeer(shape);
    }
    for (Limit cap : limits.capsOn(lane.id())) {
      if (cap.lane().cap() < fit.width()) {
        return say(
            Cause.CAPPED,
            "Lane %s is capped at %s, and this task needs %d. It cannot start unless the cap is"
                + " raised.",
            cap.lane().path(),
            count(cap.lane().cap(), "slot"),
            fit.width());
      }
    }
    Limit limit = scheduler.blocking(owned, lane.id(), shape, fit.width());
    if (limit != null && limit.currency().neverSlowed()) {
      return say(
          Cause.OVER_SHARE,
          "It may not be slowed, and such tasks may fill only the sure share of lane %s, which is"
              + " %s. It starts when one of them ends.%s%s",
          lane.path(),
          count(limits.sureShares().neverSlowedSlots(lane.id()), "slot"),
          heldOutOfReach(limit),
          behind(ahead));
    }
    if (limit != null) {
      return say(
          Cause.CAPPED,
          "Lane %s is capped at %s, and this task needs %d. Lane %s %s.%s%s",
          limit.lane().path(),
          count(limit.lane().cap(), "slot"),
          fit.width(),
          lane.path(),
          use(lane),
          heldOutOfReach(limit),
          behind(ahead));
    }
    if (!owned.shard.backlogOf(lanePart).canFund()) {
      return say(
          Cause.NO_ALLOWANCE,
          "Shard %d has spent its allowance, and waits for the pool to mint more.",
          owned.shard.id());
    }
    Explanation obstacle = explainObstacle(lane, shape, ahead);
    return obstacle != null
        ? obstacle
        : explainPlaceInLine(scheduler.owed(owned, lanePart), lane, ahead, shape);
  }

  private boolean peerLacksFileStore(Task running) {
    String id = requireNonNull(running.peers()).getLast();
    Member peer = view.member(new PeerId(HexFormat.fromHexDigitsToLong(id)));
    return peer != null && peer.lacksFileStore();
  }

  private Explanation explainNoPeer(Shape shape) {
    int fitting = scheduler.ring().fit(shape.ofOneMember()).peers();
    if (fitting > 0) {
      return say(
          Cause.NO_ELIGIBLE_PEER,
          "It needs %d machines with %s each, and only %d such peers take tasks.",
          shape.members(),
          describe(shape),
          fitting);
    }
    if (shape.usesFileStore() && scheduler.ring().fit(shape.withoutFileStore()).peers() > 0) {
      return say(
          Cause.FILE_STORE,
          "It needs the file store, which no peer that could run it can reach now. Their logs have the cause.");
    }
    if (anyPeerFits(shape)) {
      return say(
          Cause.NO_ELIGIBLE_PEER,
          "Every peer that has %s%s is cordoned, draining or not answering.",
          describe(shape),
          shape.account() == null ? "" : " and runs tasks as " + shape.account());
    }
    if (shape.usesImage() && anyPeerFits(shape.withoutImage())) {
      return say(
          Cause.NO_ELIGIBLE_PEER,
          "It has an image, which no peer with %s can run. That takes skopeo, umoci, namespaces and Linux 5.12.",
          describe(shape));
    }
    if (anyPeerFits(shape.within(Shape.ANY_LANE))) {
      return say(
          Cause.NO_ELIGIBLE_PEER,
          "Every peer that has %s joined with a token for another lane.",
          describe(shape));
    }
    if (anyPeerFits(shape.as(null))) {
      return say(
          Cause.NO_ELIGIBLE_PEER,
          "It must run as %1$s, which no peer with %2$s can do. It starts once such a peer runs as"
              + " root with --allow-account %1$s, or with a group of that account, on a host that"
              + " has the account.",
          requireNonNull(shape.account()),
          describe(shape));
    }
    return say(
        Cause.NO_ELIGIBLE_PEER,
        "None of the %d peers has %s.",
        view.members().size(),
        describe(shape));
  }

  private boolean anyPeerFits(Shape shape) {
    return view.members().stream().anyMatch(peer -> peer.slots() > 0 && shape.fits(peer));
  }

  private @Nullable Explanation explainObstacle(Lane lane, Shape shape, long ahead) {
    Obstacle obstacle = load.obstacle(lane.id(), shape);
    if (obstacle == null || obstacle == Obstacle.CAP) {
      return null;
    }
    if (shape.isGang()) {
      return say(
          Cause.NO_ROOM,
          "It needs %d machines at once, each with %s. It starts when the tasks there have ended, after any such task that has waited longer.%s%s",
          shape.members(),
          describe(shape),
          behind(ahead),
          borrowers(lane));
    }
    String what =
        switch (obstacle) {
          case MEMORY -> "running tasks hold the memory that it needs";
          case STARTS -> "the peers have no CPU to start its tasks any faster";
          case DEVICE -> "running tasks hold the devices that it needs";
          default ->
              "the slots are kept for a larger task, or with tasks that cannot be slowed now"
                  + lackOfCgroups();
        };
    return say(
        Cause.NO_ROOM,
        "Lane %s %s, but %s.%s%s",
        lane.path(),
        use(lane),
        what,
        behind(ahead),
        borrowers(lane));
  }

  /** The other shards are taken to be like this one, as far as the lane has so many tasks. */
  private long tasksAhead(TaskRef task, Lane lane) {
    long here = owned.shard.tasks().tasksAhead(task);
    return Math.max(here, Math.min(here * lane.shards().size(), load.waitingTasks(lane.id()) - 1));
  }

  private String lackOfCgroups() {
    return troubles.stream()
            .map(Trouble::what)
            .anyMatch(what -> what.startsWith(OwnerMessage.Spare.NO_CPU_CGROUP))
        ? ". Some peers can slow no command, as they have no CPU cgroup; `allot status` lists them"
        : "";
  }

  private Explanation explainPlaceInLine(boolean owed, Lane lane, long ahead, Shape shape) {
    if (load.barred(lane.id())) {
      return say(
          Cause.OVER_SHARE,
          "Lane %s may not borrow for now. It has kept other lanes waiting with tasks that could not"
              + " be slowed or made to fit, and repays that by leaving them room.%s",
          lane.path(),
          behind(ahead));
    }
    if (shape.holdsDevices()) {
      return say(
          Cause.NO_ROOM,
          "It needs %s, and waits for running tasks to free them. Lane %s %s.%s%s",
          describe(shape),
          lane.path(),
          use(lane),
          behind(ahead),
          borrowers(lane));
    }
    if (!owed && excess(lane) > 0) {
      return say(
          Cause.OVER_SHARE,
          "Lane %s %s its share: it %s.%s",
          lane.path(),
          excess(lane) < 1 ? "has" : "is over",
          use(lane),
          behind(ahead));
    }
    String others = owed ? borrowers(lane) : "";
    if (ahead > 0) {
      return say(
          Cause.BEHIND_OTHERS,
          "It is behind about %s of lane %s, which %s.%s",
          count(ahead, "task"),
          lane.path(),
          use(lane),
          others);
    }
    return say(
        Cause.NEXT_IN_LINE,
        "It is next in lane %s, which %s. It waits for room on the %s that it fits.%s",
        lane.path(),
        use(lane),
        count(scheduler.ring().fit(shape).peers(), "peer"),
        others);
  }

  /** Names who holds the slots that a lane is owed. A team may know no more of other lanes. */
  private String borrowers(Lane waiting) {
    List<String> over =
        view.poolConfig().lanes().leavesWithin("").stream()
            .filter(lane -> excess(waiting) <= -1 && excess(lane) >= 1)
            .sorted(Comparator.comparingDouble(this::excess).reversed())
            .limit(LANES_NAMED)
            .map(Lane::path)
            .toList();
    return over.isEmpty()
        ? ""
        : " Over their shares: " + String.join(", ", over) + "." + spared(over);
  }

  private String spared(List<String> borrowers) {
    List<String> spared =
        view.poolConfig().lanes().leavesWithin("").stream()
            .filter(lane -> load.sparedEvictions(lane.id()))
            .map(Lane::path)
            .filter(borrowers::contains)
            .toList();
    return spared.isEmpty()
        ? ""
        : " The eviction budget of " + String.join(", ", spared) + " is spent for now.";
  }

  private double excess(Lane lane) {
    return load.running(lane.id()) - load.due(lane.id());
  }

  private String use(Lane lane) {
    return "uses %s and is due %s"
        .formatted(
            count(Math.round(load.running(lane.id())), "slot"),
            Decimals.format(load.due(lane.id())));
  }

  private static String behind(long ahead) {
    return ahead == 0 ? "" : " It is behind about " + count(ahead, "task") + ".";
  }

  private static String describe(Shape shape) {
    List<String> needs = new ArrayList<>();
    needs.add(
        (shape.exclusive() ? "a whole peer of at least " : "") + count(shape.slots(), "slot"));
    int memoryMb = shape.memoryMb();
    if (memoryMb > 0) {
      needs.add(
          (memoryMb % 1024 == 0 ? memoryMb / 1024 + " GiB" : memoryMb + " MiB") + " for tasks");
    }
    if (!shape.labels().isEmpty()) {
      needs.add("the labels " + shape.labels());
    }
    if (shape.hosts() != null) {
      needs.add(shape.hosts().describe());
    }
    shape.devices().forEach((kind, number) -> needs.add(count(number, kind + " device")));
    return String.join(" and ", needs);
  }

  private static String count(long number, String thing) {
    return number + " " + thing + (number == 1 ? "" : "s");
  }

  @FormatMethod
  private static Explanation say(Cause cause, String format, Object... values) {
    return new Explanation(cause, String.format(Locale.ROOT, format, values));
  }
}
