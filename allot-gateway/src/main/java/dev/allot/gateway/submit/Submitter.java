package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.env.Context;
import dev.allot.gateway.call.FairGate;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.NewOptions;
import dev.allot.gateway.lane.Precondition;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.LaneKey;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.record.Opening;
import dev.allot.spec.TaskDigest;
import dev.allot.spec.TaskSpec;
import dev.allot.task.AttemptToken;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks submitted tasks, sends each to its shard, and says truthfully what became of it. */
public final class Submitter {
  // In the units of NewTask.cost. A large submission is checked and sent in several steps, and in
  // pieces, so that others' tasks get in between.
  private static final int COST_PER_PIECE = 100;
  private static final int COST_PER_SERIAL_PIECE = 250;
  private static final int COST_PER_STEP = 125;

  private static final int KEYS_PER_SEARCH = 1_000;

  private static final Set<ApiError.Code> PASSING =
      Set.of(ApiError.Code.UNAVAILABLE, ApiError.Code.LANE_FULL);

  private static final ApiError SPREAD_MEANWHILE =
      new ApiError(ApiError.Code.UNAVAILABLE, "the lane has just gained shards; send it again");

  private final Context context;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final SendLines lines;
  private final SpareRoom spareRoom;
  private final Namesakes namesakes = new Namesakes();

  /** In units of cost. An array's request is small, so the bound on requests' bytes misses them. */
  private final FairGate arrays = new FairGate(6 * TaskRules.MAX_TASKS_PER_CALL);

  public Submitter(Context context, Router router, RpcClient rpc, FreshViews fresh) {
    this.context = context;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
    spareRoom = new SpareRoom(rpc);
    lines = new SendLines(context.loop(), () -> router.view().poolConfig().lanes());
  }

  /**
   * A request that mixes lanes is one client's, and counts toward the lane of its first task.
   * {@code rerun} is given if its tasks repeat another job's.
   */
  public void submit(
      TaskBatch batch,
      Caller caller,
      Opening.@Nullable Rerun rerun,
      Precondition condition,
      Reply<List<Submission>> reply) {
    List<TaskRequest> tasks = batch.tasks();
    TaskRules.checkCount(tasks.size());
    if (tasks.isEmpty() && batch.array() != null) {
      throw ApiException.invalid("array: takes exactly one task");
    } else if (tasks.isEmpty() && batch.partsOrDefault().isEmpty()) {
      reply.ok(List.of());
    } else if (batch.array() != null && lines.hasRoom(tasks.getFirst().lane())) {
      Elements array = new Elements(batch, router.view().level());
      arrays.pass(
          tasks.getFirst().lane(),
          Math.min(array.tasks().size() * array.cost(), PieceWindow.MOST_COST),
          release ->
              new Sending(batch, array, caller, rerun, condition, Elements.asOne(reply, release))
                  .start(array.tasks().size() - 1));
    } else if (tasks.isEmpty() || lines.hasRoom(tasks.getFirst().lane())) {
      new Sending(batch, null, caller, rerun, condition, reply).start(0);
    } else {
      reply.ok(Submission.refusals(tasks, RpcClient.Failure.OVERLOADED.toError()));
    }
  }

  /** One request, from its check to its last answer. */
  private final class Sending {
    private final TaskBatch batch;
    private final @Nullable Elements array;
    private final List<TaskRequest> tasks;
    private final List<Optional<Sender>> senders;
    private final Caller caller;
    private final List<OpenPart> parts;
    private final Opening.@Nullable Rerun rerun;

    private final Reply<List<Submission>> reply;
    private final Precondition condition;
    private final String window;
    private final Submission[] answers;
    private final Item[] items;
    private final Map<Integer, Piece> pieces = new LinkedHashMap<>();
    private final List<Item> toSearchFor = new ArrayList<>();
    private final List<KeyConflicts.Item> elements = new ArrayList<>();

    /** By lane and shard, how many tasks may wait there, as the lane's other shards have room. */
    private final Table<Integer, Integer, Long> mostWaiting = HashBasedTable.create(0, 0);

