package dev.allot.shard.store;

import dev.allot.replication.Change;
import dev.allot.replication.ShardLog;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that other threads have found to have no row, and that have not been written since.
 * Finding that a new task's key is new would take a sixth of a busy loop's time.
 */
public final class AbsentRows {
  private final ShardLog log;
  private final Map<ByteBuffer, Search> sought = new HashMap<>();

  AbsentRows(ShardLog log) {
    this.log = log;
  }

  /** One look for some keys. What it finds is kept until {@link #end}. */
  public final class Search {
    private final List<ByteBuffer> keys;
    private boolean done;

    private Search(List<ByteBuffer> keys) {
      this.keys = keys;
    }

    public boolean done() {
      return done;
    }

    public void end() {
      keys.forEach(key -> sought.remove(key, this));
    }
  }

  /** If the store fails, the search is never done. */
  public Search seek(List<byte[]> keys, Runnable onDone) {
    Search search = new Search(keys.stream().map(ByteBuffer::wrap).toList());
    search.keys.forEach(key -> sought.put(key, search));
    log.fetch(
        keys,
        rows -> {
          rows.forEach(row -> sought.remove(ByteBuffer.wrap(row.key())));
          search.done = true;
          onDone.run();
        });
    return search;
  }

  boolean has(byte[] key) {
    Search search = sought.isEmpty() ? null : sought.get(ByteBuffer.wrap(key));
    return search != null && search.done;
  }

  void written(List<Change> changes) {
    if (!sought.isEmpty()) {
      changes.forEach(change -> sought.remove(ByteBuffer.wrap(change.key())));
    }
  }
}
