package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.FileSet;
import dev.allot.api.Job;
import dev.allot.api.JobInput;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.files.Packer;
import dev.allot.lane.FileLane;
import dev.allot.spec.TaskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileStoreTest extends StoreCase {
  @Test
  void aLaneReadsOnlyItsOwnFilesAndKeepsToItsQuota() {
    String set = send("secret");
    assertThatThrownBy(() -> depot(new FileLane("a", 2, 1 << 20, HOUR_MS)).set(set))
        .hasMessageContaining("has no set");
    assertThatThrownBy(() -> send("x".repeat(2 << 20)))
        .hasMessageContaining("file_quota of 1.0 MiB");
  }

  @Test
  void aLaneKeepsToItsQuotaThroughSeveralPeers() {
    send("x".repeat(700_000));

    assertThatThrownBy(() -> send("y".repeat(700_000))).hasMessageContaining("file_quota");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUploadThatFittedIsNotRefusedHalfWayForAnotherPeers(boolean collects) throws IOException {
    String text = "x".repeat(700_000);
    String set = send(text);
    Files.delete(fileOf(text));
    LaneDepot peer = collects ? depot(LANE).collectingFor("1", 0, new HashSet<>()) : depot(LANE);
    peer.putSet(set, peer.set(set));
    send("y".repeat(700_000));

    peer.putPiece(digest(text), text.getBytes(UTF_8));

    assertThat(fileOf(text)).exists();
  }

  @Test
  void aPeerThatDiesBeforeItsFirstPieceCostsTheNextAttemptNoFiles() throws IOException {
    String first = "x".repeat(700_000);
    String second = "y".repeat(700_000);
    List<String> sets = new ArrayList<>();
    for (String text : List.of(first, second)) {
      sets.add(send(text));
      Files.delete(fileOf(text));
    }
    for (String set : sets) {
      depot(LANE).collectingFor("1", 0, new HashSet<>()).putSet(set, depot(LANE).set(set));
    }

    send(second);

    assertThat(fileOf(second)).exists();
  }

  @Test
  void aCollectorThatTriesAgainIsChargedOnce() throws IOException {
    String text = "x".repeat(700_000);
    String set = send(text);
    Files.delete(fileOf(text));
    LaneDepot peer =
        depot(new FileLane("a", 1, LANE.quotaBytes(), 1)).collectingFor("1", 0, new HashSet<>());
    for (int tries = 0; tries < 2; tries++) {
      assertThat(peer.putSet(set, peer.set(set))).containsExactly(digest(text));
    }
  }

  @Test
  @ExpectedToFail("N42: a peer does not know what another has admitted, and has yet to write")
  void twoSetsThatBeginAtOnceKeepToTheQuota() throws IOException {
    String text = "x".repeat(700_000);
    String set = send(text);
    Files.delete(fileOf(text));
    depot(LANE).collectingFor("1", 0, new HashSet<>()).putSet(set, depot(LANE).set(set));

    assertThatThrownBy(() -> send("y".repeat(700_000))).hasMessageContaining("file_quota");
  }

  @Test
  void aPieceThatTwoPeersWriteIsChargedOnce() throws IOException {
    byte[] piece = new byte[700_000];
    depot(LANE).putPiece(FileSets.digest(piece), piece);
    LaneDepot second = depot(LANE);
    second.putPiece(FileSets.digest(piece), piece);
    assertThat(second.usage().usedBytes()).isEqualTo(piece.length);
  }

  @Test
  @ExpectedToFail("N55: files that nothing needs stay for a day, and no call deletes them")
  void aLaneAtItsQuotaCanMakeRoom() throws IOException {
    send("x".repeat(700_000));
    sweep();
    Quotas.publish(store, LANE, census());

    send("y".repeat(700_000));
  }

  @Test
  void sendingATouchedFileAgainMendsALostSet() throws IOException {
    String set = send("text");
    String touched =
        new Packer()
            .add(Files.writeString(local.resolve("file"), "text"))
            .store(depot(LANE), Packer.Progress.NONE);
    depot(LANE).mendWith(set, touched);
    assertThat(depot(LANE).standInFor(set)).isNull();

    store.delete(new ObjectKeys(1).set(set));
    depot(LANE).mendWith(set, touched);
    tasks.add(task("1", "waiting", "'send': ['" + set + "']"));
    age();
    sweep();

    depot(LANE).requireWhole(depot(LANE).standInFor(set));
  }

  @Test
  void aDamagedPieceIsNeverServedAndSendingAgainMendsIt() throws IOException {
    send("sound");
    Files.writeString(fileOf("sound"), "sOund");
    assertThatThrownBy(() -> depot(LANE).piece(digest("sound"))).hasMessageContaining("damaged");
    assertThatThrownBy(() -> depot(LANE).putPiece(digest("sound"), new byte[1]))
        .hasMessageContaining("SHA-256");
    send("sound");
    assertThat(depot(LANE).piece(digest("sound"))).asString(UTF_8).isEqualTo("sound");
  }

  @Test
  void aFolderThatIsNotMountedIsAwayAndHasLostNothing() throws IOException {
    String set = send("text");
    Files.move(root, local.resolve("unmounted"));
    Files.createDirectory(root);
    assertThatThrownBy(() -> depot(LANE).set(set)).isInstanceOf(FileSupply.Away.class);
    assertThatThrownBy(store::claim).isInstanceOf(FileSupply.Away.class);
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void onlyOldFilesThatNoTaskOrResultNamesExpire() throws IOException {
    tasks.add(task("1", "waiting", "'send': ['" + send("input") + "']"));
    tasks.add(succeeded("2", send("output")));
    tasks.add(task("3", "failed", "'request': {'send': ['" + send("for a rerun") + "']}"));
    send("forgotten");
    age();
    send("young");
    sweep();
    assertThat(Stream.of("input", "output", "for a rerun", "young").map(this::fileOf))
        .allMatch(Files::exists);
    assertThat(fileOf("forgotten")).doesNotExist();
  }

  @Test
  void anOldFileThatIsSentAgainDuringASweepStays() throws IOException {
    String set = send("old");
    age();
    duringListing = () -> send("old");
    sweep();
    assertThat(fileOf("old")).exists();
    depot(LANE).requireWhole(set);
  }

  @Test
  void aFileThatIsBeingDeletedIsNotTakenAsStored() throws IOException {
    send("old");
    var keys = new ObjectKeys(1);
    store.put(keys.doomed(), keys.piece(digest("old")).getBytes(UTF_8));
    assertThatThrownBy(() -> send("old")).hasMessageContaining("being deleted");
  }

  @Test
  void aWaitingTaskKeepsAJobsFilesBeyondItsResults() throws IOException {
    String set = send("mapped");
    jobs.add(
        parse(
            "{'lane': 'a', 'job': 'map', 'id': 7, 'succeeded': 1, 'state': 'succeeded', 'accepted_at_ms': 1}",
            Job.class));
    tasks.add(succeeded("1", set));
    tasks.add(task("2", "waiting", "'input_from': [{'job': 'map'}]"));
    sweep();
    jobs.clear();
    tasks.removeFirst();
    age();
    sweep();
    assertThat(fileOf("mapped")).exists();

    jobs.add(
        parse(
            "{'lane': 'a', 'job': 'map', 'id': 8, 'succeeded': 1, 'state': 'succeeded', 'accepted_at_ms': 9000000}",
            Job.class));
    tasks.add(succeeded("3", send("of a later job with that name")));
    assertThat(new JobOutputs(store, pool).find(LANE, JobInput.of("map"), launchOf(task -> task)))
        .containsExactly(Collected.of(succeeded("1", set)));

    tasks.clear();
    age();
    sweep();
    assertThat(fileOf("mapped")).doesNotExist();
  }

  @Test
  void aTaskNeverGetsOnlyPartOfAJobsFiles() {
    jobs.add(
        parse(
            "{'lane': 'a', 'job': 'map', 'id': 7, 'succeeded': 2, 'state': 'succeeded', 'accepted_at_ms': 1}",
            Job.class));
    tasks.add(succeeded("1", send("mapped")));
    assertThatThrownBy(
            () ->
                new JobOutputs(store, pool).find(LANE, JobInput.of("map"), launchOf(task -> task)))
        .hasMessageContaining("expired");
  }

  @Test
  void sendingAgainMendsAlsoThroughAPeerThatHasJustSeenThePiece() throws IOException {
    String set = send("sound");
    LaneDepot peer = depot(LANE);
    peer.requireWhole(set);
    Files.delete(fileOf("sound"));
    assertThat(peer.putSet(set, peer.set(set))).containsExactly(digest("sound"));
  }

  @Test
  void sendingAgainMendsASetThroughThePeerThatHasJustStoredIt() throws IOException {
    LaneDepot peer = depot(LANE);
    String set = send("sound");
    byte[] json = peer.set(set);
    peer.requireWhole(set);
    Files.writeString(root.resolve(new ObjectKeys(1).set(set)), "x");
    peer.putSet(set, json);
    assertThat(peer.set(set)).isEqualTo(json);
  }

  @Test
  void wrongAnswersDeleteNothing() {
    send("sound");
    inject(
        (method, key, real) ->
            method.equals("get") && key.contains("pieces") ? new byte[9] : real.call());
    assertThatThrownBy(() -> depot(LANE).piece(digest("sound"))).hasMessageContaining("damaged");
    assertThat(fileOf("sound")).hasContent("sound");
  }

  @Test
  void aPieceThatIsWrittenOftenIsChargedOnce() throws IOException {
    LaneDepot peer = depot(LANE);
    byte[] piece = new byte[400_000];
    for (int i = 0; i < 4; i++) {
      peer.putPiece(FileSets.digest(piece), piece);
    }
    assertThat(peer.usage().usedBytes()).isEqualTo(piece.length);
  }

  @Test
  void aSetThatExpandsTooFarIsNotAdmitted() throws IOException {
    byte[] json =
        FileSets.write(new FileSet(List.of(FileSet.Entry.folder("d/".repeat(999) + "d"))));
    assertThatThrownBy(() -> depot(LANE).putSet(FileSets.digest(json), json))
        .hasMessageContaining("folders deep");
  }

  @Test
  void longListsWaitForMemoryOnlyBehindTheirOwnLane() throws Exception {
    byte[] json =
        FileSets.write(
            FileSets.of(IntStream.range(0, 9_000).mapToObj(i -> FileSet.Entry.folder("d" + i))));
    depot(LANE).putSet(FileSets.digest(json), json);
    var heap = new HeapBudget(400_000);
    var peer = new LaneDepot(store, new Quotas(store), new SafeKeys(), heap, LANE);
    var check =
        new FutureTask<>(
            () -> {
              peer.requireWhole(FileSets.digest(json));
              return true;
            });
    try (var _ = heap.take(LANE.identity(), 200_000)) {
      Thread thread = Thread.ofPlatform().start(check);
      while (thread.getState() != Thread.State.WAITING) {
        assertThat(check).isNotDone();
        Thread.sleep(1);
      }
      heap.take(2, 200_000).close();
      peer.requireWhole(send("short"));
    }
    assertThat(check.get()).isTrue();
  }

  @Test
  void aDamagedCountStopsNoSender() throws IOException {
    store.put(new ObjectKeys(1).usage(), new byte[1]);
    depot(LANE).requireWhole(send("text"));
  }

  @Test
  void aSetThatAKilledPeerLeftHalfWrittenStopsNoSweep() throws IOException {
    send("old");
    age();
    store.put(new ObjectKeys(1).sets() + "00/draft1", new byte[1]);
    sweep();
    assertThat(fileOf("old")).doesNotExist();
  }

  @Test
  void anotherPoolStoresNothingUntilTheStoreIsHandedOver() throws IOException {
    Supplier<WatchedStore> other =
        () -> new WatchedStore(new FolderStore(root), () -> "other", log);
    assertThatThrownBy(() -> other.get().put("key", new byte[1]))
        .isInstanceOf(FileSupply.Away.class)
        .hasMessageContaining("put other in");
    assertThatThrownBy(other.get()::claim).isInstanceOf(FileSupply.Away.class);
    Files.writeString(root.resolve("pool"), "other\n");
    other.get().put("key", new byte[1]);
    assertThatThrownBy(store::claim).hasMessageContaining("belongs to the pool other");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7 * 24})
  void collectedFilesStayHoweverLateTheirResultIs(int retentionHours) throws IOException {
    var lane = new FileLane("a", 1, 1 << 20, retentionHours * HOUR_MS);
    tasks.add(task("1", "running", "'attempts': 1"));
    new Packer()
        .add(Files.writeString(local.resolve("file"), "made"))
        .store(depot(lane).collectingFor("1", 0, new HashSet<>()), Packer.Progress.NONE);
    age();
    sweep();
    assertThat(fileOf("made")).exists();
    tasks.clear();
    sweep();
    assertThat(store.list(ObjectKeys.LANES)).isEmpty();
  }

  @Test
  void withNoStoreATaskThatMayCollectFailsOnlyIfItDoes() throws Exception {
    var request =
        TaskRequest.command("a", "k", List.of("true")).toBuilder()
            .mayCollect(List.of("out"))
            .build();
    var launch = Runner.Launch.of("1", 0, 1, TaskSpec.of(request), 1, Map.of(), 1, null, 64);
    var none = new NoFileStore();
    assertThat(none.collect(launch, local, local, () -> {}).get().set()).isNull();
    Files.createFile(local.resolve("out"));
    assertThatThrownBy(none.collect(launch, local, local, () -> {})::get)
        .hasMessageContaining("no --file-store");
  }

  @Test
  void aTaskThatCollectsDoesNotStartBesideAWrongStore() throws IOException {
    var request =
        TaskRequest.command("a", "k", List.of("true")).toBuilder().collect(List.of("out")).build();
    var launch = Runner.Launch.of("1", 0, 1, TaskSpec.of(request), 1, Map.of(), 1, null, 64);
    var wrong = new PeerFiles.Config(new FolderStore(local), null);
    try (var peer = new PeerFiles(wrong, local.resolve("cache"), false, pool, log);
        var fetch =
            peer.fetch(
                launch,
                launch.process().files(),
                UnixAccount.of("me", TaskUser.PEER_UID),
                local.resolve("in"))) {
      assertThatThrownBy(fetch.bytes()::get).hasCauseInstanceOf(FileSupply.Away.class);
    }
  }
}
