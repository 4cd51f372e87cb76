package dev.allot.gateway.submit;

import dev.allot.api.ApiError;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Bounds the bytes that one request has on their way. An array is far larger than its request, so
 * its further pieces are made only as answers come.
 */
final class PieceWindow {
  /** In the units of {@code NewTask.cost}. Any request that is not an array fits about whole. */
  static final int MOST_COST = 16 << 10;

  /** {@code send} makes the piece, sends it, and gives its cost. */
  private record Unsent(int shard, IntSupplier send, Consumer<ApiError> refuse) {}

  private final Consumer<Runnable> inALaterStep;
  private final Deque<Unsent> unsent = new ArrayDeque<>(0);
  private long cost;

  PieceWindow(Consumer<Runnable> inALaterStep) {
    this.inALaterStep = inALaterStep;
  }

  void add(int shard, IntSupplier send, Consumer<ApiError> refuse) {
    unsent.add(new Unsent(shard, send, refuse));
    if (unsent.size() == 1) {
      sendNext();
    }
  }

  void answered(int costOfPiece) {
    cost -= costOfPiece;
    goOn();
  }

  /** Each further piece for that shard would fail too, and only after its own wait. */
  void failed(int shard, ApiError error) {
    List<Unsent> refused = unsent.stream().filter(piece -> piece.shard == shard).toList();
    unsent.removeIf(piece -> piece.shard == shard);
    refused.forEach(piece -> piece.refuse.accept(error));
  }

  private void sendNext() {
    if (!unsent.isEmpty() && cost < MOST_COST) {
      int sent = unsent.remove().send.getAsInt();
      cost += sent;
      goOn();
    }
  }

  private void goOn() {
    if (!unsent.isEmpty() && cost < MOST_COST) {
      inALaterStep.accept(this::sendNext);
    }
  }
}
