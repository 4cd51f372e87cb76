package dev.allot.filestore;

import static dev.allot.api.Output.Stream.STDOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.files.FileSets;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredOutputTest extends StoreCase {
  private static final ObjectKeys KEYS = new ObjectKeys(1);
  private static final boolean WORKER = true;
  private static final boolean STABLE = false;

  /** The lane has room for one of these from stable peers. */
  private static final String LONG = "x".repeat(9_000);

  private static final long STARTED_AT_MS = 77;

  private final Map<String, byte[]> printed = new ConcurrentHashMap<>();
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger writes = new AtomicInteger();
  private Executor threads = Runnable::run;

  private Runner.Output read(String lane, String file, long offset) {
    byte[] bytes = printed.get(file);
    return bytes == null ? null : new Runner.Output(0, bytes, true);
  }

  private StoredOutput output(boolean mayVanish) {
    return new StoredOutput(store, new Quotas(store), pool, mayVanish, log);
  }

  /** Each is that of one peer, just after a restart. */
  private OutputCopies peer(boolean mayVanish) throws IOException {
    return peer(output(mayVanish), mayVanish);
  }

  private OutputCopies peer(StoredOutput output, boolean mayVanish) throws IOException {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nanos.get();
          }
        };
    var notes = new OwedNotes(local.resolve("owed"), pool::level, log);
    var copies =
        new OutputCopies(output, notes, threads, ticker, HeapBudget.partOfHeap(1), mayVanish, log);
    copies.takeFrom(this::read);
    copies.inherit();
    return copies;
  }

  private List<EndedStream> print(String task, String text) {
    return print(task, text, false);
  }

  private List<EndedStream> print(String task, String text, boolean mayRunAgain) {
    printed.put(task, text.getBytes(UTF_8));
    return List.of(
        new EndedStream(
            1,
            "a",
            task,
            0,
            1,
            STDOUT,
            task,
            text.length(),
            digest(text),
            mayRunAgain,
            STARTED_AT_MS));
  }

  private static Task resultOf(String id, long bytes, String digest) {
    return task(
        id,
        "succeeded",
        "'attempts': 1, 'result': {'output': '\ufffd', 'long_output': {'bytes': %d, 'digest': '%s', 'place': 'store'}}"
            .formatted(bytes, digest));
  }

  private String stored(Task task) throws IOException {
    Output piece = output(WORKER).read(task, OutputQuery.of(1, STDOUT, 0));
    return piece == null ? null : new String(piece.bytes(), UTF_8);
  }

  private String stored(String id, String text) throws IOException {
    return stored(resultOf(id, text.length(), digest(text)));
  }

  private void pass(int seconds) {
    nanos.addAndGet(Duration.ofSeconds(seconds).toNanos());
  }

  private void refuseWrites(int first) {
    inject(
        (method, _, real) -> {
          if (method.equals("put") && writes.incrementAndGet() <= first) {
            throw new IOException("No space left on device");
          }
          return real.call();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {WORKER, STABLE})
  void longOutputIsStoredBeforeItsResultAndStaysAsLong(boolean mayVanish) throws IOException {
    assertThat(peer(mayVanish).keep(print("1", LONG))).hasSize(1);
    Task task = resultOf("1", LONG.length(), digest(LONG));
    tasks.add(task);
    age();
    sweep();

    assertThat(stored(task)).isEqualTo(LONG);
    assertThat(StoredOutput.keysOf(1, task, STDOUT))
        .anyMatch(key -> Files.exists(root.resolve(key)));
    tasks.clear();
    sweep();
    assertThat(stored(task)).isNull();
  }

  @Test
  void aResultNeverGetsTheBytesOfAnotherRunWithItsNumber() throws IOException {
    peer(WORKER).keep(print("1", "recorded"));
    peer(WORKER).keep(print("1", "forgotten", true));

    assertThat(stored("1", "recorded")).isEqualTo("recorded");
    assertThat(stored("1", "never stored")).isNull();
  }

  @Test
  void aDamagedCopyIsNotServed() throws IOException {
    peer(WORKER).keep(print("1", "sound"));
    Files.writeString(root.resolve(KEYS.outputs("1", 0) + digest("sound")), "sOund");

    assertThat(stored("1", "sound")).isNull();
  }

  @Test
  void anAttemptThatGaveNoResultIsFoundByItsNumberAndStoredOnce() throws IOException {
    peer(WORKER).keep(print("1", LONG, true));

    assertThat(stored(task("1", "running", "'attempts': 2"))).isEqualTo(LONG);
    assertThat(census().bytes).isLessThan(2L * LONG.length());
  }

  @Test
  void aCopyOutlastsTheAdoptionOfItsAttemptButNotARestore() throws IOException {
    peer(WORKER).keep(print("1-1-1", LONG, true));
    Task adopted = task("1-1-1", "running", "'attempts': 2, 'peers': ['heir', 'heir']");

    assertThat(stored(adopted)).isEqualTo(LONG);
    era = 2;
    assertThat(stored(adopted)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itOutlastsAForcedRecoveryIfThePoolRemembersItsRunAndNotIfAnotherGotItsNumber(int madeInEra)
      throws IOException {
    var random = new Random(1);
    level = 8;
    self = PeerId.draw(random, "disk").toString();
    era = madeInEra;
    peer(WORKER).keep(print("1-1-1", LONG, true));
    String fields =
        "'attempts': 2, 'peers': ['%1$s', '%1$s'], 'earlier_attempts': [{'attempt': 1, 'started_at_ms': %2$d}]";
    PeerId heir = PeerId.draw(random, "disk");
    Task adopted = task("1-1-1", "running", fields.formatted(heir, STARTED_AT_MS));
    Task runAgain = task("1-1-1", "running", fields.formatted(heir, STARTED_AT_MS + 1));

    for (era = 2; era <= 3; era++) {
      assertThat(stored(adopted)).isEqualTo(LONG);
      assertThat(stored(runAgain)).isNull();
    }
  }

  @Test
  void theNoteOfAnOwedCopyIsAsTheReleaseBeforeReadsAndNamesIt() throws IOException {
    level = 7;
    refuseWrites(1);
    peer(WORKER).keep(print("1", "text"));

    String known =
        "EndedStream[laneId=1, lane=a, taskId=1, acceptedAtMs=0, attempt=1, stream=STDOUT, file=1, bytes=4, digest=%s, mayRunAgain=false]"
            .formatted(digest("text"));
    assertThat(local.resolve("owed").resolve(digest(known))).content().doesNotContain("started");
  }

  @Test
  void aBackupReadsAnEarlierAttemptFromAFullStore() throws IOException {
    peer(WORKER).keep(print("1", LONG, true));
    refuseWrites(1);
    assertThatThrownBy(() -> store.put("more", new byte[1])).isInstanceOf(IOException.class);
    assertThat(store.trouble()).isNotNull();

    assertThat(readWhole(Long.MAX_VALUE).getFirst().bytes()).asString(UTF_8).isEqualTo(LONG);
  }

  @Test
  void aCallForSmallObjectsLoadsNoLongOutputThatOnePointsTo() throws IOException {
    peer(WORKER).keep(print("1", LONG, true));

    assertThatThrownBy(() -> readWhole(1_000)).hasMessageContaining("too long");
  }

  private List<Output> readWhole(long mostBytes) throws IOException {
    var backups = new BackupStore(store.unwatched(), pool);
    return output(STABLE)
        .readWhole(backups, task("1", "running", "'attempts': 2"), 1, STDOUT, mostBytes);
  }

  @Test
  void oneUnreadableOutputNeitherShutsTheStoreNorEndsABackup() throws IOException {
    peer(WORKER).keep(print("1", LONG));
    String key = store.list(KEYS.outputs()).getFirst().key();
    inject(
        (_, asked, real) -> {
          if (asked.equals(key)) {
            throw new IOException("Input/output error");
          }
          return real.call();
        });

    assertThatThrownBy(() -> stored("1", LONG)).hasMessageContaining("Input/output error");
    assertThat(store.trouble()).isNull();
    assertThat(new BackupStore(store.unwatched(), pool).mayExceed(key, 1 << 20)).isTrue();
  }

  @Test
  void aCopyFromLevel6IsServedOnlyForItsOwnRun() throws IOException {
    var _ = print("1", "texttext");
    // Without a digest it is written as level 6 wrote all.
    peer(WORKER)
        .keep(List.of(new EndedStream(1, "a", "1", 0, 1, STDOUT, "1", 8, null, false, null)));
    assertThat(store.list(KEYS.outputs()))
        .singleElement()
        .matches(o -> o.key().endsWith("_1.stdout"));
    Task task = task("1", "succeeded", "'attempts': 1");

    assertThat(output(WORKER).read(task, OutputQuery.of(null, STDOUT, 5)).bytes())
        .asString(UTF_8)
        .isEqualTo("ext");
    for (String ofOtherRun :
        List.of(
            "'peer': 'other', 'output': 'texttext'", "'peer': 'worker', 'output': 'textnext'")) {
      String result = "'attempts': 1, 'result': {'exit_code': 0, " + ofOtherRun + "}";
      assertThat(stored(task("1", "succeeded", result))).isNull();
    }
  }

  @Test
  void aStreamWhoseMiddleWasCutKeepsItsOffsets() throws IOException {
    byte[] kept = new byte[8 << 20];
    new Random(1).nextBytes(kept);
    int cut = 1_234_567;
    store.put(KEYS.outputs("1", 0) + FileSets.digest(kept), kept);
    Task task = resultOf("1", kept.length + cut, FileSets.digest(kept));
    StoredOutput output = output(WORKER);

    Output piece;
    int read = 0;
    long offset = 0;
    do {
      piece = output.read(task, OutputQuery.of(1, STDOUT, offset));
      assertThat(piece.offset()).isEqualTo(read < 1 << 20 ? read : read + cut);
      assertThat(piece.bytes())
          .isEqualTo(Arrays.copyOfRange(kept, read, read + piece.bytes().length));
      read += piece.bytes().length;
      offset = piece.end();
    } while (!piece.ended());
    assertThat(read).isEqualTo(kept.length);
  }

  @Test
  void aStablePeersOutputIsBoundedAndTakesNoRoomFromFiles() throws IOException {
    OutputCopies peer = peer(STABLE);
    assertThat(peer.keep(print("1", LONG))).hasSize(1);
    assertThat(peer.keep(print("2", LONG))).isEmpty();
    Quotas.publish(store, LANE, census());

    assertThat(store.list(KEYS.outputs())).hasSize(1);
    assertThat(depot(LANE).usage().usedBytes()).isZero();
    assertThat(new Quotas(store).takeOutputRoom(LANE, 9_000)).isFalse();
  }

  @Test
  void aCopyThatFindsNoRoomInItsLaneIsMadeOnceThereIsSomeAndHoldsUpNoExit() throws IOException {
    OutputCopies peer = peer(WORKER);
    String text = "x".repeat(2 << 20);
    assertThat(peer.keep(print("1", text))).isEmpty();
    peer.holdsExit();
    peer.retry();
    assertThat(peer.holdsExit()).isFalse();

    laneNow = new FileLane("a", 1, 1 << 30, HOUR_MS);
    pass(2);
    peer.retry();
    assertThat(store.list(KEYS.outputs())).hasSize(1);
  }

  @Test
  void aStablePeerThatDrainsUsesTheWholeQuotaAndWaitsForWhatStillLacksRoom() throws IOException {
    StoredOutput output = output(false);
    OutputCopies peer = peer(output, false);
    String text = "x".repeat(100_000);
    assertThat(peer.keep(print("1", text))).isEmpty();
    assertThat(peer.keep(print("2", "y".repeat(2 << 20)))).isEmpty();

    peer.leaveForGood();
    for (int minute = 0; minute < 3; minute++) {
      assertThat(peer.holdsExit()).isTrue();
      peer.retry();
      assertThat(peer.holdsExit()).isTrue();
      pass(60);
    }
    assertThat(stored("1", text)).isEqualTo(text);

    laneNow = new FileLane("a", 1, 1 << 30, HOUR_MS);
    peer.retry();
    assertThat(peer.holdsExit()).isFalse();
  }

  @Test
  void aRefusedCopyShutsNoStoreIsTriedSeldomAndTakesItsRoomOnce() throws IOException {
    refuseWrites(2);
    OutputCopies peer = peer(STABLE);
    assertThat(peer.keep(print("1", LONG))).isEmpty();
    assertThat(store.trouble()).isNull();
    pass(1);
    peer.retry();
    pass(1);
    peer.retry();
    assertThat(writes).hasValue(2);

    pass(1);
    peer.retry();
    assertThat(stored("1", LONG)).isEqualTo(LONG);
    assertThat(peer.holdsExit()).isFalse();
  }

  @Test
  void anExitEndsThePause() throws IOException {
    refuseWrites(1);
    OutputCopies peer = peer(STABLE);
    peer.keep(print("1", LONG));

    assertThat(peer.holdsExit()).isTrue();
    peer.retry();
    assertThat(store.list(KEYS.outputs())).hasSize(1);
  }

  @Test
  void aCopyIsOwedUntilThePoolHasTakenItsStoreAlsoAfterARestart() throws IOException {
    hasTakenStore = false;
    assertThat(peer(STABLE).keep(print("1", LONG))).isEmpty();
    OutputCopies restarted = peer(STABLE);
    restarted.retry();
    assertThat(store.list(KEYS.outputs())).isEmpty();

    hasTakenStore = true;
    restarted.retry();
    assertThat(stored("1", LONG)).isEqualTo(LONG);
    assertThat(local.resolve("owed")).isEmptyDirectory();
  }

  @Test
  void onlyTheBytesThatTheResultNamesAreCopiedLater() throws IOException {
    hasTakenStore = false;
    OutputCopies peer = peer(STABLE);
    peer.keep(print("1", "recorded"));
    printed.put("1", "replaced".getBytes(UTF_8));

    hasTakenStore = true;
    peer.retry();
    assertThat(store.list(KEYS.outputs())).isEmpty();
    assertThat(peer.holdsExit()).isFalse();
  }

  @Test
  void outputIsNotOwedForEverToALaneThatHasDied() throws IOException {
    laneHasDied = true;
    OutputCopies peer = peer(WORKER);
    peer.keep(print("1", LONG));
    assertThat(peer.holdsExit()).isTrue();

    for (int seconds = 0; seconds < 100; seconds++) {
      pass(1);
      peer.retry();
    }

    assertThat(peer.holdsExit()).isFalse();
  }

  @Test
  void aStablePeersExitWaitsHalfAMinuteFromTheLastCopyThatWasMadeOrFoundNoRoom()
      throws IOException {
    refuseWrites(Integer.MAX_VALUE);
    hasTakenStore = false;
    OutputCopies peer = peer(STABLE);
    peer.keep(print("2", LONG + LONG));
    peer.keep(print("1", LONG));
    for (int seconds = 0; seconds < 30; seconds++) {
      assertThat(peer.holdsExit()).isTrue();
      pass(1);
    }
    assertThat(peer.holdsExit()).isFalse();

    hasTakenStore = true;
    peer.retry();
    pass(1);
    peer.retry();
    assertThat(peer.holdsExit()).isTrue();
  }

  @Test
  void aStablePeersExitWaitsForTheCopiesThatItOwes() throws Exception {
    hasTakenStore = false;
    var config = new PeerFiles.Config(new FolderStore(root), 0L);
    try (var peer = new PeerFiles(config, local.resolve("cache"), false, pool, log)) {
      peer.copies().takeFrom(this::read);
      peer.copies().keep(print("1", LONG));
      assertThat(peer.copies().holdsExit()).isTrue();

      hasTakenStore = true;
      while (peer.copies().holdsExit()) {
        Thread.sleep(20);
      }
      assertThat(store.list(KEYS.outputs())).hasSize(1);
    }
  }

  @Test
  void aHungStoreHoldsUpOnlyTheFirstResultsAndTakesFewThreads() throws Exception {
    var thawed = new CountDownLatch(1);
    var started = new AtomicInteger();
    inject(
        (method, _, real) -> {
          if (method.equals("put")) {
            writes.incrementAndGet();
            thawed.await();
          }
          return real.call();
        });
    threads =
        work -> {
          started.incrementAndGet();
          Thread.ofPlatform().daemon().start(work);
        };
    OutputCopies peer = peer(WORKER);
    var first = CompletableFuture.supplyAsync(() -> peer.keep(print("0", "first")));
    while (writes.get() == 0) {
      Thread.sleep(1);
    }
    pass(5);
    assertThat(first.get()).isEmpty();

    // The clock stands still, so any of these that waited would wait for the store's own verdict.
    for (int task = 1; task <= 200; task++) {
      assertThat(peer.keep(print("" + task, "text"))).isEmpty();
    }
    assertThat(started).hasValueLessThanOrEqualTo(OutputCopies.THREADS);

    thawed.countDown();
    while (peer.holdsExit()) {
      peer.retry();
      Thread.sleep(1);
    }
    assertThat(store.list(KEYS.outputs())).hasSize(201);
    assertThat(peer.keep(print("201", "text"))).hasSize(1);
  }

  @Test
  @Tag("sweep")
  void aStoreThatHangsOnlyForWritesIsAway() throws Exception {
    var thawed = new CountDownLatch(1);
    inject(
        (method, _, real) -> {
          if (method.equals("put")) {
            Uninterruptibles.awaitUninterruptibly(thawed);
          }
          return real.call();
        });
    var write = CompletableFuture.supplyAsync(() -> send("text"));
    while (store.trouble() == null) {
      store.recognize();
      Thread.sleep(50);
    }
    assertThat(store.trouble()).isEqualTo("it does not answer");

    thawed.countDown();
    write.exceptionally(_ -> "").get();
    assertThat(store.trouble()).isNull();
  }
}
