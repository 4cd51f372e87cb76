package dev.allot.client;

import static dev.allot.api.OutputQuery.PIECE_BYTES;

import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;

/** Keeps the next pieces of one attempt's stream on their way, while its pieces come full. */
final class ReadAhead {
  /** A task runs at most five pieces ahead of its reader, and must have printed these already. */
  private static final int PIECES = 3;

  private final Function<OutputQuery, Output> pool;
  private final Queue<Prefetch<Output>> coming = new ArrayDeque<>();

  ReadAhead(Function<OutputQuery, Output> pool) {
    this.pool = pool;
  }

  /** An end or a gap is only ever taken from the answer to the query itself. */
  Output read(OutputQuery query) {
    Output piece = coming.isEmpty() ? null : coming.remove().get();
    if (piece == null || !isFull(piece, query)) {
      coming.clear();
      piece = pool.apply(query);
    }
    while (isFull(piece, query) && coming.size() < PIECES) {
      int ahead = coming.size() * PIECE_BYTES;
      var next =
          new OutputQuery(
              query.attempt(),
              query.stream(),
              piece.end() + ahead,
              0,
              query.reader(),
              ahead + PIECE_BYTES);
      coming.add(new Prefetch<>(() -> pool.apply(next)));
    }
    return piece;
  }

  private static boolean isFull(Output piece, OutputQuery query) {
    return piece.offset() == query.offset()
        && piece.bytes().length == PIECE_BYTES
        && !piece.ended();
  }
}
