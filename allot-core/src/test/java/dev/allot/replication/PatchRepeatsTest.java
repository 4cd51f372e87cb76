package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatchRepeatsTest {
  private static final PeerId ASKER = new PeerId(1);

  private final PatchRepeats repeats = new PatchRepeats();

  @Test
  void repeatsAreAnsweredRarelyButForEver() {
    IntStream answered = IntStream.range(0, 200).filter(_ -> repeats.shouldAnswer(ASKER, 7));

    assertThat(answered).containsExactly(0, 4, 16, 64, 128, 192);
  }

  @Test
  void aNewRequestOrAskerIsAnsweredAtOnce() {
    assertThat(repeats.shouldAnswer(ASKER, 7)).isTrue();
    assertThat(repeats.shouldAnswer(ASKER, 7)).isFalse();

    assertThat(repeats.shouldAnswer(new PeerId(2), 7)).isTrue();
    assertThat(repeats.shouldAnswer(ASKER, 8)).isTrue();
  }
}
