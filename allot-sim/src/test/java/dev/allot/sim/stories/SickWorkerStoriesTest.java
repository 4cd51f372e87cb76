package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.PoolStatus;
import dev.allot.api.Sender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.submit.Caller;
import dev.allot.testkit.Commands;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs of one task each, on seven workers, and failures that are a machine's or a team's. */
@Tag("sweep")
class SickWorkerStoriesTest {
  private static final int TEAMS = 60;
  private static final int SLOTS = 16;

  private final Stage stage = new Stage(8, lanes(), peers(3, 0), peers(7, SLOTS));
  private int jobs;

  private static Map<String, Lanes.Node> lanes() {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, TEAMS).forEach(team -> lanes.put("t" + team, lane(1)));
    return lanes;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9})
  void aNewSickWorkerFailsFewTasksAndIsNamed(int sick) {
    host(sick).setFailing(true);
    List<String> ids = send(600, 0, TEAMS, "sleep", "3");
    stage.world.runForMs(25_000);

    assertThat(count(ids, Task.State.FAILED)).isBetween(1L, 15L);
    assertThat(stage.states(ids)).containsOnly(Task.State.FAILED, Task.State.SUCCEEDED);
    assertThat(troubles()).map(PoolStatus.Trouble::host).containsOnly(nameOf(sick));
  }

  @Test
  void aSlowLaunchIsNoSignOfHealth() {
    host(9).setFailing(true);
    host(9).launchDelayMicros = 2_000_000;
    List<String> ids = send(600, 0, TEAMS, "sleep", "3");
    stage.world.runForMs(25_000);

    assertThat(count(ids, Task.State.FAILED)).isBetween(1L, 15L);
  }

  @Test
  void aWorkerThatFallsSickUnderLoadFailsFewTasksAndReturnsOnceMended() {
    List<String> ids = send(2_000, 0, TEAMS, "sleep", "3");
    stage.world.runForMs(5_000);
    host(9).setFailing(true);
    stage.world.runForMs(20_000);
    assertThat(troubles()).map(PoolStatus.Trouble::host).containsOnly(nameOf(9));

    host(9).setFailing(false);
    stage.world.runForMs(20_000);

    assertThat(stage.slotsUsed(3_000, _ -> true)).isGreaterThan(6.8 * SLOTS);
    assertThat(troubles()).isEmpty();
    assertThat(count(ids, Task.State.FAILED)).isBetween(1L, SLOTS + 15L);
  }

  @Test
  void aWideTaskPassesOverASickWorkerThatHasTheOnlyFreeSlots() {
    host(9).setFailing(true);
    send(300, 0, 3, "sleep", "3");
    stage.world.runForMs(3_000);
    TaskRequest wide = TaskRequest.builder("t0").command(List.of("sleep", "1")).slots(8).build();
    List<String> ids = stage.submit(1, wide.toBuilder().retries(3).build());
    stage.world.runForMs(20_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  /** The three shortest times include the 1.2 s before a lone backlog borrows. */
  @ParameterizedTest
  @CsvSource({"1, 3200", "2, 4200", "3, 4200", "5, 8000", "8, 15000", "20, 15000", "59, 32000"})
  void teamsWhoseTasksAllFailKeepNoMachineFromAnother(int failingTeams, int withinMs) {
    send(3_000, 0, failingTeams, "false");
    stage.world.runForMs(5_000);

    send(500, TEAMS - 1, 1, "sleep", "600");
    stage.world.runForMs(withinMs);

    assertThat(stage.slotsUsed(1_000, "t59")).isGreaterThan(6.8 * SLOTS);
    assertThat(troubles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void teamsThatWorkedAndNowFailBitByBitKeepNoMachineFromAnother(int failingTeams) {
    send(600, 0, failingTeams, "sleep", "1");
    stage.world.runForMs(10_000);
    List<String> failing = new ArrayList<>();
    for (int second = 0; second < 90; second++) {
      failing.addAll(send(20, 0, failingTeams, "false"));
      if (second == 60) {
        send(100, TEAMS - 1, 1, "sleep", "600");
      }
      stage.world.runForMs(1_000);
    }

    assertThat(stage.slotsUsed(1_000, "t59")).isGreaterThan(99);
    assertThat(stage.states(failing)).containsOnly(Task.State.FAILED);
    assertThat(troubles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void backlogsThatFailAnywhereAreNotHeldBack(int failingTeams) {
    List<String> ids = send(3_000, 0, failingTeams, "false");
    stage.world.runForMs(20_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.FAILED);
  }

  @Test
  void sickWorkersDoNotVouchForEachOther() {
    host(8).setFailing(true);
    host(9).setFailing(true);
    List<String> ids = send(600, 0, TEAMS, "sleep", "3");
    stage.world.runForMs(30_000);

    assertThat(count(ids, Task.State.FAILED)).isBetween(2L, 30L);
    assertThat(troubles()).map(PoolStatus.Trouble::host).containsOnly(nameOf(8), nameOf(9));
  }

  @Test
  void aSickWorkerBesideLongTasksFailsAboutOneAMinute() {
    host(9).setFailing(true);
    List<String> ids = send(600, 0, TEAMS, "sleep", "3600");
    stage.world.runForMs(600_000);

    assertThat(count(ids, Task.State.FAILED)).isBetween(1L, 35L);
  }

  @Test
  void aTeamThatFailsAnywhereHidesNoSickWorker() {
    host(9).setFailing(true);
    List<String> ids = send(600, 1, TEAMS - 1, "sleep", "3");
    for (int second = 0; second < 25; second++) {
      send(40, 0, 1, "false");
      stage.world.runForMs(1_000);
    }

    assertThat(count(ids, Task.State.FAILED)).isBetween(1L, 20L);
  }

  @Test
  void oneTeamOfManyLanesAndTokensIsNotTakenForASickMachine() {
    Map<String, Lanes.Node> people = new TreeMap<>();
    IntStream.range(0, 8).forEach(person -> people.put("p" + person, lane(1)));
    stage.forceLanes(
        Map.of("org", Lanes.Node.group(1, Map.of("team", Lanes.Node.group(1, people)))));
    List<String> ids = new ArrayList<>();
    List<TaskRequest> tasks = new ArrayList<>();
    for (String person : people.keySet()) {
      stage.addToken(new Token(person, "org/team", null, null, null, null));
      for (int i = 0; i < 100; i++) {
        tasks.add(TaskRequest.command("org/team/" + person, person + i, List.of("false")));
      }
      ids.addAll(stage.submit(tasks, Caller.ADMIN.narrowedTo(new Sender(person, null), "")));
      tasks.clear();
    }
    stage.world.runForMs(5_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.FAILED);
    assertThat(troubles()).isEmpty();
  }

  @Test
  void teamsUnderOneBranchAreToldApartByTheirTokens() {
    Map<String, Lanes.Node> teams = Map.of("a", lane(1), "b", lane(1), "c", lane(1));
    stage.forceLanes(Map.of("org", Lanes.Node.group(1, teams)));
    host(9).setFailing(true);
    for (String team : new TreeMap<>(teams).keySet()) {
      stage.addToken(new Token(team, "org/" + team, null, null, null, null));
    }
    for (int i = 0; i < 300; i++) {
      String team = List.of("a", "b", "c").get(i % 3);
      var task = TaskRequest.builder("org/" + team).job("j" + i).key("k" + i);
      stage.submit(
          List.of(task.command(List.of("sleep", "60")).build()),
          Caller.ADMIN.narrowedTo(new Sender(team, null), ""));
    }
    stage.world.runForMs(5_000);

    assertThat(stage.runs(run -> run.machine().commands().equals(host(9)))).hasSizeBetween(1, 15);
    assertThat(troubles()).map(PoolStatus.Trouble::host).containsOnly(nameOf(9));
  }

  @Test
  void aWorkerWhoseGpusCannotBeOpenedRunsOnlyOtherTasks() {
    var group = new Workload.Group(3, 4, List.of(), "", null, 0, Map.of("gpu", 1), false);
    Stage small = new Stage(1, Map.of("a", lane(1)), group);
    Commands closed = small.pool.host(2).machine().commands();
    closed.gpuFault = "gives out no GPU";
    small.world.runForMs(2_000);
    TaskRequest plain = TaskRequest.command("a", null, List.of("sleep", "2"));
    List<String> ids = small.submit(10, plain.toBuilder().devices(Map.of("gpu", 1)).build());
    small.submit(30, plain);
    small.world.runForMs(20_000);

    assertThat(small.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(small.runs(run -> run.machine().commands().equals(closed)))
        .isNotEmpty()
        .noneMatch(run -> ids.contains(run.id()));
    assertThat(small.<PoolStatus>call(PoolApi::status).troubles())
        .map(PoolStatus.Trouble::what)
        .containsExactly(closed.gpuFault);
  }

  @Test
  void aFaultOfTheWholePoolStopsNothingForGood() {
    IntStream.range(3, 10).forEach(index -> host(index).setFailing(true));
    send(1_000, 0, TEAMS, "sleep", "600");
    stage.world.runForMs(300_000);

    IntStream.range(3, 10).forEach(index -> host(index).setFailing(false));
    send(200, 0, TEAMS, "sleep", "600");
    stage.world.runForMs(15_000);

    assertThat(stage.slotsUsed(1_000, _ -> true)).isGreaterThan(6.8 * SLOTS);
    assertThat(troubles()).isEmpty();
  }

  @Test
  void newSoundWorkersAreFullWithinTwoSeconds() {
    send(600, 0, TEAMS, "sleep", "600");
    stage.world.runForMs(2_000);

    assertThat(stage.running()).hasSizeGreaterThanOrEqualTo(7 * SLOTS);
  }

  @Test
  void aWorkerTakesNothingWhileItsHealthCheckFails() {
    host(9).healthFault = "fails its health check: /data is not mounted";
    send(600, 0, 1, "sleep", "600");
    stage.world.runForMs(5_000);
    assertThat(stage.runs(run -> run.machine().commands().equals(host(9)))).isEmpty();
    assertThat(troubles()).map(PoolStatus.Trouble::what).containsExactly(host(9).healthFault);

    host(9).healthFault = null;
    stage.world.runForMs(3_000);

    assertThat(stage.running()).hasSize(7 * SLOTS);
    assertThat(troubles()).isEmpty();
  }

  private List<String> send(int count, int firstTeam, int teams, String... command) {
    List<TaskRequest> tasks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String job = "j" + jobs++;
      String lane = "t" + (firstTeam + i % teams);
      tasks.add(TaskRequest.builder(lane).job(job).key(job).command(List.of(command)).build());
    }
    return stage.submit(tasks);
  }

  private Commands host(int index) {
    return stage.pool.host(index).machine().commands();
  }

  private String nameOf(int index) {
    return stage.pool.host(index).machine().address().host();
  }

  private List<PoolStatus.Trouble> troubles() {
    return stage.<PoolStatus>call((api, reply) -> api.status(reply)).troubles();
  }

  private long count(List<String> ids, Task.State state) {
    return stage.states(ids).stream().filter(state::equals).count();
  }
}
