package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Job;
import dev.allot.api.JobInput;
import dev.allot.api.Json;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.files.Packer;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import dev.allot.spec.TaskSpec;
import dev.allot.view.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStoreTest {
  private static final long HOUR_MS = 3_600_000;
  private static final FileLane LANE = new FileLane("a", 1, 1 << 20, HOUR_MS);

  @TempDir Path root;
  @TempDir Path local;
  private final Log log = new Log(_ -> {});
  private final List<Task> tasks = new ArrayList<>();
  private final List<Job> jobs = new ArrayList<>();
  private Runnable duringListing = () -> {};
  private WatchedStore store;
  private final PoolFacts pool =
      new PoolFacts() {
        @Override
        public View view() {
          return null;
        }

        @Override
        public FileLane lane(long identity) {
          return LANE;
        }

        @Override
        public boolean sweeps() {
          return true;
        }

        @Override
        public long dateMs() {
          return HOUR_MS;
        }

        @Override
        public List<Job> jobs(String lane, String job) {
          return jobs;
        }

        @Override
        public TaskPage tasks(TaskQuery query, String after) {
          duringListing.run();
          return new TaskPage(
              tasks.stream().filter(task -> query.wants(task.state())).toList(), null, null);
        }
      };

  @BeforeEach
  void open() throws IOException {
    store = new WatchedStore(new FolderStore(root), () -> "pool", log);
    store.claim();
  }

  @Test
  void aLaneReadsOnlyItsOwnFilesAndKeepsToItsQuota() {
    String set = send("secret");
    assertThatThrownBy(() -> depot(new FileLane("a", 2, 1 << 20, HOUR_MS)).set(set))
        .hasMessageContaining("has no set");
    assertThatThrownBy(() -> send("x".repeat(2 << 20)))
        .hasMessageContaining("file_quota of 1.0 MiB");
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
    assertThat(new JobOutputs(store, pool).find(LANE, JobInput.of("map"), 2))
        .containsExactly(new Collected("1", null, set));

    tasks.clear();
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
    assertThatThrownBy(() -> new JobOutputs(store, pool).find(LANE, JobInput.of("map"), 2))
        .hasMessageContaining("expired");
  }

  @Test
  void theCacheFetchesOnceAndDropsOnlyWhatIsNotInUse() throws IOException {
    var cache = new FileCache(local.resolve("cache"), 150_000, Runnable::run, log);
    String first = "a".repeat(100_000);
    String set = send(first);
    take(cache, set).release().run();
    Files.delete(fileOf(first));
    FileCache.Lease held = take(cache, set);
    FileCache.Lease second = take(cache, send("b".repeat(100_000)));
    second.release().run();
    assertThat(held.tree().resolve("file")).hasContent(first);
    assertThat(second.tree()).doesNotExist();
  }

  @Test
  void aWorkersOutputStaysForAsLongAsItsResult() throws IOException {
    TaskSpec spec = TaskSpec.of(TaskRequest.command("a", "k", List.of("true")));
    try (var threads = Executors.newCachedThreadPool()) {
      Supplier<StoredOutput> peer =
          () -> new StoredOutput(store, new Quotas(store), pool, threads, log);
      peer.get()
          .keep(
              Runner.Launch.of("1", 0, 1, spec, 1, Map.of(), 1, null, 64),
              Output.Stream.STDOUT,
              offset -> new Runner.Output(offset, "text".getBytes(UTF_8), offset > 0));
      Task task = task("1", "succeeded", "'attempts': 1");
      OutputQuery query = OutputQuery.of(null, Output.Stream.STDOUT, 5);
      tasks.add(task);
      age();
      sweep();
      assertThat(peer.get().read(LANE, task, query).bytes()).asString(UTF_8).isEqualTo("ext");
      tasks.clear();
      sweep();
      assertThat(peer.get().read(LANE, task, query)).isNull();
    }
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
  void aCacheThatWasDeletedIsFilledAgain() throws IOException {
    var cache = new FileCache(local.resolve("cache"), 150_000, Runnable::run, log);
    String set = send("text");
    take(cache, set).release().run();
    Files.move(local.resolve("cache"), local.resolve("deleted"));
    assertThat(take(cache, set).tree().resolve("file")).hasContent("text");
  }

  @Test
  void aFileThatChangedInTheCacheIsFetchedAgain() throws IOException {
    var cache = new FileCache(local.resolve("cache"), 150_000, _ -> {}, log);
    String set = send("sound");
    FileCache.Lease running = take(cache, set);
    Files.writeString(running.tree().resolve("file"), "sOund");
    FileCache.Lease next = take(cache, set);
    assertThat(next.tree().resolve("file")).hasContent("sound");
    assertThat(running.tree()).exists();
    running.release().run();
    assertThat(running.tree()).doesNotExist();

    Files.delete(next.tree().resolve("file"));
    assertThat(take(cache, set).tree().resolve("file")).hasContent("sound");
  }

  @Test
  void aLargeSetIsCheckedBesideItsTasks() throws IOException {
    List<Runnable> background = new ArrayList<>();
    var cache = new FileCache(local.resolve("cache"), 1 << 30, background::add, log);
    var many = new Packer();
    for (int i = 0; i < 200; i++) {
      many.add(Files.writeString(local.resolve("file" + i), "sound" + i));
    }
    String set = many.store(depot(LANE), Packer.Progress.NONE);
    Files.writeString(take(cache, set).tree().resolve("file7"), "sOund7");
    background.forEach(Runnable::run);
    assertThat(take(cache, set).tree().resolve("file7")).hasContent("sound7");
  }

  @Test
  void theCacheCountsEachCopyOfAFile() throws IOException {
    var cache = new FileCache(local.resolve("cache"), 150_000, Runnable::run, log);
    var twins = new Packer();
    for (String name : List.of("a", "b")) {
      twins.add(Files.writeString(local.resolve(name), "x".repeat(100_000)));
    }
    FileCache.Lease lease = take(cache, twins.store(depot(LANE), Packer.Progress.NONE));
    lease.release().run();
    assertThat(lease.tree()).doesNotExist();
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

  @Test
  void collectedFilesStayHoweverLateTheirResultIs() throws IOException {
    tasks.add(task("1", "running", "'attempts': 1"));
    new Packer()
        .add(Files.writeString(local.resolve("file"), "made"))
        .store(depot(LANE).collectingFor("1", 0), Packer.Progress.NONE);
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
    assertThat(none.collect(launch, local).get()).isEmpty();
    Files.createFile(local.resolve("out"));
    assertThatThrownBy(none.collect(launch, local)::get).hasMessageContaining("no --file-store");
  }

  @Test
  void aTaskThatCollectsDoesNotStartBesideAWrongStore() throws IOException {
    var request =
        TaskRequest.command("a", "k", List.of("true")).toBuilder().collect(List.of("out")).build();
    var launch = Runner.Launch.of("1", 0, 1, TaskSpec.of(request), 1, Map.of(), 1, null, 64);
    var wrong = new PeerFiles.Config(new FolderStore(local), null);
    try (var peer = new PeerFiles(wrong, local.resolve("cache"), false, pool, log);
        var fetch =
            peer.fetch(launch, launch.process().files(), UnixAccount.of("me", TaskUser.PEER_UID))) {
      assertThatThrownBy(fetch.layers()::get).hasCauseInstanceOf(FileSupply.Away.class);
    }
  }

  private FileCache.Lease take(FileCache cache, String set) throws IOException {
    return cache.take(
        LANE,
        UnixAccount.of("me", TaskUser.PEER_UID),
        set,
        FileSets.read(depot(LANE).set(set)),
        depot(LANE));
  }

  /** Each is that of a peer which remembers nothing. */
  private LaneDepot depot(FileLane lane) {
    return new LaneDepot(store, new Quotas(store), new SafeKeys(), lane);
  }

  private String send(String text) {
    try {
      return new Packer()
          .add(Files.writeString(local.resolve("file"), text))
          .store(depot(LANE), Packer.Progress.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String digest(String text) {
    return FileSets.digest(text.getBytes(UTF_8));
  }

  private Path fileOf(String text) {
    return root.resolve(new ObjectKeys(1).piece(digest(text)));
  }

  private void age() throws IOException {
    for (ObjectStore.Listed object : store.list(ObjectKeys.LANES)) {
      Files.setLastModifiedTime(root.resolve(object.key()), FileTime.fromMillis(0));
    }
  }

  private void sweep() throws IOException {
    new LaneSweep(store, pool, LANE, 2 * HOUR_MS)
        .run(store.list(new ObjectKeys(1).all()), new JobOutputs(store, pool));
  }

  private static Task succeeded(String id, String set) {
    return task(id, "succeeded", "'result': {'files': '" + set + "'}");
  }

  private static Task task(String id, String state, String more) {
    return parse("{'id': '%s', 'state': '%s', %s}".formatted(id, state, more), Task.class);
  }

  private static <T> T parse(String json, Class<T> type) {
    try {
      return Json.builder().build().readValue(json.replace('\'', '"'), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