    private final Set<Integer> lanesCounted = new HashSet<>();

    private final SerialPieces<Piece> serial =
        new SerialPieces<>(
            this::call,
            (piece, error) -> fail(piece.items, Submission.Status.REFUSED, error, false));
    private final Resends resends = new Resends(context.loop(), this::worthResending);
    private final PieceWindow inFlight = new PieceWindow(this::later);
    private final long beganAtMicros = context.loop().nowMicros();
    private final long firstOrigin = context.random().nextLong();

    private LaneTree lanes = router.view().poolConfig().lanes();
    private int unanswered;
    private @Nullable RequestJobs jobs;

    /** The tasks that wait for the request's own jobs, until the others have been answered. */
    private List<Integer> followers = List.of();

    Sending(
        TaskBatch batch,
        @Nullable Elements array,
        Caller caller,
        Opening.@Nullable Rerun rerun,
        Precondition condition,
        Reply<List<Submission>> reply) {
      PoolConfig poolConfig = router.view().poolConfig();
      this.condition = condition;
      this.rerun = rerun;
      this.batch = batch;
      this.caller = caller;
      this.array = array;
      tasks = array == null ? batch.tasks() : array.tasks();
      senders = Senders.of(tasks, caller, poolConfig, context.sealer());
      parts = batch.partsOrDefault();

      window = tasks.isEmpty() ? "" : tasks.getFirst().lane();
      answers = new Submission[tasks.size()];
      items = new Item[tasks.size()];
      unanswered = tasks.size();
      lines.sent(window, unanswered);
      this.reply =
          Reply.of(
              reply::ok,
              error -> {
                lines.answered(window, tasks.size(), false);
                reply.fail(error);
              });
    }

    void start(int firstToCheck) {
      if (tasks.isEmpty()) {
        check(0, true);
        return;
      }
      lines.begin(
          window,
          () -> step(() -> check(firstToCheck, true)),
          () -> {
            ApiError error = RpcClient.Failure.OVERLOADED.toError();
            lines.answered(window, tasks.size(), true);
            reply.ok(Submission.refusals(tasks, error));
          });
    }

    private void later(Runnable work) {
      lines.goOn(window, () -> step(work));
    }

    private void step(Runnable work) {
      try {
        work.run();
      } catch (ApiException e) {
        reply.fail(e.error());
      }
    }

    /** Nothing is sent until every task has passed. */
    void check(int from, boolean viewWillDoSoFar) {
      boolean viewWillDo = viewWillDoSoFar;
      int next = from;
      for (int cost = 0; next < tasks.size() && cost < COST_PER_STEP; next++) {
        String problem = TaskRules.problem(tasks.get(next));
        if (problem != null) {
          reply.fail(new ApiError(ApiError.Code.INVALID, "tasks[" + next + "]." + problem));
          return;
        }
        viewWillDo &=
            problemNow(tasks.get(next)) == null
                && NewOptions.allowed(tasks.get(next), router.view().level())
                && !MadeUpKeys.couldBe(tasks.get(next).key());
        cost += NewTask.cost(TaskSpec.of(tasks.get(next)));
      }
      if (next < tasks.size()) {
        checkLater(next, viewWillDo);
      } else if (viewWillDo
          && Admissibility.problem(parts, lanes) == null
          && NewOptions.allowed(parts, router.view().level())) {
        plan();
      } else {
        fresh.then(reply, this::sendUnlessInvalid);
      }
    }

    private @Nullable String problemNow(TaskRequest task) {
      String problem = Admissibility.problem(task, lanes);
      return problem != null ? problem : namesakes.problem(task, router.view());
    }

    private void checkLater(int from, boolean viewWillDoSoFar) {
      later(() -> check(from, viewWillDoSoFar));
    }

    private void sendUnlessInvalid(View latest) {
      NewOptions.require(batch, latest.level());
      lanes = latest.poolConfig().lanes();
      Admissibility.check(rpc, lanes, tasks, this::problemNow, reply, this::plan);
    }

