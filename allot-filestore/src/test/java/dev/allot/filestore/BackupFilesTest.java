package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.exec.config.FileSupply;
import dev.allot.view.HeldBackups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFilesTest extends StoreCase {
  private static final ObjectKeys KEYS = new ObjectKeys(1);

  @Test
  void nothingIsDeletedWhileABackupHasItsLease() throws IOException {
    send("named by a page");
    age();
    forBackups().lease("1");
    forBackups().lease("2");
    forBackups().release("1");

    assertThatThrownBy(this::sweep).hasMessageContaining("a backup is copying");
    sweeper().removeDead(KEYS, storeTimeMs, HOUR_MS);
    assertThat(fileOf("named by a page")).exists();

    forBackups().release("2");
    sweep();
    assertThat(fileOf("named by a page")).doesNotExist();
  }

  @Test
  void aLeaseThatIsTakenWhileTheSweepListsTasksCounts() throws IOException {
    tasks.add(succeeded("1", send("collected")));
    age();
    duringListing =
        () -> {
          assertThatCode(() -> forBackups().lease("1")).doesNotThrowAnyException();
          tasks.clear();
        };

    assertThatThrownBy(this::sweep).hasMessageContaining("a backup is copying");
    assertThat(fileOf("collected")).exists();
  }

  @Test
  void anOperatorsFilesBesideTheLeasesStay() throws IOException {
    send("forgotten");
    age();
    List<String> keys = List.of("backups/000001-a.backup", "backups/objects/ab/ab", "backups/2027");
    for (String key : keys) {
      store.put(key, new byte[2]);
    }
    storeTimeMs = System.currentTimeMillis() + 2 * LaneSweep.LONGEST_GRACE_MS;

    sweep();

    assertThat(store.list("backups/")).hasSameSizeAs(keys);
  }

  @Test
  @Tag("sweep")
  void oneUnreadablePieceShutsNothingAndIsMendedByARestoreOrAResend() throws IOException {
    send("text");
    String key = KEYS.piece(digest("text"));
    var bad = new AtomicBoolean(true);
    inject(
        (method, asked, real) -> {
          if (asked.equals(key) && method.equals("get") && bad.get()) {
            throw new IOException("Input/output error");
          }
          bad.compareAndSet(asked.equals(key) && method.equals("put"), false);
          return real.call();
        });

    assertThatThrownBy(() -> depot(LANE).piece(digest("text")))
        .isInstanceOf(FileSupply.NotYet.class);
    assertThat(store.trouble()).isNull();
    assertThat(forBackups().missing("original", Map.of(key, digest("text")))).containsExactly(key);
    send("text");
    assertThat(depot(LANE).piece(digest("text"))).asString(UTF_8).isEqualTo("text");
  }

  @Test
  void theLeaseOfAKilledBackupLapses() throws IOException {
    send("forgotten");
    age();
    forBackups().lease("1");
    storeTimeMs = System.currentTimeMillis() + 2 * BackupLeases.LASTS_MS;

    sweep();

    assertThat(fileOf("forgotten")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupOfTheLastReleaseKeepsItsFilesFreeOfChargeUntilItIsReleased(boolean wasListed)
      throws IOException {
    String set = send("input");
    backups = new HeldBackups(2, 22, 11);
    if (wasListed) {
      listAsTheLastReleaseDid("5.11.11/in_use/", KEYS.set(set));
      listAsTheLastReleaseDid("9.22.11/lately/", KEYS.piece(digest("input")));
    } else {
      age();
      sweep();
    }
    send("later");
    for (int turn = 0; turn < 2; turn++) {
      age();
      sweep();
      sweeper().removeDead(KEYS, storeTimeMs, HOUR_MS);
    }

    assertThat(fileOf("later")).doesNotExist();
    assertThat(census().chargedBytes).isZero();
    depot(LANE).requireWhole(set);

    backups = new HeldBackups(2, 0, 0);
    age();
    sweep();
    assertThat(fileOf("input")).doesNotExist();
    assertThat(store.list(KEYS.backups())).isEmpty();
  }

  @Test
  void onlyThePoolsOwnStoreMaySayThatAnObjectIsMissing() throws IOException {
    String key = KEYS.piece(digest("absent"));
    assertThat(forBackups().get(key)).isNull();

    Files.writeString(root.resolve(ObjectStore.MARK), "another");
    assertThatThrownBy(() -> forBackups().get(key)).isInstanceOf(IOException.class);
  }

  @Test
  void aRestoreTakesAnEmptyStoreAndMendsItsOriginalsButLeavesAnothersAlone() throws IOException {
    String key = KEYS.piece(digest("text"));
    Map<String, String> objects = Map.of(key, digest("text"));
    Path mark = root.resolve(ObjectStore.MARK);
    Files.delete(mark);
    assertThat(forBackups().missing("original", objects)).containsExactly(key);
    forBackups().put("original", Map.of(key, "text".getBytes(UTF_8)));
    assertThatThrownBy(store::recognize).hasMessageContaining("a restore is filling it");
    forBackups().filled("original");
    assertThat(mark).hasContent("pool");

    Files.writeString(mark, "original");
    store.unwatched().put(key, "tex?".getBytes(UTF_8));
    assertThat(forBackups().missing("original", objects)).containsExactly(key);
    forBackups().put("original", Map.of(key, "text".getBytes(UTF_8)));
    assertThat(forBackups().missing("original", objects)).isEmpty();
    forBackups().filled("original");
    assertThat(mark).hasContent("original");

    Files.writeString(mark, "another");
    assertThatThrownBy(() -> forBackups().put("original", Map.of(key, "text".getBytes(UTF_8))))
        .hasMessageContaining("belongs to the pool another");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pool", "lanes/1/doomed", "lanes/1/output/../../pool.1_1.stdout"})
  void aBackupTouchesNoOtherKindOfKey(String key) {
    assertThatThrownBy(() -> BackupStore.requireKey(key)).hasMessageContaining("no backup names");
  }

  private void listAsTheLastReleaseDid(String part, String key) throws IOException {
    store.put(KEYS.backups() + part + digest(key), key.getBytes(UTF_8));
    store.put(KEYS.backups() + part.substring(0, part.indexOf('/')) + "/end", new byte[1]);
  }

  private BackupStore forBackups() {
    return new BackupStore(store.unwatched(), pool);
  }
}
