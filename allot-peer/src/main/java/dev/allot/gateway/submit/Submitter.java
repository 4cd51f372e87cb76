package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.Context;
import dev.allot.gateway.FreshViews;
import dev.allot.gateway.job.DeclaredTasks;
import dev.allot.gateway.job.JobPlan;
import dev.allot.gateway.job.JobPlanner;
import dev.allot.gateway.lane.Precondition;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.queue.NewTask;
import dev.allot.shard.store.LaneKey;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks submitted tasks, sends each to its shard, and says truthfully what became of it. */
public final class Submitter {
  // In the units of NewTask.cost. A large submission is checked and sent in several steps, and in
  // pieces, so that others' tasks get in between.
  private static final int COST_PER_PIECE = 250;
  private static final int COST_PER_STEP = 500;

  private static final int KEYS_PER_SEARCH = 1_000;

  private final Context context;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final SendWindows windows;
  private final JobPlanner planner;

  public Submitter(
      Context context, Router router, RpcClient rpc, FreshViews fresh, JobPlanner planner) {
    this.planner = planner;
    this.context = context;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
    windows = new SendWindows(context.loop());
  }

  /** A request that mixes lanes is one client's, and counts toward the lane of its first task. */
  public void submit(
      List<TaskRequest> tasks, Precondition condition, Reply<List<Submission>> reply) {
    TaskRules.checkCount(tasks.size());
    if (tasks.isEmpty()) {
      reply.ok(List.of());
    } else if (windows.hasRoom(tasks.getFirst().lane())) {
      new Sending(tasks, condition, reply).check(0, true);
    } else {
      ApiError error = RpcClient.Failure.OVERLOADED.toError();
      reply.ok(
          Lists.transform(
              tasks, task -> new Submission(null, task.key(), Submission.Status.REFUSED, error)));
    }
  }

  /** One request, from its check to its last answer. */
  private final class Sending {
    private final List<TaskRequest> tasks;
    private final @Nullable Sender caller;
    private final Reply<List<Submission>> reply;
    private final Precondition condition;
    private final String window;
    private final Submission[] answers;
    private final DeclaredTasks declared;
    private final Map<Integer, Piece> pieces = new LinkedHashMap<>();
    private final List<Item> toSearchFor = new ArrayList<>();
    private final long firstOrigin = context.random().nextLong();
    private final long beganAtMs = context.loop().nowMs();
    private LaneTree lanes = router.view().charter().lanes();
    private int unanswered;
    private JobPlan plan = JobPlan.NONE;

    /** The tasks of the plan's later stages. */
    private int unsent;

    private int nextStage;

    Sending(List<TaskRequest> tasks, Precondition condition, Reply<List<Submission>> reply) {
      this.condition = condition;
      this.tasks = Senders.settle(tasks, router.view().charter());
      caller = tasks.getFirst().sender();
      window = tasks.getFirst().lane();
      answers = new Submission[tasks.size()];
      declared = new DeclaredTasks(this.tasks);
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
    void check(int from, boolean viewWillDoSoFar) {
      boolean viewWillDo = viewWillDoSoFar;
      int next = from;
      for (int cost = 0; next < tasks.size() && cost < COST_PER_STEP; next++) {
        String problem = TaskRules.problemEvenIfStored(tasks.get(next));
        if (problem != null) {
          reply.fail(new ApiError(ApiError.Code.INVALID, "tasks[" + next + "]." + problem));
          return;
        }
        viewWillDo &=
            Admissibility.problem(tasks.get(next), lanes) == null
                && !MadeUpKeys.couldBe(tasks.get(next).key());
        declared.add(next);
        cost += NewTask.cost(tasks.get(next));
      }
      if (next < tasks.size()) {
        checkLater(next, viewWillDo);
      } else if (viewWillDo) {
        plan();
      } else {
        fresh.then(reply, view -> sendUnlessInvalid(view.charter().lanes()));
      }
    }

    private void checkLater(int from, boolean viewWillDoSoFar) {
      context.loop().afterMicros(0, () -> check(from, viewWillDoSoFar));
    }

    private void sendUnlessInvalid(LaneTree latest) {
      lanes = latest;
      Admissibility.check(rpc, lanes, tasks, reply, this::plan);
    }

    private void plan() {
      planner.plan(
          tasks,
          caller,
          lanes,
          Reply.of(
              this::begin,
              error -> {
                if (error.code() == ApiError.Code.INVALID) {
                  reply.fail(error);
                } else {
                  refuse(IntStream.range(0, tasks.size()).boxed().toList(), error);
                }
              }));
    }

    /** The token may have ended while the request waited for a view or a plan. */
    private void begin(JobPlan made) {
      try {
        condition.check(router.view().charter());
      } catch (ApiException e) {
        reply.fail(e.error());
        return;
      }
      plan = made;
      unsent = tasks.size();
      sendStage();
    }

    /**
     * What follows a task that is not known to be stored is refused, or it might start too soon.
     */
    private void sendStage() {
      List<List<Integer>> left = plan.stages().subList(nextStage, plan.stages().size());
      ApiError error =
          nextStage == 0
              ? null
              : plan.stages().get(nextStage - 1).stream()
                  .map(place -> answers[place].error())
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null);
      nextStage++;
      if (error == null) {
        unsent -= left.getFirst().size();
        send(left.getFirst(), 0);
      } else {
        unsent = 0;
        refuseFollowers(left.stream().flatMap(List::stream).toList(), error);
      }
    }

