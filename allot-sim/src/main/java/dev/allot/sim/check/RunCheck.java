package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.CONSERVATION;
import static dev.allot.sim.check.Promise.ONE_RESULT;
import static dev.allot.sim.check.Promise.PLACEMENT;
import static dev.allot.sim.check.Promise.RECOVERY;
import static dev.allot.sim.check.Promise.SUSPENSION;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Crew;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.membership.message.MembershipFact;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.View;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.RunLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Judges each start, change of speed, suspension and resumption of a task as it happens. */
public final class RunCheck implements Observer {
  private final SimulatedPool pool;
  private final TaskCheck tasks;
  private final ViewCheck views;
  private final Map<String, Integer> caps;
  private final Map<Attempt, TaskStory.Run> running = new HashMap<>();
  private final Map<PeerId, Double> slotsInUse = new HashMap<>();
  private final Map<Machine, PeerId> changedInTurn = new HashMap<>();
  private final Map<Machine, Set<PeerId>> workersOfProcess = new HashMap<>();

  private final Set<PeerId> crashed = new HashSet<>();
  private final Map<TaskStory.Run, Suspended> suspended = new LinkedHashMap<>();
  private final Map<PeerId, TaskWait> taskWaits = new HashMap<>();
  private final Set<Attempt> killedByTaskWait = new HashSet<>();
  private final Map<Attempt, TaskStory.Run> started = new LinkedHashMap<>();
  private int adoptions;
  private int repeatedRuns;
  private int runsCutShort;
  private int suspensions;
  private int suspensionsCutShort;

  /** A task that is slowed, or suspended on a peer that is in touch. */
  public record Suspended(TaskStory story, Machine machine) {}

  private record TaskWait(long epoch, long endsAtMs) {}

  private record Attempt(String taskId, int attempt) {}

