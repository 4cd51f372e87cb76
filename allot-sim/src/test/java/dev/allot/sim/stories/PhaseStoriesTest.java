package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Crew;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.TaskId;
import dev.allot.testkit.Commands;
import dev.allot.testkit.Fabric;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every event in every phase of a preemptible run, on each of its machines. `PhaseTest` has the
 * real runner's side.
 */
@Tag("sweep")
class PhaseStoriesTest {
  /** Each is reached by 70 s after the task was sent, and lasts for 150 s more. */
  enum When {
    PREPARING,
    RUNNING,
    /** In the grace period of its time limit. */
    STOPPING,
    /** It has exited with 0, and its files go to a sound store. */
    STORING,
    /** The same, but the store hangs. */
    VACATED
  }

  enum Event {
    NONE,
    CANCEL,
    EVICTION,
    /** Its time limit falls due 10 s later, unless it has already. */
    LIMIT,
    DRAIN,
    RESTART,
    CRASH,
    CRASH_OF_THE_OWNER,
    CUT,
    OUTAGE_OF_THE_STORE
  }

  enum Where {
    ALONE,
    FIRST,
    FURTHER
  }

  private final Stage stage =
      new Stage(
          1,
          Map.of("a", lane(1), "b", lane(99)),
          host -> host.machine().commands().keepsRuns = true,
          peers(3, 0),
          peers(1, 40, "plain").asWorkerOnly(),
          worker("x"),
          worker("y"));

  private static Workload.Group worker(String label) {
    return new Workload.Group(1, 2, List.of(label), "", null, 0, Map.of("gpu", 1)).asWorkerOnly();
  }

  static Stream<Arguments> table() {
    return Stream.of(When.values())
        .flatMap(
            when ->
                Stream.of(Event.values())
                    .flatMap(
                        event ->
                            Stream.of(Where.values())
                                .map(where -> Arguments.of(when, event, where))));
  }

  @ParameterizedTest
  @MethodSource("table")
  void itGetsOneResultAndRunsAgainOnlyForACause(When when, Event event, Where where) {
    String id = reach(when, where, event == Event.LIMIT ? Long.valueOf(80_000) : null);
    SimulatedHost host = hostOf(id, where);

    switch (event) {
      case NONE, LIMIT -> {}
      case CANCEL ->
          stage
              .pool
              .hosts()
              .getFirst()
              .<Task>call((api, reply) -> api.cancel(id, reply), Reply.of(_ -> {}, _ -> {}));
      case EVICTION -> {
        fillThePool(where);
        stage.submit(8, lender(host));
      }
      case DRAIN -> host.leave(() -> {});
      case CRASH -> {
        host.machine().crash();
        stage.world.runForMs(1_000);
        stage.pool.start(host);
      }
      case RESTART ->
          stage.<Stops>call(
              (api, reply) ->
                  api.planStops(StopRequest.Action.RESTART, StopRequest.of(host.name()), reply));
      case CRASH_OF_THE_OWNER -> {
        SimulatedHost owner = stage.replicas(requireNonNull(TaskId.parse(id)).shard()).getFirst();
        owner.machine().crash();
        stage.world.runForMs(10_000);
        stage.pool.start(owner);
      }
      case CUT -> {
        Fabric.Split split = stage.world.network().split(List.of(host.machine()));
        stage.world.runForMs(20_000);
        split.heal();
      }
      case OUTAGE_OF_THE_STORE -> onWorkers(commands -> commands.storeHangs = true);
    }
    stage.world.runForMs(25_000);
    onWorkers(commands -> commands.launchWorkMicros = 0);
    stage.world.runForMs(200_000);
    onWorkers(commands -> commands.storeHangs = false);
    stage.world.runForMs(700_000);

    Task task = stage.task(id);
    assertThat(task.state())
        .isEqualTo(
            event == Event.CANCEL
                ? Task.State.CANCELLED
                : when == When.STOPPING || (event == Event.LIMIT && !hasFinished(when))
                    ? Task.State.FAILED
                    : Task.State.SUCCEEDED);
    assertThat(task.attempts()).isEqualTo(runsAgain(when, event, where) ? 2 : 1);
    if (event != Event.DRAIN && event != Event.EVICTION) {
      List<String> next = stage.submit(2, command("a", "sleep", "60").build());
      stage.world.runForMs(30_000);
      assertThat(stage.states(next)).as("all its room is free").containsOnly(Task.State.RUNNING);
    }
  }

  private static boolean hasFinished(When when) {
    return when == When.STORING || when == When.VACATED;
  }

