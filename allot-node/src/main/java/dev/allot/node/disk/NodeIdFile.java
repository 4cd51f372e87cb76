package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.allot.env.NodeId;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/**
 * A random id, kept outside the data folders, from which each folder's node id is made. The
 * machine's own ids go in too, as clones of an image or hosts with one home folder share the file.
 */
public record NodeIdFile(Path file, List<Path> machineIds) {
  public NodeIdFile(Path file) {
    this(file, List.of(Path.of("/etc/machine-id"), Path.of("/sys/class/dmi/id/product_uuid")));
  }

  /** The folder must exist. */
  public NodeId idOf(Path folder) throws IOException {
    var name = new StringBuilder(readOrDraw());
    machineIds.forEach(id -> name.append('\n').append(idIn(id)));
    return NodeId.named(name + "\n" + folder.toRealPath());
  }

  private String readOrDraw() throws IOException {
    try {
      if (!Files.exists(file)) {
        draw();
      }
      return Files.readString(file, ISO_8859_1).strip();
    } catch (IOException e) {
      throw new IOException(
          "cannot keep a node id in %s: %s; set XDG_STATE_HOME to a lasting folder, or give --node-id"
              .formatted(file, Failures.reason(e)),
          e);
    }
  }

  /** Peers that start together must all read the one that is linked first. */
  private void draw() throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    Path draft = Files.createTempFile(folder, "node-id", ".new");
    try {
      Files.writeString(draft, UUID.randomUUID() + "\n", StandardOpenOption.SYNC);
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException _) {
      // Another peer was first.
    } finally {
      Files.delete(draft);
    }
    DurableFiles.syncFolder(folder);
  }

  private static String idIn(Path file) {
    try {
      return Files.readString(file).strip();
    } catch (IOException _) {
      // Containers may have neither id, and only root may read the firmware's.
      return "";
    }
  }
}
