package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobClose;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.Result;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.submit.Caller;
import dev.allot.lane.Lane;
import dev.allot.peer.Peer;
import dev.allot.sim.check.PauseCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.View;
import dev.allot.workload.format.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;

/** A formed pool, the calls that a story makes on it, and the workers' record of every run. */
final class Stage implements Observer {
  private static final long CALL_LIMIT_MS = 60_000;

  final World world;
  final SimulatedPool pool;

  /** A stolen worker may say that it never started its own task, whose attempt then repeats. */
  @Nullable Machine liar;

  private final Map<String, Run> runs = new LinkedHashMap<>();
  private final List<Stretch> stretches = new ArrayList<>();
  private final Map<String, Integer> runningStretch = new HashMap<>();
  private final Map<String, Double> speeds = new HashMap<>();
  final PauseCheck pauses = new PauseCheck();
  private int keys;

  /** Set it once a shard has gone back in time, and so gives attempts their numbers again. */
  boolean attemptsRepeat;

  /** One start of a task. It ends at {@link Long#MAX_VALUE} while it runs. */
  record Run(Machine machine, String id, TaskRequest request, long fromMs, long toMs) {}

  /** A time in which a run was not suspended, and kept one speed. */
  private record Stretch(TaskRequest request, long fromMicros, long toMicros, double speed) {}

  Stage(int shards, Map<String, Lanes.Node> lanes, Workload.Group... groups) {
    this(shards, lanes, _ -> {}, groups);
  }

  Stage(
      int shards,
      Map<String, Lanes.Node> lanes,
      Consumer<SimulatedHost> setUp,
      Workload.Group... groups) {
    this(new World(1), shards, lanes, setUp, groups);
  }

  Stage(
      World world,
      int shards,
      Map<String, Lanes.Node> lanes,
      Consumer<SimulatedHost> setUp,
      Workload.Group... groups) {
    this(new SimulatedPool(world), shards, lanes, setUp, groups);
  }

  Stage(
      SimulatedPool pool,
      int shards,
      Map<String, Lanes.Node> lanes,
      Consumer<SimulatedHost> setUp,
      Workload.Group... groups) {
    this.pool = pool;
    world = pool.world();
    world.watch(this);
    world.watch(pauses);
    for (Workload.Group group : groups) {
      for (int i = 0; i < group.peers(); i++) {
        SimulatedHost host = pool.add(group);

        setUp.accept(host);
      }
    }
    pool.form(new Lanes(new TreeMap<>(lanes)), shards);
    world.runForMs(10_000);
  }

  /** Starts a pool on disks that another left behind. Its peers draw ids that the other did not. */
  Stage(Workload.Group group, List<DiskImage> disks) {
    this(group, disks, Room.AMPLE);
  }

  Stage(Workload.Group group, List<DiskImage> disks, Room room) {
    world = new World(2);
    pool = new SimulatedPool(world);
    world.watch(this);
    world.watch(pauses);
    disks.forEach(disk -> disk.writeTo(pool.add(group).machine(), world));
    world.machines().forEach(machine -> machine.disk().setRoom(room));
    pool.hosts().forEach(pool::start);
    world.runForMs(60_000);
  }

  /** Starts peers on empty disks, and founds no pool. */
  Stage(World world, Workload.Group group) {
    this.world = world;
    pool = new SimulatedPool(world);
    world.watch(this);
    world.watch(pauses);
    IntStream.range(0, group.peers()).forEach(_ -> pool.add(group));
    pool.hosts().forEach(pool::start);
    world.runForMs(1_000);
  }

  static Workload.Group peers(int count, int slots, String... labels) {
    return new Workload.Group(count, slots, List.of(labels), "");
  }

  static Lanes.Node lane(double weight) {
    return Lanes.Node.of(weight);
  }

  static TaskRequest sleep(String lane, long sleepMs) {
    return TaskRequest.sleep(lane, null, sleepMs);
  }

  static TaskRequest sleep(String lane, long sleepMs, int priority, int slots, String... needs) {
    List<String> labels = List.of(needs);
    return TaskRequest.builder(lane)
        .sleepMs(sleepMs)
        .priority(priority)
        .slots(slots)
        .needs(labels)
        .build();
  }

  static TaskRequest inJob(String lane, String job) {
    return TaskRequest.builder(lane).sleepMs(10L).job(job).build();
  }