    private void plan() {
      String problem = Admissibility.problem(parts, lanes);
      if (problem != null) {
        reply.fail(new ApiError(ApiError.Code.INVALID, problem));
        return;
      }
      jobs = new RequestJobs(context.loop(), rpc, lanes, firstOrigin, rerun);
      parts.forEach(jobs::add);
      UnsignedReruns.refuse(rpc, lanes, tasks, caller.sender(), () -> enter(0), this::failUnsent);
    }

    private RequestJobs jobs() {
      return requireNonNull(jobs);
    }

    private void enter(int from) {
      int next = from;
      for (int cost = 0; next < tasks.size() && cost < COST_PER_STEP; next++) {
        TaskRequest task = tasks.get(next);
        Lane lane = requireNonNull(lanes.leaf(task.lane()));
        // Every task has a key, as that is what makes this peer's own retries harmless.
        TaskSpec spec =
            TaskSpec.of(
                task.key() != null ? task : withMadeUpKey(task, lane, firstOrigin + next),
                senders.get(next).orElse(null));
        jobs().add(spec, task, array == null ? TaskDigest::of : array::digestOf);

        items[next] =
            new Item(
                next,
                new LaneKey(lane.id(), requireNonNull(spec.key())),
                array == null ? NewTask.cost(spec) : array.cost());
        cost += items[next].cost();
        if (array != null) {
          elements.add(
              new KeyConflicts.Item(
                  next, items[next].laneKey(), array.digestOf(spec), spec.accountOrNone()));
        }
      }
      if (next < tasks.size()) {
        int rest = next;
        later(() -> enter(rest));
      } else if (elements.size() > 1) {
        new KeyConflicts(rpc, fresh)
            .compare(lanes, elements, Reply.of(this::openUnlessAnyOf, this::failUnsent));
      } else {
        open();
      }
    }

    /** An array is answered as one task, so none of it may run if some is in conflict. */
    private void openUnlessAnyOf(List<Integer> conflicts) {
      if (conflicts.isEmpty()) {
        step(this::open);
        return;
      }
      String key = items[conflicts.getFirst()].key();
      var error =
          new ApiError(
              ApiError.Code.CONFLICT,
              "tasks[0].key: the lane has a different task, or another account's, under the key "
                  + key);
      lines.answered(window, tasks.size(), false);
      reply.ok(List.of(new Submission(null, key, Submission.Status.CONFLICT, error)));
    }

    private void open() {
      if (tokenHolds(reply::fail)) {
        jobs()
            .open(caller.visible(), router.view().shards().count(), this::begin, this::failUnsent);
      }
    }

    /** The token may have ended while the request waited for a view or for its jobs. */
    private boolean tokenHolds(Consumer<ApiError> onEnded) {
      try {
        condition.check(router.view().poolConfig());
        return true;
      } catch (ApiException e) {
        onEnded.accept(e.error());
        return false;
      }
    }

    private void failUnsent(ApiError error) {
      if (error.code() != ApiError.Code.UNAVAILABLE || tasks.isEmpty()) {
        reply.fail(error);
      } else {
        lines.answered(window, tasks.size(), false);
        reply.ok(Submission.refusals(tasks, error));
      }
    }

    private void begin() {
      Consumer<ApiError> withdraw = error -> jobs().withdraw(() -> failUnsent(error));
      ApiError ofParts = jobs().errorOfParts();
      if (ofParts != null) {
        withdraw.accept(ofParts);
      } else if (tokenHolds(withdraw)) {
        Map<Boolean, List<Integer>> byWait =
            jobs().sendingOrder().stream().collect(Collectors.partitioningBy(jobs()::follows));
        followers = requireNonNull(byWait.get(true));
        send(requireNonNull(byWait.get(false)), 0);
      }
    }

