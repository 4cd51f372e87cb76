package dev.allot.gateway.submit;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.allot.api.ApiError;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request's pieces to each shard one at a time, and none after a failure. A queue cannot
 * reorder, so a shard must never store an item while it lacks an earlier one that may come again.
 */
final class SerialPieces<P> {
  private final BiConsumer<Integer, P> send;
  private final BiConsumer<P, ApiError> refuse;

  /** The first of each shard is on its way. */
  private final ListMultimap<Integer, P> lines = LinkedListMultimap.create();

  private final Map<Integer, ApiError> failures = new HashMap<>();

  SerialPieces(BiConsumer<Integer, P> send, BiConsumer<P, ApiError> refuse) {
    this.send = send;
    this.refuse = refuse;
  }

  void add(int shard, P piece) {
    lines.put(shard, piece);
    if (lines.get(shard).size() == 1) {
      goOn(shard);
    }
  }

  /**
   * Takes the end of the piece that was on its way, with the error of any task that it left out.
   */
  void answered(int shard, @Nullable ApiError error) {
    if (error != null) {
      failures.put(shard, error);
    }
    lines.get(shard).removeFirst();
    goOn(shard);
  }

  /** Call it only while none is on its way, before the refused ones are sent again in order. */
  void forgetFailures() {
    failures.clear();
  }

  private void goOn(int shard) {
    List<P> line = lines.get(shard);
    ApiError cause = failures.get(shard);
    if (cause != null) {
      lines.removeAll(shard).forEach(piece -> refuse.accept(piece, cause));
    } else if (!line.isEmpty()) {
      send.accept(shard, line.getFirst());
    }
  }
}
