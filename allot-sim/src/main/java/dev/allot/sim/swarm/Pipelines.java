package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.allot.api.Job;
import dev.allot.api.JobClose;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.TaskRequest;
import dev.allot.sim.check.JobCheck;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends chains of jobs, some of them with limits. A job goes in slow pieces, and the next one is
 * sent as soon as the pool knows of it, in the same request as its last piece, or after it has been
 * cancelled at its very end.
 */
final class Pipelines {
  private static final int MOST_UNFINISHED = 30;
  private static final int LONGEST_GAP_MS = 3_000;
  private static final int LOOK_EVERY_MS = 50;
  private static final int LONGEST_POLL_MS = 4_000;

  private final SimulatedPool pool;
  private final World world;
  private final LanePlan lanes;
  private final TaskCheck tasks;
  private final JobCheck jobs;
  private final SwarmSubmitter submitter;
  private final Consumer<TaskRequest> cancelJobOf;
  private final Dice dice;
  private final Holds holds;
  private final List<TaskStory> stories = new ArrayList<>();
  private int names;
  private int unended;

  Pipelines(
      SimulatedPool pool,
      LanePlan lanes,
      TaskCheck tasks,
      JobCheck jobs,
      SwarmSubmitter submitter,
      Consumer<TaskRequest> cancelJobOf) {
    this.pool = pool;
    world = pool.world();
    this.lanes = lanes;
    this.tasks = tasks;
    this.jobs = jobs;
    this.submitter = submitter;
    this.cancelJobOf = cancelJobOf;
    dice = new Dice(world.forkRandom());
    holds = new Holds(pool);
  }

  /** Starts a chain, unless too much of the earlier ones is left. */
  void start() {
    if (stories.stream().filter(story -> !story.over()).count() > MOST_UNFINISHED) {
      return;
    }
    List<List<TaskStory>> chain = new ArrayList<>();
    List<String> before = new ArrayList<>();
    String lane = dice.oneOf(lanes.leaves());
    for (int left = dice.between(1, 3); left > 0; left--) {
      String name = "step" + names++;
      TaskRequest.Builder template =
          TaskRequest.builder(dice.chance(0.7) ? lane : dice.oneOf(lanes.leaves())).job(name);
      chain.add(drawJob(template.after(List.copyOf(before)).build()));
      before = dice.chance(0.5) ? new ArrayList<>() : new ArrayList<>(before);
      before.add(name);
    }
    if (dice.chance(0.5)) {
      chain.add(drawJob(drawSequel(lane, before.getLast())));
    }
    send(chain, List.of());
  }

  /** Whether the pool has every task, and has said of every job that it has ended. */
  boolean allAccepted() {
    return unended == 0 && stories.stream().allMatch(TaskStory::answered);
  }

  /** A recent task that the pool has, or null. */
  @Nullable TaskStory drawAccepted() {
    TaskStory story =
        stories.isEmpty() ? null : stories.get(stories.size() - dice.logBetween(1, stories.size()));
    return story == null || story.id() == null ? null : story;
  }

  /** A last job, which waits for something else than success. */
  private TaskRequest drawSequel(String lane, String before) {
    TaskRequest.Builder sequel = TaskRequest.builder(lane).job("step" + names++);
    return switch (dice.between(1, 3)) {
      case 1 -> sequel.afterAny(List.of(before)).build();
      case 2 -> sequel.afterFailure(List.of(before)).build();
      default -> sequel.afterEach(before).build();
    };
  }