    /** What follows a task that is not known to be stored is refused, as it could only wait. */
    private void sendFollowers() {
      List<Integer> places = followers;
      followers = List.of();
      lanesCounted.clear();
      List<Integer> unstored =
          IntStream.range(0, tasks.size())
              .filter(place -> answers[place] != null && answers[place].error() != null)
              .boxed()
              .toList();
      if (unstored.isEmpty()) {
        send(places, 0);
        return;
      }
      // Those that follow a conflict, however remotely, must not be sent again as they are.
      List<Integer> conflicts =
          unstored.stream()
              .filter(place -> answers[place].status() == Submission.Status.CONFLICT)
              .toList();
      Set<Integer> forGood = jobs().followersOf(conflicts);
      for (int place : places) {
        boolean conflict = forGood.contains(place);
        ApiError cause =
            requireNonNull(answers[(conflict ? conflicts : unstored).getFirst()].error());
        refuse(
            place,
            new ApiError(
                conflict ? ApiError.Code.CONFLICT : ApiError.Code.UNAVAILABLE,
                "it waits for a job, and an earlier task of its request was not accepted: "
                    + cause.message()));
      }
      answered(places.size(), false);
    }

    private void refuse(int place, ApiError error) {
      answers[place] = new Submission(null, items[place].key(), Submission.Status.REFUSED, error);
    }

    private void send(List<Integer> places, int from) {
      int next = from;
      int refused = 0;
      for (int cost = 0; next < places.size() && cost < COST_PER_STEP; next++) {
        Item item = items[places.get(next)];
        ApiError obstacle = jobs().obstacleOf(item.index());
        if (obstacle == null) {
          route(item);
        } else {
          refuse(item.index(), obstacle);
          refused++;
        }
        cost += item.cost() + jobs().costOfWaits(item.index());
      }
      if (next < places.size()) {
        int rest = next;
        later(() -> send(places, rest));
      } else {
        pieces.forEach(this::dispatch);
        search(lanes, toSearchFor);
        pieces.clear();
        toSearchFor.clear();
      }
      if (refused > 0 || places.isEmpty()) {
        lines.answered(window, refused, false);
        goOn(refused);
      }
    }

    private void route(Item item) {
      Lane lane = lanes.get(item.laneKey().lane());
      // A key that was made just now can be on no other shard.
      if (tasks.get(item.index()).key() == null || lane.formerWidths().isEmpty()) {
        add(pieces, lane.shardOf(item.key()), item);
      } else {
        toSearchFor.add(item);
        // Several searches could end in any order.
        if (toSearchFor.size() == KEYS_PER_SEARCH && !jobs().anyInOrder()) {
          search(lanes, List.copyOf(toSearchFor));
          toSearchFor.clear();
        }
      }
    }

    private NewTask taskFor(int place, int shard) {
      String problem = Admissibility.problem(tasks.get(place), lanes);
      problem = problem != null ? problem : jobs().problemOf(place);
      ApiError invalid =
          problem == null
              ? null
              : new ApiError(ApiError.Code.INVALID, "tasks[" + place + "]." + problem);
      NewTask task =
          jobs()
              .taskFor(
                  place,
                  shard,
                  firstOrigin + place,
                  invalid,
                  sender -> Senders.scopeOf(sender, caller, router.view().poolConfig()))
              .withMostWaiting(mostWaiting.get(items[place].laneKey().lane(), shard));

      Supplier<String> source =
          () -> Senders.sourceOf(task.spec().sender(), caller, router.view().poolConfig());
      UnaryOperator<Map<String, String>> seal =
          variables -> context.sealer().seal(AttemptToken.dependingOn(source, variables));
      return array == null ? task.sealedBy(seal) : array.seal(task, seal);
    }

    private void add(Map<Integer, Piece> unsent, int shard, Item item) {
      Piece piece = unsent.computeIfAbsent(shard, _ -> new Piece());
      piece.items.add(item);
      piece.cost += item.cost() + jobs().costOfWaits(item.index());
      if (piece.cost >= (jobs().anyInOrder() ? COST_PER_SERIAL_PIECE : COST_PER_PIECE)) {
        unsent.remove(shard);
        dispatch(shard, piece);
      }
    }

