package dev.allot.gateway;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.env.Context;
import dev.allot.env.Countdown;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.shard.Admitted;
import dev.allot.shard.NewTask;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks submitted tasks, sends each to its shard, and says truthfully what became of it. */
final class Submitter {
  /** A large submission goes in pieces, one after another, so that others' tasks get in between. */
  private static final int MAX_TASKS_PER_PIECE = 250;

  private static final int MAX_CHARS_PER_PIECE = 256 << 10;

  private static final int MAX_KEY_DRAWS = 64;

  private final Context context;
  private final Router router;
  private final Caller caller;
  private final FreshViews fresh;

  Submitter(Context context, Router router, Caller caller, FreshViews fresh) {
    this.context = context;
    this.router = router;
    this.caller = caller;
    this.fresh = fresh;
  }

  void submit(List<TaskRequest> tasks, Reply<List<Submission>> reply) {
    check(tasks);
    LaneTree known = router.view().charter().lanes();
    if (tasks.stream().allMatch(task -> Admissibility.problem(task, known) == null)) {
      send(tasks, known, reply);
    } else {
      fresh.then(reply, view -> sendUnlessInvalid(tasks, view.charter().lanes(), reply));
    }
  }

  private void sendUnlessInvalid(
      List<TaskRequest> tasks, LaneTree lanes, Reply<List<Submission>> reply) {
    Admissibility.check(caller, lanes, tasks, reply, () -> send(tasks, lanes, reply));
  }

  private static void check(List<TaskRequest> tasks) {
    TaskRules.checkCount(tasks.size());
    for (int i = 0; i < tasks.size(); i++) {
      String problem = TaskRules.problem(tasks.get(i));
      if (problem != null) {
        throw ApiException.invalid("tasks[" + i + "]." + problem);
      }
    }
  }

  private void send(List<TaskRequest> tasks, LaneTree lanes, Reply<List<Submission>> reply) {
    long firstOrigin = context.random().nextLong();
    Map<Integer, Deque<Item>> byShard = new LinkedHashMap<>();
    for (int i = 0; i < tasks.size(); i++) {
      TaskRequest task = tasks.get(i);
      Lane lane = requireNonNull(lanes.leaf(task.lane()));
      // Every task has a key, as that is what makes this peer's own retries harmless.
      String key = task.key() != null ? task.key() : drawKey(lane, firstOrigin + i);
      NewTask keyed =
          new NewTask(lane.id(), firstOrigin + i, task.key() != null ? task : task.withKey(key));
      byShard.computeIfAbsent(lane.shardOf(key), _ -> new ArrayDeque<>()).add(new Item(i, keyed));
    }
    Submission[] answers = new Submission[tasks.size()];
    Countdown shards = new Countdown(byShard.size(), () -> reply.ok(Arrays.asList(answers)));
    byShard.forEach((shard, items) -> sendNext(shard, items, answers, shards));
  }

  /** A key of this peer's making, for a shard that can take the task if the lane has one. */
  private String drawKey(Lane lane, long origin) {
    String first = "auto-" + context.self() + "-" + HexFormat.of().toHexDigits(origin);
    String key = first;
    for (int draw = 1; draw < MAX_KEY_DRAWS && !router.inReach(lane.shardOf(key)); draw++) {
      key = first + "-" + draw;
    }
    return key;
  }

  private void sendNext(int shard, Deque<Item> left, Submission[] answers, Countdown shards) {
    if (left.isEmpty()) {
      shards.done();
      return;
    }
    List<Item> piece = takePiece(left);
    caller.call(
        shard,
        new Request.Submit(piece.stream().map(Item::task).toList()),
        0,
        Response.Admissions.class,
        admissions -> {
          for (int i = 0; i < piece.size(); i++) {
            answers[piece.get(i).index()] = answer(shard, piece.get(i), admissions.tasks().get(i));
          }
          sendNext(shard, left, answers, shards);
        },
        failure -> {
          Submission.Status status =
              failure.mayHaveActed() ? Submission.Status.UNKNOWN : Submission.Status.REFUSED;
          piece.forEach(
              item ->
                  answers[item.index()] =
                      new Submission(null, item.key(), status, failure.toError()));
          left.forEach(
              item ->
                  answers[item.index()] =
                      new Submission(
                          null, item.key(), Submission.Status.REFUSED, failure.toError()));
          shards.done();
        });
  }

  private static List<Item> takePiece(Deque<Item> left) {
    List<Item> piece = new ArrayList<>();
    for (int chars = 0;
        !left.isEmpty() && piece.size() < MAX_TASKS_PER_PIECE && chars < MAX_CHARS_PER_PIECE; ) {
      piece.add(left.removeFirst());
      chars += TaskRules.size(piece.getLast().task().request());
    }
    return piece;
  }

  private static Submission answer(int shard, Item item, Admitted admitted) {
    if (admitted.task() == null) {

      return new Submission(
          null,
          item.key(),
          admitted.status(),
          new ApiError(ApiError.Code.LANE_FULL, requireNonNull(admitted.refusal())));
    }
    String id = new TaskId(shard, admitted.task()).toString();
    boolean conflict = admitted.status() == Submission.Status.CONFLICT;
    ApiError error =
        conflict
            ? new ApiError(
                ApiError.Code.CONFLICT,
                "tasks["
                    + item.index()
                    + "].key: the lane has a different task under this key, "
                    + id)
            : null;
    return new Submission(id, item.key(), admitted.status(), error);
  }

  private record Item(int index, NewTask task) {
    @Nullable String key() {
      return task.request().key();
    }
  }
}
