package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.allot.env.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeIdFileTest {
  @TempDir Path root;

  @Test
  void aFolderKeepsItsNodeIdThroughALinkAndWhenItIsMadeAnew() throws IOException {
    NodeId before = idOf("data", "home", "machine");
    MoreFiles.deleteRecursively(root.resolve("data"));

    assertThat(idOf("data", "home", "machine")).isEqualTo(before);
    Files.createSymbolicLink(root.resolve("link"), root.resolve("data"));
    assertThat(idOf("link", "home", "machine")).isEqualTo(before);
  }

  @Test
  void anotherPathFileOrMachineGivesAnother() throws IOException {
    NodeId first = idOf("data", "home", "machine");
    NodeId atAnotherPath = idOf("other", "home", "machine");
    NodeId onAClone = idOf("data", "home", "clone");
    Files.delete(root.resolve("home/node-id"));

    assertThat(List.of(first, atAnotherPath, onAClone, idOf("data", "home", "machine")))
        .doesNotHaveDuplicates();
  }

  @Test
  void aFolderKeepsItsNodeIdWhenItsPeerIsStartedWithAnotherHomeFolder() throws IOException {
    NodeId before = idOf("data", "home", "machine");
    Files.createFile(root.resolve("unusable"));

    assertThat(idOf("data", "other home", "machine")).isEqualTo(before);
    assertThat(idOf("data", "unusable", "machine")).isEqualTo(before);
  }

  @Test
  void andFindsItAgainAfterAStartWithoutItsFile() throws IOException {
    NodeId before = idOf("data", "home", "machine");
    Files.move(root.resolve("home"), root.resolve("not mounted"));
    assertThat(idOf("data", "other home", "machine")).isNotEqualTo(before);

    Files.move(root.resolve("not mounted"), root.resolve("home"));

    assertThat(idOf("data", "other home", "machine")).isEqualTo(before);
  }

  @Test
  void peersThatStartTogetherOnAHostWithNoIdsReadOneFile() {
    var file = new NodeIdFile(root.resolve("state/node-id"), List.of(root.resolve("none")));

    assertThat(IntStream.range(0, 16).parallel().mapToObj(_ -> idOfRoot(file)).distinct())
        .hasSize(1);
    assertThat(root.resolve("state").toFile().list()).containsExactly("node-id");
  }

  @Test
  void aFileThatCannotBeMadeIsNamedWithTheRemedy() throws IOException {
    Path file = Files.createFile(root.resolve("plain")).resolve("node-id");

    assertThatThrownBy(() -> new NodeIdFile(file).idOf(root))
        .hasMessageContainingAll(file.toString(), "--node-id");
  }

  private NodeId idOfRoot(NodeIdFile file) {
    try {
      return file.idOf(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeId idOf(String folder, String home, String machineId) throws IOException {
    Path machine = Files.writeString(root.resolve("machine-id"), machineId);
    Path data = root.resolve(folder);
    if (!Files.exists(data)) {
      Files.createDirectory(data);
    }
    return new NodeIdFile(root.resolve(home).resolve("node-id"), List.of(machine)).idOf(data);
  }
}
