package dev.allot.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.env.Context;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.shard.Admitted;
import dev.allot.shard.NewTask;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks submitted tasks, sends each to its shard, and says truthfully what became of it. */
final class Submitter {
  // In the units of NewTask.cost. A large submission is checked and sent in several steps, and in
  // pieces, so that others' tasks get in between.
  private static final int COST_PER_PIECE = 250;
  private static final int COST_PER_STEP = 500;

  private static final int MAX_KEY_DRAWS = 64;

  private final Context context;
  private final Router router;
  private final Caller caller;
  private final FreshViews fresh;
  private final SendWindows windows;

  Submitter(Context context, Router router, Caller caller, FreshViews fresh) {
    this.context = context;
    this.router = router;
    this.caller = caller;
    this.fresh = fresh;
    windows = new SendWindows(context.loop());
  }

  /** A request that mixes lanes is one client's, and counts toward the lane of its first task. */
  void submit(List<TaskRequest> tasks, Reply<List<Submission>> reply) {
    TaskRules.checkCount(tasks.size());
    if (tasks.isEmpty()) {
      reply.ok(List.of());
    } else if (windows.hasRoom(tasks.getFirst().lane())) {
      new Sending(tasks, reply).check(0, true);
    } else {
      ApiError error = Caller.Failure.OVERLOADED.toError();
      reply.ok(
          Lists.transform(
              tasks, task -> new Submission(null, task.key(), Submission.Status.REFUSED, error)));
    }
  }

  /** One request, from its check to its last answer. */
  private final class Sending {
    private final List<TaskRequest> tasks;
    private final Reply<List<Submission>> reply;
    private final String window;
    private final Submission[] answers;
    private final Map<Integer, Piece> pieces = new LinkedHashMap<>();
    private final long firstOrigin = context.random().nextLong();
    private LaneTree lanes = router.view().charter().lanes();
    private int unanswered;

    Sending(List<TaskRequest> tasks, Reply<List<Submission>> reply) {
      this.tasks = tasks;
      window = tasks.getFirst().lane();
      answers = new Submission[tasks.size()];
      unanswered = tasks.size();
      windows.sent(window, unanswered);
      this.reply =
          Reply.of(
              reply::ok,
              error -> {
                windows.answered(window, tasks.size(), false);
                reply.fail(error);
              });
    }

    /** Nothing is sent until every task has passed. */
    void check(int from, boolean admissibleSoFar) {
      boolean admissible = admissibleSoFar;
      int next = from;
      for (int cost = 0; next < tasks.size() && cost < COST_PER_STEP; next++) {
        String problem = TaskRules.problem(tasks.get(next));
        if (problem != null) {
          reply.fail(new ApiError(ApiError.Code.INVALID, "tasks[" + next + "]." + problem));
          return;
        }
        admissible &= Admissibility.problem(tasks.get(next), lanes) == null;
        cost += NewTask.cost(tasks.get(next));
      }
      if (next < tasks.size()) {
        checkLater(next, admissible);
      } else if (admissible) {
        send(0);
      } else {
        fresh.then(reply, view -> sendUnlessInvalid(view.charter().lanes()));
      }
    }

    private void checkLater(int from, boolean admissibleSoFar) {
      context.loop().afterMicros(0, () -> check(from, admissibleSoFar));
    }

    private void sendUnlessInvalid(LaneTree latest) {
      lanes = latest;
      Admissibility.check(caller, lanes, tasks, reply, () -> send(0));
    }

    /** A piece does not wait for the one before, or each would take a commit of its own. */
    private void send(int from) {
      int next = from;
      for (int cost = 0; next < tasks.size() && cost < COST_PER_STEP; next++) {
        cost += route(next);
      }
      if (next < tasks.size()) {
        int rest = next;
        context.loop().afterMicros(0, () -> send(rest));
      } else {
        pieces.forEach(this::call);
      }
    }

    private int route(int index) {
      TaskRequest task = tasks.get(index);
      Lane lane = requireNonNull(lanes.leaf(task.lane()));
      // Every task has a key, as that is what makes this peer's own retries harmless.
      String key = task.key() != null ? task.key() : drawKey(lane, firstOrigin + index);
      NewTask keyed =
          new NewTask(
              lane.id(), firstOrigin + index, task.key() != null ? task : task.withKey(key));
      int shard = lane.shardOf(key);
      int cost = NewTask.cost(task);
      Piece piece = pieces.computeIfAbsent(shard, _ -> new Piece());
      piece.items.add(new Item(index, keyed));
      piece.cost += cost;
      if (piece.cost >= COST_PER_PIECE) {
        pieces.remove(shard);
        call(shard, piece);
      }
      return cost;
    }

    private void call(int shard, Piece piece) {
      List<Item> items = piece.items;
      caller.call(
          shard,
          new Request.Submit(items.stream().map(Item::task).toList()),
          0,
          Response.Admissions.class,
          admissions -> {
            for (int i = 0; i < items.size(); i++) {
              answers[items.get(i).index()] =
                  answer(shard, items.get(i), admissions.tasks().get(i));
            }
            answered(items.size(), false);
          },
          failure -> {
            Submission.Status status =
                failure.mayHaveActed() ? Submission.Status.UNKNOWN : Submission.Status.REFUSED;
            ApiError error = failure.toError();
            items.forEach(
                item -> answers[item.index()] = new Submission(null, item.key(), status, error));
            answered(items.size(), failure.overloaded());
          });
    }

    private void answered(int count, boolean overloaded) {
      windows.answered(window, count, overloaded);
      unanswered -= count;
      if (unanswered == 0) {
        reply.ok(Arrays.asList(answers));
      }
    }
  }

  /** Tasks for one shard that go in one call. */
  private static final class Piece {
    final List<Item> items = new ArrayList<>();
    int cost;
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
