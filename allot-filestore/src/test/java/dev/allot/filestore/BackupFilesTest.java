package dev.allot.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.view.HeldBackups;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BackupFilesTest extends StoreCase {
  private static final ObjectKeys KEYS = new ObjectKeys(1);

  @Test
  void theNewestBackupFindsItsTasksInputsAtNoCostToTheirLane() throws IOException {
    String set = finishATaskAfterABackup();

    assertThat(fileOf("later")).doesNotExist();
    assertThat(census().chargedBytes).isZero();
    depot(LANE).requireWhole(set);

    saveBackup();
    age();
    sweep();
    assertThat(fileOf("input")).doesNotExist();
    assertThat(store.list(KEYS.backups())).hasSize(1);
  }

  @Test
  void backupsThatFailAtTheirClientFreeNothingOfTheLastGoodOne() throws IOException {
    String set = finishATaskAfterABackup();

    for (int night = 0; night < 3; night++) {
      readBackup();
      sweep();
    }

    depot(LANE).requireWhole(set);
    assertThat(census().listings).hasSize(2);
  }

  @Test
  @ExpectedToFail("N4: a pool keeps files only for its last saved backup, and for its newest")
  void anOlderBackupFindsItsTasksInputs() throws IOException {
    String set = finishATaskAfterABackup();
    saveBackup();

    sweep();

    depot(LANE).requireWhole(set);
  }

  @Test
  void whatOnlyABackupKeptIsChargedWhenItIsSentAgain() throws IOException {
    String set = finishATaskAfterABackup();
    store.put(KEYS.piece(digest("filler")), new byte[(int) LANE.quotaBytes()]);
    Quotas.publish(store, LANE, census());

    assertThatThrownBy(() -> depot(LANE).requireWhole(set)).hasMessageContaining("file_quota");
    sweep();
    assertThatThrownBy(() -> send("input")).hasMessageContaining("file_quota");
  }

  @Test
  void andThenCountsOnceUntilTheNextSweepAndAfterIt() throws IOException {
    String set = finishATaskAfterABackup();
    send("input");
    send("input");
    assertThat(census().chargedBytes).isEqualTo("input".length());
    sweep();
    assertThat(census().chargedBytes).isEqualTo("input".length() + store.size(KEYS.set(set)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"first backup", "listed", "new", "sent again"})
  void aBackupInAnOutageKeepsWhatExpiresBeforeItsEnd(String file) throws IOException {
    String text = file.equals("sent again") ? "input" : "made";
    if (!file.equals("first backup")) {
      finishATaskAfterABackup();
    }
    tasks.add(succeeded("1", send(text)));
    if (file.equals("listed")) {
      age();
      sweep();
    }
    saveBackup();
    tasks.clear();
    storeTimeMs = System.currentTimeMillis() + 9 * HOUR_MS;

    sweep();
    sweep();

    assertThat(fileOf(text)).exists();
    saveBackup();
    sweep();
    assertThat(fileOf(text)).doesNotExist();
  }

  @Test
  void aBackupBeforeEachSweepKeepsNothingForEver() throws IOException {
    send("forgotten");
    age();
    for (int hour = 0; hour < 2; hour++) {
      saveBackup();
      sweep();
    }
    assertThat(fileOf("forgotten")).doesNotExist();
  }

  @Test
  void aLaneThatDiesBeforeItsSweepKeepsItsFilesUntilTheNextBackup() throws IOException {
    send("made");
    saveBackup();
    removeDead();
    assertThat(fileOf("made")).exists();

    saveBackup();
    removeDead();
    assertThat(store.list(ObjectKeys.LANES)).isEmpty();
  }

  private void removeDead() throws IOException {
    for (int visit = 0; visit < 2; visit++) {
      age();
      sweeper().removeDead(KEYS, storeTimeMs, HOUR_MS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullStoreKeepsABackupsFilesUntilTheNextBackup(boolean ofAnEarlierBackupsFiles)
      throws IOException {
    var _ = ofAnEarlierBackupsFiles ? finishATaskAfterABackup() : send("input");
    age();
    inject(
        (method, key, real) -> {
          if (method.equals("put") && !key.equals(KEYS.doomed()) && Files.exists(fileOf("input"))) {
            throw new IOException("No space left on device");
          }
          return real.call();
        });

    if (!ofAnEarlierBackupsFiles) {
      saveBackup();
      for (int turn = 0; turn < 3; turn++) {
        sweep();
      }
      assertThat(fileOf("input")).exists();
    }
    saveBackup();
    sweep();

    assertThat(fileOf("input")).doesNotExist();
    assertThat(census().lacksListingFor(backups)).isFalse();
  }

  private void readBackup() {
    backups = new HeldBackups(backups.count() + 1, backups.count() + 1, backups.saved());
  }

  private void saveBackup() {
    readBackup();
    backups = new HeldBackups(backups.count(), backups.newest(), backups.newest());
  }

  private String finishATaskAfterABackup() throws IOException {
    String set = send("input");
    tasks.add(task("1", "waiting", "'send': ['" + set + "']"));
    saveBackup();
    sweep();
    tasks.clear();
    send("later");
    age();
    sweep();
    return set;
  }
}
