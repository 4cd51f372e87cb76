package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.env.Countdown;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.SimulatedPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A user who releases, holds, cancels and closes a job, and then sends more of it. A proxy has kept
 * every try of those calls, and now passes them on. None may touch what came after it.
 */
final class LateRepeats {
  private static final int TASKS = 3;
  private static final int LONGEST_GAP_MS = 1_000;

  private interface Change {
    void send(PoolApi api, String revision, Reply<List<Job>> reply);
  }

  private final SimulatedPool pool;
  private final LanePlan lanes;

  /** Held tasks could fill any other, which would then refuse the rest for ever. */
  private final List<String> roomyLanes;

  private final TaskCheck tasks;
  private final Dice dice;
  private final SwarmSubmitter submitter;
  private int begun;
  private int ended;

  LateRepeats(SimulatedPool pool, LanePlan lanes, TaskCheck tasks, Dice dice) {
    this.pool = pool;
    this.lanes = lanes;
    roomyLanes =
        lanes.leaves().stream()
            .filter(leaf -> requireNonNull(lanes.nodes().get(leaf)).maxWaiting() == null)
            .toList();
    this.tasks = tasks;
    this.dice = dice;
    submitter = new SwarmSubmitter(pool, tasks, dice, new HashMap<>());
  }

  void joinStorm() {
    if (dice.chance(0.3) && !roomyLanes.isEmpty()) {
      new Story().play();
    }
  }

  boolean allEnded() {
    return ended == begun;
  }

  private <T> void insist(BiConsumer<PoolApi, Reply<T>> call, Consumer<T> then) {
    dice.oneOf(pool.hosts())
        .call(call, Reply.of(then, error -> again(error, () -> insist(call, then))));
  }

  private void again(ApiError error, Runnable call) {
    if (error.code() != ApiError.Code.OVERTAKEN && error.code() != ApiError.Code.LANE_FULL) {
      Teams.expectUnavailable(error);
    }
    pool.world().afterMs(dice.logBetween(1, LONGEST_GAP_MS), call);
  }

  private final class Story {
    private final String lane = dice.oneOf(roomyLanes);
    private final String job = "redone" + begun++;
    private final List<BiConsumer<PoolApi, Reply<List<Job>>>> kept = new ArrayList<>();
    private final Deque<Runnable> steps = new ArrayDeque<>();
    private final List<TaskStory> sent = new ArrayList<>();

    void play() {
      JobClose close = new JobClose(lane, job, null, null);
      Runnable closeByHand =
          () -> change((api, revision, reply) -> api.closeJob(close, revision, reply));
      Collections.addAll(
          steps,
          () -> openPart("first"),
          this::sendTasks,
          () -> setHeld(false),
          () -> setHeld(true),
          dice.chance(0.5) ? this::cancel : this::next,
          closeByHand,
          () -> openPart("second"),
          this::sendTasks,
          this::passOnWhatWasKept,
          this::check,
          () -> setHeld(false),
          closeByHand,
          () -> ended++);
      next();
    }

    private void next() {
      pool.world().afterMs(dice.logBetween(1, LONGEST_GAP_MS), steps.removeFirst());
    }

    private void openPart(String part) {
      TaskBatch batch =
          new TaskBatch(List.of(), List.of(new OpenPart(lane, job, part, null, null)));
      LateRepeats.this.<List<Submission>>insist(
          (api, reply) -> api.submit(batch, null, reply), _ -> next());
    }

    private void sendTasks() {
      List<TaskStory> batch = new ArrayList<>();
      while (batch.size() < TASKS) {
        TaskRequest task =
            TaskRequest.builder(lane)
                .job(job)
                .key(job + ":" + (sent.size() + batch.size()))
                .sleepMs(20L)
                .build();
        batch.add(tasks.create(task, lanes.timeLimitMs(lane)));
      }
      sent.addAll(batch);
      submitter.send(batch, true);
      awaitAcceptance();
    }

    private void awaitAcceptance() {
      if (sent.stream().allMatch(story -> story.id() != null)) {
        next();
      } else if (sent.stream().allMatch(TaskStory::answered)) {
        // A cancel is for good, so there is no later work that a copy could touch.
        ended++;
      } else {
        pool.world().afterMs(50, this::awaitAcceptance);
      }
    }

    private void setHeld(boolean held) {
      change(
          (api, revision, reply) ->
              api.changeJob(new JobChange(lane, job, held, null), revision, reply));
    }

    private void cancel() {
      sent.forEach(tasks::cancelAsked);
      tasks.closeAsked(lane, job);
      change((api, revision, reply) -> api.cancelJob(lane, job, revision, reply));
    }

    private void change(Change change) {
      LateRepeats.this.<String>insist(
          (api, reply) -> api.jobRevision(lane, job, reply),
          revision -> {
            kept.add((api, reply) -> change.send(api, revision, reply));
            dice.oneOf(pool.hosts())
                .call(
                    kept.getLast(),
                    Reply.of(_ -> next(), error -> again(error, () -> change(change))));
          });
    }

    private void passOnWhatWasKept() {
      Countdown answers = new Countdown(kept.size(), this::next);
      for (var call : kept) {
        pool.world()
            .afterMs(
                dice.between(0, LONGEST_GAP_MS),
                () ->
                    dice.oneOf(pool.hosts())
                        .call(call, Reply.of(_ -> answers.done(), _ -> answers.done())));
      }
    }

    private void check() {
      LateRepeats.this.<List<Job>>insist(
          (api, reply) -> api.jobs(lane, job, reply),
          found -> {
            Promise.ORDER_OF_CHANGES.require(
                found.getFirst().held() >= TASKS && found.getFirst().openParts().contains("second"),
                "a late call has released, cancelled or closed %s",
                found);
            next();
          });
    }
  }
}
