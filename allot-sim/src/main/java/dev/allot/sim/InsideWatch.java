package dev.allot.sim;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.routing.RoutingMessage;
import dev.allot.task.Assignment;
import dev.allot.task.TaskId;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import dev.allot.view.ShardTable;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.InsideView;
import dev.allot.workload.history.TaskLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the views and the owners' orders, to tell which waits no pool could have spared. */
final class InsideWatch implements Observer {
  /** A task that starts later than this after its doubt has ended has no excuse. */
  private static final long GRACE_MICROS = 1_000_000;

  record Order(long atMicros, String worker) {}

  /** A new owner's question about a claim, which was granted in that term. */
  record Check(long atMicros, String worker, long term) {}

  /** A watched task, up to its first start. */
  static final class Course {
    final List<Order> orders = new ArrayList<>(1);
    int shard;
    List<Check> checks = List.of();
    long startedAt = TaskLog.NEVER;
  }

  private final World world;
  private final NavigableMap<Long, ShardTable> tablesByWorldTime = new TreeMap<>();
  private final Map<PeerId, String> addresses = new HashMap<>();
  private final Map<Integer, Course> courses = new HashMap<>();
  private final ListMultimap<TaskId, Check> checks = ArrayListMultimap.create();
  private @Nullable History history;
  private long epoch;

  InsideWatch(World world) {
    this.world = world;
  }

  void follow(History run) {
    history = run;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled(AgreedView view)) {
      addresses.computeIfAbsent(peer, _ -> machine.address().toString());
      if (view.epoch() > epoch) {
        epoch = view.epoch();
        tablesByWorldTime.put(world.nowMicros(), view.shards());
      }
    }
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (envelope.body() instanceof WorkerMessage.Orders orders) {
      ordered(envelope.to(), orders);
    } else if (envelope.body() instanceof RoutingMessage.Relay relay
        && relay.body() instanceof WorkerMessage.Orders orders) {
      ordered(relay.to(), orders);
    }
  }

  private void ordered(PeerId worker, WorkerMessage.Orders orders) {
    for (WorkerMessage.Check check : orders.checks()) {
      checks.put(
          new TaskId(orders.shard(), check.task()),
          new Check(now(), addresses.getOrDefault(worker, ""), check.claim() >>> Integer.SIZE));
    }
    for (Assignment assignment : orders.assignments()) {
      Course course = unstarted(assignment.spec().key());
      if (course != null) {
        course.shard = orders.shard();
        course.checks = List.copyOf(checks.get(new TaskId(orders.shard(), assignment.task())));
        course.orders.add(new Order(now(), addresses.getOrDefault(worker, "")));
      }
    }
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    Course course = unstarted(request.key());
    if (course != null) {
      course.startedAt = now();
    }
  }

  private @Nullable Course unstarted(@Nullable String key) {
    int task = history == null ? -1 : history.tasks().numberOf(key);
    if (task < 0
        || !history().workload().streams().get(history().tasks().stream(task)).watchWait()) {
      return null;
    }
    Course course = courses.computeIfAbsent(task, _ -> new Course());
    return course.startedAt == TaskLog.NEVER ? course : null;
  }

  InsideView conclude() {
    List<History.Strike> outages =
        history().strikes().stream()
            .filter(
                strike ->
                    strike.kind().crashes()
                        || strike.kind() == Fault.Kind.PAUSE
                        || strike.kind() == Fault.Kind.SPLIT)
            .toList();
    Set<Integer> inDoubt = new HashSet<>();
    Set<Integer> shardLost = new HashSet<>();
    courses.forEach(
        (task, course) -> {
          Span wait = new Span(history().tasks().meantAt(task), course.startedAt);
          Set<String> hidden = hiddenIn(wait, outages);
          // As the fault found it: a shard that the pool then moved to hidden peers has no excuse.
          long struckAt =
              outages.stream()
                  .map(History.Strike::span)
                  .filter(wait::overlaps)
                  .mapToLong(Span::fromMicros)
                  .min()
                  .orElse(0);
          ReplicaSet set =
              requireNonNull(tablesByWorldTime.floorEntry(history().originMicros() + struckAt))
                  .getValue()
                  .set(course.shard);
          List<Seat> seats = set.seats();
          Predicate<Seat> gone = seat -> hidden.contains(seat.address().toString());
          boolean ownerHidden = gone.test(seats.getFirst());
          if (inDoubt(course, seats.getFirst().address().toString(), set.term(), outages)) {
            inDoubt.add(task);
          } else if (ownerHidden && seats.stream().filter(gone).count() >= ReplicaSet.COPIES) {
            shardLost.add(task);
          }
        });
    return new InsideView(inDoubt, shardLost, ownerMoves());
  }

  static boolean inDoubt(Course course, String owner, long term, List<History.Strike> outages) {
    LongFunction<Set<String>> hiddenSince =
        atMicros ->
            hiddenIn(
                new Span(Math.max(atMicros, course.startedAt - GRACE_MICROS), course.startedAt),
                outages);
    // Only the old owner or the worker can tell an heir whether a claim's orders were sent.
    Predicate<Check> unanswerable =
        check ->
            check.term() <= term
                && hiddenSince.apply(check.atMicros()).containsAll(List.of(owner, check.worker()));
    return course.checks.stream().anyMatch(unanswerable)
        || course.orders.stream()
            .anyMatch(order -> hiddenSince.apply(order.atMicros()).contains(order.worker()));
  }

  private static Set<String> hiddenIn(Span span, List<History.Strike> outages) {
    return outages.stream()
        .filter(strike -> strike.span().overlaps(span))
        .map(History.Strike::address)
        .collect(Collectors.toSet());
  }

  private int ownerMoves() {
    Workload workload = history().workload();
    long from = history().originMicros() + Workload.micros(workload.warmupS());
    long to = history().originMicros() + Workload.micros(workload.runS());
    ShardTable before = requireNonNull(tablesByWorldTime.floorEntry(from)).getValue();
    int moves = 0;
    for (ShardTable table : tablesByWorldTime.subMap(from, to).values()) {
      for (int shard = 0; shard < table.count(); shard++) {
        moves += table.set(shard).owner().equals(before.set(shard).owner()) ? 0 : 1;
      }
      before = table;
    }
    return moves;
  }

  private History history() {
    return requireNonNull(history);
  }

  private long now() {
    return world.nowMicros() - history().originMicros();
  }
}