  /** The caps, by the paths of their lanes, must never change. */
  public RunCheck(SimulatedPool pool, TaskCheck tasks, ViewCheck views, Map<String, Integer> caps) {
    this.caps = caps;
    this.pool = pool;
    this.tasks = tasks;
    this.views = views;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {

    Member self =
        fact instanceof MembershipFact.ViewInstalled(AgreedView view) ? view.member(peer) : null;
    if (self == null) {
      return;
    }
    PlannedStop stop = self.plannedStop();
    TaskWait before = taskWaits.get(peer);
    if (before != null && before.epoch() == stop.epoch() && stop.is(PlannedStop.Kind.POOL)) {
      return;
    }
    if (taskWaitIsOver(peer)) {
      // A sleep ends at once, but a command may have had SIGTERM, and still be in its grace.
      running
          .values()
          .forEach(
              run ->
                  run.underTaskWait |=
                      run.peer.equals(peer) && run.story.request().sleepMs() == null);
    }
    Long waitMs = stop.terms() == null ? null : stop.terms().taskWaitMs();
    if (waitMs != null && (stop.granted() || stop.is(PlannedStop.Kind.POOL))) {
      // The peer counts whole milliseconds of its own.
      taskWaits.put(
          peer,
          new TaskWait(stop.epoch(), pool.world().nowMs() + (stop.granted() ? 0 : waitMs - 1)));
    } else {
      taskWaits.remove(peer);
    }
  }

  private boolean taskWaitIsOver(PeerId peer) {
    TaskWait wait = taskWaits.get(peer);
    return wait != null && pool.world().nowMs() >= wait.endsAtMs();
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    TaskStory story = tasks.exists(request.key(), Crew.taskIdIn(taskId));
    TaskStory.Run run = new TaskStory.Run(story, peer, attempt, request, pool.world().nowMicros());
    workersOfProcess.computeIfAbsent(machine, _ -> new HashSet<>()).add(peer);
    checkPlacement(machine, story);
    if (Crew.namesFurtherMember(taskId)) {
      story.members.add(run);
    } else {
      checkAttempt(taskId, story, run, request);
      story.runs.add(run);
    }
    started.put(new Attempt(taskId, attempt), run);
    running.put(new Attempt(taskId, attempt), run);
    occupy(machine, run);
    checkCaps(run);
  }

  private void checkAttempt(
      String taskId, TaskStory story, TaskStory.Run run, TaskRequest request) {
    int attempt = run.attempt;
    Promise.DURABILITY.require(
        Objects.equals(request.env(), story.request().env())
            && Objects.equals(request.stdin(), story.request().stdin()),
        "%s starts with other variables or input than it was sent with",
        story);
    for (TaskStory.Run other : story.runs) {
      ONE_RESULT.require(other.attempt != attempt, "%s starts again as %s", story, run);
      TaskStory.Run earlier = other.attempt < attempt ? other : run;
      boolean excused = mayBeRepeated(story.request(), earlier);
      earlier.takenForEvicted |= !excused;
      ONE_RESULT.require(
          excused || (earlier.stopped && Boolean.TRUE.equals(story.request().preemptible())),
          "%s starts again as %s, with no crash or removal",
          story,
          run);
    }
    if (!story.runs.isEmpty()) {
      repeatedRuns++;
      checkLeases(taskId, run);
    }
  }

  private void checkLeases(String taskId, TaskStory.Run run) {
    for (Machine other : pool.world().machines()) {
      ONE_RESULT.require(
          other.actingCommands().stream()
              .noneMatch(
                  launch ->
                      launch.taskId().equals(taskId)
                          && (launch.crew() == null || launch.attempt() != run.attempt)),
          "%s starts while another attempt goes on at %s",
          run,
          other);
    }
  }

  @Override
  public void runSpeed(Machine machine, PeerId peer, String taskId, int attempt, double speed) {
    TaskStory.Run run = open(taskId, attempt);
    PLACEMENT.require(speed >= 0 && speed <= 1, "%s has a speed of %s", run, speed);
    SUSPENSION.require(
        run.maySuspend || speed == 1, "%s slows %s against its wish", machine, taskId);
    if (speed < 1 && suspended.putIfAbsent(run, new Suspended(run.story, machine)) == null) {
      suspensions++;
    } else if (speed == 1 && !run.suspended()) {
      suspended.remove(run);
    }
    vacate(run);
    run.progress.setSpeed(pool.world().nowMicros(), speed);
    occupy(machine, run);
  }

  @Override
  public void runSuspended(Machine machine, PeerId peer, String taskId, int attempt) {
    TaskStory.Run run = open(taskId, attempt);

    boolean inTouch = pool.host(machine.index()).ready();
    SUSPENSION.require(
        run.maySuspend || !inTouch || missesAMate(run, machine),
        "%s is in touch, and suspends %s against its wish",
        machine,
        taskId);
    if (!run.suspended()) {
      if (inTouch) {
        suspensions++;
        suspended.put(run, new Suspended(run.story, machine));
      }
      vacate(run);
      run.setSuspended(pool.world().nowMicros(), true);
    }
  }

  @Override
  public void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {
    TaskStory.Run run = open(taskId, attempt);
    SUSPENSION.require(run.suspended(), "%s resumes %s, which is not suspended", machine, taskId);
    RECOVERY.require(
        run.peer.equals(requireNonNull(pool.host(machine.index()).peer()).id()),
        "%s thaws %s, which it has not adopted",
        machine,
        run.story);
    ONE_RESULT.require(
        !run.adopted || run.story.runs.getLast().attempt == run.attempt,
        "%s thaws an attempt of %s that was given up",
        machine,
        run.story);
    run.setSuspended(pool.world().nowMicros(), false);
    suspended.remove(run);
    occupy(machine, run);
    checkCaps(run);
  }

  /** An heir has heard of its committed adoption of an attempt, with this escrow. */
  void adopted(Machine machine, PeerId heir, String taskId, int attempt, long allowanceMs) {
    TaskStory.Run run = requireNonNull(started.get(new Attempt(taskId, attempt)));
    boolean ended = run.endMicros >= 0;
    RECOVERY.require(ended || run.suspended(), "%s ran on under no incarnation", run.story);
    // A command's lease may have stopped it unseen, and a charge is checked with its result.
    boolean metered = !ended && run.story.request().sleepMs() != null;
    CONSERVATION.require(
        !metered
            || allowanceMs * 1000 >= run.progress.ranMicrosAt(pool.world().nowMicros()) * run.slots,
        "an escrow of %d does not cover %s",
        allowanceMs,
        run.story);
    run.peer = heir;
    run.adopted = true;
    workersOfProcess.computeIfAbsent(machine, _ -> new HashSet<>()).add(heir);
    adoptions++;
  }

  /** The tasks that run on these machines, each with the time since its attempt began. */
  public Map<TaskStory, Long> agesMsOn(List<Machine> machines) {
    Map<TaskStory, Long> agesMs = new LinkedHashMap<>();
    for (TaskStory.Run run : started.values()) {
      if (run.endMicros < 0
          && !gone(run.peer)
          && machines.stream()
              .anyMatch(each -> workersOfProcess.getOrDefault(each, Set.of()).contains(run.peer))) {
        agesMs.put(run.story, (pool.world().nowMicros() - run.startMicros) / 1000);
      }
    }
    return agesMs;
  }

  /** Whether a process that still lives holds a run of it, frozen or not. */
  public boolean isHeld(TaskStory story) {
    return Stream.concat(story.runs.stream(), story.members.stream())
        .anyMatch(run -> run.endMicros < 0 && !crashed.contains(run.peer));
  }

  public int adoptions() {
    return adoptions;
  }

  TaskStory.Run open(String taskId, int attempt) {
    TaskStory.Run run = running.get(new Attempt(taskId, attempt));
    ONE_RESULT.require(
        run != null, "attempt %d of %s has not started, or has ended", attempt, taskId);
    return requireNonNull(run);
  }

  private void occupy(Machine machine, TaskStory.Run run) {
    slotsInUse.merge(run.peer, run.slots * run.progress.given(), Double::sum);
    changedInTurn.put(machine, run.peer);
  }

  private void vacate(TaskStory.Run run) {
    slotsInUse.merge(run.peer, -run.slots * run.progress.given(), Double::sum);
  }

  /** Speeds add up only once a turn has set them all. */
  @Override
  public void turnEnded(Machine machine) {

    PeerId peer = changedInTurn.remove(machine);
    if (peer != null) {
      double inUse = requireNonNull(slotsInUse.get(peer));
      int slots = pool.host(machine.index()).group().slots();
      PLACEMENT.require(
          inUse <= slots * (1 + RunLog.ROUNDING), "%s gives out %s slots", machine, inUse);
    }
  }

  private void checkCaps(TaskStory.Run started) {
    caps.forEach((lane, cap) -> checkCap(lane, cap, started));
  }

  /** What a removed peer still runs is beyond the pool's reach, and does not count. */
  private void checkCap(String lane, int cap, TaskStory.Run started) {
    if (Lane.within(started.lane, lane)) {
      int slots =
          running.values().stream()
              .filter(run -> Lane.within(run.lane, lane) && !run.suspended() && !gone(run.peer))
              .mapToInt(run -> run.slots)
              .sum();
      PLACEMENT.require(slots <= cap, "%s runs %d slots under a cap of %d", lane, slots, cap);
    }
  }

  boolean gone(PeerId peer) {
    return crashed.contains(peer) || views.removed(peer);
  }

  private void checkPlacement(Machine machine, TaskStory story) {
    Workload.Group group = pool.host(machine.index()).group();
    List<String> needs = requireNonNullElse(story.request().needs(), List.of());
    PLACEMENT.require(group.labels().containsAll(needs), "%s lacks a label of %s", machine, story);
  }

  private boolean mayBeRepeated(TaskRequest request, TaskStory.Run earlier) {
    if (request.retries() != null && earlier.endMicros >= 0) {
      return true;
    }
    return !Boolean.TRUE.equals(request.atMostOnce())
        && earlier
            .withMembers()
            .anyMatch(run -> gone(run.peer) || (run.stopped && run.underTaskWait));
  }

  @Override
  public void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {
    TaskStory.Run run = open(taskId, attempt);
    running.remove(new Attempt(taskId, attempt));
    run.endMicros = pool.world().nowMicros();
    run.stopped = killed;
    run.underTaskWait |= taskWaitIsOver(run.peer);
    if (killed && run.underTaskWait) {
      killedByTaskWait.add(new Attempt(Crew.taskIdIn(taskId), attempt));
    }
    runsCutShort += gone(run.peer) ? 1 : 0;
    suspensionsCutShort += suspended.remove(run) != null && killed ? 1 : 0;
    vacate(run);
  }

  @Override
  public void crashed(Machine machine) {
    Set<PeerId> workers = requireNonNullElse(workersOfProcess.remove(machine), Set.of());
    crashed.addAll(workers);
    if (machine.commands().keepsRuns) {
      for (TaskStory.Run run : running.values()) {
        if (workers.contains(run.peer) && !run.suspended()) {
          vacate(run);
          run.setSuspended(pool.world().nowMicros(), true);
        }
      }
    }
    changedInTurn.remove(machine);

    int before = suspended.size();
    suspended.values().removeIf(each -> each.machine().equals(machine));
    suspensionsCutShort += before - suspended.size();
  }

  /** Whether its last run was killed once a stop's task wait was over. */
  public boolean endedByTaskWait(Task task) {
    return killedByTaskWait.contains(new Attempt(task.id(), task.attempts()));
  }

  public List<Suspended> suspended() {
    return List.copyOf(suspended.values());
  }

  /** Those that a cancel, a removal or a crash ended. */
  public int suspensionsCutShort() {
    return suspensionsCutShort;
  }

  public int suspensions() {
    return suspensions;
  }

  /** Those that outlived their peers. */
  public long runsCutShort() {
    return runsCutShort + running.values().stream().filter(run -> gone(run.peer)).count();
  }

  public int repeatedRuns() {
    return repeatedRuns;
  }

  /** The members of a task on several machines stand still while one of them is silent. */
  private boolean missesAMate(TaskStory.Run run, Machine machine) {
    View view = requireNonNull(requireNonNull(pool.host(machine.index()).peer()).view());
    return Stream.concat(run.story.runs.stream(), run.story.members.stream())
        .anyMatch(
            mate -> !mate.equals(run) && mate.attempt == run.attempt && !view.trusts(mate.peer));
  }
}
