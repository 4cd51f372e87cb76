package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Ints;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.node.TestLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real file systems that are short of blocks or of inodes. */
class SmallDiskTest {
  @TempDir Path disk;
  private final TestLoop test = new TestLoop();

  @AfterEach
  void unmount() throws Exception {
    test.close();
    run("umount", "--lazy", disk.toString());
  }

  @Test
  void aDiskThatIsMadeForLargeFilesIsFullOnlyOnceFewInodesAreLeft() throws Exception {
    mount("size=40g,nr_inodes=10240");
    assertThat(room()).isEqualTo(Room.AMPLE);

    for (int file = 0; file < 10_000; file++) {
      Files.createFile(disk.resolve("file" + file));
    }
    assertThat(room()).isEqualTo(Room.LOW);
  }

  @Test
  void aCompactionThatFindsNoRoomIsLoggedAndTriedAgain(@TempDir Path library) throws Exception {
    mount("size=40m");
    Database.loadLibrary(library);
    var random = new SplittableRandom(1);
    try (Database database = Database.openToWrite(disk.resolve("store"), 400 << 20)) {
      for (int row = 0; row < 100; row++) {
        byte[] value = new byte[40_000];
        random.nextBytes(value);
        database.write(List.of(Mutation.put(Ints.toByteArray(random.nextInt()), value)));
        if (row == 98) {
          database.compact();
        }
      }
      int allButATable = (int) Files.getFileStore(disk).getUsableSpace() - (256 << 10);
      Files.write(disk.resolve("filler"), new byte[allButATable]);
      Compactor compactor = new Compactor(Space.of(disk), test.log);

      compactor.compact(database);

      assertThat(test.logged).singleElement().asString().contains("compaction", "No space left");
      assertThat(compactor.behind(database)).isTrue();
      // The error is soft, so this write succeeds and tells nobody.
      database.write(List.of(Mutation.put(new byte[1], new byte[1])));
    }
  }

  private Room room() {
    return Space.of(disk).read().room(Room.AMPLE, 0, Long.MAX_VALUE);
  }

  private void mount(String options) throws Exception {
    assumeTrue(
        run("mount", "-t", "tmpfs", "-o", options, "small", disk.toString()), "it cannot mount");
  }

  private static boolean run(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }
}
