package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.dispatch.DispatchMessage;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.lane.Lane;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.TaskId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard loses its four disks, and an operator has the pool go on without them. */
class ForcedShardStoriesTest {
  private static final Map<String, Lanes.Node> LANES =
      Map.of("a", lane(1), "capped", new Lanes.Node(1, 2, null, null, null));

  private static final int DONOR = 20;

  private Stage stage = new Stage(4, LANES, peers(16, 4));

  @Test
  void anEmptyShardGivesOutNoIdAgain() {
    List<String> before = stage.submit(40, sleep("a", 10));
    stage.world.runForMs(1_000);

    recover(1);

    assertThat(stage.submit(40, sleep("a", 10))).doesNotContainAnyElementsOf(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatHasLostTasksOrItsRecordNeverReadsAsSucceeded(boolean record) {
    TaskRequest task = Stage.inJob("a", "build");
    long id = requireNonNull(stage.send(List.of(task)).getFirst().jobId());
    List<TaskRequest> tasks = IntStream.range(0, 40).mapToObj(i -> task.withKey("b" + i)).toList();
    stage.submit(tasks);
    stage.submit(20, task.toBuilder().sleepMs(30_000L).build());
    stage.submit(20, Stage.inJob("capped", "link").toBuilder().after(List.of("build")).build());
    stage.world.runForMs(1_000);

    recover((int) (id + (record ? 0 : 1)) % 4);
    stage.world.runForMs(60_000);

    assertThat(stage.jobs("build")).map(Job::state).containsExactly(Job.State.UNKNOWN);
    assertThat(stage.jobs("link")).allMatch(job -> job.unfinished() + job.succeeded() == 0);
    // Its follower has sealed it, so the tasks that it lost cannot come again under its name.
    assertThat(stage.send(tasks))
        .allMatch(
            answer ->
                answer.id() == null
                    ? answer.error().code() == ApiError.Code.CONFLICT
                    : answer.jobId() == id)
        .anyMatch(answer -> answer.id() != null);
    stage.world.runForMs(5_000);
    assertThat(stage.jobs("build")).map(Job::state).containsExactly(Job.State.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void noItemOrCleanUpWaitsForEverOrStartsEarly(int lost) {
    IntFunction<TaskRequest> item =
        i -> TaskRequest.builder("a").job("first").key("first:" + i).sleepMs(150_000L).build();
    stage.submit(IntStream.range(0, 20).mapToObj(item).toList());
    stage.submit(
        IntStream.range(0, 20)
            .mapToObj(
                i ->
                    Stage.inJob("a", "each").toBuilder()
                        .key("each:" + i)
                        .afterEach("first")
                        .build())
            .toList());
    stage.submit(20, Stage.inJob("a", "clean").toBuilder().afterAny(List.of("first")).build());
    stage.world.runForMs(1_000);

    recover(lost);
    assertThat(stage.runs(run -> !"first".equals(run.request().job()))).isEmpty();
    stage.world.runForMs(200_000);

    assertThat(stage.jobs(null)).allMatch(job -> job.unfinished() == 0);
    assertThat(stage.runs(run -> "each".equals(run.request().job()))).isNotEmpty();
  }

  @Test
  void tasksThatAreNeverSlowedStillStart() {
    TaskRequest pinned = TaskRequest.builder("a").sleepMs(100L).suspend(false).build();
    int last = requireNonNull(TaskId.parse(stage.submit(1, pinned).getFirst())).shard();
    stage.world.runForMs(2_000);

    recover(last);

    List<String> ids = stage.submit(40, pinned);
    stage.world.runForMs(30_000);
    assertThat(ids).allMatch(id -> stage.task(id).state() == Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aCapStillHoldsAndIsStillReached(int lost) {
    for (int round = 0; round < 30; round++) {
      stage.submit(3, sleep("capped", 120));
      stage.world.runForMs(1_000);
    }

    recover(lost);

    stage.submit(100, sleep("capped", 500));
    int most = 0;
    for (int look = 0; look < 400; look++) {
      stage.world.runForMs(100);
      most = Math.max(most, stage.running().size());
    }
    assertThat(most).isEqualTo(2);
    assertThat(stage.runs(_ -> true)).hasSize(190);
  }

  @Test
  void allowanceThatAnEmptyShardGivesDoesNotVanishInWhatItGaveBefore() {
    stage = new Stage(32, LANES, peers(16, 4));
    List<Counter> gifts = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof DispatchMessage.Transfer gift
                && gift.currency().equals(Currency.SLOT_TIME)) {
              gifts.add(gift.counter());
            }
          }
        });
    askForFunds(1_000_000);

    recover(DONOR);
    askForFunds(1_000);
    askForFunds(1_000);

    assertThat(gifts.getLast().total()).isEqualTo(1_001_000);
  }

  private void askForFunds(long units) {
    Seat owner = stage.view().shards().set(DONOR).seats().getFirst();
    Machine machine = requireNonNull(stage.world.machineAt(owner.address()));
    var ask =
        new Envelope(owner.id(), owner.id(), new DispatchMessage.AskForFunds(DONOR, 0, units));
    machine.run(() -> requireNonNull(stage.pool.host(machine.index()).peer()).receive(ask));
    stage.world.runForMs(1_000);
  }

  @Test
  void aCapWaitsForNoShardOnceAllHaveBeenSeenAfterARecovery() {
    recover(1);
    stage.world.machines().forEach(Machine::powerOff);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("capped"));
    List<Machine> away = machinesOf((lane.capMint().shard() + 1) % 4);
    away.forEach(Machine::crash);
    stage.world.runForMs(10_000);
    List<TaskRequest> tasks =
        IntStream.range(0, 40)
            .mapToObj(i -> "k" + i)
            .filter(key -> lane.shardOf(key) == lane.capMint().shard())
            .map(sleep("capped", 600_000)::withKey)
            .toList();
    SimulatedHost asked =
        stage.pool.hosts().stream()
            .filter(host -> !away.contains(host.machine()))
            .findFirst()
            .orElseThrow();

    stage.<List<Submission>>call(asked, (api, reply) -> api.submit(tasks, reply));
    stage.world.runForMs(10_000);

    assertThat(stage.running()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCapCountsTheTasksOfAShardThatIsYetToBeForced(boolean ownerRestarts) {
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("capped"));
    int mint = lane.capMint().shard();
    int busy = (mint + 1) % 4;
    List<Machine> torn =
        Stream.of(mint, busy).flatMap(shard -> machinesOf(shard).stream()).toList();
    TaskRequest task = sleep("capped", 600_000);
    List<TaskRequest> tasks = IntStream.range(0, 400).mapToObj(i -> task.withKey("k" + i)).toList();
    stage.submit(
        tasks.stream()
            .filter(each -> lane.shardOf(requireNonNull(each.key())) == busy)
            .limit(2)
            .toList());
    stage.world.runForMs(6_000);
    stage.submit(
        tasks.stream().filter(each -> lane.shardOf(requireNonNull(each.key())) == mint).toList());
    List<Stage.Run> crashed = new ArrayList<>(stage.runs(run -> torn.contains(run.machine())));
    Predicate<Stage.Run> alive = run -> run.toMs() == Long.MAX_VALUE && !crashed.contains(run);
    torn.forEach(Machine::crash);
    for (Machine machine : torn) {
      machine.disk().tearLog(machine.disk().snapshot());
      stage.pool.start(stage.pool.host(machine.index()));
    }
    stage.world.runForMs(10_000);

    Disasters.force(stage, mint);
    if (ownerRestarts) {
      stage.world.runForMs(10_000);
      List<Machine> holders = machinesOf(mint);
      crashed.addAll(stage.runs(run -> holders.contains(run.machine())));
      holders.forEach(Machine::crash);
      holders.forEach(machine -> stage.pool.start(stage.pool.host(machine.index())));
    }

    for (int look = 0; look < 400; look++) {
      stage.world.runForMs(100);
      assertThat(stage.runs(alive)).hasSizeLessThanOrEqualTo(2);
    }
    Disasters.force(stage, busy);
    stage.world.runForMs(20_000);
    assertThat(stage.runs(alive)).hasSize(2);
  }

  @Test
  void aJobsLimitCountsTheTasksOfAShardThatIsYetToBeForced() {
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    int issuer = lane.shards().getFirst();
    int busy = (issuer + 1) % 4;
    TaskRequest task = TaskRequest.builder("a").job("j").maxRunning(8).sleepMs(600_000L).build();
    IntFunction<List<TaskRequest>> tasksOn =
        shard ->
            IntStream.range(0, 400)
                .mapToObj(i -> "k" + i)
                .filter(key -> lane.shardOf(key) == shard)
                .limit(8)
                .map(task::withKey)
                .toList();
    stage.submit(tasksOn.apply(busy));
    stage.world.runForMs(6_000);
    List<Machine> wiped = machinesOf(issuer);
    List<Machine> lost =
        Stream.concat(wiped.stream(), machinesOf(busy).stream()).distinct().toList();
    List<Stage.Run> crashed = stage.runs(run -> lost.contains(run.machine()));
    Predicate<Stage.Run> alive = run -> run.toMs() == Long.MAX_VALUE && !crashed.contains(run);
    assertThat(stage.runs(alive)).isNotEmpty();
    lost.forEach(Machine::crash);
    for (Machine machine : lost) {
      if (wiped.contains(machine)) {
        machine.disk().wipe();
      } else {
        machine.disk().tearLog(machine.disk().snapshot());
      }
      stage.pool.start(stage.pool.host(machine.index()));
    }
    stage.world.runForMs(20_000);
    SimulatedHost asked =
        stage.pool.hosts().stream()
            .filter(host -> !lost.contains(host.machine()))
            .findFirst()
            .orElseThrow();
    stage.<String>call(asked, (api, reply) -> api.forceRecovery(null, true, reply));
    stage.world.runForMs(40_000);
    Disasters.force(stage, issuer);
    stage.world.runForMs(10_000);

    stage.submit(tasksOn.apply(issuer));
    stage.world.runForMs(10_000);

    assertThat(stage.runs(alive)).hasSizeLessThanOrEqualTo(8);
    for (int each = 0; each < 4; each++) {
      int waiting = each;
      if (stage.view().shards().set(each).waiting() != null) {
        Disasters.force(stage, waiting);
      }
    }
    stage.world.runForMs(30_000);
    assertThat(stage.runs(alive)).hasSize(8);
  }

  private List<Machine> machinesOf(int shard) {
    return stage.view().shards().set(shard).seats().stream()
        .map(seat -> requireNonNull(stage.world.machineAt(seat.address())))
        .toList();
  }

  /** Also forces the shards, and the view, that lost too many disks with it. */
  private void recover(int shard) {
    List<Machine> lost = machinesOf(shard);
    lost.forEach(Machine::crash);
    lost.forEach(machine -> machine.disk().wipe());
    lost.forEach(machine -> stage.pool.start(stage.pool.host(machine.index())));
    stage.world.runForMs(20_000);
    SimulatedHost asked =
        stage.pool.hosts().stream()
            .filter(host -> !lost.contains(host.machine()))
            .findFirst()
            .orElseThrow();
    stage.<String>call(asked, (api, reply) -> api.forceRecovery(null, true, reply));
    stage.world.runForMs(40_000);
    assertThat(stage.view().shards().set(shard).waiting()).isNotNull();
    for (int each = 0; each < stage.view().shards().count(); each++) {
      int waiting = each;
      if (stage.view().shards().set(each).waiting() != null) {
        Disasters.force(stage, waiting);
      }
    }
    stage.world.runForMs(20_000);
  }
}
