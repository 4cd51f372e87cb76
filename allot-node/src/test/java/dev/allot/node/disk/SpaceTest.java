package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Room;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceTest {
  @ParameterizedTest
  @CsvSource({
    "1000000, 1024, AMPLE, AMPLE",
    "1000000, 1023, AMPLE, LOW",
    "1000000, 1200, LOW, LOW",
    "1000000, 1280, LOW, AMPLE",
    "1000000, 511, LOW, SHORT",
    "1000000, 600, RESERVE, SHORT",
    "2000, 199, AMPLE, LOW",
    "300, 64, AMPLE, AMPLE",
    "300, 63, AMPLE, LOW"
  })
  void aLevelIsLeftLaterThanItIsEntered(long totalMib, long freeMib, Room before, Room after) {
    assertThat(new Space(totalMib << 20, freeMib << 20).room(before)).isEqualTo(after);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 59, 5000, AMPLE, false",
    "1, 60, 5000, AMPLE, true",
    "300, 599, 5000, AMPLE, false",
    "300, 600, 5000, AMPLE, true",
    "300, 600, 200, AMPLE, false",
    "300, 60, 50, LOW, true",
    "500000, 86400, 5000, AMPLE, true"
  })
  void aStoreIsCompactedLessOftenTheLargerItIs(
      long tablesMib, long restedS, long freeMib, Room room, boolean due) {
    var space = new Space(1L << 40, freeMib << 20);

    assertThat(Compactor.due(tablesMib << 20, restedS * 1000, room, space)).isEqualTo(due);
  }
}