    /** Those that follow a conflict, however remotely, must not be sent again as they are. */
    private void refuseFollowers(List<Integer> places, ApiError cause) {
      Map<JobRef, ApiError> conflicts = new HashMap<>();
      for (int place = 0; place < tasks.size(); place++) {
        if (answers[place] != null && answers[place].status() == Submission.Status.CONFLICT) {
          conflicts.putIfAbsent(jobOf(place), requireNonNull(answers[place].error()));
        }
      }
      for (int place : places) {
        ApiError conflict =
            plan.afters()
                .get(place)
                .all()
                .map(conflicts::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (conflict != null) {
          conflicts.putIfAbsent(jobOf(place), conflict);
        }
        ApiError error =
            new ApiError(
                conflict != null ? ApiError.Code.CONFLICT : ApiError.Code.UNAVAILABLE,
                "it waits for a job, and an earlier task of its request was not accepted: "
                    + requireNonNullElse(conflict, cause).message());
        answers[place] =
            new Submission(null, tasks.get(place).key(), Submission.Status.REFUSED, error);
      }
      answered(places.size(), false);
    }

    private JobRef jobOf(int place) {
      TaskRequest task = tasks.get(place);
      return JobRef.of(requireNonNull(lanes.leaf(task.lane())), requireNonNullElse(task.job(), ""));
    }

    private void refuse(List<Integer> places, ApiError error) {
      places.forEach(
          place ->
              answers[place] =
                  new Submission(null, tasks.get(place).key(), Submission.Status.REFUSED, error));
      answered(places.size(), false);
    }

    /** A piece does not wait for the one before, or each would take a commit of its own. */
    private void send(List<Integer> stage, int from) {
      int next = from;
      for (int cost = 0; next < stage.size() && cost < COST_PER_STEP; next++) {
        cost += route(stage.get(next));
      }
      if (next < stage.size()) {
        int rest = next;
        context.loop().afterMicros(0, () -> send(stage, rest));
      } else {
        pieces.forEach(this::call);
        search(lanes, toSearchFor);
        pieces.clear();
        toSearchFor.clear();
      }
    }

    private int route(int index) {
      TaskRequest task = tasks.get(index);
      Lane lane = requireNonNull(lanes.leaf(task.lane()));
      long origin = firstOrigin + index;
      // Every task has a key, as that is what makes this peer's own retries harmless.
      TaskRequest keyed = task.key() != null ? task : withMadeUpKey(task, lane, origin);
      NewTask sent = plan.taskFor(index, lane, origin, keyed, Admissibility.problem(task, lanes));
      Item item = new Item(index, sent, NewTask.cost(task));
      // A key that was made just now can be on no other shard.
      if (task.key() == null || lane.formerWidths().isEmpty()) {
        add(pieces, lane.shardOf(item.key()), item);
      } else {
        toSearchFor.add(item);
        if (toSearchFor.size() == KEYS_PER_SEARCH) {
          search(lanes, List.copyOf(toSearchFor));
          toSearchFor.clear();
        }
      }
      return item.cost();
    }

    private void add(Map<Integer, Piece> unsent, int shard, Item item) {
      Piece piece = unsent.computeIfAbsent(shard, _ -> new Piece());
      piece.items.add(item);
      piece.cost += item.cost();
      if (piece.cost >= COST_PER_PIECE) {
        unsent.remove(shard);
        call(shard, piece);
      }
    }

    /** Sends each task to the shard that has its key, or else to the one that takes it now. */
    private void search(LaneTree tree, List<Item> items) {
      new KeySearch<>(
              rpc,
              tree,
              Item::laneKey,
              item -> item.task().request().job(),
              item -> new Item(item.index(), item.task().doubted(), item.cost()),
              byShard -> {
                Map<Integer, Piece> unsent = new LinkedHashMap<>();
                byShard.forEach((shard, item) -> add(unsent, shard, item));
                unsent.forEach(this::call);
              },
              (List<Item> lost, ApiError error) ->
                  fail(lost, Submission.Status.REFUSED, error, false))
          .start(items);
    }

    /** Their lane has spread since they were sent. */
    private void sendAgain(List<Item> moved) {
      fresh.then(
          Reply.of(_ -> {}, error -> fail(moved, Submission.Status.REFUSED, error, false)),
          view -> search(view.charter().lanes(), moved));
    }

    private void call(int shard, Piece piece) {
      List<Item> items = piece.items;
      rpc.call(
          shard,
          new Request.Submit(declared.inCall(items.stream().map(Item::task).toList(), lanes)),
          0,
          Response.Admissions.class,
          admissions -> {
            List<Item> moved = new ArrayList<>();
            for (int i = 0; i < items.size(); i++) {
              Admitted admitted = admissions.tasks().get(i);
              if (admitted.equals(Admitted.MOVED)) {
                moved.add(items.get(i));
              } else {
                answers[items.get(i).index()] = answer(shard, items.get(i), admitted);
              }
              NewTask task = items.get(i).task();
              if (admitted.status() == Submission.Status.ACCEPTED && task.request().job() != null) {
                planner.accepted(
                    JobRef.of(lanes.get(task.lane()), task.request().job()), beganAtMs);
              }
            }
            answered(items.size() - moved.size(), false);
            if (!moved.isEmpty()) {
              sendAgain(moved);
            }
          },
          failure -> {
            Submission.Status status =
                failure.mayHaveActed() ? Submission.Status.UNKNOWN : Submission.Status.REFUSED;
            fail(items, status, failure.toError(), failure.overloaded());
          });
    }

    private void fail(
        List<Item> items, Submission.Status status, ApiError error, boolean overloaded) {
      items.forEach(
          item -> answers[item.index()] = new Submission(null, item.key(), status, error));
      answered(items.size(), overloaded);
    }

    private void answered(int count, boolean overloaded) {
      windows.answered(window, count, overloaded);
      unanswered -= count;
      if (unanswered == 0) {
        List<Submission> all = Arrays.asList(answers);
        planner.end(declared, plan, all, lanes, () -> reply.ok(all));
      } else if (unanswered == unsent && count > 0) {
        context.loop().afterMicros(0, this::sendStage);
      }
    }
  }

