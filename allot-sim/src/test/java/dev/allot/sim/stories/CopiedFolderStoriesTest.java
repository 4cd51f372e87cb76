package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Copies of a pool's data folders are started at other addresses, under the pool's key. */
class CopiedFolderStoriesTest {
  private Stage stage;
  private List<SimulatedHost> live;

  /** How the copies come to meet the live pool. */
  enum Meeting {
    ONE_NAMES_IT,
    ONE_NAMES_IT_LATER,
    A_SPLIT_HEALS,
    ONE_HAS_A_DRAINED_PEERS_ADDRESS,
    THEY_ARE_FORCED_AND_ONE_NAMES_IT
  }

  static Stream<Arguments> meetings() {
    return Stream.of(Meeting.values())
        .flatMap(meeting -> Stream.of(1, 2, 3).map(seed -> Arguments.of(meeting, seed)));
  }

  @ParameterizedTest
  @MethodSource("meetings")
  void copiesPutOutNoPeerThatRunsAndIsInTouch(Meeting meeting, int seed) {
    form(seed, meeting == Meeting.ONE_HAS_A_DRAINED_PEERS_ADDRESS ? 6 : 5);
    List<PeerId> ids = live.stream().limit(5).map(CopiedFolderStoriesTest::id).toList();
    List<SimulatedHost> copies =
        copiesOf(live.subList(0, meeting == Meeting.THEY_ARE_FORCED_AND_ONE_NAMES_IT ? 3 : 5));
    List<String> tasks = new ArrayList<>(stage.submit(20, sleep("a", 1)));

    meet(meeting, copies);
    for (int second = 0; second < 60; second += 5) {
      tasks.addAll(stage.submit(2, sleep("a", 1)));
      stage.world.runForMs(5_000);
    }

    assertThat(live).allMatch(SimulatedHost::ready);
    assertThat(stage.view().members()).map(Member::id).hasSameElementsAs(ids);
    assertThat(tasks).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  private void meet(Meeting meeting, List<SimulatedHost> copies) {
    SimulatedHost one = copies.getFirst();
    switch (meeting) {
      case ONE_NAMES_IT -> {
        copies.stream().skip(1).forEach(copy -> stage.pool.start(copy, copies));
        stage.pool.start(one, live);
      }
      case ONE_NAMES_IT_LATER -> {
        start(copies, copies, 30_000);
        one.machine().crash();
        stage.pool.start(one, live);
      }
      case A_SPLIT_HEALS -> {
        Fabric.Split split = stage.world.network().split(machines(copies));
        start(copies, List.of(one, copies.get(1), live.getFirst()), 30_000);
        split.heal();
      }
      case ONE_HAS_A_DRAINED_PEERS_ADDRESS -> {
        SimulatedHost drained = live.getLast();
        live = live.subList(0, 5);
        drained.leave(() -> {});
        stage.world.runForMs(30_000);
        stage.pool.retire(drained);
        stage.world.swapAddresses(drained.machine(), one.machine());
        start(copies, copies, 0);
      }
      case THEY_ARE_FORCED_AND_ONE_NAMES_IT -> {
        start(copies, copies, 10_000);
        stage.<String>call(one, (api, reply) -> api.forceRecovery(null, true, reply));
        stage.world.runForMs(5_000);
        one.machine().crash();
        stage.pool.start(one, live);
      }
    }
  }

  @Test
  @ExpectedToFail("recheck-copies-3: to the fifth, they look like four peers that have moved")
  void aPeerWhoseFolderWasNotCopiedDoesNotJoinTheCopies() {
    form(1, 5);
    machines(live).forEach(Machine::crash);
    List<SimulatedHost> copies = copiesOf(live.subList(0, 4));
    start(copies, copies, 2_000);

    start(live.subList(4, 5), live, 20_000);
    start(live.subList(0, 4), live, 60_000);

    assertThat(stage.view().members()).hasSize(5);
    assertThat(live).allMatch(SimulatedHost::ready);
  }

  @Test
  void seedsThatMovedTogetherAndThePeersThatStayedSayHowToMeet() {
    form(1, 5);
    machines(live.subList(0, 3)).forEach(Machine::crash);
    List<SimulatedHost> moved = copiesOf(live.subList(0, 3));
    List<SimulatedHost> stayed = live.subList(3, 5);
    start(moved, moved, 30_000);

    assertThat(moved)
        .map(stage::waitingFor)
        .allMatch(status -> status.contains("add one of those to its --join"))
        .allMatch(status -> status.contains(stayed.getFirst().machine().address().toString()))
        .noneMatch(status -> status.contains("If those are lost, run `allot recover`"));
    assertThat(stayed)
        .map(stage::waitingFor)
        .allMatch(status -> status.contains("run at new addresses, add this peer to their --join"));
    String warning =
        stage.call(moved.getFirst(), (api, reply) -> api.forceRecovery(null, false, reply));
    assertThat(warning).contains("add one of those to its --join");

    moved.getFirst().machine().crash();
    start(moved.subList(0, 1), List.of(moved.get(1), moved.get(2), stayed.getFirst()), 30_000);
    assertThat(moved).allMatch(SimulatedHost::ready);
    assertThat(stayed).allMatch(SimulatedHost::ready);
  }

  private void form(int seed, int size) {
    stage = new Stage(new World(seed), 2, Map.of("a", lane(1)), _ -> {}, peers(size, 1));
    live = List.copyOf(stage.pool.hosts());
  }

  private List<SimulatedHost> copiesOf(List<SimulatedHost> originals) {
    List<SimulatedHost> copies = new ArrayList<>();
    for (SimulatedHost original : originals) {
      copies.add(stage.pool.add(original.group()));
      copies.getLast().machine().disk().restore(original.machine().disk().snapshot());
    }
    return copies;
  }

  private void start(List<SimulatedHost> hosts, List<SimulatedHost> seeds, long thenMs) {
    hosts.forEach(host -> stage.pool.start(host, seeds));
    stage.world.runForMs(thenMs);
  }

  private static List<Machine> machines(List<SimulatedHost> hosts) {
    return hosts.stream().map(SimulatedHost::machine).toList();
  }

  private static PeerId id(SimulatedHost host) {
    return requireNonNull(host.peer()).id();
  }
}
