package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.ledger.Mint;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When a round is minted, and when none is. */
class MintStoriesTest {
  @Test
  void aPeerThatHasJustBecomeAnOwnerDoesNotTakeTheOtherShardsForLost() {
    Stage stage = new Stage(4, Map.of("a", Stage.lane(1)), Stage.peers(16, 4));
    Mint before = stage.view().charter().mint();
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
    assertThat(stage.view().charter().mint()).isEqualTo(before);
  }

  private static List<PeerId> owners(Stage stage) {
    return stage.view().shards().sets().stream().map(ReplicaSet::owner).toList();
  }
}
