package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.HeldBackups;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which backups a pool keeps the files of. */
class HeldBackupStoriesTest {
  private final Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 1));

  @BeforeEach
  void takeAStore() {
    SimulatedHost host = stage.pool.host(0);
    host.machine()
        .run(() -> requireNonNull(host.peer()).propose(new ConfigAmendment.FileStoreTaken()));
    stage.world.runForMs(1_000);
  }

  @Test
  void oneThatEndsWhileAnotherIsSyncedStandsForIt() {
    String toFile = read();
    read();
    long overtaking = held().newest();

    save(toFile);
    read();
    save(toFile);

    assertThat(held().saved()).isEqualTo(overtaking).isNotEqualTo(held().newest());
  }

  @Test
  void aLateConfirmationFreesNothingOfALaterSavedOne() {
    String first = read();
    save(read());
    String ofSaved = requireNonNull(head().fileHold());
    long saved = held().newest();
    read();

    save(first);
    save(ofSaved);

    assertThat(held().saved()).isEqualTo(saved);
  }

  private String read() {
    String pool = head().pool();
    String next = null;
    do {
      String after = next;
      next =
          stage.<BackupPage>call((api, reply) -> api.backups().page(pool, 0, after, reply)).next();
    } while (next != null);
    return requireNonNull(head().fileHold());
  }

  private void save(String hold) {
    stage.<Boolean>call((api, reply) -> api.backups().saved(hold, reply));
  }

  private BackupHead head() {
    return stage.call((api, reply) -> api.backups().head(reply));
  }

  private HeldBackups held() {
    return stage.view().poolConfig().heldBackups();
  }
}
