package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Room;
import org.junit.jupiter.api.Test;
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
    assertThat(new Space(totalMib << 20, freeMib << 20).room(before, 0)).isEqualTo(after);
  }

  @Test
  void aLargeStoreKeepsRoomForItsLargestCompaction() {
    assertThat(new Space(1L << 40, 1000L << 20).room(Room.LOW, 1L << 39)).isEqualTo(Room.SHORT);
    assertThat(new Space(1L << 40, 2048L << 20).room(Room.AMPLE, 1L << 39)).isEqualTo(Room.AMPLE);
  }

  @ParameterizedTest
  @CsvSource({"1, AMPLE, 60", "300, AMPLE, 600", "300, LOW, 60", "500000, AMPLE, 86400"})
  void aStoreIsCompactedLessOftenTheLargerItIs(long tablesMib, Room room, long restS) {
    assertThat(Compactor.restMs(tablesMib << 20, room)).isEqualTo(restS * 1000);
  }
}
