package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.node.TestLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksStoreTest {
  private static final byte[] END = {-1, -1};

  @TempDir Path data;
  private final TestLoop test = new TestLoop();
  private volatile Space space = new Space(100L << 30, 50L << 30);
  private RocksStore store;

  @BeforeEach
  void open() {
    store = new RocksStore(data.resolve("store"), () -> space, test.loop, test.log);
    store.prepare();
  }

  @AfterEach
  void close() {
    test.close();
    store.close();
  }

  private void reopen() {
    test.run(store::close);
    open();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private void writeAndSync(List<Mutation> mutations) throws InterruptedException {
    var synced = new LinkedBlockingQueue<Boolean>();
    test.run(
        () -> {
          store.write(mutations);
          store.sync(() -> synced.add(true));
        });
    TestLoop.next(synced);
  }

  private List<String> keys(String from, int maxRows, int maxBytes) {
    return test.call(() -> store.scan(bytes(from), END, maxRows, maxBytes)).stream()
        .map(row -> new String(row.key(), UTF_8))
        .toList();
  }

  @Test
  void aPeekNeverReadsAFileAndFindsWhatWasWarmed() throws InterruptedException {
    writeAndSync(IntStream.range(0, 5_000).mapToObj(n -> oldRow("row" + n)).toList());
    turnLogIntoTable();
    // The first opening also repeats the redo log, into memory.
    turnLogIntoTable();
    List<Store.Read> reads =
        List.of(Store.Read.of(bytes("row2500")), new Store.Read(bytes("row4000"), END, 3, 1 << 20));
    assertThat(test.call(() -> reads.stream().map(store::peek).toList())).containsOnlyNulls();

    var warmed = new LinkedBlockingQueue<Boolean>();
    test.run(() -> store.warm(reads, () -> warmed.add(true)));
    TestLoop.next(warmed);
    writeAndSync(List.of(Mutation.delete(bytes("row4001"))));

    assertThat(
            test.call(
                () ->
                    reads.stream()
                        .flatMap(read -> requireNonNull(store.peek(read)).stream())
                        .toList()))
        .map(row -> new String(row.key(), UTF_8))
        .containsExactly("row2500", "row4000", "row4002", "row4003");
  }

  @Test
  void rowsAreOrderedLimitedDeletedAndKept() throws InterruptedException {
    assertThat(store.exists()).isFalse();
    writeAndSync(
        Stream.of("é", "a", "b", "c", "d", "e")
            .map(k -> Mutation.put(bytes(k), bytes("v")))
            .toList());
    writeAndSync(
        List.of(
            Mutation.delete(bytes("a")),
            Mutation.deleteRange(bytes("c"), bytes("e")),
            Mutation.deleteRange(bytes("z"), bytes("a"))));
    reopen();

    assertThat(store.exists()).isTrue();
    assertThat(keys("", 10, 100)).containsExactly("b", "e", "é");
    assertThat(keys("c", 1, 100)).containsExactly("e");
    assertThat(keys("", 10, 3)).containsExactly("b", "e");
    assertThat(test.call(() -> store.get(bytes("a")))).isNull();
    assertThat(test.call(() -> store.get(bytes("b")))).isEqualTo(bytes("v"));
  }

  @Test
  void readsSeeEveryWriteWhetherOrNotTheDatabaseHasTakenIt() throws InterruptedException {
    var random = new SplittableRandom(1);
    var expected = new TreeMap<String, String>();
    for (int turn = 0; turn < 300; turn++) {
      test.run(() -> IntStream.range(0, 20).forEach(_ -> writeOrCompare(random, expected)));
    }
    writeAndSync(List.of());
    reopen();

    assertThat(keys("", 100, 10_000)).containsExactlyElementsOf(expected.keySet());
  }

  @Test
  void aFullDiskTakesWritesInTheReserveAcrossRestartsUntilThereIsRoom() throws Exception {
    var random = new SplittableRandom(2);
    var expected = new TreeMap<String, String>();
    for (long freeBytes : new long[] {50L << 30, 0, 0, 50L << 30, 0, 50L << 30}) {
      space = new Space(100L << 30, freeBytes);
      reopen();
      for (int turn = 0; turn < 30; turn++) {
        test.run(() -> IntStream.range(0, 20).forEach(_ -> writeOrCompare(random, expected)));
      }
      writeAndSync(List.of());
      assertThat(test.call(store::room)).isEqualTo(freeBytes == 0 ? Room.RESERVE : Room.AMPLE);
    }
    space = new Space(100L << 30, 0);
    reopen();
    writeAndSync(List.of(Mutation.put(bytes("z"), bytes("v"))));
    expected.put("z", "v");

    space = new Space(100L << 30, 700 << 20);
    TestLoop.eventually(() -> test.call(store::room) == Room.LOW);
    test.run(store::close);
    Files.delete(data.resolve("store").resolve(Reserve.FILE));
    open();

    assertThat(keys("", 100, 10_000)).containsExactlyElementsOf(expected.keySet());
  }

  /** As a shard writes while its tasks run: over its journal, with undo records that it trims. */
  @Test
  void theReserveOutlastsAnyAmountOfWritesThatOutdateEachOther() throws Exception {
    fill();
    space = new Space(100L << 30, 0);
    reopen();
    var random = new SplittableRandom(3);
    var expected = new TreeMap<String, String>();
    for (int batch = 1_000; batch < 1_200; batch++) {
      test.run(() -> IntStream.range(0, 20).forEach(_ -> writeOrCompare(random, expected)));
      writeAndSync(
          List.of(
              Mutation.put(bytes("journal"), new byte[200_000]),
              Mutation.put(bytes("print" + batch), new byte[200_000]),
              Mutation.deleteRange(bytes("print" + (batch - 5)), bytes("print" + (batch - 4)))));
      assertThat(test.call(store::room)).isEqualTo(Room.RESERVE);
      if (batch % 13 == 0) {
        reopen();
      }
    }
    space = new Space(100L << 30, 50L << 30);
    reopen();

    assertThat(keys("print", 100, 1 << 30))
        .containsExactly("print1195", "print1196", "print1197", "print1198", "print1199");
    assertThat(keys("", expected.size(), 1 << 30)).containsExactlyElementsOf(expected.keySet());
    assertThat(keys("key", 2_000, 1 << 30)).hasSize(2_000).allMatch(key -> key.startsWith("key"));
  }

  @Test
  void aReserveOfRowsThatStayKeepsItsSecondHalfForCancels() throws Exception {
    fill();
    space = new Space(100L << 30, 0);
    reopen();

    for (int row = 0; row < 30; row++) {
      writeAndSync(List.of(Mutation.put(bytes("row" + row), new byte[1_000_000])));
      assertThat(test.call(store::room)).isEqualTo(row < 14 ? Room.RESERVE : Room.LAST_OF_RESERVE);
    }
  }

  @Test
  void aHarmedReserveIsReported() throws Exception {
    fill();
    space = new Space(100L << 30, 0);
    reopen();
    fill();
    test.run(store::close);
    try (var reserve = FileChannel.open(data.resolve("store/RESERVE"), StandardOpenOption.WRITE)) {
      reserve.write(ByteBuffer.allocate(8), 5000);
    }
    open();

    assertThatThrownBy(() -> keys("", 1, 1)).hasMessageContaining("RESERVE is damaged");
  }

  @Test
  void rowsAreFetchedOffTheLoop() throws InterruptedException {
    fill();
    var found = new LinkedBlockingQueue<List<Store.Row>>();

    test.run(() -> store.fetch(List.of(bytes("none"), bytes("key1")), found::add));

    assertThat(TestLoop.next(found)).map(Store.Row::value).containsExactly(bytes("value7919"));
  }

  @Test
  void compactionTakesDeletedRowsOffTheDiskAndEmptiesTheLog() throws IOException {
    Database.loadLibrary(data);
    Path folder = data.resolve("other");
    try (Database database = Database.openToWrite(folder, space.totalBytes())) {
      database.write(List.of(Mutation.put(bytes("a"), bytes("secret"))));
      database.compact();
      assertThat(filesHolding("secret", folder)).singleElement().asString().endsWith(".sst");

      database.write(List.of(Mutation.delete(bytes("a"))));
      database.compact();
    }
    assertThat(filesHolding("secret", folder)).isEmpty();
  }

  private static List<Path> filesHolding(String text, Path folder) throws IOException {
    List<Path> holding = new ArrayList<>();
    try (var files = Files.newDirectoryStream(folder, "*.{sst,log}")) {
      for (Path file : files) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          holding.add(file);
        }
      }
    }
    return holding;
  }

  @Test
  void aTornLogIsSalvagedUpToTheTearAndItsFilesAreKept() throws Exception {
    fill();
    test.run(store::close);
    Path log = newest("*.log");
    byte[] torn = cutOneByte(log);
    byte[] tornRedo = cutOneByte(withoutPadding(redo()));
    open();
    test.run(store::salvage);
    writeAndSync(List.of());
    assertThat(keys("", 10_000, 1 << 20)).hasSize(1800);

    reopen();
    assertThatThrownBy(() -> keys("", 1, 1)).hasMessageContaining("its log ends at write 1800");
    test.run(store::salvage);
    writeAndSync(List.of(Mutation.put(bytes("healed"), bytes("v"))));
    reopen();

    assertThat(keys("", 10_000, 1 << 20)).hasSize(1801);
    assertThat(data.resolve("damaged/1").resolve(log.getFileName())).hasBinaryContent(torn);
    assertThat(data.resolve("damaged/1/REDO")).hasBinaryContent(tornRedo);
    test.run(store::discardDamaged);
    assertThat(data.resolve("damaged")).doesNotExist();
  }

  /** The lost record names the table that took the place of a log, and a later log follows. */
  @Test
  void aTornIndexOfFilesNeverLeavesAGapInTheWrites() throws Exception {
    Database.loadLibrary(data);
    try (Database database = Database.openToWrite(data.resolve("store"), space.totalBytes())) {
      database.write(List.of(Mutation.put(bytes("a"), bytes("v"))));
      long before = Files.size(newest("MANIFEST-*"));
      database.compact();
      database.write(List.of(Mutation.put(bytes("b"), bytes("v"))));
      try (var index = FileChannel.open(newest("MANIFEST-*"), StandardOpenOption.WRITE)) {
        index.truncate(before);
      }
    }
    open();

    assertThatThrownBy(() -> keys("", 10, 100)).hasMessageContaining("is damaged");
    test.run(store::salvage);
    assertThat(keys("", 10, 100)).isEmpty();
  }

  private Path newest(String glob) throws IOException {
    try (var files = Files.newDirectoryStream(data.resolve("store"), glob)) {
      return Streams.stream(files).max(Comparator.naturalOrder()).orElseThrow();
    }
  }

  private static byte[] cutOneByte(Path file) throws IOException {
    byte[] cut = Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1);
    Files.write(file, cut);
    return cut;
  }

  private void writeOrCompare(SplittableRandom random, SortedMap<String, String> expected) {
    int first = random.nextInt(10, 50);
    int limit = random.nextBoolean() ? 100 : 1 + first % 4;
    String key = Integer.toString(first);
    String end = Integer.toString(first + random.nextInt(1, 5));
    switch (random.nextInt(12)) {
      case 0 -> {
        store.write(List.of(Mutation.deleteRange(bytes(key), bytes(end))));
        expected.subMap(key, end).clear();
      }
      case 1 -> {
        store.write(List.of(Mutation.delete(bytes(key))));
        expected.remove(key);
      }
      case 2 ->
          assertThat(store.scan(bytes(key), bytes(end), limit, 10_000))
              .map(row -> new String(row.value(), UTF_8))
              .isEqualTo(expected.subMap(key, end).values().stream().limit(limit).toList());
      case 3, 4, 5, 6 -> {
        expected.put(key, "v" + random.nextInt());
        store.write(List.of(Mutation.put(bytes(key), bytes(expected.get(key)))));
      }
      default ->
          assertThat(store.get(bytes(key)))
              .isEqualTo(expected.containsKey(key) ? bytes(expected.get(key)) : null);
    }
  }

  @Test
  void syncsCallBackInOrder() throws InterruptedException {
    var order = new LinkedBlockingQueue<Integer>();
    for (int i = 0; i < 300; i++) {
      int number = i;
      test.run(
          () -> {
            store.write(List.of(Mutation.put(bytes("k"), bytes("v" + number))));
            store.sync(() -> order.add(number));
          });
    }

    TestLoop.eventually(() -> order.size() == 300);
    assertThat(List.copyOf(order)).isSorted();
  }

  @Test
  void erasingForgetsRowsAndWaitingSyncs() throws InterruptedException {
    var calledBack = new AtomicBoolean();
    test.run(
        () -> {
          store.write(List.of(Mutation.put(bytes("old"), bytes("v"))));
          store.sync(() -> calledBack.set(true));
          store.erase();
        });
    assertThat(store.exists()).isFalse();

    writeAndSync(List.of(Mutation.put(bytes("new"), bytes("v"))));
    assertThat(keys("", 10, 100)).containsExactly("new");
    assertThat(calledBack).isFalse();
  }

  enum Harm {
    CUT,
    ZEROED,
    HOLED,
    DELETED;

    void applyTo(Path file) throws IOException {
      byte[] content = Files.readAllBytes(file);
      switch (this) {
        case CUT -> Files.write(file, Arrays.copyOf(content, content.length / 2));
        case ZEROED -> Files.write(file, new byte[content.length]);
        case HOLED -> {
          Arrays.fill(content, content.length / 3, content.length / 2, (byte) 0);
          Files.write(file, content);
        }
        case DELETED -> Files.delete(file);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Harm.class)
  void aHarmedLogIsReported(Harm harm) throws Exception {
    fill();
    test.run(store::close);
    withoutPadding(redo());
    expectDamage(harm, "{*.log,REDO}");
  }

  @ParameterizedTest
  @EnumSource(names = {"CUT", "ZEROED", "HOLED"})
  void theRedoLogRepeatsWhatTheDatabaseHadNotSynced(Harm harm) throws Exception {
    fill();
    test.run(store::close);
    harm.applyTo(newest("*.log"));
    open();
    assertThat(keys("", 10_000, 1 << 20)).hasSize(2_000);

    reopen();
    assertThat(keys("", 10_000, 1 << 20)).hasSize(2_000);
  }

  /** What is left of a harmed lap is older than the database, and must not be repeated over it. */
  @ParameterizedTest
  @EnumSource(Harm.class)
  void aHarmedRedoLogUndoesNothingThatTheDatabaseHas(Harm harm) throws Exception {
    for (int version = 0; version < 10; version++) {
      writeAndSync(List.of(Mutation.put(bytes("k"), bytes("v" + version))));
    }
    writeAndSync(List.of());
    test.run(store::close);
    harm.applyTo(withoutPadding(redo()));
    open();

    assertThat(test.call(() -> store.get(bytes("k")))).isEqualTo(bytes("v9"));
  }

  /** Sizes repeat, so old records lie just where the next would, and some writes fit no lap. */
  @Test
  @Tag("sweep")
  void everySyncedWriteOutlastsAKillInAnyLap() throws Exception {
    var random = new SplittableRandom(4);
    var expected = new TreeMap<String, String>();
    for (int batch = 1; batch <= 400; batch++) {
      test.run(() -> IntStream.range(0, 5).forEach(_ -> writeOrCompare(random, expected)));
      byte[] filler = new byte[batch % 97 == 0 ? 9 << 20 : 120_000];
      writeAndSync(
          List.of(Mutation.put(bytes("filler"), filler), Mutation.delete(bytes("filler"))));
      if (batch % 14 == 0) {
        assertThat(rowsAfterAKill(batch)).isEqualTo(expected);
      }
    }
  }

  /** Reads a copy of the files, which lacks what RocksDB still has in its buffer. */
  private SortedMap<String, String> rowsAfterAKill(int number) throws Exception {
    writeAndSync(List.of());
    return rowsOf(copyOfStore(number));
  }

  private SortedMap<String, String> rowsOf(Path folder) {
    var backend = new Backend(folder, () -> space, test.log);
    var rows = new TreeMap<String, String>();
    try {
      assertThat(backend.tear()).isNull();
      backend.tend();
      for (Store.Row row : backend.scan(new byte[0], END, 100, 10_000)) {
        rows.put(new String(row.key(), UTF_8), new String(row.value(), UTF_8));
      }
    } finally {
      backend.close();
    }
    return rows;
  }

  /** RocksDB may write a table meanwhile, so it copies until the list of files has stood still. */
  private Path copyOfStore(int number) throws IOException {
    while (true) {
      Path copy = Files.createTempDirectory(data, "copy" + number);
      try {
        SortedMap<Path, Long> sizes = fileSizes();
        for (Path file : sizes.keySet()) {
          if (!file.endsWith(Reserve.FILE)) {
            Files.copy(file, copy.resolve(file.getFileName()));
          }
        }
        if (sizes.equals(fileSizes())) {
          return copy;
        }
      } catch (NoSuchFileException _) {
        // A log was deleted, as its table is written.
      }
    }
  }

  private SortedMap<Path, Long> fileSizes() throws IOException {
    var sizes = new TreeMap<Path, Long>();
    try (var files = Files.newDirectoryStream(data.resolve("store"))) {
      for (Path file : files) {
        sizes.put(file, Files.size(file));
      }
    }
    return sizes;
  }

  @Test
  void aRedoLogThatFollowsATearIsNotRepeated() throws Exception {
    fill();
    writeAndSync(List.of(Mutation.put(bytes("large"), new byte[9 << 20])));
    writeAndSync(List.of(Mutation.put(bytes("later"), bytes("v"))));
    test.run(store::close);
    Harm.CUT.applyTo(newest("*.log"));
    open();
    assertThatThrownBy(() -> keys("", 1, 1)).hasMessageContaining("its log ends at write 2000");

    test.run(store::salvage);
    writeAndSync(List.of(Mutation.put(bytes("mended"), new byte[9 << 20])));
    reopen();
    assertThat(keys("l", 10, 1 << 30)).containsExactly("mended");
  }

  /** RocksDB begins a new log without syncing the last, so a power cut can keep only the newer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 14})
  void aPowerCutBetweenTwoOfTheDatabasesLogsIsNoDamage(int unsyncedBytesKept) throws Exception {
    writeAndSync(List.of(Mutation.put(bytes("a"), bytes("v"))));
    turnLogIntoTable();
    test.run(store::close);
    Path folder = data.resolve("store");
    Path cut;
    try (var settings = new RocksSettings(space.totalBytes());
        var later = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true);
        var db = RocksDB.open(settings.options(), folder.toString())) {
      var redo = new RedoLog(folder);
      redo.grow();
      db.pauseBackgroundWork();
      logAndPut(redo, db, "b");
      db.flushWal(true);
      Path older = newest("*.log");
      long syncedBytes = Files.size(older);
      logAndPut(redo, db, "c");
      db.flush(later);
      logAndPut(redo, db, "d");
      db.flushWal(false);
      redo.close();
      assertThat(newest("*.log")).isNotEqualTo(older);
      cut = copyOfStore(0);
      try (var log = FileChannel.open(cut.resolve(older.getFileName()), StandardOpenOption.WRITE)) {
        log.truncate(syncedBytes + unsyncedBytesKept);
      }
      db.continueBackgroundWork();
    }

    assertThat(rowsOf(cut)).containsOnlyKeys("a", "b", "c", "d");
    assertThat(rowsOf(cut)).containsOnlyKeys("a", "b", "c", "d");
  }

  private static void logAndPut(RedoLog redo, RocksDB db, String key) throws RocksDBException {
    List<Mutation> put = List.of(Mutation.put(bytes(key), bytes("v")));
    redo.append(db.getLatestSequenceNumber(), EncodedWrites.encode(put));
    db.put(bytes(key), bytes("v"));
  }

  private Path redo() {
    return data.resolve("store").resolve(RedoLog.FILE);
  }

  private static Path withoutPadding(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int end = content.length;
    while (content[end - 1] == 0) {
      end--;
    }
    return Files.write(file, Arrays.copyOf(content, end));
  }

  @ParameterizedTest
  @EnumSource(Harm.class)
  void aHarmedTableIsReported(Harm harm) throws Exception {
    fill();
    turnLogIntoTable();
    expectDamage(harm, "*.sst");
  }

  @Test
  void damageIsFoundInRowsThatNobodyReads() throws Exception {
    fill();
    turnLogIntoTable();
    test.run(store::close);
    try (var tables = Files.newDirectoryStream(data.resolve("store"), "*.sst")) {
      for (Path table : tables) {
        Harm.HOLED.applyTo(table);
      }
    }
    var reports = new LinkedBlockingQueue<DiskException>();
    store = new RocksStore(data.resolve("store"), test.loop, test.log);
    store.onFailure(reports::add);

    store.prepare();

    DiskException report = TestLoop.next(reports);
    assertThat(report.damaged()).isTrue();
    assertThatThrownBy(() -> test.call(() -> store.get(END))).hasMessage(report.getMessage());
  }

  @ParameterizedTest
  @EnumSource(Harm.class)
  void aHarmedIndexOfFilesIsReported(Harm harm) throws Exception {
    fill();
    turnLogIntoTable();
    expectDamage(harm, "MANIFEST-*");
  }

  /** The start of a process's memory gives EIO at every read, as a worn sector does. */
  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "REDO", "RESERVE", "SYNCED"})
  void aFileThatStaysUnreadableOnAWorkingDiskIsDamage(String file) throws Exception {
    fill();
    test.run(store::close);
    Path unreadable = data.resolve("store").resolve(file);
    Files.deleteIfExists(unreadable);
    Files.createSymbolicLink(unreadable, Path.of("/proc/self/mem"));
    Path inTheWay = Files.createDirectory(data.resolve("store/PROBE.new"));

    reopen();
    assertThatThrownBy(() -> test.call(() -> store.get(END)))
        .as("while nothing can be written either")
        .hasMessageContaining("Input/output error")
        .isInstanceOfSatisfying(DiskException.class, e -> assertThat(e.damaged()).isFalse());

    Files.delete(inTheWay);
    reopen();
    assertThatThrownBy(() -> test.call(() -> store.get(END)))
        .isInstanceOfSatisfying(DiskException.class, e -> assertThat(e.damaged()).isTrue());
  }

  private void turnLogIntoTable() throws InterruptedException {
    reopen();
    writeAndSync(List.of());
  }

  private void fill() throws InterruptedException {
    for (int batch = 0; batch < 10; batch++) {
      writeAndSync(
          IntStream.range(batch * 200, batch * 200 + 200)
              .mapToObj(i -> Mutation.put(bytes("key" + i), bytes("value" + i * 7919)))
              .toList());
    }
  }

  private void expectDamage(Harm harm, String glob) throws Exception {
    test.run(store::close);
    try (var files = Files.newDirectoryStream(data.resolve("store"), glob)) {
      for (Path file : files) {
        harm.applyTo(file);
      }
    }
    for (int restart = 0; restart < 2; restart++) {
      reopen();
      assertThatThrownBy(() -> keys("", 10_000, 1 << 20))
          .hasMessageContaining(data.resolve("store") + " is damaged")
          .isInstanceOfSatisfying(DiskException.class, e -> assertThat(e.damaged()).isTrue());
    }

    test.run(store::salvage);
    assertThat(data.resolve("damaged/1/CURRENT")).exists();
    writeAndSync(List.of(Mutation.put(bytes("healed"), bytes("v"))));
    reopen();
    List<String> left = keys("", 10_000, 1 << 20);
    assertThat(left.getFirst()).isEqualTo("healed");
    assertThat(left.size() % 200).as("whole batches, and one row").isEqualTo(1);
    assertThat(left.subList(1, left.size()))
        .containsExactlyElementsOf(
            IntStream.range(0, left.size() - 1).mapToObj(i -> "key" + i).sorted().toList());
  }

  @Test
  void aSnapshotHasTheRowsOfItsMomentWhetherOrNotTheyWereSynced() throws InterruptedException {
    writeAndSync(Stream.of("a", "c", "e", "g", "i").map(RocksStoreTest::oldRow).toList());
    Store.Snapshot snapshot =
        test.call(
            () -> {
              store.write(
                  List.of(
                      Mutation.delete(bytes("c")),
                      Mutation.deleteRange(bytes("f"), bytes("h")),
                      oldRow("b"),
                      oldRow("f")));
              return store.snapshot(bytes("b"), END);
            });
    writeAndSync(List.of(Mutation.deleteRange(bytes("a"), END), oldRow("d")));

    var pages = new LinkedBlockingQueue<List<Store.Row>>();
    for (String key : List.of("b", "e", "f", "i")) {
      test.run(() -> snapshot.next(1, pages::add));
      assertThat(TestLoop.next(pages)).map(Store.Row::key).containsExactly(bytes(key));
    }
    test.run(() -> snapshot.next(1, pages::add));
    assertThat(TestLoop.next(pages)).isEmpty();
  }

  private static Mutation oldRow(String key) {
    return Mutation.put(bytes(key), bytes("old"));
  }
}
