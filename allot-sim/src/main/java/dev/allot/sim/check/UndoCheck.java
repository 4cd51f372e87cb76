package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.DURABILITY;

import com.google.common.io.BaseEncoding;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.replication.Change;
import dev.allot.replication.ReplicationMessage;
import dev.allot.replication.ShardFact;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.state.Position;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds every batch to what it says it overwrites. An owner states that without reading, and a
 * wrong word would show only when the batch is undone.
 */
public final class UndoCheck implements Observer {
  private final Map<TermId, Log> logs = new HashMap<>();

  private record TermId(int shard, long term) {}

  /** One term's batches from the index {@code first} on, and the rows that they lead to. */
  private record Log(
      Position base, long first, List<List<Change>> batches, Map<ByteBuffer, Change> rows) {
    long next() {
      return first + batches.size();
    }
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFact.TermStarted(int shard, long term, Position base, boolean _)) {
      Map<ByteBuffer, Change> rows = rowsAt(shard, base);
      if (rows != null) {
        // A term begins with an empty batch, which is never sent.
        logs.put(new TermId(shard, term), new Log(base, base.index() + 2, new ArrayList<>(), rows));
      }
    }
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (envelope.body() instanceof ReplicationMessage.Parcel(List<ShardMessage> messages)) {
      for (ShardMessage message : messages) {
        if (message instanceof ShardMessage.Append append) {
          check(append);
        }
      }
    }
  }

  private void check(ShardMessage.Append append) {
    Log log = logs.get(new TermId(append.shard(), append.term()));
    if (log == null || append.index() != log.next()) {
      return;
    }
    log.batches().add(append.batch());
    for (Change change : append.batch()) {
      Change earlier = log.rows().put(ByteBuffer.wrap(change.key()), change);
      if (!Arrays.equals(change.before(), earlier == null ? null : earlier.after())) {
        throw DURABILITY.broken(
            "batch %d of term %d has a wrong old value for the row %s",
            append.index(), append.term(), BaseEncoding.base16().encode(change.key()));
      }
    }
  }

  /** Null if an owner on the way there stored a batch, and crashed before it had sent it. */
  private @Nullable Map<ByteBuffer, Change> rowsAt(int shard, Position position) {
    if (position.equals(Position.ZERO)) {
      return new HashMap<>();
    }
    Log log = logs.get(new TermId(shard, position.term()));
    if (log == null || position.index() >= log.next()) {
      return null;
    }
    Map<ByteBuffer, Change> rows = rowsAt(shard, log.base());
    if (rows != null) {
      log.batches().stream()
          .limit(position.index() + 1 - log.first())
          .flatMap(List::stream)
          .forEach(change -> rows.put(ByteBuffer.wrap(change.key()), change));
    }
    return rows;
  }
}
