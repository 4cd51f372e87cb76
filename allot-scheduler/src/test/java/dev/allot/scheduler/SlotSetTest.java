package dev.allot.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.task.Shape;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotSetTest {
  @ParameterizedTest
  @CsvSource({"8, 3, 3, 6", "8, 3, 5, 8", "8, 3, 6, 6", "8, 5, 6, 6", "16, 7, 13, 14"})
  void twoWidthsFillWhatTheyCanTogether(int slots, int one, int other, int filled) {
    Ring ring = ring(slots);
    SlotSet both = setOf(ring, one).union(setOf(ring, other));

    assertThat(both.count(ring)).isEqualTo(2L * filled);
    assertThat(both.crowdsOut(0, 1)).isEqualTo(filled == slots);
    assertThat(setOf(ring, one).within(both)).isTrue();
    assertThat(setOf(ring, other).within(both)).isTrue();
  }

  @Test
  void noMixOfTheWidthsWithinASetFillsMoreThanItCounts() {
    for (int slots = 1; slots <= 24; slots++) {
      Ring ring = ring(slots);
      for (int width = 1; width <= slots; width++) {
        SlotSet set = setOf(ring, width);
        int[] widths =
            IntStream.rangeClosed(1, slots).filter(each -> setOf(ring, each).within(set)).toArray();

        assertThat(widths).contains(width);
        assertThat(set.count(ring)).isEqualTo(2L * mostFilled(slots, widths));
      }
    }
  }

  @Test
  void aPeerThatOnlyOneSetHasKeepsItsSlotsLeftOver() {
    Ring ring = ring(8);
    SlotSet onFirst = SlotSet.allAt(BitSet.valueOf(new long[] {1}));

    assertThat(onFirst.union(setOf(ring, 3)).count(ring)).isEqualTo(8 + 6);
    assertThat(setOf(ring, 3).union(onFirst).count(ring)).isEqualTo(8 + 6);
    assertThat(onFirst.within(setOf(ring, 3))).isFalse();
    assertThat(setOf(ring, 3).within(onFirst)).isFalse();
  }

  private static int mostFilled(int slots, int[] widths) {
    int[] most = new int[slots + 1];
    for (int room = 1; room <= slots; room++) {
      for (int width : widths) {
        most[room] = Math.max(most[room], width > room ? 0 : width + most[room - width]);
      }
    }
    return most[slots];
  }

  private static Ring ring(int slots) {
    return Ring.of(SchedulerRig.peers(2, slots));
  }

  private static SlotSet setOf(Ring ring, int width) {
    return ring.fit(new Shape(width, List.of(), 0, false, Map.of(), null)).usable();
  }
}
