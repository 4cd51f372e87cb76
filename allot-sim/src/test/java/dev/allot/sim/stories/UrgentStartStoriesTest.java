package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.SlowStart;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane within its share has its tasks started on the workers that are quick now. */
class UrgentStartStoriesTest {
  private static final int WORKERS = 6;
  private static final int SLOTS = 4;

  private final Stage stage =
      new Stage(2, Map.of("bulk", lane(1), "quick", lane(1)), peers(3, 0), workers(WORKERS));
  private final Machine victim = stage.pool.host(3).machine();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSlowJoinerTakesBacklogAndNoUrgentTask(int slots) {
    fill();
    SimulatedHost joiner = stage.pool.add(workers(1));
    joiner.machine().commands().launchWorkMicros = 600_000;
    stage.pool.start(joiner);

    assertThat(trickle(slots)).doesNotContain(joiner.machine());
    assertThat(stage.runs(run -> run.machine().equals(joiner.machine()))).hasSizeGreaterThan(SLOTS);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "job")
  void aStartWaitsForNoTurnAmongAThousandOwnersOfBulkWork(@Nullable String job) {
    stage.submit(1, command("quick", 0.05).job(job).build());
    for (SimulatedHost host : stage.pool.stableHosts()) {
      Machine machine = host.machine();
      machine.run(() -> IntStream.range(0, 1_000).forEach(i -> machine.keepBusyInBulk(i, 500)));
    }
    stage.world.runForMs(1_000);

    for (int task = 0; task < 5; task++) {
      long fromMs = stage.world.nowMs();
      stage.submit(1, command("quick", 0.05).job(job).build());
      assertThat(stage.world.nowMs() - fromMs).isLessThan(100);
    }
  }

  @Test
  void aWorkerThatRecoversOnAnIdlePoolIsUsedAgain() {
    victim.commands().launchWorkMicros = 300_000;
    stage.world.runForMs(3_000);
    trickle(1);
    assertThat(trickle(1)).doesNotContain(victim);

    victim.commands().launchWorkMicros = 0;
    stage.world.runForMs(15_000);

    assertThat(trickle(1)).contains(victim);
  }

  @Test
  void aWorkerBehindASlowLinkIsLeftOutOnceItHasAnsweredLate() {
    fill();
    stage.world.network().setSlowSender(victim, 40, 0);

    assertThat(trickle(1)).doesNotContain(victim);
  }

  @Test
  void slowWorkersAreUsedIfTheQuickAreTooFew() {
    victim.commands().launchWorkMicros = 100_000;
    trickle(1);

    stage.submit(WORKERS * SLOTS, command("quick", 30).build());
    stage.world.runForMs(1_000);

    assertThat(stage.runs(run -> run.toMs() == Long.MAX_VALUE && run.machine().equals(victim)))
        .hasSize(SLOTS);
  }

  @Test
  void allAreUsedIfAllAreSlow() {
    stage.pool.hosts().forEach(host -> host.machine().commands().launchWorkMicros = 100_000);
    fill();

    assertThat(trickle(1).stream().distinct()).hasSize(WORKERS);
  }

  @Test
  void aSlowStartSaysWhereItsTimeWent() {
    String quick = stage.submit(1, command("quick", 0.1).build()).getFirst();
    stage.world.runForMs(1_000);
    for (SimulatedHost host : stage.pool.hosts()) {
      host.machine().commands().launchWorkMicros = 200_000;
      host.machine().disk().setSyncDelayMs(80);
    }
    String slow = stage.submit(1, command("quick", 0.1).build()).getFirst();
    stage.world.runForMs(2_000);

    assertThat(resultOf(stage.task(quick)).slowStart()).isNull();
    SlowStart start = requireNonNull(resultOf(stage.task(slow)).slowStart());
    assertThat(start.commitMs()).isBetween(80L, 170L);
    assertThat(start.launchMs()).isBetween(200L, 205L);
    assertThat(start.total() - start.commitMs() - start.launchMs()).isLessThan(5);
  }

  private static Workload.Group workers(int count) {
    return new Workload.Group(count, SLOTS, List.of(), "", null, 0, Map.of(), true);
  }

  private void fill() {
    stage.submit(1_000, command("bulk", 3).build());
    stage.world.runForMs(10_000);
  }

  /** Answers where each of its tasks ran. */
  private List<Machine> trickle(int slots) {
    List<String> ids = new ArrayList<>();
    for (int task = 0; task < 60; task++) {
      ids.addAll(stage.submit(1, command("quick", 0.05).slots(slots).memoryMb(500).build()));
      stage.world.runForMs(200);
    }
    List<Stage.Run> runs = stage.runs(run -> ids.contains(run.id()));
    assertThat(runs).hasSameSizeAs(ids);
    return runs.stream().map(Stage.Run::machine).toList();
  }

  private static TaskRequest.Builder command(String lane, double seconds) {
    return TaskRequest.builder(lane).command(List.of("sleep", "" + seconds));
  }
}