    /** Sends each task to the shard that has its key, or else to the one that takes it now. */
    private void search(LaneTree tree, List<Item> items) {
      new KeySearch<>(
              rpc,
              tree,
              Item::laneKey,
              item -> jobs().jobOf(item.index()),
              jobs()::noteExpiries,
              byShard -> {
                Map<Integer, Piece> unsent = new LinkedHashMap<>();
                byShard.forEach((shard, item) -> add(unsent, shard, item));
                unsent.forEach(this::dispatch);
              },
              (List<Item> lost, ApiError error) ->
                  fail(lost, Submission.Status.REFUSED, error, false))
          .start(items);
    }

    /** Their lane has spread since they were sent. */
    private void sendAgain(List<Item> moved) {
      Consumer<ApiError> refuse = error -> fail(moved, Submission.Status.REFUSED, error, false);
      fresh.then(
          Reply.of(_ -> {}, refuse),
          view ->
              jobs()
                  .readControls(
                      view.poolConfig().lanes(),
                      () -> search(view.poolConfig().lanes(), moved),
                      refuse));
    }

    /** Only for the sake of order does a piece wait, as each then takes a commit of its own. */
    private void dispatch(int shard, Piece piece) {
      if (jobs().anyInOrder()) {
        serial.add(shard, piece);
      } else {
        call(shard, piece);
      }
    }

    private void call(int shard, Piece piece) {
      List<Item> items = piece.items;
      inFlight.add(
          shard,
          () -> {
            List<NewTask> sent =
                NewTask.pack(
                    items.stream().map(item -> taskFor(item.index(), shard)).toList(),
                    router.view().level());
            int cost = NewTask.cost(sent);
            call(shard, items, sent, cost);
            return cost;
          },
          error -> failed(shard, items, Submission.Status.REFUSED, error, false));
    }

    /** A lane that has other requests here is a flood, and is told so at once. */
    private boolean worthResending() {
      return lines.unanswered(window) <= unanswered && tokenHolds(_ -> {});
    }

    private void call(int shard, List<Item> items, List<NewTask> sent, int cost) {
      resends.sent();
      long sentAtMicros = context.loop().nowMicros();
      rpc.call(
          shard,
          new Request.Submit(sent),
          0,
          Response.Admissions.class,
          admissions -> {
            resends.answered();
            inFlight.answered(cost);
            SubmitTimes times = caller.times();
            if (times != null) {
              long roundTripMicros = context.loop().nowMicros() - sentAtMicros;
              times.answered(
                  sentAtMicros - beganAtMicros, roundTripMicros, admissions.tookMicros());
            }
            List<Item> moved = new ArrayList<>();
            for (int i = 0; i < items.size(); i++) {
              Admitted admitted = admissions.tasks().get(i);
              if (admitted.equals(Admitted.MOVED)) {
                moved.add(items.get(i));
              } else {
                Item item = items.get(i);
                Long jobId = jobs().admitted(item.index(), shard, admitted);
                answers[item.index()] = answer(shard, item, sent.get(i), admitted, jobId);
              }
            }
            if (jobs().anyInOrder()) {
              moved.forEach(item -> refuse(item.index(), SPREAD_MEANWHILE));
              moved.clear();
              serial.answered(shard, passingErrorOf(items));
            }
            answered(items.size() - moved.size(), false);
            if (!moved.isEmpty()) {
              sendAgain(moved);
            }
          },
          failure -> {
            if (failure.overloaded() && !failure.mayHaveActed()) {
              resends.turnedAway(
                  () -> call(shard, items, sent, cost), () -> failed(shard, items, cost, failure));
            } else {
              resends.answered();
              failed(shard, items, cost, failure);
            }
          });
    }

    private void failed(int shard, List<Item> items, int cost, RpcClient.Failure failure) {
      inFlight.failed(shard, failure.toError());
      inFlight.answered(cost);
      Submission.Status status =
          failure.mayHaveActed() ? Submission.Status.UNKNOWN : Submission.Status.REFUSED;
      failed(shard, items, status, failure.toError(), failure.overloaded());
    }

    private void failed(
        int shard, List<Item> items, Submission.Status status, ApiError error, boolean overloaded) {
      if (jobs().anyInOrder()) {
        serial.answered(shard, error);
      }
      fail(items, status, error, overloaded);
    }

