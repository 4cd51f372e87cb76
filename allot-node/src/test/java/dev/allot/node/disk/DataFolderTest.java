package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.env.Release;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path parent;
  private final List<String> logged = new ArrayList<>();
  private final Log log = new Log(logged::add);

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  @Test
  void aStoreDoesNotBringBackADataFolderThatWasDeleted(@TempDir Path pool) {
    Path deleted = pool.resolve("data");

    assertThatThrownBy(() -> DurableFiles.makePrivateFolder(deleted.resolve("store")))
        .isInstanceOf(IOException.class);
    assertThat(deleted).doesNotExist();
  }

  @Test
  void aFolderIsPrivateAndServesOnePeerAtATime() throws IOException {
    Path root = parent.resolve("a/b");
    try (var folder = DataFolder.open(root, log)) {
      assertThat(mode(folder.root())).isEqualTo("rwx------");
      assertThatThrownBy(() -> DataFolder.open(root, log))
          .hasMessageContainingAll(root + "", "another peer is running");
    }
    DataFolder.open(root, log).close();
  }

  @Test
  void aFolderWithOthersFilesKeepsItsMode() throws IOException {
    Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.writeString(parent.resolve("notes"), "mine");

    try (var folder = DataFolder.open(parent, log)) {
      assertThat(mode(parent)).isEqualTo("rwxr-xr-x");
      assertThat(mode(folder.state())).isEqualTo("rwx------");
    }
  }

  @Test
  void anEarlierFormatOpensAndIsMarkedSoThatItsReleaseRefusesIt() throws IOException {
    Files.writeString(parent.resolve("format"), "allot data format 1\n");

    DataFolder.open(parent, log).close();

    assertThat(Release.FIRST_LEVEL).isGreaterThan(1);
    assertThat(parent.resolve("format")).hasContent("allot data format " + Release.FIRST_LEVEL);
  }

  /** A full disk has no room for a new file. */
  @Test
  void theMarkIsRaisedInTheFileThatHoldsIt() throws IOException {
    Path format = Files.writeString(parent.resolve("format"), "allot data format 3\n");
    Object inode = Files.getAttribute(format, "unix:ino");

    DataFolder.open(parent, log).close();

    assertThat(format).hasContent("allot data format " + Release.FIRST_LEVEL);
    assertThat(Files.getAttribute(format, "unix:ino")).isEqualTo(inode);
  }

  @Test
  void aLaterFormatIsRefusedButADamagedMarkIsRepaired() throws IOException {
    Files.writeString(parent.resolve("format"), "allot data format 99\n");
    assertThatThrownBy(() -> DataFolder.open(parent, log)).hasMessageContaining("format 99");

    Files.write(parent.resolve("format"), new byte[20]);
    DataFolder.open(parent, log).close();
    assertThat(logged).singleElement().asString().contains("damaged");
    assertThat(parent.resolve("format")).hasContent("allot data format " + Release.FIRST_LEVEL);
  }
}
