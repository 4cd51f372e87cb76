package dev.allot.sim.swarm;

import com.google.common.collect.Multimaps;
import dev.allot.api.ApiError;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.TaskStory;
import dev.allot.sim.pool.SimulatedPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Sends tasks until each is acknowledged, each time through any peer.
 *
 * @param partsByJob what every request with a task of that job names, even after it is closed
 */
record SwarmSubmitter(
    SimulatedPool pool, TaskCheck check, Dice dice, Map<String, OpenPart> partsByJob) {
  private static final int RESEND_MS = 6000;

  /** Unless it insists, it gives up on tasks that are refused. */
  void send(List<TaskStory> batch, boolean insist) {
    if (batch.isEmpty()) {
      return;
    }
    TaskCheck.Send send = check.sent(batch);
    List<TaskRequest> requests = batch.stream().map(TaskStory::request).toList();
    Reply<List<Submission>> answer =
        Reply.of(answers -> answered(batch, answers), error -> failed(send, error, insist));
    List<OpenPart> parts =
        requests.stream()
            .map(task -> partsByJob.get(task.job()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    dice.oneOf(pool.hosts())
        .call((api, reply) -> api.submit(new TaskBatch(requests, parts), null, reply), answer);
    pool.world().afterMs(dice.between(1, RESEND_MS), () -> resend(batch, insist));
  }

  private void answered(List<TaskStory> batch, List<Submission> answers) {
    for (int i = 0; i < batch.size(); i++) {
      check.answered(batch.get(i), answers.get(i));
    }
  }

  private void failed(TaskCheck.Send send, ApiError error, boolean insist) {
    if (error.message().contains("a job has one lane") && spansLanes(send.batch())) {
      check.spansLanes(send);
      Multimaps.index(send.batch(), story -> story.request().lane())
          .asMap()
          .values()
          .forEach(inLane -> send(List.copyOf(inLane), insist));
    } else if (error.code() == ApiError.Code.INVALID && error.message().contains("guest")) {
      check.invalid(send, error);
    } else {
      Teams.expectUnavailable(error);
    }
  }

  private static boolean spansLanes(List<TaskStory> batch) {
    Map<String, String> laneOfJob = new HashMap<>();
    return batch.stream()
        .map(TaskStory::request)
        .filter(task -> task.job() != null)
        .anyMatch(
            task -> !laneOfJob.computeIfAbsent(task.job(), _ -> task.lane()).equals(task.lane()));
  }

  /** A guest lane may be gone, which fails a whole request, so its tasks are resent alone. */
  private void resend(List<TaskStory> batch, boolean insist) {
    List<TaskStory> together = new ArrayList<>();
    for (TaskStory story : batch) {
      if (story.answered() || !(insist || story.expected())) {
        continue;
      }
      if (Admin.isGuest(story.request().lane())) {
        send(List.of(story), insist);
      } else {
        together.add(story);
      }
    }
    send(together, insist);
  }
}
