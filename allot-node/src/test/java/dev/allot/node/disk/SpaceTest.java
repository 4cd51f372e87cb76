package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.env.Room;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceTest {
  private static final long NEVER_COMPACTED = Long.MAX_VALUE;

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
    assertThat(new Space(totalMib << 20, freeMib << 20).room(before, 0, NEVER_COMPACTED))
        .isEqualTo(after);
  }

  @ParameterizedTest
  @CsvSource({"24, 90, SHORT", "23, 90, SCARCE", "20, 20, SHORT", "14, 20, SCARCE"})
  void expiryLeavesRoomForACompactionAndGoesOnAfterIt(long freeMib, long afterMib, Room room) {
    assertThat(new Space(400L << 20, freeMib << 20).room(Room.SHORT, 0, afterMib << 20))
        .isEqualTo(room);
  }

  @ParameterizedTest
  @CsvSource({
    "400, 300, 128",
    "400, 64, 32",
    "400, 1, 8",
    "1000000, 2048, 16",
    "1000000, 13000, 128"
  })
  void newTablesTakeAtMostHalfOfWhatIsFree(
      long totalMib, long freeMib, int tables, @TempDir Path folder) {
    Database.loadLibrary(folder);
    try (var settings = new RocksSettings(totalMib << 20)) {
      assertThat(settings.newTablesThatFit(freeMib << 20)).isEqualTo(tables);
    }
  }

  @Test
  void aLargeStoreKeepsRoomForItsLargestCompaction() {
    assertThat(new Space(1L << 40, 1000L << 20).room(Room.LOW, 1L << 39, NEVER_COMPACTED))
        .isEqualTo(Room.SHORT);
    assertThat(new Space(1L << 40, 2048L << 20).room(Room.AMPLE, 1L << 39, NEVER_COMPACTED))
        .isEqualTo(Room.AMPLE);
  }

  @ParameterizedTest
  @CsvSource({
    "1, AMPLE, 60",
    "300, AMPLE, 600",
    "300, LOW, 60",
    "300, SHORT, 12",
    "1, SCARCE, 6",
    "500000, AMPLE, 86400"
  })
  void aStoreIsCompactedLessOftenTheLargerItIs(long tablesMib, Room room, long restS) {
    assertThat(Compactor.restMs(tablesMib << 20, room)).isEqualTo(restS * 1000);
  }

  @Test
  void aDiskWithNoInodesLeftIsFull(@TempDir Path disk) throws Exception {
    assumeTrue(
        run("mount", "-t", "tmpfs", "-o", "size=200m,nr_inodes=2", "few", disk.toString()),
        "it cannot mount");
    try {
      Files.createFile(disk.resolve("last"));

      assertThat(Space.of(disk).read()).isEqualTo(new Space(200 << 20, 0));
    } finally {
      run("umount", "--lazy", disk.toString());
    }
  }

  private static boolean run(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }
}