  private List<TaskStory> drawJob(TaskRequest template) {
    String lane = template.lane();
    String name = requireNonNull(template.job());
    int size = dice.logBetween(1, 16);
    Integer limit = dice.chance(0.6) ? dice.logBetween(1, 4) : null;
    boolean inPart = dice.chance(0.5);
    boolean sentHeld = dice.chance(0.1);
    Long beginAtMs =
        dice.chance(0.1)
            ? Long.valueOf(
                World.START_WALL_MICROS / 1000 + world.nowMs() + dice.between(0, LONGEST_GAP_MS))
            : null;
    List<TaskStory> job = new ArrayList<>();
    while (job.size() < size) {
      boolean fails = dice.chance(0.02);
      TaskRequest task =
          template.toBuilder()
              .key(name + ":" + job.size())
              .jobSize(inPart ? null : Integer.valueOf(size))
              .maxRunning(limit)
              .hold(sentHeld ? true : null)
              .beginAtMs(beginAtMs)
              .command(fails ? List.of("false") : null)
              .sleepMs(fails ? null : Long.valueOf(dice.logBetween(5, 1_500)))
              .retries(dice.chance(0.2) ? 1 : null)
              .priority(dice.chance(0.1) ? 1 : null)
              .build();
      job.add(tasks.create(task, lanes.timeLimitMs(lane)));
    }
    jobs.planned(job);
    stories.addAll(job);
    if (inPart) {
      submitter.partsByJob().put(name, new OpenPart(lane, name, "all", null, null));
      tasks.partOpened(name);
      once(() -> job.stream().allMatch(TaskStory::answered), () -> close(lane, name));
    }
    if (sentHeld) {
      holds.willBeSentHeld(name);
      onceKnown(
          job,
          () -> holds.releaseUntil(() -> job.stream().allMatch(TaskStory::answered), lane, name));
    } else if (dice.chance(0.3)) {
      onceKnown(job, () -> holds.holdForAWhile(lane, name));
    }
    unended++;
    poll(lane, name, job);
    return job;
  }

  private void close(String lane, String name) {
    if (tasks.partIsOpen(name)) {
      JobClose close = new JobClose(lane, name, "all", null);
      dice.oneOf(pool.hosts())
          .<List<Job>>call(
              (api, reply) -> api.closeJob(close, reply),
              Reply.of(_ -> tasks.partClosed(name), Teams::expectUnavailable));
      world.afterMs(dice.between(1, LONGEST_POLL_MS), () -> close(lane, name));
    }
  }

  /** Reads the job now and then, until it has ended and all its results have been seen. */
  private void poll(String lane, String name, List<TaskStory> job) {
    if (jobs.seenToEnd(name)) {
      unended--;
      return;
    }
    boolean allSeen = job.stream().allMatch(TaskStory::over);
    dice.oneOf(pool.hosts())
        .<List<Job>>call(
            (api, reply) -> api.jobs(lane, name, reply),
            Reply.of(
                found -> found.forEach(each -> jobs.listed(each, allSeen)),
                Teams::expectUnavailable));
    world.afterMs(dice.logBetween(100, LONGEST_POLL_MS), () -> poll(lane, name, job));
  }

  /** {@code lastPiece} is of the job before, and goes with the first piece of this one. */
  private void send(List<List<TaskStory>> chain, List<TaskStory> lastPiece) {
    List<TaskStory> job = chain.getFirst();
    List<List<TaskStory>> rest = chain.subList(1, chain.size());
    List<List<TaskStory>> pieces =
        new ArrayList<>(Lists.partition(job, Math.ceilDiv(job.size(), dice.between(1, 3))));
    boolean joins = !rest.isEmpty() && pieces.size() > 1 && dice.chance(0.5);
    List<TaskStory> joined = joins ? pieces.removeLast() : List.of();
    List<TaskStory> first = new ArrayList<>(pieces.removeFirst());
    first.addAll(lastPiece);
    submitter.send(first, true);
    for (List<TaskStory> piece : pieces) {
      world.afterMs(dice.between(0, LONGEST_GAP_MS), () -> submitter.send(piece, true));
    }
    if (rest.isEmpty()) {
      return;
    }
    if (joins || dice.chance(0.8)) {
      onceKnown(job, () -> send(rest, joined));
    } else {
      // Few other cancels come too late to stop any task, and only those must spare a follower.
      once(
          () -> job.stream().allMatch(TaskStory::over),
          () -> {
            cancelJobOf.accept(job.getFirst().request());
            world.afterMs(dice.logBetween(1, LONGEST_GAP_MS), () -> send(rest, joined));
          });
    }
  }

  private void onceKnown(List<TaskStory> job, Runnable action) {
    once(() -> job.stream().anyMatch(story -> story.id() != null), action);
  }

  private void once(BooleanSupplier condition, Runnable action) {
    if (condition.getAsBoolean()) {
      action.run();
    } else {
      world.afterMs(LOOK_EVERY_MS, () -> once(condition, action));
    }
  }
}
