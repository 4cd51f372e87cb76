package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.ONE_RESULT;
import static dev.allot.sim.check.Promise.PLACEMENT;
import static dev.allot.sim.check.Promise.RECOVERY;
import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Crew;
import dev.allot.env.PeerId;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.Claim;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRef;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds a task on several machines to starting whole, ending whole, and not waiting too long. */
public final class GangCheck implements Observer {
  private final RunCheck runs;
  private final ViewCheck views;

  /** By their tasks' ids, the members that have started and not ended. */
  private final Map<String, List<TaskStory.Run>> open = new HashMap<>();

  private final Map<String, TaskStory> stories = new HashMap<>();
  private final Map<String, Claim> claims = new HashMap<>();
  private final Map<PeerId, Long> removedAtMs = new HashMap<>();

  /** It must watch after the check of the runs. */
  public GangCheck(RunCheck runs, ViewCheck views) {
    this.runs = runs;
    this.views = views;
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String name, int attempt, TaskRequest request) {
    if (request.machines() == null) {
      return;
    }
    TaskStory.Run run = runs.open(name, attempt);
    List<TaskStory.Run> others = open.computeIfAbsent(Crew.taskIdIn(name), _ -> new ArrayList<>());
    others.removeIf(other -> other.endMicros >= 0 || runs.gone(other.peer));
    ONE_RESULT.require(
        others.stream().allMatch(other -> other.attempt == attempt),
        "%s starts %s beside members of another attempt: %s",
        machine,
        name,
        others);
    others.add(run);
    stories.put(Crew.taskIdIn(name), run.story);
    if (!Crew.namesFurtherMember(name)) {
      PLACEMENT.require(
          run.withMembers().map(member -> member.peer).distinct().count() == request.machines(),
          "%s starts on only %s",
          run.story,
          run.withMembers().toList());
    }
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFacts.Opened opened) {
      claims.keySet().removeIf(id -> requireNonNull(TaskId.parse(id)).shard() == opened.shard());
      opened.state().claims().forEach(claim -> changed(opened.shard(), claim.task(), claim));
    } else if (fact instanceof ShardFacts.Committed batch) {
      batch.results().forEach(this::checkResult);
      batch.changes().closedClaims().forEach(task -> changed(batch.shard(), task, null));
      batch.changes().claims().forEach(claim -> changed(batch.shard(), claim.task(), claim));
    }
  }

  /** A command that outlasts a member has done only a part of its work, whatever it exits with. */
  private void checkResult(Task task) {
    TaskStory story = stories.get(task.id());
    if (story != null && task.state() == Task.State.SUCCEEDED) {
      TaskStory.Run first = story.runs.getLast();
      ONE_RESULT.require(
          first.withMembers().allMatch(member -> member.endMicros >= first.endMicros),
          "%s has succeeded without all of %s",
          story,
          first.withMembers().toList());
    }
  }

  private void changed(int shard, TaskRef task, @Nullable Claim next) {
    if (claims.isEmpty() && (next == null || next.gang() == null)) {
      return;
    }
    String id = new TaskId(shard, task).toString();
    Claim before = claims.remove(id);
    if (next != null && next.gang() != null) {
      claims.put(id, next);
    }
    if (before != null
        && (next == null || next.number() > before.number() || next.gang() == null)) {
      List<TaskStory.Run> left =
          open.getOrDefault(id, List.of()).stream()
              .filter(
                  run ->
                      run.attempt == before.attempts().size()
                          && run.endMicros < 0
                          && !runs.gone(run.peer))
              .toList();
      ONE_RESULT.require(left.isEmpty(), "the claim of %s has closed, and %s run on", id, left);
    }
  }

  /**
   * Call it each second while shards can commit. A removed member's escrow must be back in time.
   */
  public void checkHoldings(long nowMs, long withinMs) {
    for (Claim claim : claims.values()) {
      for (PeerId member : claim.workers()) {
        long sinceMs =
            views.removed(member) ? removedAtMs.computeIfAbsent(member, _ -> nowMs) : nowMs;
        RECOVERY.require(
            nowMs - sinceMs <= withinMs, "%s is long removed, and still in %s", member, claim);
      }
    }
  }
}
