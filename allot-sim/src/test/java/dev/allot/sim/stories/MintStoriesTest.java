package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Task;
import dev.allot.dispatch.DispatchMessage;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.ledger.Mint;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a round is minted, and how it reaches the shards that need it. */
class MintStoriesTest {
  private static final Map<String, Integer> ONE_GPU = Map.of("gpu", 1);

  @Test
  void aPeerThatHasJustBecomeAnOwnerDoesNotTakeTheOtherShardsForLost() {
    Stage stage = new Stage(4, Map.of("a", Stage.lane(1)), Stage.peers(16, 4));
    Mint before = stage.view().poolConfig().mint();
    List<PeerId> formerOwners = owners(stage);
    Seat victim =
        stage.view().shards().sets().stream()
            .map(set -> set.seats().getFirst())
            .filter(seat -> !seat.address().equals(stage.pool.host(0).machine().address()))
            .findFirst()
            .orElseThrow();

    requireNonNull(stage.world.machineAt(victim.address())).crash();
    stage.world.runForMs(10_000);

    assertThat(owners(stage)).anyMatch(owner -> !formerOwners.contains(owner));
    assertThat(stage.view().poolConfig().mint()).isEqualTo(before);
  }

  @Test
  void reportsThatAreLateBringNoRound() {
    Stage stage = new Stage(16, Map.of("a", Stage.lane(1)), Stage.peers(16, 4));
    Mint before = stage.view().poolConfig().mint();

    stage.world.network().lose(envelope -> envelope.body() instanceof DispatchMessage);
    stage.world.runForMs(15_000);
    stage.world.network().heal();
    stage.world.runForMs(5_000);

    assertThat(stage.view().poolConfig().mint()).isEqualTo(before);
  }

  @Test
  void tasksThatWaitKeepNoAllowanceFromThoseThatRun() {
    Stage stage =
        new Stage(
            64,
            equalLanes(60),
            host -> host.setDevices(Map.of("gpu", List.of("0", "1"))),
            Stage.peers(3, 32));
    for (String lane : equalLanes(60).keySet()) {
      stage.submit(12, Stage.sleep(lane, 600_000, 0, 8).toBuilder().devices(ONE_GPU).build());
    }
    stage.world.runForMs(120_000);

    assertThat(stage.slotsUsed(110_000, _ -> true)).isCloseTo(48, withinPercentage(0.1));
    LedgerReport audit = stage.call(PoolApi::ledger);
    assertThat(audit.spentMs() + audit.heldMs()).isEqualTo(audit.mintedMs());
  }

  /** A whole deposit for one task on each shard would be more than the pool ever holds. */
  @Test
  void wholePeerTasksStartThoughEveryShardHasSomeWaiting() {
    Map<String, Lanes.Node> paused = new TreeMap<>();
    equalLanes(60)
        .forEach((name, _) -> paused.put(name, new Lanes.Node(1, null, true, null, null)));
    Stage stage = new Stage(64, paused, Stage.peers(3, 128));
    List<String> ids = new ArrayList<>();
    paused.keySet().forEach(lane -> ids.addAll(stage.submit(8, Stage.sleep(lane, 500, 0, 128))));
    stage.forceLanes(equalLanes(60));
    stage.world.runForMs(120_000);

    assertThat(ids).map(id -> stage.task(id).state()).containsOnly(Task.State.SUCCEEDED);
  }

  private static Map<String, Lanes.Node> equalLanes(int count) {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, count).forEach(number -> lanes.put("t" + number, Stage.lane(1)));
    return lanes;
  }

  private static List<PeerId> owners(Stage stage) {
    return stage.view().shards().sets().stream().map(ReplicaSet::owner).toList();
  }
}