    /** Why one of these is not stored yet, or null if none is worth sending again. */
    private @Nullable ApiError passingErrorOf(List<Item> items) {
      return items.stream()
          .map(item -> answers[item.index()].error())
          .filter(error -> error != null && PASSING.contains(error.code()))
          .findFirst()
          .orElse(null);
    }

    private void fail(
        List<Item> items, Submission.Status status, ApiError error, boolean overloaded) {
      items.forEach(
          item -> answers[item.index()] = new Submission(null, item.key(), status, error));
      answered(items.size(), overloaded);
    }

    private void answered(int count, boolean overloaded) {
      if (count > 0) {
        lines.answered(window, count, overloaded);
        goOn(count);
      }
    }

    private void goOn(int answered) {
      unanswered -= answered;
      if (unanswered != followers.size() || looksForRoom()) {
        return;
      }
      if (unanswered == 0) {
        List<Submission> all = Arrays.asList(answers);
        jobs().settle(all, () -> reply.ok(all));
      } else {
        later(this::sendFollowers);
      }
    }

    /** Takes up the next lane in which a shard has refused tasks as it had its part of them. */
    private boolean looksForRoom() {
      for (int place = 0; place < answers.length && router.view().level() >= 8; place++) {
        ApiError error = answers[place] == null ? null : answers[place].error();
        if (error != null && error.code() == ApiError.Code.LANE_FULL) {
          Lane lane = lanes.get(items[place].laneKey().lane());
          if (!lanesCounted.contains(lane.id())
              && lane.shards().size() > 1
              && error.message().equals(Admitted.whyFull(lane))) {
            lanesCounted.add(lane.id());
            spareRoom.find(lane, room -> later(() -> sendInto(room, lane, error)));
            return true;
          }
        }
      }
      return false;
    }

    private void sendInto(SpareRoom.Room room, Lane lane, ApiError refusal) {
      List<Integer> places = new ArrayList<>();
      for (int place : jobs().sendingOrder()) {
        if (answers[place] != null && refusal.equals(answers[place].error())) {
          int shard = lane.shardOf(items[place].key());
          Long most = room.takeOn(shard);
          if (most != null) {
            mostWaiting.put(lane.id(), shard, most);
            places.add(place);
          }
        }
      }
      serial.forgetFailures();
      unanswered += places.size();
      lines.sent(window, places.size());
      send(places, 0);
    }
  }

  /** Tasks for one shard that go in one call. */
  private static final class Piece {
    final List<Item> items = new ArrayList<>();
    int cost;
  }

  private TaskRequest withMadeUpKey(TaskRequest task, Lane lane, long origin) {
    // A job of one task is stored beside its record, which saves a commit.
    boolean alone = task.job() != null && Objects.equals(task.jobSize(), 1);
    int home = alone ? JobRef.named(lane, requireNonNull(task.job())).homeIn(lane) : -1;
    TaskRequest keyed =
        task.withKey(
            MadeUpKeys.draw(
                context.self(), origin, lane, alone ? shard -> shard == home : router::inReach));
    context.trace().observe(context.self(), new MadeUpKeys.KeyMadeUp(keyed));
    return keyed;
  }

  private static Submission answer(
      int shard, Item item, NewTask task, Admitted admitted, @Nullable Long jobId) {
    if (admitted.task() == null) {

      ApiError error =
          admitted.status() == Submission.Status.UNKNOWN
                  || Objects.equals(admitted.refusal(), Admitted.UNRECORDED.refusal())
              ? new ApiError(ApiError.Code.UNAVAILABLE, requireNonNull(admitted.refusal()))
              : task.refusalIfNew() != null
                  ? task.refusalIfNew()
                  : new ApiError(ApiError.Code.LANE_FULL, requireNonNull(admitted.refusal()));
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
    return new Submission(id, item.key(), admitted.status(), error, conflict ? null : jobId);
  }

  private record Item(int index, LaneKey laneKey, int cost) {
    String key() {
      return laneKey.key();
    }
  }
}
