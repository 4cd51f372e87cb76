package dev.allot.replication;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.allot.api.Since;
import dev.allot.env.Mutation;
import dev.allot.env.PeerId;
import dev.allot.replication.state.Lapses;
import dev.allot.replication.state.PackedRows;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.replication.state.RowBytes;
import dev.allot.replication.state.UndoRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message about one shard. It counts only while the receiver's view is at the same term. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public sealed interface ShardMessage {
  int shard();

  long term();

  /** The new owner asks what a disk holds. */
  record Seal(int shard, long term) implements ShardMessage {}

  /** The answer. Its sender has seen this term, and so takes nothing more from earlier ones. */
  record Sealed(int shard, long term, ReplicaState copy, Lapses lapses) implements ShardMessage {}

  /** The owner tells a disk to bring its copy to the source's state. */
  record CatchUp(int shard, long term, PeerId source, ReplicaState target)
      implements ShardMessage {}

  /**
   * Asks a source that is at {@code to}, or has written on from there, for what changed after
   * {@code from}.
   */
  record FetchPatch(int shard, long term, long request, long from, Position to)
      implements ShardMessage {
    public boolean empty() {
      return from == to.index();
    }
  }

  /** The undo records of the next batches, and the rows for their keys as of index {@code at}. */
  record Patch(
      int shard,
      long term,
      long request,
      long at,
      List<UndoRecord> undoRecords,
      List<Mutation> rows)
      implements ShardMessage {
    public long bytes() {
      return RowBytes.of(rows)
          + undoRecords.stream().mapToLong(each -> RowBytes.of(each.overwritten())).sum();
    }
  }

  /** Asks a whole copy for the next piece of history. */
  record FetchHistory(int shard, long term, byte[] from) implements ShardMessage {}

  /** The rows from a key on, as they were at a position. {@code next} is null after the last. */
  record History(
      int shard,
      long term,
      Position at,
      byte[] from,
      byte @Nullable [] next,
      List<Mutation> rows,
      @Since(7) byte @Nullable [] packedRows)
      implements ShardMessage {
    public List<Mutation> unpacked() {
      return packedRows == null ? rows : PackedRows.unpack(packedRows);
    }
  }

  /** One batch, with keys as they are stored. See {@link ReplicaState#committed}. */
  record Append(int shard, long term, long index, long committed, List<Change> batch)
      implements ShardMessage {}

  /** Asks a replica whether it is still in the term, and has been sent all up to {@code last}. */
  record Confirm(int shard, long term, long round, long last) implements ShardMessage {}

  /** What a replica has on its disk, and the last round that it has confirmed. */
  record Synced(int shard, long term, long index, long round, boolean whole)
      implements ShardMessage {}

  /** Says that a batch has not arrived. The owner has its sender patched. */
  record Missing(int shard, long term) implements ShardMessage {}

  /** Says that its sender waits for its turn to be patched, and so is not stalled. */
  @Since(7)
  record Queued(int shard, long term) implements ShardMessage {}

  /** Tells a peer that the shard has moved on to this term. */
  record Outdated(int shard, long term) implements ShardMessage {}
}
