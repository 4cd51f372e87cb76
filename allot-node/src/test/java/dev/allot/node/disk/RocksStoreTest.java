package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.node.TestLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RocksStoreTest {
  private static final byte[] END = {-1, -1};

  @TempDir Path data;
  private final TestLoop test = new TestLoop();
  private RocksStore store;

  @BeforeEach
  void open() {
    store = new RocksStore(data.resolve("store"), test.loop, test.log);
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

  private void writeOrCompare(SplittableRandom random, SortedMap<String, String> expected) {
    int first = random.nextInt(10, 50);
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
          assertThat(store.scan(bytes(key), bytes(end), 100, 10_000))
              .map(row -> new String(row.value(), UTF_8))
              .containsExactlyElementsOf(expected.subMap(key, end).values());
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
    expectDamage(harm, "*.log");
  }

  @ParameterizedTest
  @EnumSource(Harm.class)
  void aHarmedTableIsReported(Harm harm) throws Exception {
    fill();
    reopen(); // Recovery turns the log into a table.
    expectDamage(harm, "*.sst");
  }

  @Test
  void damageIsFoundInRowsThatNobodyReads() throws Exception {
    fill();
    reopen();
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
    reopen();
    expectDamage(harm, "MANIFEST-*");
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

    test.run(store::erase);
    writeAndSync(List.of(Mutation.put(bytes("healed"), bytes("v"))));
    assertThat(keys("", 10, 100)).containsExactly("healed");
  }
}
