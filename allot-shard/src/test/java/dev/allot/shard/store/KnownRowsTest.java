package dev.allot.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.shard.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownRowsTest {
  private static final byte[] A = {1};
  private static final byte[] B = {2};
  private static final byte[] C = {3};

  private final MemoryLog log = new MemoryLog();
  private final ShardBatch batch = new ShardBatch(log, () -> {});

  @Test
  void keysThatWereFoundAbsentAreNotReadAgainUntilTheSearchEnds() {
    store(B, "b");
    AbsentRows.Search search = batch.cold.absent.seek(List.of(A, B), () -> {});
    log.commit();
    log.rowsRead = 0;

    assertThat(search.done()).isTrue();
    assertThat(batch.read(A)).isNull();
    assertThat(log.rowsRead).isZero();
    assertThat(batch.get(B, String.class)).isEqualTo("b");
    search.end();
    assertThat(batch.read(A)).isNull();
    assertThat(log.rowsRead).isEqualTo(2);
  }

  @Test
  void aKeyThatIsWrittenDuringOrAfterASearchIsFound() {
    batch.insert(A, "in the open batch");
    var _ = batch.cold.absent.seek(List.of(A, B, C), () -> {});
    store(B, "during");
    log.commit();
    store(C, "after");

    assertThat(batch.get(A, String.class)).isEqualTo("in the open batch");
    assertThat(batch.get(B, String.class)).isEqualTo("during");
    assertThat(batch.get(C, String.class)).isEqualTo("after");
  }

  @Test
  void aSearchThatBeganBeforeAWriteSpeaksForNoLaterOne() {
    var _ = batch.cold.absent.seek(List.of(A), () -> assertThat(batch.read(A)).isNotNull());
    store(A, "a");
    var _ = batch.cold.absent.seek(List.of(A), () -> {});
    log.commit();

    assertThat(batch.read(A)).isNotNull();
  }

  @Test
  void aRowThatRequestAfterRequestReadsIsReadOnceAndStaysTrue() {
    batch.cold.before(() -> batch.read(A), () -> store(A, "first"));
    batch.cold.before(() -> batch.read(A), () -> store(A, "second"));
    assertThat(batch.get(A, String.class)).isEqualTo("second");
    batch.delete(A);
    batch.append();

    assertThat(batch.read(A)).isNull();
    assertThat(log.rowsRead).isOne();
  }

  @Test
  void aRowThatHasGrownLargeIsNotKept() {
    batch.cold.before(() -> batch.read(A), () -> store(A, "x".repeat(300_000)));

    assertThat(batch.get(A, String.class)).hasSize(300_000);
    assertThat(log.rowsRead).isEqualTo(2);
  }

  private void store(byte[] key, String value) {
    batch.insert(key, value);
    batch.append();
  }
}