  private static boolean runsAgain(When when, Event event, Where where) {
    return switch (event) {
      case EVICTION -> when == When.PREPARING || when == When.RUNNING;
      // A gang's ranks are bound to their peers' processes, for as long as it needs them.
      case CRASH -> where == Where.FIRST || (where == Where.FURTHER && when != When.VACATED);
      default -> false;
    };
  }

  @ParameterizedTest
  @EnumSource(names = {"ALONE", "FIRST"})
  void aRunThatWaitsForTheStoreHoldsNoRoomAlsoAfterACrashOrUnderANewOwner(Where where) {
    String id = reach(When.VACATED, where);
    SimulatedHost gone = where == Where.ALONE ? hostOf(id, where) : stage.replicas(0).getFirst();
    gone.machine().crash();
    stage.world.runForMs(5_000);
    stage.pool.start(gone);
    stage.world.runForMs(5_000);

    List<String> others = stage.submit(2, command("b", "sleep", "60").build());
    stage.world.runForMs(3_000);
    assertThat(stage.states(others)).containsOnly(Task.State.RUNNING);

    onWorkers(commands -> commands.storeHangs = false);
    stage.world.runForMs(3_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(id).attempts()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFurtherMachinesEvictionCountsOnlyIfTheStalledFirstHadNotFinished(boolean finishes) {
    String id =
        stage
            .submit(
                1,
                command("a", "sleep", finishes ? "10" : "100")
                    .machines(2)
                    .preemptible(true)
                    .build())
            .getFirst();
    stage.world.runForMs(7_500);
    fillThePool(Where.FURTHER);
    SimulatedHost first = hostOf(id, Where.FIRST);
    first.machine().pause();
    stage.world.runForMs(600);
    stage.submit(1, lender(hostOf(id, Where.FURTHER)));
    stage.world.runForMs(2_000);
    first.machine().resume();
    stage.world.runForMs(150_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(id).attempts()).isEqualTo(finishes ? 1 : 2);
  }

  @Test
  void aGpuThatAnEndedRunHasLentIsNotFreedAgainAfterACrash() {
    SimulatedHost host = hostOf(reach(When.VACATED, Where.ALONE), Where.ALONE);
    TaskRequest next =
        command("b", "sleep", "600").slots(1).memoryMb(200).needs(host.group().labels()).build();
    List<String> both = stage.submit(2, next);
    stage.world.runForMs(10_000);
    host.machine().crash();
    stage.pool.start(host);
    stage.world.runForMs(20_000);

    assertThat(stage.states(both)).containsExactly(Task.State.RUNNING, Task.State.WAITING);
  }

  /** A lane is evicted only if it borrows, and keeps most of its due. */
  private void fillThePool(Where where) {
    stage.submit(1, Stage.sleep("a", 3_600_000, 0, 40, "plain"));
    if (where == Where.ALONE) {
      stage.submit(1, GpuTasks.of("a", 2, 1).sleepMs(3_600_000L).build());
    }
    stage.world.runForMs(2_000);
  }

  private String reach(When when, Where where) {
    return reach(when, where, null);
  }

  private String reach(When when, Where where, @Nullable Long limitMs) {
    onWorkers(
        commands -> {
          commands.launchWorkMicros = when == When.PREPARING ? 220_000_000 : 0;
          commands.storingMicros = when == When.STORING ? 155_000_000 : 0;
          commands.storeHangs = when == When.VACATED;
        });
    TaskRequest.Builder task =
        switch (when) {
          case PREPARING, RUNNING -> command("a", "sleep", "220");
          case STOPPING -> command("a", "stubborn", "500").timeLimitMs(65_000L).graceMs(155_000L);
          case STORING, VACATED -> command("a", "sleep", "65");
        };
    task.collect(List.of("*")).preemptible(true);
    if (limitMs != null && when != When.STOPPING) {
      task.timeLimitMs(limitMs);
    }

    String id = stage.submit(1, task.machines(where == Where.ALONE ? null : 2).build()).getFirst();
    stage.world.runForMs(70_000);
    return id;
  }

  private static TaskRequest.Builder command(String lane, String... words) {
    return GpuTasks.of(lane, 2, 1).command(List.of(words));
  }

  private static TaskRequest lender(SimulatedHost host) {
    return GpuTasks.of("b", 2, 1).sleepMs(5_000L).needs(host.group().labels()).build();
  }

  private SimulatedHost hostOf(String id, Where where) {
    Stage.Run run =
        stage
            .runs(each -> each.id().equals(Crew.runName(id, where == Where.FURTHER ? 1 : 0)))
            .getFirst();
    return stage.pool.host(run.machine().index());
  }

  private void onWorkers(Consumer<Commands> change) {
    stage.pool.hosts().forEach(host -> change.accept(host.machine().commands()));
  }
}
