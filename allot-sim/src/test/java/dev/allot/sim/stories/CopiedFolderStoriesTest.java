package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.membership.local.FolderState;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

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
    return Lists.cartesianProduct(List.of(Meeting.values()), List.of(1, 2, 3), List.of(false, true))
        .stream()
        .map(values -> Arguments.of(values.toArray()));
  }

  @ParameterizedTest
  @MethodSource("meetings")
  @Tag("sweep")
  void copiesPutOutNoPeerThatRunsAndIsInTouch(Meeting meeting, int seed, boolean refounded) {
    form(seed, meeting == Meeting.ONE_HAS_A_DRAINED_PEERS_ADDRESS ? 6 : 5);
    List<PeerId> ids = live.stream().limit(5).map(CopiedFolderStoriesTest::id).toList();
    List<SimulatedHost> copies =
        copiesOf(live.subList(0, meeting == Meeting.THEY_ARE_FORCED_AND_ONE_NAMES_IT ? 3 : 5));
    if (refounded) {
      tell(copies, state -> state.refounded("trial"));
    }
    List<String> tasks = new ArrayList<>(stage.submit(20, sleep("a", 1)));

    meet(meeting, copies, refounded);
    for (int second = 0; second < 60; second += 5) {
      tasks.addAll(stage.submit(2, sleep("a", 1)));
      stage.world.runForMs(5_000);
    }

    assertThat(live).allMatch(SimulatedHost::ready);
    assertThat(stage.view().members()).map(Member::id).hasSameElementsAs(ids);
    assertThat(tasks).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  private void meet(Meeting meeting, List<SimulatedHost> copies, boolean refounded) {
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
        Runnable force =
            () -> stage.<String>call(one, (api, reply) -> api.forceRecovery(null, true, reply));
        if (refounded) {
          force.run();
        } else {
          Stage.assertFails(force::run, ApiError.Code.UNAVAILABLE);
        }
        stage.world.runForMs(5_000);
        one.machine().crash();
        stage.pool.start(one, live);
      }
    }
  }

  @Test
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
  void foldersOnOtherMachinesWaitUntilTheyAreSaidToHaveMovedAndThenFindThePeersThatStayed() {
    form(1, 5);
    List<String> tasks = stage.submit(20, sleep("a", 1));
    machines(live.subList(0, 3)).forEach(Machine::crash);
    List<SimulatedHost> moved = copiesOf(live.subList(0, 3));
    start(moved, live.subList(3, 5), 30_000);
    assertThat(moved)
        .map(stage::waitingFor)
        .allMatch(
            status ->
                status.contains("allot folder moved") && status.contains("allot folder refound"));

    tell(moved, FolderState::moved);
    start(moved, moved, 30_000);

    assertThat(moved).allMatch(SimulatedHost::ready);
    assertThat(live.subList(3, 5)).allMatch(SimulatedHost::ready);
    assertThat(stage.states(tasks)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void copiesThatAreWronglySaidToHaveMovedFindTheirOriginalsAndStayOut() {
    form(1, 5);
    List<SimulatedHost> copies = copiesOf(live);
    machines(live).forEach(Machine::crash);
    start(live, live, 10_000);
    List<Member> members = List.copyOf(stage.view().members());

    tell(copies, FolderState::moved);
    start(copies, copies, 60_000);

    assertThat(stage.view().members()).isEqualTo(members);
    assertThat(copies)
        .map(stage::waitingFor)
        .allMatch(status -> status.contains("or on a copy of it"));
  }

  /** The copies' view lists incarnations that still run, at addresses where those still answer. */
  @Test
  void aRefoundedPoolHasTheTasksAndSharesNothingWithItsOriginal() {
    form(1, 5);
    List<String> before = stage.submit(20, sleep("a", 1));
    stage.world.runForMs(5_000);
    List<SimulatedHost> copies = copiesOf(live.subList(0, 4));
    List<Member> members = List.copyOf(stage.view().members());

    tell(copies, state -> state.refounded("mistyped").refounded("trial"));
    start(copies, copies, 60_000);
    SimulatedHost copy = copies.getLast();
    stage.<Boolean>call(copy, (api, reply) -> api.forget(diskOf(live.getLast()), reply));
    String later = stage.submit(1, sleep("a", 1)).getFirst();
    stage.world.runForMs(10_000);

    assertThat(stage.view().members()).isEqualTo(members);
    assertThat(requireNonNull(requireNonNull(copy.peer()).view()).members()).hasSize(4);
    assertThat(stage.states(before)).containsOnly(Task.State.SUCCEEDED);
    Stage.assertFails(() -> stage.states(List.of(later)), ApiError.Code.NOT_FOUND);
  }

  @Test
  void aRefoundedPoolThatHasGrownIsRefoundedAsOne() {
    form(1, 3);
    tell(live, state -> state.refounded("first"));
    List.of(3, 4).forEach(_ -> stage.pool.add(peers(1, 1)));
    List<SimulatedHost> all = stage.pool.hosts();
    start(all, live, 20_000);
    Disasters.resume(stage);
    List<String> tasks = stage.submit(20, sleep("a", 1));

    tell(
        all,
        state -> {
          assertThat(state.hasRunAs("first")).isTrue();
          assertThat(state.hasRunAs("second")).isFalse();
          assertThat(state.refounded("second").hasRunAs("second")).isFalse();
          return state.refounded("second");
        });
    start(all, live, 20_000);
    Disasters.resume(stage);
    stage.world.runForMs(1_000);
    assertThat(all).allMatch(SimulatedHost::ready);
    assertThat(stage.states(tasks)).containsOnly(Task.State.SUCCEEDED);
  }

  /** The copies call the addresses that they remember, and an empty folder knows no pool id. */
  @ParameterizedTest
  @CsvSource({"5, false", "3, false", "3, true"})
  void anEmptiedPeerWaitsForItsOwnPoolThoughARefoundedOneCallsAtItsAddress(
      int copied, boolean forced) {
    form(1, 5);
    List<SimulatedHost> copies = copiesOf(live.subList(0, copied));
    tell(copies, state -> state.refounded("trial"));
    machines(live).forEach(Machine::crash);
    live.getLast().machine().disk().wipe();

    start(live.subList(4, 5), live, 1_000);
    start(copies, copies, 20_000);
    if (forced) {
      stage.<String>call(copies.getFirst(), (api, reply) -> api.forceRecovery(null, true, reply));
    }
    start(live.subList(0, 4), live, 60_000);

    assertThat(requireNonNull(requireNonNull(live.getFirst().peer()).view()).members()).hasSize(5);
    assertThat(live).allMatch(SimulatedHost::ready);
  }

  private String diskOf(SimulatedHost host) {
    return Member.diskName(requireNonNull(stage.view().member(id(host))).disk());
  }

  private static void tell(List<SimulatedHost> hosts, UnaryOperator<FolderState> word) {
    hosts.forEach(host -> host.editFolder(word));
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
