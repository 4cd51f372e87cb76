package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.CommonPart;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRef;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores each {@link CommonPart} of a shard's unfinished tasks once, by its digest, with a count of
 * the tasks that have it. Results do not count, as their blocks hold all that they need.
 */
public final class CommonParts {
  /** The results of tasks that do not succeed hold a part again for each so many bytes of them. */
  public static final int BYTES_PER_COPY = 512 << 10;

  private static final int CACHED_BYTES = 512 << 10;

  /** A part, and its size on the disk. */
  public record Stored(TaskRow.Digest digest, CommonPart part, int bytes) {}

  @Since(7)
  private record Uses(long tasks) {}

  private final ShardBatch batch;
  private final CommonPart.Finder finder = new CommonPart.Finder();
  private final SequencedMap<TaskRow.Digest, Stored> cached = new LinkedHashMap<>();

  /** The counts that the open batch has changed. */
  private final Map<TaskRow.Digest, Long> uses = new LinkedHashMap<>();

  private @Nullable Stored latest;
  private long cachedBytes;
  private int level;

  CommonParts(ShardBatch batch) {
    this.batch = batch;
  }

  public void useLevel(int agreed) {
    level = agreed;
  }

  /** Stores a new task, without the part that it has in common with the one before. */
  OpenTask insert(TaskRef ref, TaskSpec spec, long nowMs) {
    CommonPart part = finder.next(spec, level);
    if (part == null) {
      byte[] row = batch.insert(RowKeys.task(ref), TaskRow.open(spec, nowMs));
      return new OpenTask(ref, spec, nowMs, row, null, row.length);
    }
    Stored common = latest != null && latest.part().equals(part) ? latest : describe(part);
    latest = common;
    byte[] key = RowKeys.commonPart(common.digest().high(), common.digest().low());
    Integer brought = null;
    if (count(common.digest(), 1) == 1) {
      batch.put(key, part);
      brought = common.bytes();
    }
    TaskSpec rest = part.takeFrom(spec);
    byte[] row =
        batch.insert(
            RowKeys.task(ref), new TaskRow(null, nowMs, 0, rest, common.digest(), brought));
    return new OpenTask(ref, part.addTo(rest), nowMs, row, common, charge(row, common, brought));
  }

  /**
   * With its share of the copies that a cancel would write, so that the lane's limit bounds them.
   */
  private static int charge(byte[] row, @Nullable Stored common, @Nullable Integer brought) {
    long share = common == null ? 0 : (long) common.bytes() * common.bytes() / BYTES_PER_COPY;
    return row.length + requireNonNullElse(brought, 0) + (int) share;
  }

  private static Stored describe(CommonPart part) {
    byte[] bytes = Codec.PLAIN.encode(part);
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashBytes(bytes).asBytes());
    return new Stored(new TaskRow.Digest(hash.getLong(), hash.getLong()), part, bytes.length);
  }

  /** Reads a task that must have no result yet. */
  public OpenTask load(TaskRef ref) {
    return requireNonNull(read(ref, batch.require(RowKeys.task(ref))), "the task has a result");
  }

  /** Null if the row is that of a finished task. */
  public @Nullable OpenTask read(TaskRef ref, byte[] row) {
    TaskRow stored = Codec.PLAIN.decode(row, TaskRow.class);
    if (stored.spec() == null) {
      return null;
    }
    Stored common = stored.common() == null ? null : find(stored.common());
    TaskSpec spec = common == null ? stored.spec() : common.part().addTo(stored.spec());
    return new OpenTask(
        ref, spec, stored.acceptedAtMs(), row, common, charge(row, common, stored.brought()));
  }

  private Stored find(TaskRow.Digest digest) {
    Stored found = cached.get(digest);
    if (found == null) {
      byte[] row = batch.require(RowKeys.commonPart(digest.high(), digest.low()));
      found = new Stored(digest, Codec.PLAIN.decode(row, CommonPart.class), row.length);
      cachedBytes += row.length;
      while (cachedBytes > CACHED_BYTES && !cached.isEmpty()) {
        cachedBytes -= cached.pollFirstEntry().getValue().bytes();
      }
    }
    cached.putLast(digest, found);
    return found;
  }

  /** Call it as the task gets its result. */
  public void release(OpenTask task) {
    if (task.common() != null) {
      count(task.common().digest(), -1);
    }
  }

  private long count(TaskRow.Digest digest, int more) {
    Long known = uses.get(digest);
    Uses stored = known != null ? new Uses(known) : batch.get(keyOfUses(digest), Uses.class);
    long tasks = (stored == null ? 0 : stored.tasks()) + more;
    if (tasks < 0) {
      throw batch.rowMissing();
    }
    uses.put(digest, tasks);
    return tasks;
  }

  /** Puts the counts in the batch, which is about to be appended. */
  public void seal() {
    uses.forEach(
        (digest, tasks) -> {
          if (tasks > 0) {
            batch.put(keyOfUses(digest), new Uses(tasks));
          } else {
            batch.delete(keyOfUses(digest));
            batch.delete(RowKeys.commonPart(digest.high(), digest.low()));
          }
        });
    uses.clear();
  }

  private static byte[] keyOfUses(TaskRow.Digest digest) {
    return RowKeys.commonPartUses(digest.high(), digest.low());
  }
}
