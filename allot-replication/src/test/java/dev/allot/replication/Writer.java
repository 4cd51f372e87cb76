package dev.allot.replication;

import com.google.common.primitives.Ints;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Uses one open log as its owner would, and tells the shard's {@link ShardHistory} what it sees.
 */
final class Writer {
  /** Every batch puts its own id here, so a log's content names the state that it claims. */
  static final byte[] HEAD = {0};

  private static final int KEYS = 3000;

  private final ShardHistory history;
  private final ShardLog log;
  private final SplittableRandom random;
  private ShardHistory.@Nullable Batch head;

  Writer(ShardHistory history, ShardLog log, SplittableRandom random) {
    this.history = history;
    this.log = log;
    this.random = random;
  }

  boolean writable() {
    return log.writable();
  }

  /** Compares every row with the model, unless the disk fails during the reading. */
  void checkContent() {
    byte[] id = log.get(HEAD);
    List<Store.Row> rows =
        log.scan(new byte[0], new byte[] {-1}, Integer.MAX_VALUE, Integer.MAX_VALUE);
    if (rows.isEmpty() && !log.writable()) {
      return;
    }
    head = history.batch(id == null ? 0 : Ints.fromByteArray(id));
    history.opened(log.term(), head);
    NavigableMap<byte[], byte[]> expected = history.rowsAt(head);
    boolean same =
        rows.size() == expected.size()
            && rows.stream().allMatch(row -> Arrays.equals(row.value(), expected.get(row.key())));
    history.require(same, "term " + log.term() + " opened with wrong rows");
  }

  void writeAtRandom(int valueBytes, Runnable onCommitted) {
    List<Mutation> batch = new ArrayList<>();
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      int key = 1 + random.nextInt(KEYS);
      int kind = random.nextInt(100);
      if (kind == 0) {
        IntStream.range(key, key + random.nextInt(1, 40))
            .forEach(each -> batch.add(Mutation.delete(key(each))));
      } else if (kind < 20) {
        batch.add(Mutation.delete(key(key)));
      } else {
        byte[] value = Arrays.copyOf(Ints.toByteArray(random.nextInt()), valueBytes);
        batch.add(Mutation.put(key(key), value));
      }
    }
    write(batch, onCommitted);
  }

  /** Adds rows that random writes leave alone. */
  void writeBacklog(int first, int count, byte[] value) {
    write(
        IntStream.range(first, first + count)
            .mapToObj(row -> Mutation.put(key(2 * KEYS + row), value))
            .toList(),
        () -> {});
  }

  void read() {
    boolean superseded = history.openedTerm() > log.term();
    log.append(List.of(), () -> history.require(!superseded, "a stale owner passed as current"));
  }

  private void write(List<Mutation> mutations, Runnable onCommitted) {
    if (head == null) {
      return;
    }
    ShardHistory.Batch batch = history.extend(head);
    head = batch;
    batch.mutations.addAll(mutations);
    byte[] stamp = ByteBuffer.allocate(8).putInt(batch.id).putInt(history.shard()).array();
    batch.mutations.add(Mutation.put(HEAD, stamp));
    log.append(
        withOldValues(batch.mutations),
        () -> {
          history.acknowledged(log.term(), batch);
          onCommitted.run();
        });
  }

  private List<Change> withOldValues(List<Mutation> mutations) {
    Map<ByteBuffer, Mutation> latest = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    for (Mutation mutation : mutations) {
      Mutation earlier = latest.put(ByteBuffer.wrap(mutation.key()), mutation);
      byte[] before = earlier == null ? log.get(mutation.key()) : earlier.value();
      changes.add(new Change(mutation.key(), before, mutation.value()));
    }
    return changes;
  }

  private static byte[] key(int number) {
    return ByteBuffer.allocate(5).put((byte) 1).putInt(number).array();
  }
}
