package dev.allot.shard.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.replication.Change;
import dev.allot.shard.MemoryLog;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSnapshotTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aLoaderGetsTheRowsAsTheyWereHoweverTheyChangeMeanwhile(int seed) {
    var random = new SplittableRandom(seed);
    MemoryLog log = new MemoryLog();
    byte[] large = new byte[9 << 20];
    random.nextBytes(large);
    log.append(List.of(new Change(Ints.toByteArray(random.nextInt(2_000)), null, large)), () -> {});
    change(log, random, 3_000);
    List<HashCode> expected = digests(log);

    ShardSnapshot snapshot =
        new ShardSnapshot(log.snapshot(RowKeys.beforeAll(), RowKeys.afterAll()), 0, seed);
    MemoryLog copy = new MemoryLog();
    ShardLoader loader = new ShardLoader(0, copy);
    for (int page = 0; snapshot.has(page); page++) {
      for (int repeat = 0; repeat < 2; repeat++) {
        snapshot.read(
            page,
            read -> {
              assertThat(read.page().length).isLessThan(5 << 20);
              loader.load(1, BackupCodec.decode(read.page(), SnapshotPage.class, "rows"), _ -> {});
            });
        change(log, random, 50 * seed);
        log.commit();
      }
    }

    assertThat(digests(copy)).isEqualTo(expected);
  }

  @Test
  void aSnapshotLastsHoweverMuchOfItsShardChanges() {
    MemoryLog log = new MemoryLog();
    byte[] value = new byte[1 << 20];
    List<byte[]> keys = IntStream.range(0, 100).mapToObj(Ints::toByteArray).toList();
    log.append(keys.stream().map(key -> new Change(key, null, value)).toList(), () -> {});
    Loop stoppedClock = Reflection.newProxy(Loop.class, (_, _, _) -> 0L);
    var context = new Context(null, stoppedClock, null, null, null, new SplittableRandom(1), null);
    var batch = new ShardBatch(log, () -> {});
    var snapshots = new ShardSnapshots(0, log, batch, () -> {}, context);
    List<ShardSnapshots.Read> pages = new ArrayList<>();
    snapshots.begin(pages::add);
    batch.append();
    log.commit();

    keys.forEach(key -> batch.add(new Change(key, value, null)));
    batch.append();
    snapshots.tick();
    snapshots.read(pages.getFirst().snapshot(), 1, pages::add);
    log.commit();

    assertThat(pages).hasSize(2).doesNotContainNull();
  }

  private static void change(MemoryLog log, SplittableRandom random, int rows) {
    for (int i = 0; i < rows; i++) {
      byte[] key = Ints.toByteArray(random.nextInt(2_000));
      byte[] value = new byte[random.nextInt(4_000)];
      random.nextBytes(value);
      List<Change> batch =
          List.of(new Change(key, log.get(key), random.nextInt(3) == 0 ? null : value));
      log.append(batch, () -> {});
    }
  }

  private static List<HashCode> digests(MemoryLog log) {
    return log
        .scan(RowKeys.beforeAll(), RowKeys.restore(), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .stream()
        .map(row -> Hashing.murmur3_128().hashBytes(Bytes.concat(row.key(), row.value())))
        .toList();
  }
}
