package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.exec.host.Folders;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SweepFaultsTest extends StoreCase {
  private static final ObjectKeys KEYS = new ObjectKeys(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingNeededGoesIfTheStoreIsUnmountedDuringAnyOneCall(boolean leavesMountPoint)
      throws IOException {
    tasks.add(succeeded("1", send("output")));
    var calls = new AtomicInteger(1);
    for (int turn = 1; turn <= calls.get(); turn++) {
      inject((_, _, real) -> real.call());
      store.delete(KEYS.doomed());
      send("forgotten");
      age();
      int faulty = turn;
      calls.set(0);
      inject(
          (_, _, real) ->
              calls.incrementAndGet() == faulty ? unmounted(real, leavesMountPoint) : real.call());
      try {
        sweep();
      } catch (IOException _) {
        calls.incrementAndGet();
      }
      assertThat(fileOf("output")).as("call %d", turn).exists();
    }
    assertThat(fileOf("forgotten")).doesNotExist();
  }

  private Object unmounted(Callable<Object> call, boolean leavesMountPoint) throws Exception {
    Path away = Files.move(root, local.resolve("away"));
    try {
      if (leavesMountPoint) {
        Files.createDirectory(root);
      }
      return call.call();
    } finally {
      Folders.wipe(root);
      Files.move(away, root);
    }
  }

  @Test
  void aLargeFolderIsListedInPages() throws IOException {
    Path folder = Files.createDirectories(root.resolve(KEYS.outputs()));
    for (int i = 0; i < 2_500; i++) {
      Files.createFile(folder.resolve("task" + i));
    }

    assertThat(store.pages(KEYS.outputs()).next()).hasSizeLessThan(2_500);
    assertThat(store.list(KEYS.all())).hasSize(2_500).doesNotHaveDuplicates();
  }

  @Test
  void aPeerThatLeavesInASweepWithdrawsItsList() throws IOException {
    for (int i = 0; i < 30; i++) {
      send("old " + i);
    }
    age();
    var exit = new SweepExit();
    inject(
        (method, _, real) -> {
          if (method.equals("delete") && !exit.isWanted()) {
            Thread.startVirtualThread(exit::await);
            while (!exit.isWanted()) {
              Thread.onSpinWait();
            }
          }
          return real.call();
        });

    new LaneSweep(store, pool, LANE, storeTimeMs, census()).endingBy(exit).run(pinner(store));

    assertThat(store.has(KEYS.doomed())).isFalse();
    assertThat(store.list(KEYS.all())).hasSizeGreaterThan(30);
  }

  @Test
  @ExpectedToFail("the list stands for 17 minutes, as a deletion may still be on its way")
  void aPeerThatIsKilledInASweepBlocksNoResend() throws IOException {
    send("old");
    age();
    var _ = new DoomedList(store, KEYS, List.of(KEYS.piece(digest("old"))));
    DoomedList.revoke(store, KEYS, Duration.ofMinutes(1).toMillis());

    send("old");

    assertThat(fileOf("old")).exists();
  }

  @Test
  void aPieceWhoseSizeCannotBeReadShutsNothing() throws IOException {
    send("text");
    String key = KEYS.piece(digest("text"));
    inject(
        (_, asked, real) -> {
          if (asked.equals(key)) {
            throw new IOException("Input/output error");
          }
          return real.call();
        });

    assertThatThrownBy(() -> store.size(key)).hasMessageContaining("Input/output error");
    assertThat(store.trouble()).isNull();
  }

  @Test
  void anEmptyMountPointListsNothingAndTakesNothing() {
    var folder = new FolderStore(root);
    assertThatThrownBy(() -> unmounted(() -> folder.list("lanes/"), true))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> new FolderStore(local).put("key", new byte[1]))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aPeerWithAnotherStoreDoesNotBeginToUseIt() {
    var other = new WatchedStore(new FolderStore(local), () -> "pool", log);
    assertThatThrownBy(new Sweeper(other, pool, local.resolve("held"), log)::findStore)
        .hasMessageContaining("lacks the object");
    assertThat(local).isEmptyDirectory();
  }

  @Test
  void aLaneWhoseNamePassesOnDuringASweepKeepsItsFiles() throws IOException {
    tasks.add(succeeded("1", send("output")));
    age();
    duringListing =
        () -> {
          latestLane = new FileLane("a~1", 1, LANE.quotaBytes(), LANE.retentionMs());
          tasks.clear();
        };
    assertThatThrownBy(this::sweep).hasMessageContaining("another lane");
    assertThat(fileOf("output")).exists();
  }

  @Test
  void aNeededSetThatIsListedButSeemsAbsentStopsTheSweep() throws IOException {
    tasks.add(succeeded("1", send("output")));
    age();
    inject(
        (method, key, real) ->
            key.startsWith(KEYS.sets()) && method.matches("get|size") ? null : real.call());
    assertThatThrownBy(this::sweep).hasMessageContaining("cannot be read");
    assertThat(fileOf("output")).exists();
  }

  @Test
  void aFileStaysDoomedWhileItsDeletionMayStillArrive() throws IOException {
    send("late");
    send("prompt");
    age();
    inject(
        (method, key, real) -> {
          Object answer = real.call();
          return method.equals("delete") && key.endsWith(digest("late")) ? false : answer;
        });
    sweep();

    send("prompt");
    DoomedList.revoke(store, KEYS, Duration.ofMinutes(15).toMillis());
    assertThatThrownBy(() -> send("late")).hasMessageContaining("being deleted");
    DoomedList.revoke(store, KEYS, Duration.ofMinutes(20).toMillis());
    send("late");
    assertThat(fileOf("late")).exists();
  }

  @Test
  void aNearlyFullStoreStaysAwayUntilWhatFailedWouldFit() throws Exception {
    var room = new AtomicInteger(100);
    var probes = new AtomicInteger();
    inject(
        (method, key, real) -> {
          Object answer = real.call();
          probes.addAndGet(key.equals("probe") ? 1 : 0);
          if (method.equals("put") && Files.size(root.resolve(key)) > room.get()) {
            throw new IOException("No space left on device");
          }
          return answer;
        });
    assertThatThrownBy(() -> store.put("piece", new byte[200])).hasMessageContaining("No space");

    for (int bytes : List.of(100, 200)) {
      room.set(bytes);
      probes.set(0);
      while (probes.get() == 0) {
        Thread.sleep(20);
        store.review();
      }
      assertThat(store.trouble() == null).isEqualTo(bytes == 200);
    }
  }

  @Test
  void aLookDoesNotShutAFullStore() {
    inject(
        (method, _, real) -> {
          if (method.equals("put")) {
            throw new IOException("No space left on device");
          }
          return real.call();
        });
    store.probeSoon();
    store.review();
    assertThat(store.trouble()).isNull();
  }

  @Test
  void aCollectorKeepsItsRoomThroughAnOutageThoughItsLaneIsSlowToList() throws IOException {
    String text = "x".repeat(700_000);
    String set = send(text);
    Files.delete(fileOf(text));
    inject(
        (method, key, real) -> {
          if (method.equals("pages") && key.equals(KEYS.all())) {
            Thread.sleep(300);
          } else if (method.equals("put") && key.equals(KEYS.piece(digest(text)))) {
            throw new IOException("503 Slow Down");
          }
          return real.call();
        });
    var lane = new FileLane("a", 1, LANE.quotaBytes(), 1);
    var quotas = new Quotas(store.unwatched());
    LaneDepot peer =
        new LaneDepot(store, quotas, new SafeKeys(), HeapBudget.partOfHeap(1), lane)
            .collectingFor("1", 0, new HashSet<>());
    peer.putSet(set, peer.set(set));
    assertThatThrownBy(() -> peer.putPiece(digest(text), text.getBytes(UTF_8)))
        .hasMessageContaining("503");

    assertThat(peer.putSet(set, peer.set(set))).containsExactly(digest(text));
  }

  @Test
  void filesExpireFromAStoreThatIsFull() throws IOException {
    send("forgotten");
    Ballast.keep(store);
    age();
    inject(
        (method, _, real) -> {
          if (method.equals("put") && Files.exists(root.resolve("ballast"))) {
            throw new IOException("No space left on device");
          }
          return real.call();
        });
    sweep(store.unwatched());
    assertThat(fileOf("forgotten")).doesNotExist();
  }
}
