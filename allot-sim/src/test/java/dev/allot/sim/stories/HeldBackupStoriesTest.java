package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.ConfigAmendment;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How long a pool keeps the files of a backup of 0.8.0. */
class HeldBackupStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", Stage.lane(1)), Stage.peers(3, 1));

  @Test
  void onlyASavedBackupThatHoldsItsFilesReleasesThem() {
    SimulatedHost host = stage.pool.host(0);
    host.machine()
        .run(() -> requireNonNull(host.peer()).propose(new ConfigAmendment.BackupRead(0, 7)));
    stage.world.runForMs(1_000);

    var _ = SimulatedBackup.take(stage, _ -> {});
    assertThat(stage.view().poolConfig().heldBackups().newest()).isEqualTo(7);

    stage.<Boolean>call((api, reply) -> api.backups().savedWithFiles(reply));
    stage.world.runForMs(1_000);
    assertThat(stage.view().poolConfig().heldBackups().any()).isFalse();
  }
}