  static void assertFails(ThrowingCallable call, ApiError.Code code) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            ApiException.class, failure -> assertThat(failure.error().code()).isEqualTo(code));
  }

  static Result resultOf(Task task) {
    return requireNonNull(task.result(), "the task has no result");
  }

  /** Submits copies of a task under keys of their own, and gives their ids. */
  List<String> submit(int count, TaskRequest task) {
    return submit(Stream.generate(() -> task.withKey("k" + keys++)).limit(count).toList());
  }

  List<String> submit(List<TaskRequest> tasks) {
    return submit(tasks, null);
  }

  List<String> submit(List<TaskRequest> tasks, @Nullable Caller caller) {
    List<Submission> answers = call((api, reply) -> api.submit(TaskBatch.of(tasks), caller, reply));
    assertThat(answers).allMatch(answer -> answer.status() == Submission.Status.ACCEPTED);
    return answers.stream().map(answer -> requireNonNull(answer.id())).toList();
  }

  /**
   * Restarts the pool as if it had been served for this long meanwhile, which is too slow to
   * simulate. The time that it was served since its shards last wrote is lost.
   */
  void age(Duration time) {
    world.machines().forEach(Machine::crash);
    for (Machine machine : world.machines()) {
      DiskImage disk = DiskImage.of(machine);
      disk.age(time);
      disk.writeTo(machine, world);
      machine.moveWallClockMs(time.toMillis());
    }
    pool.hosts().forEach(pool::start);
    world.runForMs(130_000);
  }

  Lanes forceLanes(Map<String, Lanes.Node> nodes) {
    return call((api, reply) -> api.setLanes(new Lanes(new TreeMap<>(nodes)), true, reply));
  }

  /** Its name stands in for its hash. */
  void addToken(Token token) {
    this.<Token>call((api, reply) -> api.addToken(token, token.name(), reply));
  }

  <T> T as(String token, BiConsumer<PoolApi, Reply<T>> call) {
    return call(
        (api, reply) ->
            api.forTeam(token, Reply.of(team -> call.accept(team, reply), reply::fail)));
  }

  Task task(String id) {
    return call((api, reply) -> api.task(id, 0, reply));
  }

  Explanation.Cause why(String id) {
    return this.<Explanation>call((api, reply) -> api.why(id, reply)).cause();
  }

  /** Those of one name, or all if it is null. */
  List<Job> jobs(@Nullable String name) {
    return name != null
        ? call((api, reply) -> api.jobs(null, name, reply))
        : jobPages().stream().flatMap(page -> page.jobs().stream()).toList();
  }

  List<JobPage> jobPages() {
    return jobPages(JobQuery.ALL);
  }

  List<JobPage> jobPages(JobQuery query) {
    List<JobPage> pages = new ArrayList<>();
    do {
      String after = pages.isEmpty() ? null : pages.getLast().next();
      pages.add(call((api, reply) -> api.jobPage(query, after, reply)));
    } while (pages.getLast().next() != null);
    return pages;
  }

  List<Submission> send(List<TaskRequest> tasks, OpenPart... parts) {
    return call((api, reply) -> api.submit(new TaskBatch(tasks, List.of(parts)), null, reply));
  }

  List<Job> close(String lane, String job, @Nullable String part) {
    return call((api, reply) -> api.closeJob(new JobClose(lane, job, part, null), reply));
  }

  /** Repeats all of a job's tasks that did not succeed, as the admin. */
  RerunProgress rerun(String lane, String job) {
    Set<Task.State> states = Set.of(Task.State.FAILED, Task.State.CANCELLED, Task.State.LOST);
    return rerun(new JobRerun(lane, job, states, null, null, null));
  }

  RerunProgress rerun(JobRerun rerun) {
    RerunProgress done = call((api, reply) -> api.rerunJob(rerun, Caller.ADMIN, reply));
    return done.next() == null ? done : rerun(rerun.from(done.next()));
  }

  View view() {
    return requireNonNull(requireNonNull(pool.host(0).peer()).view());
  }

  /** The hosts of a shard's replicas, owner first. */
  List<SimulatedHost> replicas(int shard) {
    return view().shards().set(shard).seats().stream()
        .map(seat -> pool.host(requireNonNull(world.machineAt(seat.address())).index()))
        .toList();
  }

  /** Asks the last host in service, as the first may be gone. */
  List<Task.State> states(List<String> ids) {
    return ids.stream()
        .map(
            id ->
                this.<Task>call(pool.hosts().getLast(), (api, reply) -> api.task(id, 0, reply))
                    .state())
        .toList();
  }

  /** What that host's status says is stuck. */
  String waitingFor(SimulatedHost host) {
    Peer peer = host.peer();
    if (peer != null && peer.credential() != null) {
      // It has no status, and says this at /readyz.
      return String.join(" ", peer.waitingFor());
    }
    return String.join(" ", this.<PoolStatus>call(host, PoolApi::status).waitingFor());
  }

  /** The hosts that hold no shard. */
  List<SimulatedHost> plainWorkers() {
    return pool.hosts().stream()
        .filter(
            host ->
                view().shards().sets().stream()
                    .noneMatch(set -> set.seated(requireNonNull(host.peer()).id())))
        .toList();
  }

  boolean allRunsStandStill() {
    return runningStretch.isEmpty();
  }

  List<Run> runs(Predicate<Run> which) {
    return runs.values().stream().filter(which).toList();
  }

  /** The runs that have started, and are neither suspended nor over. */
  List<TaskRequest> running() {
    return stretches.stream()
        .filter(each -> each.toMicros() == Long.MAX_VALUE)
        .map(Stretch::request)
        .toList();
  }

  /** The mean slots that some tasks were given over the last stretch of time. */
  double slotsUsed(long lastMs, Predicate<TaskRequest> which) {
    long to = world.nowMicros();
    long from = to - lastMs * 1000;
    double slotMicros = 0;
    for (Stretch each : stretches) {
      long inside = Math.min(to, each.toMicros()) - Math.max(from, each.fromMicros());
      if (inside > 0 && which.test(each.request())) {
        slotMicros += (double) inside * each.request().slotsOrDefault() * each.speed();
      }
    }
    return slotMicros / (lastMs * 1000);
  }

  double slotsUsed(long lastMs, String lane) {
    return slotsUsed(lastMs, task -> Lane.within(task.lane(), lane));
  }

  <T> T call(BiConsumer<PoolApi, Reply<T>> call) {
    return call(pool.host(0), call);
  }

  <T> T call(SimulatedHost host, BiConsumer<PoolApi, Reply<T>> call) {
    List<T> answers = new ArrayList<>();
    List<ApiError> errors = new ArrayList<>();
    host.call(call, Reply.of(answers::add, errors::add));
    assertThat(world.runUntil(() -> answers.size() + errors.size() > 0, CALL_LIMIT_MS)).isTrue();
    if (!errors.isEmpty()) {
      throw new ApiException(errors.getFirst());
    }
    return answers.getFirst();
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    Run run = new Run(machine, taskId, request, world.nowMs(), Long.MAX_VALUE);
    Run earlier = runs.get(taskId + "#" + attempt);
    if (attemptsRepeat || (earlier != null && earlier.machine().equals(liar))) {
      runs.remove(taskId + "#" + attempt);
    }
    assertThat(runs.put(taskId + "#" + attempt, run)).isNull();
    runResumed(machine, peer, taskId, attempt);
  }

  @Override
  public void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {
    TaskRequest request = requireNonNull(runs.get(taskId + "#" + attempt)).request();
    runningStretch.put(taskId + "#" + attempt, stretches.size());
    double speed = speeds.getOrDefault(taskId + "#" + attempt, 1.0);
    stretches.add(new Stretch(request, world.nowMicros(), Long.MAX_VALUE, speed));
  }

  @Override
  public void runSpeed(Machine machine, PeerId peer, String taskId, int attempt, double speed) {
    speeds.put(taskId + "#" + attempt, speed);
    if (runningStretch.containsKey(taskId + "#" + attempt)) {
      runSuspended(machine, peer, taskId, attempt);
      runResumed(machine, peer, taskId, attempt);
    }
  }

  @Override
  public void runSuspended(Machine machine, PeerId peer, String taskId, int attempt) {
    Integer index = runningStretch.remove(taskId + "#" + attempt);
    if (index != null) {
      Stretch open = stretches.get(index);
      stretches.set(
          index, new Stretch(open.request(), open.fromMicros(), world.nowMicros(), open.speed()));
    }
  }

  @Override
  public void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {
    runSuspended(machine, peer, taskId, attempt);
    runs.computeIfPresent(
        taskId + "#" + attempt,
        (_, run) -> new Run(machine, taskId, run.request(), run.fromMs(), world.nowMs()));
  }
}
