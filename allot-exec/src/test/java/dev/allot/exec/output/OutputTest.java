package dev.allot.exec.output;

import static dev.allot.api.Output.Stream.STDERR;
import static dev.allot.api.Output.Stream.STDOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.allot.api.OutputQuery;
import dev.allot.api.Tail;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.TestRunner;
import dev.allot.log.Log;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutputTest {
  private static final int PIPE_BYTES = 64 << 10;

  @TempDir Path folder;
  private final List<OutputStore> opened = new ArrayList<>();
  private final Map<String, String> laneOf = new HashMap<>();
  private volatile Instant now = Instant.now();
  private volatile Duration outOfTouch = Duration.ZERO;
  private final Ticker inTouch =
      new Ticker() {
        @Override
        public long read() {
          return Duration.between(Instant.EPOCH, now).minus(outOfTouch).toNanos();
        }
      };

  @AfterEach
  void close() {
    opened.forEach(OutputStore::close);
  }

  @Test
  void theTailStartsAtAWholeCharacter() {
    OutputTail tail = new OutputTail();
    for (int i = 0; i < 2000; i++) {
      tail.append(UTF_8.encode("日"));
    }
    assertThat(tail.text())
        .isEqualTo("[allot: the first 1905 bytes were cut]\n" + "日".repeat(1365));
    assertThat(Tail.parse(tail.text()).offset()).isEqualTo(1905);
    assertThat(Tail.isWhole("[allot: the first 7 bytes were cut]\nas the command said")).isTrue();
  }

  @Test
  void outputThatNoResultHoldsIsAwaitedBrieflyOrWhileItIsBeingRead() {
    OutputStore store = open();
    keep(store, "a", "short", "x".getBytes(UTF_8));
    assertThat(store.isAwaited()).isFalse();

    keep(store, "a", "unread", noise(50_000));
    assertThat(store.isAwaited()).isTrue();
    now = now.plus(AwaitedOutput.BRIEF);
    store.wake();
    assertThat(store.isAwaited()).isFalse();

    RunOutput run = begin(store, launch("task", TaskRequest.builder("a").followed(true)));
    var _ = run.stdout().append(ByteBuffer.wrap(noise(3 << 20)));
    store.end(run, true);
    var got = new ByteArrayOutputStream();
    do {
      now = now.plusSeconds(11);
      store.wake();
      assertThat(store.isAwaited()).isTrue();
    } while (!readOn(store, got));
    assertThat(store.isAwaited()).isFalse();
  }

  @Test
  void theWholeRingCanBeReadWhileTheCommandRuns() {
    OutputStore store = open();
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a")));
    assertThat(run.stdout().append(ByteBuffer.wrap(noise(10 << 20)))).isTrue();

    assertThat(read(store, "task", OutputFile.HEAD_BYTES).offset())
        .isEqualTo((10 << 20) - OutputFile.RING_BYTES);
  }

  @Test
  void onlyWhatNoResultCanHoldGetsAFile() throws IOException {
    OutputStore store = open();
    keep(store, "a", "silent", new byte[0]);
    keep(store, "a", "text", "x".repeat(Tail.MAX_BYTES).getBytes(UTF_8));
    assertThat(files()).isEmpty();

    keep(store, "a", "binary", new byte[] {-1});
    RunOutput retried = begin(store, launch("retried", TaskRequest.builder("a").retries(1)));
    retried.stderr().append(UTF_8.encode("why"));
    store.end(retried, false);

    assertThat(read(store, "binary", 0).bytes()).containsExactly(-1);
    assertThat(ask(store, "retried", OutputQuery.of(1, STDERR, 0)).join().bytes())
        .asString()
        .isEqualTo("why");
    assertThat(read(store, "retried", 0).bytes()).isEmpty();
  }

  @Test
  void aSuccessThatIsNotSaidToBeTheResultSoonGetsAFile() {
    OutputStore store = open();
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a")));
    run.stdout().append(UTF_8.encode("saved"));
    store.end(run, true);
    assertThat(read(store, "task", 0).ended()).isTrue();

    for (int wake = 0; wake < OutputStore.MOST_WAKES_HELD; wake++) {
      store.wake();
    }

    Runner.Output afterCrash = read(open(), "task", 0);
    assertThat(afterCrash.bytes()).asString().isEqualTo("saved");
    assertThat(afterCrash.ended()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {8 << 20, (8 << 20) - 1, 15 << 20, 20_000_003})
  void aCrashBetweenAWriteAndItsHeaderServesNoWrongByte(int counted) throws IOException {
    byte[] printed = noise(counted + 1);
    RunOutput run = begin(open(), launch("task", TaskRequest.builder("a")));
    run.stdout().append(ByteBuffer.wrap(printed, 0, counted));
    try (var file = new RandomAccessFile(onlyFile().toFile(), "rw")) {
      byte[] header = new byte[16];
      file.readFully(header);
      run.stdout().append(ByteBuffer.wrap(printed, counted, 1));
      file.seek(0);
      file.write(header);
    }

    OutputStore restarted = open();

    for (int next = 0; next < counted; ) {
      Runner.Output piece = read(restarted, "task", next);
      next = (int) piece.offset() + piece.bytes().length;
      byte[] exact = Arrays.copyOfRange(printed, (int) piece.offset(), next);
      assertThat(Arrays.mismatch(piece.bytes(), exact)).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 20_000_003})
  void anUnendedFileThatAPowerCutLeftWithAHoleIsGone(int bytes) throws IOException {
    RunOutput run = begin(open(), launch("task", TaskRequest.builder("a")));
    run.stdout().append(ByteBuffer.wrap(noise(bytes)));
    try (var file = new RandomAccessFile(onlyFile().toFile(), "rw")) {
      file.seek(file.length() - 4096);
      file.write(new byte[4096]);
    }

    assertThat(read(open(), "task", 0)).isNull();
  }

  @Test
  void aLongLogKeepsItsStartAndEndAcrossARestart() {
    byte[] printed = noise(20_000_003);
    keep(open(), "a", "task", printed);

    OutputStore restarted = open();
    long keptBytes = 0;
    int next = 0;
    Runner.Output piece;
    do {
      piece = read(restarted, "task", next);
      next = (int) piece.offset() + piece.bytes().length;
      assertThat(piece.bytes()).isEqualTo(Arrays.copyOfRange(printed, (int) piece.offset(), next));
      keptBytes += piece.bytes().length;
    } while (!piece.ended());
    assertThat(next).isEqualTo(printed.length);
    assertThat(keptBytes).isEqualTo(OutputFile.HEAD_BYTES + OutputFile.RING_BYTES);
    assertThat(ask(restarted, "task", OutputQuery.of(2, STDOUT, 0)).join()).isNull();
    assertThat(read(restarted, "../" + folder.getFileName() + "/task", 0)).isNull();
  }

  @Test
  void aReaderGetsEveryByteFromABoundedFile() throws IOException {
    byte[] printed = noise(30_000_001);
    OutputStore store = open();
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a").followed(true)));
    var got = new ByteArrayOutputStream();

    // The reader is as slow as can be: it reads only while the command is held back.
    for (int at = 0; at < printed.length; at += PIPE_BYTES) {
      int count = Math.min(PIPE_BYTES, printed.length - at);
      boolean room = run.stdout().append(ByteBuffer.wrap(printed, at, count));
      while (!room) {
        var _ = readOn(store, got);
        room = run.stdout().append(ByteBuffer.allocate(0));
      }
    }
    store.end(run, true);
    while (!readOn(store, got)) {}

    assertThat(Arrays.mismatch(got.toByteArray(), printed)).isEqualTo(-1);
    assertThat(Files.size(onlyFile())).isLessThan(9 << 20);
  }

  @Test
  void aReaderThatAsksAheadIsNotTakenToHaveTheBytesBetween() {
    OutputStore store = open();
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a").followed(true)));
    var _ = run.stdout().append(ByteBuffer.allocate(6 << 20));
    var last = new OutputQuery(1, STDOUT, 5 << 20, 0, true, 5 << 20);

    assertThat(ask(store, "task", last).join().bytes()).hasSize(OutputQuery.PIECE_BYTES);
    assertThat(run.stdout().append(ByteBuffer.allocate(0))).as("it has room").isFalse();

    store.end(run, true);
    assertThat(ask(store, "task", last).join().ended()).isTrue();
    assertThat(store.isAwaited()).isTrue();
  }

  @Test
  void aReaderThatHasGoneHoldsTheCommandOnlyForItsLease() {
    RunOutput run = begin(open(), launch("task", TaskRequest.builder("a").followed(true)));
    assertThat(run.stdout().append(ByteBuffer.allocate(OutputFile.RING_BYTES))).isFalse();
    var room = new CompletableFuture<Boolean>();
    run.stdout().whenRoom(() -> room.complete(true));
    assertThat(room).isNotDone();

    now = now.plusSeconds(20);
    assertThat(run.heldBackMs()).isEqualTo(20_000);
    now = now.plus(OutputLog.READER_LEASE);

    assertThat(room.join()).isTrue();
    assertThat(run.heldBackMs()).isBetween(60_000L, 65_000L);
    assertThat(run.stdout().append(ByteBuffer.allocate(OutputFile.RING_BYTES))).isTrue();
  }

  @Test
  void aReaderIsNotForgottenWhileItCannotReachThePeer() {
    OutputStore store = open();
    keep(store, "a", "ended", noise(50_000));
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a").followed(true)));

    outOfTouch = Duration.ofHours(1);
    now = now.plus(outOfTouch);
    store.wake();

    assertThat(run.stdout().append(ByteBuffer.allocate(OutputFile.RING_BYTES))).isFalse();
    assertThat(store.isAwaited()).isTrue();
  }

  @Test
  void aKeptRunsFileDoesNotExpireThoughThePeerIsOverItsBudget() throws IOException {
    Runner.Launch kept = launch("kept", TaskRequest.builder("a"));
    begin(open(), kept).stdout().append(ByteBuffer.wrap(noise(100_000)));
    var next = new OutputStore(folder, 50_000, () -> now, inTouch, new Log(System.err::println));
    opened.add(next);

    next.expire();
    next.spare(kept);
    next.beginExpiry();
    next.expire();

    assertThat(onlyFile()).hasSize(100_016);
  }

  @Test
  void aHeldQueryIsAnsweredByNewBytesOrByTheEnd() {
    OutputStore store = open();
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a")));
    var out = new CompletableFuture<Runner.Output>();
    var err = new CompletableFuture<Runner.Output>();
    run.stdout().read(new OutputQuery(1, STDOUT, 0, 5_000, false), out::complete);
    run.stderr().read(new OutputQuery(1, STDERR, 0, 5_000, false), err::complete);

    run.stdout().append(UTF_8.encode("now"));
    assertThat(out.join().bytes()).asString().isEqualTo("now");
    assertThat(err).isNotDone();
    store.end(run, true);
    assertThat(err.join().ended()).isTrue();
  }

  @Test
  void aFileThatACrashCutShortNeverSeemsWhole() {
    RunOutput run = begin(open(), launch("task", TaskRequest.builder("a")));
    run.stdout().append(ByteBuffer.wrap(noise(10_000)));

    OutputStore restarted = open();
    assertThat(read(restarted, "task", 0).bytes()).hasSize(10_000);
    assertThat(read(restarted, "task", 0).ended()).isFalse();
    assertThat(read(restarted, "task", 10_000)).isNull();
  }

  @Test
  void aFileThatLostAPageIsGone() throws IOException {
    keep(open(), "a", "task", noise(10_000));
    try (var file = new RandomAccessFile(onlyFile().toFile(), "rw")) {
      file.seek(4096);
      file.write(new byte[4096]);
    }

    assertThat(read(open(), "task", 0)).isNull();
  }

  @Test
  void aFileOfTheFirstFormatIsRead() throws IOException {
    byte[] file = ByteBuffer.allocate(18).putLong(1).putLong(2).put("hi".getBytes(UTF_8)).array();
    Files.write(folder.resolve("7-0-0.1.out"), file);

    Runner.Output piece = read(open(), "7-0-0", 0);
    assertThat(piece.bytes()).asString().isEqualTo("hi");
    assertThat(piece.ended()).isTrue();
  }

  @Test
  void aLaneThatFloodsTheStoreLosesOnlyItsOwnOutputAndAllGoesWithAge() throws IOException {
    OutputStore store = open(350_000);
    keep(store, "quiet", "oldest", new byte[100_000]);
    for (int i = 0; i < 100; i++) {
      keep(store, "loud", "flood" + i, new byte[] {-1});
    }
    store = open(350_000);
    keep(store, "loud", "newest", new byte[100_000]);

    assertThat(read(store, "oldest", 0)).isNotNull();
    assertThat(read(store, "newest", 0)).isNotNull();
    assertThat(read(store, "flood0", 0)).isNull();

    run(store, OutputArchive.LIFE.plusHours(1));
    assertThat(files()).isEmpty();
  }

  @Test
  void outputAgesOnlyWhileItsPeerRunsAndGoesOnAgeingAfterARestart() throws IOException {
    OutputStore store = open();
    keep(store, "a", "task", noise(10_000));
    run(store, OutputArchive.LIFE.minusHours(1));

    now = now.plus(Duration.ofDays(8));
    store.expire();
    now = now.plus(Duration.ofDays(8));
    store = open();
    assertThat(read(store, "task", 0)).isNotNull();

    run(store, Duration.ofHours(2));
    assertThat(files()).isEmpty();
  }

  @Test
  void anotherTaskWithTheSameIdGetsNothing() {
    OutputStore store = open();
    keep(store, "a", "ended", noise(10_000));
    begin(store, launch("running", TaskRequest.builder("a"))).stdout().append(UTF_8.encode("hi"));

    for (String id : List.of("ended", "running")) {
      assertThat(read(store, id, 0)).isNotNull();
      for (TaskName other : List.of(new TaskName(id, "b", null), new TaskName(id, "a", "key"))) {
        var piece = new CompletableFuture<Runner.Output>();
        store.read(other, OutputQuery.of(1, STDOUT, 0), piece::complete);
        assertThat(piece.join()).isNull();
      }
    }
  }

  @Test
  void aFileThatIsNamedByItsIdAloneIsReadOnlyForItsLane() throws IOException {
    keep(open(), "a", "7-0-0", noise(10_000));
    Files.move(onlyFile(), onlyFile().resolveSibling("7-0-0.1.out"));

    assertThat(read(open(), "7-0-0", 0).bytes()).isEqualTo(noise(10_000));
    laneOf.put("7-0-0", "b");
    assertThat(read(open(), "7-0-0", 0)).isNull();
  }

  private void run(OutputStore store, Duration time) {
    for (long steps = time.dividedBy(RunningTime.LONGEST_STEP); steps > 0; steps--) {
      now = now.plus(RunningTime.LONGEST_STEP);
      store.expire();
    }
  }

  @Test
  void shortOutputOfARunningTaskOutlastsACrashAndLeavesNoFileOtherwise() throws Exception {
    OutputStore store = open();
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a")));
    String printed = "";
    for (String line : List.of("begun\n", "half done\n")) {
      var _ = run.stdout().append(UTF_8.encode(line));
      printed += line;
      String all = printed;
      TestRunner.await(() -> afterACrash().equals(all));
    }
    assertThat(read(open(), "task", printed.length())).isNull();

    store.end(run, true);
    store.forget("task", 1);
    TestRunner.await(() -> afterACrash().isEmpty());
  }

  @Test
  void whatWasShownOfARunningTaskOutlastsACrashAtOnce() {
    OutputStore store = open();
    RunOutput run = begin(store, launch("task", TaskRequest.builder("a")));
    var _ = run.stdout().append(UTF_8.encode("begun\n"));

    assertThat(read(store, "task", 0).bytes()).asString(UTF_8).isEqualTo("begun\n");
    assertThat(afterACrash()).isEqualTo("begun\n");
  }

  private String afterACrash() {
    try (var next = new OutputStore(folder, 1 << 20, () -> now, inTouch, new Log(_ -> {}))) {
      Runner.Output piece = read(next, "task", 0);
      return piece == null ? "" : new String(piece.bytes(), UTF_8);
    }
  }

  private OutputStore open() {
    return open(OutputStore.BUDGET_BYTES);
  }

  private OutputStore open(long budgetBytes) {
    opened.add(
        new OutputStore(folder, budgetBytes, () -> now, inTouch, new Log(System.err::println)));
    opened.getLast().beginExpiry();
    opened.getLast().expire();
    return opened.getLast();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(
              file -> Files.isRegularFile(file) && !file.toString().endsWith(OutputDrafts.SUFFIX))
          .toList();
    }
  }

  private Path onlyFile() throws IOException {
    assertThat(files()).hasSize(1);
    return files().getFirst();
  }

  private static Runner.Launch launch(String id, TaskRequest.Builder task) {
    return TestRunner.launch(id, 1, task.build(), 0, null, 64);
  }

  private void keep(OutputStore store, String lane, String id, byte[] printed) {
    laneOf.put(id, lane);
    RunOutput run = begin(store, launch(id, TaskRequest.builder(lane)));
    assertThat(run.stdout().append(ByteBuffer.wrap(printed))).isTrue();
    store.end(run, true);
    store.forget(id, 1);
  }

  private CompletableFuture<Runner.Output> ask(OutputStore store, String id, OutputQuery query) {
    var piece = new CompletableFuture<Runner.Output>();
    store.read(new TaskName(id, laneOf.getOrDefault(id, "a"), null), query, piece::complete);
    return piece;
  }

  private Runner.Output read(OutputStore store, String id, long offset) {
    return ask(store, id, OutputQuery.of(1, STDOUT, offset)).join();
  }

  /** Returns whether that was the end. */
  private boolean readOn(OutputStore store, ByteArrayOutputStream got) {
    Runner.Output piece =
        ask(store, "task", new OutputQuery(1, STDOUT, got.size(), 0, true)).join();
    assertThat(piece.offset()).isEqualTo(got.size());
    got.writeBytes(piece.bytes());
    return piece.ended();
  }

  private static byte[] noise(int count) {
    byte[] bytes = new byte[count];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }

  private RunOutput begin(OutputStore store, Runner.Launch launch) {
    RunOutput output = store.create(launch, inTouch);
    store.begin(output);
    return output;
  }
}
