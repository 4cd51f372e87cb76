package dev.allot.exec.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierFilesTest {
  private static final int FILES = 1000;
  private static final int LAUNCHES = 200;
  private static final int UID = 2_099_999_999;

  @TempDir Path folder;

  @Test
  void aLaunchLooksAtFewOfThemAndStillSeesThemRemoved() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    assumeTrue(TestRunner.onHost("mount -t tmpfs left $1", folder).isEmpty(), "it cannot mount");
    try {
      long fromMs = System.currentTimeMillis();
      Path left = Files.createDirectory(folder.resolve("left"));
      for (int file = 0; file < FILES; file++) {
        Files.setAttribute(Files.writeString(left.resolve("f" + file), "x"), "unix:uid", UID);
      }
      var note = new LeftoverNote(1, UID, fromMs, System.currentTimeMillis(), 100);
      EarlierFiles files = Iterables.getOnlyElement(EarlierFiles.find(List.of(note)));
      List<Path> paths = Folders.list(left);

      long start = cpuNanos();
      for (int launch = 0; launch < LAUNCHES; launch++) {
        assertThat(files.measure()).isGreaterThanOrEqualTo(FILES * 4096L);
      }
      long middle = cpuNanos();
      for (int launch = 0; launch < LAUNCHES / 4; launch++) {
        paths.forEach(Stamp::of);
      }
      assertThat(middle - start).isLessThan(cpuNanos() - middle);

      Folders.wipe(left);
      assertThat(files.measure()).isZero();
    } finally {
      TestRunner.onHost("umount --lazy $1", folder);
    }
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