  /** Tasks for one shard that go in one call. */
  private static final class Piece {
    final List<Item> items = new ArrayList<>();
    int cost;
  }

  private TaskRequest withMadeUpKey(TaskRequest task, Lane lane, long origin) {
    TaskRequest keyed = task.withKey(MadeUpKeys.draw(context.self(), origin, lane, router));
    context.trace().observe(context.self(), new MadeUpKeys.KeyMadeUp(keyed));
    return keyed;
  }

  private static Submission answer(int shard, Item item, Admitted admitted) {
    if (admitted.task() == null) {
      String refusal = requireNonNull(admitted.refusal());
      ApiError error =
          refusal.equals(item.task().problemIfNew())
              ? new ApiError(ApiError.Code.INVALID, "tasks[" + item.index() + "]." + refusal)
              : new ApiError(ApiError.Code.LANE_FULL, refusal);
      return new Submission(null, item.key(), admitted.status(), error);
    }
    String id = new TaskId(shard, admitted.task()).toString();
    boolean conflict = admitted.status() == Submission.Status.CONFLICT;
    ApiError error =
        conflict
            ? new ApiError(
                ApiError.Code.CONFLICT,
                "tasks["
                    + item.index()
                    + "].key: the lane has a different task, or another account's, under this key, "
                    + id)
            : null;
    return new Submission(id, item.key(), admitted.status(), error);
  }

  private record Item(int index, NewTask task, int cost) {
    String key() {
      return requireNonNull(task.request().key());
    }

    LaneKey laneKey() {
      return new LaneKey(task.lane(), key());
    }
  }
}
