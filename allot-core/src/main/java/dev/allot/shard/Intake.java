package dev.allot.shard;

import dev.allot.api.Submission;
import dev.allot.env.Loop;
import dev.allot.task.TaskRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets each lane have only so many new tasks on their way to the disks. Every lane's writes share
 * one commit, so what a flooding lane sends beyond that waits here, in front of nobody else.
 */
final class Intake {
  /** In tasks; a large one counts for several. */
  private static final int LEAST_WINDOW = 250;

  private static final int MAX_HELD = 20_000;
  private static final int CHARS_PER_TASK = 1_024;

  private final ShardState state;
  private final Batch batch;
  private final Backlog backlog;
  private final Loop loop;
  private final Map<Integer, Line> lines = new HashMap<>();

  private record Call(List<NewTask> tasks, int size, Consumer<List<Admitted>> reply) {}

  /** One lane's calls. */
  private static final class Line {
    final int lane;
    final Deque<Call> held = new ArrayDeque<>();
    int heldSize;
    int uncommittedSize;

    Line(int lane) {
      this.lane = lane;
    }
  }

  Intake(ShardState state, Batch batch, Backlog backlog, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.backlog = backlog;
    this.loop = loop;
  }

  /** A call that mixes lanes is one client's, and counts toward the lane of its first task. */
  void submit(List<NewTask> tasks, Consumer<List<Admitted>> reply) {
    Line line = lines.computeIfAbsent(tasks.getFirst().lane(), Line::new);
    if (line.heldSize >= MAX_HELD) {
      String refusal = "the lane is sent tasks faster than the pool can store them";
      reply.accept(
          Collections.nCopies(
              tasks.size(), new Admitted(Submission.Status.REFUSED, null, refusal)));
      return;
    }
    Call call = new Call(tasks, sizeOf(tasks), reply);
    line.held.add(call);
    line.heldSize += call.size();
    advance(line);
  }

  private void advance(Line line) {
    while (line.uncommittedSize < window(line.lane) && !line.held.isEmpty()) {
      Call call = line.held.removeFirst();
      line.heldSize -= call.size();
      line.uncommittedSize += call.size();
      List<Admitted> answers = admit(call.tasks());
      batch.afterCommit(
          () -> {
            call.reply().accept(answers);
            line.uncommittedSize -= call.size();
            advance(line);
          });
    }
  }

  /**
   * Tasks must come in as fast as they run. Where commits are slow, that takes room in proportion
   * to the claims that are on their way to workers and back.
   */
  private double window(int lane) {
    Holder holder = state.holders.get(lane);
    return LEAST_WINDOW + (holder == null ? 0 : 2 * holder.transit().slots());
  }

  private List<Admitted> admit(List<NewTask> tasks) {
    long nowMs = loop.wallMs();
    List<Admitted> answers = new ArrayList<>(tasks.size());
    tasks.forEach(task -> answers.add(backlog.admit(task, nowMs)));
    return answers;
  }

  private static int sizeOf(List<NewTask> tasks) {
    int size = 0;
    for (NewTask task : tasks) {
      size += 1 + TaskRules.size(task.request()) / CHARS_PER_TASK;
    }
    return size;
  }
}
