package dev.allot.sim.stories;

import static com.google.common.base.Preconditions.checkState;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole pools that go back in time. */
class ForgottenChangesStoriesTest {
  private static final TaskRequest ONCE =
      TaskRequest.builder("a")
          .command(List.of("true"))
          .needs(List.of("rare"))
          .atMostOnce(true)
          .build();

  @Test
  void anAtMostOnceTaskDoesNotRunAgainFromRefoundedCopies() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 1));
    runATaskAndGoBack(stage, ForgottenChangesStoriesTest::refound);

    assertThat(runsOnANewWorker(stage)).isEmpty();
  }

  @Test
  void norIfEachCopyWasFirstStartedAlone() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 1));

    runATaskAndGoBack(
        stage,
        host -> {
          refound(host);
          start(stage, List.of(host));
          host.machine().crash();
        });

    assertThat(runsOnANewWorker(stage)).isEmpty();
  }

  @Test
  void norIfAnEmptyFolderRecoversThem() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 1));
    SimulatedHost empty = stage.pool.host(0);
    runATaskAndGoBack(
        stage,
        host -> {
          refound(host);
          empty.machine().disk().wipe();
        });

    stage.<String>call(empty, (api, reply) -> api.forceRecovery(null, true, reply));

    assertThat(runsOnANewWorker(stage)).isEmpty();
    assertThat(empty.ready()).isTrue();
  }

  @Test
  void oneThatIsSentAfterTheRefoundOutlastsARestart() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 1));
    runATaskAndGoBack(stage, ForgottenChangesStoriesTest::refound);
    stage.submit(1, ONCE);

    stage.world.machines().forEach(Machine::crash);
    start(stage, stage.pool.hosts());

    assertThat(runsOnANewWorker(stage)).hasSize(1);
  }

  @Test
  void twoRefoundsOfTheSameCopiesGiveNoIdTwice() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 1));
    stage.attemptsRepeat = true;
    stage.submit(20, ONCE);
    List<SimulatedHost> hosts = List.copyOf(stage.pool.hosts());
    List<Disk.Snapshot> copies =
        hosts.stream().map(host -> host.machine().disk().snapshot()).toList();
    List<String> ids = new ArrayList<>();

    for (String name : List.of("first", "second")) {
      stage.world.machines().forEach(Machine::crash);
      for (int i = 0; i < hosts.size(); i++) {
        hosts.get(i).machine().disk().restore(copies.get(i));
        hosts.get(i).editFolder(state -> state.refounded(name));
      }
      start(stage, hosts);
      ids.addAll(stage.submit(20, ONCE));
    }

    assertThat(ids).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneClockThatIsAheadMakesNoLaterFenceFall(boolean forced) {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(forced ? 5 : 3, 1));
    List<SimulatedHost> all = List.copyOf(stage.pool.hosts());
    List<SimulatedHost> hosts = all.subList(0, 3);
    List<Disk.Snapshot> copies =
        hosts.stream().map(host -> host.machine().disk().snapshot()).toList();
    List<Integer> leaps = new ArrayList<>();

    for (int turn = 0; turn < 4; turn++) {
      all.forEach(host -> host.machine().crash());
      String name = "turn " + turn;
      for (int i = 0; i < hosts.size(); i++) {
        hosts.get(i).machine().disk().restore(copies.get(i));
        hosts.get(i).editFolder(state -> state.refounded(name));
      }
      SimulatedHost wrong = hosts.get(turn % 3);
      long aheadMs = turn < 3 ? 86_400_000 : 0;
      wrong.machine().moveWallClockMs(aheadMs);
      start(stage, hosts);
      if (forced) {
        stage.<String>call(wrong, (api, reply) -> api.forceRecovery(null, true, reply));
        stage.world.runForMs(5_000);
      }
      leaps.add(
          requireNonNull(requireNonNull(wrong.peer()).view()).poolConfig().attemptsSkipped(0));
      wrong.machine().moveWallClockMs(-aheadMs);
    }

    assertThat(leaps).isSorted().doesNotHaveDuplicates();
  }

  private static void refound(SimulatedHost host) {
    host.editFolder(state -> state.refounded("copies"));
  }

  private static void runATaskAndGoBack(Stage stage, Consumer<SimulatedHost> withEachCopy) {
    stage.attemptsRepeat = true;
    stage.submit(1, ONCE);
    stage.world.runForMs(1_000);
    List<SimulatedHost> hosts = List.copyOf(stage.pool.hosts());
    List<Disk.Snapshot> copies =
        hosts.stream().map(host -> host.machine().disk().snapshot()).toList();
    checkState(runsOnANewWorker(stage).size() == 1);
    stage.world.machines().forEach(Machine::crash);
    for (int i = 0; i < hosts.size(); i++) {
      hosts.get(i).machine().disk().restore(copies.get(i));
      withEachCopy.accept(hosts.get(i));
    }
    start(stage, hosts);
  }

  private static List<Stage.Run> runsOnANewWorker(Stage stage) {
    Disasters.resume(stage);
    SimulatedHost worker = stage.pool.add(peers(1, 1, "rare").asWorkerOnly());
    start(stage, List.of(worker));
    stage.pool.retire(worker);
    return stage.runs(run -> run.machine().equals(worker.machine()));
  }

  private static void start(Stage stage, List<SimulatedHost> hosts) {
    hosts.forEach(stage.pool::start);
    stage.world.runForMs(20_000);
  }
}
