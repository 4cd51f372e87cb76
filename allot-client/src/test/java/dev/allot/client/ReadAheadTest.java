package dev.allot.client;

import static dev.allot.api.OutputQuery.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private final byte[] printed = new byte[12 * PIECE_BYTES + 7];
  private final ByteArrayOutputStream got = new ByteArrayOutputStream();
  private final List<OutputQuery> awaited = new CopyOnWriteArrayList<>();
  private final List<OutputQuery> overstated = new CopyOnWriteArrayList<>();

  @Test
  void onlyTheFirstAndLastPiecesOfALongStreamAreWaitedFor() {
    readAll(query -> piece(query.offset(), PIECE_BYTES));

    assertThat(awaited).extracting(OutputQuery::offset).containsExactly(0L, 12L * PIECE_BYTES);
  }

  @Test
  void anEarlyPieceThatIsShortOrMisplacedOrFailsIsReadAgain() {
    var failed = new AtomicBoolean();
    readAll(
        query ->
            switch (query.ahead() == 0 ? 0 : (int) (query.offset() / PIECE_BYTES)) {
              case 2 -> piece(query.offset(), 5);
              case 5 -> piece(query.offset() + PIECE_BYTES, PIECE_BYTES);
              case 8 -> {
                if (!failed.getAndSet(true)) {
                  throw new ApiException(ApiError.Code.UNAVAILABLE, "no");
                }
                yield piece(query.offset(), PIECE_BYTES);
              }
              default -> piece(query.offset(), PIECE_BYTES);
            });
  }

  private void readAll(Function<OutputQuery, Output> pool) {
    new SplittableRandom(1).nextBytes(printed);
    var pieces =
        new ReadAhead(
            query -> {
              if (query.ahead() == 0) {
                awaited.add(query);
              }
              if (query.offset() - query.ahead() > got.size()) {
                overstated.add(query);
              }
              return pool.apply(query);
            });
    Output piece;
    do {
      piece = pieces.read(new OutputQuery(1, Output.Stream.STDOUT, got.size(), 0, true));
      got.writeBytes(piece.bytes());
    } while (!piece.ended());
    assertThat(Arrays.mismatch(got.toByteArray(), printed)).isEqualTo(-1);
    assertThat(overstated).isEmpty();
  }

  private Output piece(long offset, int bytes) {
    int from = (int) Math.min(offset, printed.length);
    int to = Math.min(from + bytes, printed.length);
    return new Output(1, from, Arrays.copyOfRange(printed, from, to), to == printed.length);
  }
}
