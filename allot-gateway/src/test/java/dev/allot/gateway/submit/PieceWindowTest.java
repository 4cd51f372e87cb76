package dev.allot.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PieceWindowTest {
  private static final int HALF = PieceWindow.MOST_COST / 2;

  private final PieceWindow window = new PieceWindow(Runnable::run);
  private final List<Integer> sent = new ArrayList<>();
  private final List<Integer> refused = new ArrayList<>();

  @Test
  void piecesAreMadeAsAnswersComeAndAShardThatFailedGetsNoMore() {
    for (int piece = 0; piece < 6; piece++) {
      int number = piece;
      window.add(
          piece % 2,
          () -> {
            sent.add(number);
            return HALF;
          },
          _ -> refused.add(number));
    }
    assertThat(sent).containsExactly(0, 1);

    window.answered(HALF);
    assertThat(sent).containsExactly(0, 1, 2);

    window.failed(1, new ApiError(ApiError.Code.UNAVAILABLE, "away"));
    window.answered(HALF);
    assertThat(sent).containsExactly(0, 1, 2, 4);
    assertThat(refused).containsExactly(3, 5);
  }
}
