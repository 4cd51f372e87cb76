package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLocationTest {
  @TempDir Path root;

  @Test
  void aFolderThatIsMadeAnewOrReachedByALinkIsInTheSamePlace() throws IOException {
    long before = location("data", "image", "board");
    Files.delete(root.resolve("data"));

    assertThat(location("data", "image", "board")).isEqualTo(before);
    Files.createSymbolicLink(root.resolve("link"), root.resolve("data"));
    assertThat(location("link", "image", "board")).isEqualTo(before);
  }

  @Test
  void anotherPathOrEitherIdMakesAnotherPlace() throws IOException {
    assertThat(
            List.of(
                location("data", "image", "board"),
                location("other", "image", "board"),
                location("data", "other", "board"),
                location("data", "image", "other")))
        .doesNotHaveDuplicates();
  }

  @Test
  void aHostWithNoIdStillTellsItsFoldersApart() throws IOException {
    List<Path> none = List.of(root.resolve("missing"));

    assertThat(FolderLocation.of(root, none))
        .isEqualTo(FolderLocation.of(root, none))
        .isNotEqualTo(FolderLocation.of(Files.createDirectory(root.resolve("data")), none));
  }

  private long location(String folder, String machineId, String firmwareId) throws IOException {
    return FolderLocation.of(
        Files.createDirectories(root.resolve(folder)),
        List.of(
            Files.writeString(root.resolve("machine-id"), machineId),
            Files.writeString(root.resolve("product_uuid"), firmwareId)));
  }
}
